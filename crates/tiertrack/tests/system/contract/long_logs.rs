//! Old readings that come to a depot whose log has many segments.

use serde_json::json;

use super::{covering, list, log, post, source, start};
use crate::common::{DEPOTS, SENSORS, now};

const QUERIES: &str = "[total]\nsql = 'SELECT sum(value) FROM latest'\nwithin = 0\n";

const MINUTE: i64 = 60_000;
const DAY: i64 = 24 * 60 * MINUTE;

/// Each late reading lies between two that are in the log, so every segment has to be decoded, for intake and for the rule.
#[test]
fn a_month_of_back_fill_and_days_that_are_sent_again_make_no_depot_stale() {
    let (network, first) = (start(DEPOTS, SENSORS, QUERIES), now() - 30 * DAY);
    network.api("r1").put("/api/v1/rules/warm", &json!({"when": "value > 8", "for": "30m"})).unwrap();
    let day = |day: i64| Vec::from_iter((0..DAY).step_by(1000).map(|time| ("t1", first + day * DAY + time, 4.0)));
    (0..30).for_each(|number| _ = covering(&network, log(&network, "d1", &day(number)) - 4000));
    covering(&network, now());

    std::thread::scope(|scope| {
        let sender = scope.spawn(|| {
            let memory =
                Vec::from_iter((0..30 * DAY).step_by(MINUTE as usize).map(|time| ("t1", first + time + 500, 9.0)));
            assert_eq!(post(&network, "d1", &memory)["accepted"], 43_200);
            assert_eq!(post(&network, "d1", &memory)["duplicate"], 43_200);
            (10..13).for_each(|number| assert_eq!(post(&network, "d1", &day(number))["duplicate"], 86_400));
            covering(&network, now())
        });
        while !sender.is_finished() {
            let snapshot = network.snapshot().unwrap();
            assert!(
                list(&snapshot["sources"]).iter().all(|source| source["stale"] == false),
                "{}",
                snapshot["sources"]
            );
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        assert_eq!(source(&sender.join().unwrap(), "d1")["readings"], 30 * 86_400 + 43_200);
    });
}
