//! What excuses a `logged_at` or a `time` that lies outside its request.

use tiertrack_check::Ms;
use tiertrack_check::faults::{Fault, Outage};
use tiertrack_check::observer::Event;
use tiertrack_check::violation::Kind::{self, Clock, ClockLate};

use super::harsh::outage;
use super::honest::at;
use super::{HONEST, found, found_in_events};

/// d2's clock is wrong from 30 s to 45 s, and it is stale from 46 s to 61 s. It gives a `logged_at` that is 4 s behind.
fn behind_at(second: Ms, faults: &[Outage], stale_until: usize) -> Vec<Kind> {
    let mut kinds = found(|run| {
        run.outages.remove(0);
        run.outages.extend([outage("d2", Fault::Clock, 30, 45)].into_iter().chain(faults.iter().cloned()));
        let stale = run.frames[61].sources[1].clone();
        run.frames[61..stale_until].iter_mut().for_each(|frame| frame.sources[1] = stale.clone());
        run.sent[1].mistimed.push((at(second), at(second - 4)));
    });
    kinds.retain(|kind| [Clock, ClockLate].contains(kind));
    kinds
}

#[test]
fn a_log_that_started_behind_may_stay_so_only_until_its_depot_has_had_a_path() {
    let [start, cut] = [outage("d2", Fault::Kill, 40, 42), outage("d2", Fault::Cut, 40, 60)];
    let both = [start.clone(), cut.clone()];
    assert_eq!([89, 91].map(|second| behind_at(second, &both, 100)), [vec![], vec![ClockLate]]);
    assert_eq!(behind_at(89, &both, 62), [Clock], "it has been heard");
    assert_eq!(behind_at(89, std::slice::from_ref(&cut), 100), [Clock], "it started with a true clock");
    assert_eq!(behind_at(89, &[start, cut, outage("d2", Fault::Kill, 50, 52)], 100), [Clock], "it has started again");
}

#[test]
fn an_answers_time_may_be_5_s_out_only_while_a_roots_clock_is_wrong_or_all_have_just_started() {
    let is_wrong = |faults: &[Outage], error: Ms| {
        let mut run = HONEST.clone();
        run.outages.extend_from_slice(faults);
        let found = found_in_events(&run, |events| {
            for event in events {
                if let Event::Received { root: 0, frame, .. } = event
                    && frame.time == at(130)
                {
                    frame.time -= error;
                }
            }
        });
        found.contains(&Clock)
    };
    let reboots = |to| ["r1", "r2", "r3"].map(|root| outage(root, Fault::PowerLoss, to - 1, to));
    for faults in [&reboots(125)[..], &[outage("r2", Fault::Clock, 100, 150)]] {
        assert_eq!([654, 5100].map(|error| is_wrong(faults, error)), [false, true]);
    }
    assert!([&[][..], &reboots(125)[..2], &reboots(99)].iter().all(|faults| is_wrong(faults, 654)));
}
