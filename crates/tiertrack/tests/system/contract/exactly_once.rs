//! Promise 1, where a reading is most likely to be lost or to count twice.

use std::fs;
use std::path::Path;

use serde_json::Value;
use tiertrack_log::DiskLog;
use tiertrack_query::{Log, Reading};

use super::{covering, list, log, post, rows, settled, source};
use crate::common::{Flow, Network, eventually, now, write_fleet};

/// The start of a window of `readings` that has long ended. Late readings add to it, so one counted twice would show.
fn ended_window() -> i64 {
    now() / 10_000 * 10_000 - 100_000
}

#[test]
fn a_batch_torn_by_a_power_cut_is_gone_whole_and_counts_once_when_sent_again() {
    let mut network = Network::start();
    let relays = network.relay("d1", ["h1", "h2"]);
    let (window, segment) = (ended_window(), network.node("d1").data.join("0000000000.log"));
    let tears: [fn(&mut Vec<u8>); 5] = [
        |write| write.truncate(5),
        |write| write.truncate(write.len() / 2),
        |write| write.truncate(write.len() - 1),
        // The file grew, but only some of its blocks were written, or none.
        |write| write[..40].fill(0),
        |write| write.fill(0),
    ];
    for (round, tear) in (0..).zip(tears) {
        let batch: Vec<_> = (0..100).map(|n| ("t1", window + round * 100 + n, 4.0)).collect();
        // Cut off and started afresh, it writes nothing but the batch, and the root cannot come to cover that.
        relays.iter().for_each(|relay| relay.set(Flow::Cut));
        network.restart("d1");
        network.await_ready("d1");
        let synced = fs::read(&segment).unwrap();
        let mut keys = fs::read_dir(&network.node("d1").tls).unwrap().map(|entry| entry.unwrap().path());
        let witness = keys.find(|path| path.file_stem().is_some_and(|stem| stem == "witness")).unwrap();
        let notes = [segment.with_file_name("length"), witness].map(|path| (fs::read(&path).unwrap(), path));
        log(&network, "d1", &batch);
        network.kill("d1");
        let mut write = fs::read(&segment).unwrap().split_off(synced.len());
        tear(&mut write);
        // A write that is never synced never reaches the mirror, the note of the segment's length, or the witness.
        notes.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        fs::write(segment.with_extension("mirror"), &synced).unwrap();
        fs::write(&segment, [synced, write].concat()).unwrap();

        relays.iter().for_each(|relay| relay.set(Flow::Open));
        network.restart("d1");
        network.await_ready("d1");
        assert_eq!(source(&covering(&network, now()), "d1")["readings"], round * 100);
        let logged_at = log(&network, "d1", &batch);
        assert_eq!(post(&network, "d1", &batch)["duplicate"], 100);
        assert_eq!(settled(&network, "readings", window, logged_at), Some((round + 1) as f64 * 100.0));
    }
    assert_eq!(source(&covering(&network, now()), "d1")["reset_at"], Value::Null);
}

/// Late readings into `d1`, and the check of each answer against them.
struct Tally<'a> {
    network: &'a Network,
    window: i64,
    logged_at: Vec<i64>,
    covered_to: Option<i64>,
}

impl Tally<'_> {
    /// Goes on logging and checking until `d1` is covered through `hub`, up to the moment of the call.
    #[track_caller]
    fn until_covered_through(&mut self, hub: &str) {
        let began = now();
        eventually(&format!("d1 is covered through {hub}"), || {
            let reading = ("t1", self.window + self.logged_at.len() as i64, 4.0);
            self.logged_at.push(log(self.network, "d1", &[reading]));
            let url = format!("/api/v1/answers?query=readings&from={}", self.window);
            let snapshot = self.network.api("r1").get(&url).ok()?;
            let (d1, row) = (source(&snapshot, "d1"), &rows(&snapshot, "readings")[0]);
            let covered_to = d1["covered_to"].as_i64();
            assert!(covered_to >= std::mem::replace(&mut self.covered_to, covered_to));
            let truth = self.logged_at.iter().filter(|&&time| Some(time) <= covered_to).count();
            assert!(d1["readings"] == truth && row["value"] == truth, "{truth} are covered: {d1} {row}");
            (d1["hub"] == hub && covered_to >= Some(began)).then_some(())
        });
    }
}

#[test]
fn of_two_hubs_that_claim_a_depot_only_one_is_counted() {
    let mut network = Network::start();
    let [[home], [other]] = ["h1", "h2"].map(|hub| network.relay(hub, ["r1"]));
    let [_to_home, to_other] = network.relay("d1", ["h1", "h2"]);
    to_other.set(Flow::Cut);
    let mut tally = Tally { network: &network, window: ended_window(), logged_at: Vec::new(), covered_to: None };
    tally.until_covered_through("h1");
    to_other.set(Flow::Open);

    // A report of the first hub's is held up on its way, and arrives after the second has sent the same readings.
    home.set(Flow::Stalled);
    tally.until_covered_through("h2");
    home.set(Flow::Open);
    tally.until_covered_through("h2");

    // The second wakes with the depot's reports unread, and still takes it for its own.
    network.pause("h2");
    tally.until_covered_through("h1");
    network.resume("h2");
    tally.until_covered_through("h1");

    // Both are held up, with whatever each has to say of the depot, and are let through at once.
    [&home, &other].iter().for_each(|relay| relay.set(Flow::Stalled));
    network.await_source("d1", "is stale", |d1| {
        let reading = ("t1", tally.window + tally.logged_at.len() as i64, 4.0);
        tally.logged_at.push(log(&network, "d1", &[reading]));
        d1["stale"] == true
    });
    to_other.set(Flow::Cut);
    [&other, &home].iter().for_each(|relay| relay.set(Flow::Open));
    tally.until_covered_through("h1");
    assert_eq!(settled(&network, "readings", tally.window, now()), Some(tally.logged_at.len() as f64));
}

const WEEK_QUERIES: &str = r#"
[sums]
sql = "SELECT sum(value) FROM readings WHERE kind = 'temperature'"
every = "10m"
within = 50

[openings]
sql = "SELECT count(*) FROM readings WHERE kind = 'door' AND value = 1 AND previous = 0"
every = "1h"
within = 5

[long_warm]
sql = "SELECT count(*) FROM latest WHERE kind = 'temperature' AND value > 8"
for = "1d"
within = 0
"#;

#[test]
fn a_depot_a_week_behind_catches_up_and_every_window_is_exact() {
    const HOUR: i64 = 3_600_000;
    const BATCH: i64 = HOUR / 6;
    let start = now() / HOUR * HOUR - 169 * HOUR;
    // Each sensor reads once a second. The temperature changes with each batch, and the door opens once a minute.
    let degrees = |time: i64| 9 + time / BATCH % 7;
    let prepare = |fleet: &Path| {
        write_fleet(fleet);
        fs::write(fleet.join("queries.toml"), WEEK_QUERIES).unwrap();
        let data = fleet.with_file_name("network").join("data/depot-d1");
        fs::create_dir_all(&data).unwrap();
        let mut log = DiskLog::open(&data).unwrap();
        for first in (start..start + 168 * HOUR).step_by(BATCH as usize) {
            let both = |time: i64| {
                let door = i64::from(time % 60_000 == 30_000);
                [(0, degrees(time)), (1, door)].map(|(sensor, value)| Reading { sensor, time, value: value * 1000 })
            };
            let batch: Vec<_> = (first..first + BATCH).step_by(1000).flat_map(both).collect();
            log.append(first + BATCH - 1, 1, &batch).unwrap();
        }
    };
    let network = Network::start_with(prepare, &["--no-sensors"]);

    // It takes new readings meanwhile, and is never shown as fresh while it is behind.
    let logged_at = network.log("d1", "t1", 20.0);
    let mut reached = None;
    while reached < Some(logged_at) {
        let d1 = network.await_source("d1", "has come further", |d1| d1["covered_to"].as_i64() > reached);
        reached = d1["covered_to"].as_i64();
        assert!(d1["stale"] == true || reached > Some(logged_at - HOUR), "{d1}");
    }
    let snapshot = covering(&network, logged_at);
    assert_eq!(source(&snapshot, "d1")["readings"], 2 * 168 * 3600 + 1);
    assert_eq!(rows(&snapshot, "long_warm")[0]["value"], 1);

    let history = network.api("r1").get(&format!("/api/v1/answers?from={start}")).unwrap();
    for answer in list(&history["answers"]).iter().filter(|answer| answer["query"] != "long_warm") {
        let every = if answer["query"] == "sums" { BATCH } else { HOUR };
        let mut rows = list(&answer["rows"]).iter();
        for window in (start..start + 168 * HOUR).step_by(every as usize) {
            let (row, truth) = (rows.next().unwrap(), if every == BATCH { 600 * degrees(window) } else { 60 });
            assert!(row["window"] == window && row["settled"] == true && row["value"] == truth, "not {truth}: {row}");
        }
    }
}
