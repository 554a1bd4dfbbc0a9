//! Readings that have been acknowledged, and cannot be judged yet.
//!
//! Each is a record of the log, and so is the end of its wait. So they are copied to the hubs, and come back with a rebuilt disk, as
//! any others do. One counts only if it is logged again, through intake, which takes nothing twice.

mod ahead;
mod counting;
mod index;
mod judging;
mod orders;

use std::io;

use tiertrack_query::{Batch, Doubt, Log, Reading, Record, Time};

pub(super) use self::index::{Kept, PendingIndex, Position};
pub(super) use self::judging::{AT_ONCE, Judging};
pub(super) use self::orders::Order;
use super::Depot;
use super::holes::still_pending;

/// A depot answers 503 rather than keep more. Each takes about 60 bytes of memory.
pub const MOST_PENDING: usize = 1_000_000;

/// Who brings a reading to intake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// One that is told of a rejection, and can send it elsewhere.
    Gateway,
    /// Its publisher cannot be told.
    Broker,
    /// The inbox. Its message was acknowledged before the depot heard of its sensor.
    Kept,
    /// An operator, from the dump of a log that had acknowledged it. There is nowhere else to send it.
    Rescued,
    /// This depot, which acknowledged it earlier.
    Offered,
    /// The same, but it had kept it for being ahead of its clock.
    Ahead,
    /// The same, but it is from before its sensor came here, and the earlier depots have answered for it.
    Checked,
    /// A depot that its sensor has left.
    Passed,
    /// Anyone, with a doubt that [awaits an operator](Doubt::awaits_operator).
    Suspect(Doubt),
    /// It was pending, and that doubt is over.
    Cleared(Doubt),
    /// It was pending, and an operator vouches for it.
    Accepted,
}

impl Origin {
    /// Of a pending reading on a branch or in a stray. Only these doubts cannot be worked out again.
    pub(crate) fn of_pending(doubt: Doubt) -> Origin {
        match doubt {
            Doubt::Clock | Doubt::Step => Origin::Ahead,
            Doubt::Key | Doubt::Twin => Origin::Suspect(doubt),
            _ => Origin::Offered,
        }
    }

    pub fn waives(self, doubt: Doubt) -> bool {
        self == Origin::Cleared(doubt) || self == Origin::Accepted
    }
}

/// The readings that are pending in a log's line or on its branches, each after the log time at which it was kept.
pub fn pending_in(log: &dyn Log) -> io::Result<Vec<(Time, Reading)>> {
    let mut index = PendingIndex::default();
    index.follow(log, 0)?;
    let mut all = Vec::from_iter(
        index.all().map(|Kept { sensor, time, value, kept_at, .. }| (kept_at, Reading { sensor, time, value })),
    );
    for branch in log.branches() {
        for Batch { logged_at, others, .. } in still_pending(log.branch(branch)?) {
            let row = |it| if let Record::Pending { reading, .. } = it { Some((logged_at, reading)) } else { None };
            all.extend(others.into_iter().filter_map(row));
        }
    }
    Ok(all)
}

impl<L: Log> Depot<L> {
    /// Brings the index of pending readings up to the end of the log. It reads nothing unless they have changed.
    pub fn follow_pending(&mut self) -> io::Result<()> {
        self.pending.follow(&self.log, self.boot)
    }

    /// The value that is pending under this name and time, as of [`Depot::follow_pending`].
    pub fn pending_value(&self, name: &str, time: Time) -> Option<i64> {
        self.numbering.all_of_name(name).iter().find_map(|&no| Some(self.pending.within(no, time..=time).next()?.value))
    }

    /// Whether so many `more` may be kept. Sensors with wrong clocks, thieves and brokers' copies get only half of the room.
    pub fn has_room_for_pending(&self, doubt: Doubt, more: usize) -> bool {
        let most = if doubt.is_of_clock() || doubt.awaits_operator() { MOST_PENDING / 2 } else { MOST_PENDING };
        self.log.tip().facts.pending.count() as usize + more <= most
    }
}
