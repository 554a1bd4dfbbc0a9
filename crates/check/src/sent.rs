//! What one depot's gateway sent and was told, and what the depot's log and the archive said afterwards.

use serde::{Deserialize, Serialize};

use super::Ms;
use super::archive::Holdings;
use super::corrections::Step;
use super::losses::Damage;
use super::violation::Violations;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    pub sensor: usize,
    pub time: Ms,
    pub value: f64,
}

impl Reading {
    pub fn thousandths(self) -> i64 {
        (self.value * 1000.0).round() as i64
    }
}

/// One request, and its receipt.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// None if it added nothing.
    pub logged_at: Option<Ms>,
    /// The fleet that it was logged under.
    pub step: Step,
    /// Accepted, duplicate or pending.
    pub taken: Vec<Reading>,
    pub rejected: Vec<Reading>,
    /// Some of those taken are pending, and count at a later log time.
    pub has_pending: bool,
}

/// A depot's disk was emptied or replaced by an old copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Loss {
    pub at: Ms,
    /// How many batches had been sent by then.
    pub batches: usize,
    /// How many of them the old copy holds; none for an empty disk.
    pub copied: usize,
}

/// A row of a depot's `GET /api/v1/readings`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub logged_at: Ms,
    /// The first sensor to have had its name.
    pub name: usize,
    pub time: Ms,
    pub value: f64,
}

/// What one depot acknowledged, in order, and what was wrong with its replies.
#[derive(Clone, Default)]
pub struct Sent {
    pub batches: Vec<Batch>,
    pub losses: Vec<Loss>,
    /// The checker follows one for each depot.
    pub damage: Option<Damage>,
    /// The log time up to which the depot has dropped its log.
    pub trimmed_to: Option<Ms>,
    /// Its whole log at the close. That is needed only where a reading can count at another time than its receipt gave: after a
    /// lost, copied or damaged disk, a move, or a receipt with pending readings.
    pub log: Option<Vec<Line>>,
    pub violations: Violations,
    /// When a reply came whose `logged_at` lay outside its request, and that `logged_at`.
    pub mistimed: Vec<(Ms, Ms)>,
    /// The real record is gone, and this one was made to fit the counts that the roots showed. It can only help to
    /// check the rows that other depots share.
    pub inferred: bool,
    /// What the archive has of it, if the run had one that can be read.
    pub archived: Option<Holdings>,
}
