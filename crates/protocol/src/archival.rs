//! What a depot and its hub tell each other about the archive, and how far it goes as a cursor tells it.
//!
//! A hub tells a depot what it has stored, and the depot says so in its next cursor. The root keeps cursors anyway, and every
//! welcome names one. So the root needs nothing new to show `archived_to`, and any hub that the depot comes to learns where to
//! carry on. At worst it stores a piece again, which the archive keeps twice and reads once.

use serde::{Deserialize, Serialize};
use tiertrack_query::{Extract, Facts, LogNumbers, SensorNo, Time};
use tiertrack_series::{Fleets, Ranges};

use crate::answers::Unarchived;

/// The root's number for each sensor of a log. `None` where they are all the same, as they are until the roots are restored.
pub type SensorKeys = Option<Vec<Option<SensorNo>>>;

/// What a hub needs to know to archive a depot's log from its own copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Legend {
    /// After a break, nothing is known from before the first of them.
    pub fleets: Fleets,
    /// Nor do they speak for log times up to this one. See [`Facts::forgotten_to`].
    pub forgotten_to: Time,
    /// The log times at which readings may have been destroyed before they counted.
    pub destroyed: Ranges,
    pub keys: SensorKeys,
}

impl Legend {
    /// For what is left to archive, at a cursor with this `archival`, of a log with these facts and fleets.
    pub fn new(facts: &Facts, fleets: &Fleets, archival: Archival, keys: SensorKeys) -> Legend {
        let Archived { to, missed } = archival.archived();
        let after = missed.map_or(to, |missed| missed.0.min(to));
        let lost = facts.lost.iter().map(|lost| (lost.0.saturating_sub(1), lost.1));
        let destroyed = Ranges::from_iter(lost.chain(facts.resets.clone())).within(&Ranges::of(after, Time::MAX));
        Legend { fleets: fleets.between(after, Time::MAX), forgotten_to: facts.forgotten_to(), destroyed, keys }
    }

    /// The same from the facts alone, where the catalog has so many sensors.
    pub fn of_copy(facts: &Facts, archival: Archival, sensors: usize) -> Legend {
        let LogNumbers { in_log, strays } = &facts.numbers;
        let mut keys = vec![None; in_log.len() + strays.len()];
        for key in (0..=SensorNo::MAX).take(sensors) {
            match in_log.get(usize::from(key)) {
                Some(&own) => keys.get_mut(usize::from(own)).into_iter().for_each(|place| *place = Some(key)),
                None => keys.push(Some(key)),
            }
        }
        Legend::new(facts, &Fleets::of(facts), archival, Some(keys))
    }
}

/// The log times that are later than the first, up to and including the second.
pub type Times = (Time, Time);

/// The start of what a hub has asked a depot for, since its own copy lacks that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Supplied {
    /// They are an unbroken run of the log.
    pub records: Extract,
    /// Or else the depot does not have those log times either, but for any of these records. Those are then all of one log time.
    pub is_gone: bool,
}

/// The archive accounts for every log time up to `to`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archived {
    pub to: Time,
    /// The last that it has had to do without, unless that has turned up.
    pub missed: Option<Times>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archival {
    /// The archive accounts for every log time up to this one, or -1.
    pub to: Time,
    /// The depot's hub has an archive.
    pub is_on: bool,
    /// The last time that readings were found to be gone before they had been archived.
    pub missed: Option<Unarchived>,
    /// The time of the first cursor under the present fleet, unless that is the founding's. What is archived after a break still needs its fleet.
    pub fleet_since: Option<Time>,
}

impl Archival {
    pub const NONE: Archival = Archival { to: -1, is_on: false, missed: None, fleet_since: None };

    pub fn archived(self) -> Archived {
        Archived { to: self.to, missed: self.missed.map(|it| (it.from - 1, it.to)) }
    }

    /// Takes a hub's word, for a cursor at `time`. A loss that has only narrowed is no news.
    pub fn hear(&mut self, Archived { to, missed }: Archived, time: Time) {
        let shown = |(after, to): Times| {
            let (from, to) = (after.saturating_add(1).max(0), to.min(time));
            let known = self.missed.filter(|known| known.from <= from && to <= known.to);
            (from <= to).then(|| Unarchived { from, to, noticed_at: known.map_or(time, |known| known.noticed_at) })
        };
        (self.to, self.missed) = (self.to.max(to.min(time)), missed.and_then(shown));
    }

    /// Whether it can be part of a cursor at `time`.
    pub fn fits(self, time: Time) -> bool {
        let is_past = |it: Unarchived| [it.from, it.to, it.noticed_at].iter().all(|at| (0..=time).contains(at));
        [self.to, self.fleet_since.unwrap_or(-1)].iter().all(|at| (-1..=time).contains(at))
            && self.missed.is_none_or(is_past)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_copy_of_a_migrated_log_is_read_by_its_own_numbers() {
        let facts =
            Facts { numbers: LogNumbers { in_log: vec![2, 0], strays: vec!["gone".into()] }, ..Facts::default() };
        assert_eq!(Legend::of_copy(&facts, Archival::NONE, 3).keys, Some(vec![Some(1), None, Some(0), Some(2)]));
    }
}
