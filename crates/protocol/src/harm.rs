//! What the root has been told that a depot's disks lack, for a backup that is put back and still has it.

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;
use tiertrack_series::Ranges;

use crate::{Cursor, LostRange};

/// Of each kind of range. Beyond this many losses, nothing more is noted.
const MOST: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Harm {
    /// Every range that has been listed as lost, with whether the depot had damaged files then.
    lost: Vec<(LostRange, bool)>,
    /// The log times that the archive has passed over.
    unarchived: Vec<LostRange>,
    /// Some losses are missing here, so nothing says what counted in a range.
    is_incomplete: bool,
}

impl Harm {
    /// Call with each cursor that the root accepts.
    pub fn note(&mut self, cursor: Cursor) {
        if self.is_incomplete {
            return;
        }
        let is_new = |range: &LostRange| self.lost.iter().all(|known| known.0 != *range);
        let new = Vec::from_iter(cursor.losses.ranges().filter(is_new));
        // Release 0.2.0 may have seen more before the oldest.
        let may_have_missed = self.lost.is_empty() && cursor.losses.oldest_if_full().is_some();
        if may_have_missed || self.lost.len() + new.len() > MOST {
            *self = Harm { is_incomplete: true, ..Harm::default() };
            return;
        }
        self.lost.extend(new.into_iter().map(|range| (range, cursor.losses.damaged_files > 0)));
        let hole = cursor.archival.missed.map(|it| (it.from, it.to));
        if let Some(hole) = hole.filter(|hole| self.unarchived.last() != Some(hole)) {
            self.unarchived.drain(..(self.unarchived.len() + 1).saturating_sub(MOST));
            self.unarchived.push(hole);
        }
    }

    pub fn fits(&self, time: Time) -> bool {
        let mut ranges = self.lost.iter().map(|it| it.0).chain(self.unarchived.iter().copied());
        self.lost.len().max(self.unarchived.len()) <= MOST
            && ranges.all(|it| [it.0, it.1].iter().all(|at| (0..=time).contains(at)))
    }

    pub fn is_lost(&self, time: Time) -> bool {
        self.lost.iter().any(|(range, _)| (range.0..=range.1).contains(&time))
    }

    /// Whether nothing in `after < time <= to` can have been listed as lost.
    pub fn spares(&self, after: Time, to: Time) -> bool {
        !self.is_incomplete && self.lost.iter().all(|(range, _)| range.1 <= after || to < range.0)
    }

    pub fn damaged(&self) -> impl Iterator<Item = LostRange> + Clone {
        self.lost.iter().filter(|it| it.1).map(|it| it.0)
    }

    /// The log times whose readings counted, and are not in the archive.
    pub fn holes(&self) -> Ranges {
        let of = |(from, to): LostRange| (from - 1, to);
        Ranges::from_iter(self.unarchived.iter().copied().map(of))
            .without(&self.lost.iter().map(|it| of(it.0)).collect())
    }
}
