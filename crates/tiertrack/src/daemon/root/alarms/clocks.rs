//! The signs of the alarm `clock`: a root, hub or depot whose system clock is far from the network's time.

use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Time};
use tiertrack_root::{ClockVerdict, Trouble};

use super::signs::Sign;
use crate::daemon::root::Root;

/// Longer than a step of the time takes to reach every depot, and their reports to come back.
const WRONG_FOR: Millis = 15_000;

pub(super) fn signs(root: &Root, time: Time) -> impl Iterator<Item = (Trouble, Sign)> + use<> {
    let keeper = root.clock.lock().clone();
    let clocks = root.group.read(|state| state.0.judge_clocks(crate::clock::now(), &keeper));
    // A root that is out of touch may still have the clock that it had.
    let absent = root.group.troubles().into_keys().map(|name| (Trouble::RootClock(name), Sign::Unknown));
    absent.chain(clocks.into_iter().map(move |(trouble, verdict)| (trouble, sign(verdict, time))))
}

fn sign(verdict: ClockVerdict, time: Time) -> Sign {
    match verdict {
        ClockVerdict::Wrong(error) => Sign::Present { reason: reason(error), patience: WRONG_FOR },
        ClockVerdict::Right => Sign::Absent(time),
        ClockVerdict::Unknown => Sign::Unknown,
    }
}

fn reason(error: Duration) -> String {
    format!(
        "its clock is {} the network's time. Correct it, or if it is right, send `tiertrack clock accept` to a root whose clock is too",
        error.as_lead()
    )
}
