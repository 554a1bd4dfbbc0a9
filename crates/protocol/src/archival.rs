//! What a depot and its hub tell each other about the archive, and how far it goes as a cursor tells it.
//!
//! A hub tells a depot what it has stored, and the depot says so in its next cursor. The root keeps cursors anyway, and every
//! welcome names one. So the root needs nothing new to show `archived_to`, and any hub that the depot comes to learns where to
//! carry on. At worst it stores a piece again, which the archive keeps twice and reads once.

use serde::{Deserialize, Serialize};
use tiertrack_query::{SensorNo, Time};
use tiertrack_series::{Fleets, Piece};

use crate::answers::Unarchived;

/// The root's number for each sensor of a log. `None` where they are all the same, as they are until the roots are restored.
pub type SensorKeys = Option<Vec<Option<SensorNo>>>;

/// What a hub needs to know to archive a depot's log from its own copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Legend {
    /// Up to this log time, a reset may have made what counts differ from what was logged. The hub must ask for that.
    pub differs_to: Option<Time>,
    /// The depot has readings from just after this log time that the archive has passed over. Any ask will bring those first.
    pub owes_after: Option<Time>,
    pub fleets: Fleets,
    pub keys: SensorKeys,
}

/// A piece that a hub has asked a depot for. It may end sooner, or be an earlier one that the depot owes the archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Supplied {
    pub piece: Piece,
    pub keys: SensorKeys,
    /// From the first to the last of the log times at which it lacks readings that are known to have been logged.
    pub missed: Option<(Time, Time)>,
}

/// The archive accounts for every log time up to `to`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archived {
    pub to: Time,
    /// The log times of the piece that has just been stored, if the depot supplied that, and its [`Supplied::missed`].
    pub supplied: Option<(Time, Time)>,
    pub missed: Option<(Time, Time)>,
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
