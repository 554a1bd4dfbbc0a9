//! The signs of the alarm `clock`: a root, hub or depot whose system clock is far from the network's time.

use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Time};

use super::Surroundings;
use super::signs::Sign;
use crate::{ClockVerdict, Trouble};

/// Longer than a step of the time takes to reach every depot, and their reports to come back.
const WRONG_FOR: Millis = 15_000;

pub(super) fn signs(around: &Surroundings, time: Time) -> impl Iterator<Item = (Trouble, Sign)> {
    // A root that is out of touch may still have the clock that it had.
    let absent = around.roots.keys().map(|name| (Trouble::RootClock(name.clone()), Sign::Unknown));
    absent.chain(around.clocks.iter().map(move |(trouble, verdict)| (trouble.clone(), sign(*verdict, time))))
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
