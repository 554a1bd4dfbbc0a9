//! How far a depot's log is in the archive, as its cursor tells it.
//!
//! A hub tells a depot what it has stored, and the depot says so in its next cursor. The root keeps cursors anyway, and every
//! welcome names one. So the root needs nothing new to show `archived_to`, and a depot that has restarted, moved or lost its
//! disk learns where to carry on. At worst it sends a piece again, which the archive stores twice and reads once.

use serde::{Deserialize, Serialize};
use tiertrack_query::{SensorNo, Time};
use tiertrack_series::Piece;

use crate::answers::Unarchived;

/// The root's number for each sensor of a log. `None` where they are all the same, as they are until the roots are restored.
pub type SensorKeys = Option<Vec<Option<SensorNo>>>;

/// A stretch of a depot's log, as the depot gives it for the archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Supplied {
    pub piece: Piece,
    pub keys: SensorKeys,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archival {
    /// The archive accounts for every log time up to this one, or -1.
    pub to: Time,
    /// The depot's hub has an archive.
    pub is_on: bool,
    /// The last time that readings were found to be gone before they had been archived.
    pub missed: Option<Unarchived>,
}

impl Archival {
    pub const NONE: Archival = Archival { to: -1, is_on: false, missed: None };

    /// Whether it can be part of a cursor at `time`.
    pub fn fits(self, time: Time) -> bool {
        let is_past = |it: Unarchived| [it.from, it.to, it.noticed_at].iter().all(|at| (0..=time).contains(at));
        (-1..=time).contains(&self.to) && self.missed.is_none_or(is_past)
    }
}
