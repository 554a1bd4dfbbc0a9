//! What the root tells a depot that has to start afresh about the readings that have counted so far.
//!
//! An **era** is the time between two resets. All that counted in one is a prefix of one log, which its last mark names. So a
//! disk can find out how much of each era it holds, and needs the root's bounds only for the eras of which it lacks some.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Floor, Mark, SensorNo, Time, Version};

use crate::tally::PAGE;
use crate::{Cursor, Firsts, Harm, Last, Lasts, Losses, Tally, Times};

/// Beyond this many, the oldest two are joined, and no disk can then show that it holds them.
pub const MOST_ERAS: usize = 8;
/// A copy from before so many starts of its depot cannot tell which of its readings were covered.
pub const MOST_STARTS: usize = 128;
/// A hub remembers this many, which need only be those since the roots' last backup.
pub const MOST_MARKS: usize = 16;
/// An era's `short_at` if release 0.2.0 began it, and so did not say whether damage before that had left its marks short.
/// It is below any real one.
pub const UNSAID: Time = -1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    pub floor: Floor,
    /// As in its cursors' [`crate::Losses`].
    pub is_settled: bool,
    pub revived_after: Option<Time>,
    pub short_at: Option<Time>,
    /// No sensor that was added after this version of the catalog has a reading in it.
    pub version: Version,
    /// How far it was covered, and archived, when it ended.
    pub end: Time,
    pub archived_to: Time,
    /// The last mark that was covered of each boot, in order, with the time of the first cursor that had it.
    pub marks: Vec<(Mark, Time)>,
    /// No reading that counted in it is newer than its sensor's time here, or else than `newest`.
    pub lasts: BTreeMap<SensorNo, Time>,
    pub newest: Time,
    /// Nor is any older than this, where it is known.
    pub oldest: Option<Time>,
    pub tally: Option<Arc<Tally>>,
    pub firsts: Option<Firsts>,
    /// The first boot that is known to have reported in it. Earlier ones may have ended before it began.
    pub first_reporter: Option<u64>,
    /// Of this era and all before it.
    pub harm: Harm,
}

/// The eras in which anything counted, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past(pub Vec<Era>);

/// The root's record of one depot's eras.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chronicle {
    past: Past,
    /// The floor that `past` leads up to, and how many readings had counted by then.
    start: Option<(Floor, u64)>,
    /// Of the present era.
    marks: Vec<(Mark, Time)>,
    tally: Option<Arc<Tally>>,
    firsts: Option<Firsts>,
    first_reporter: Option<u64>,
    harm: Harm,
    /// The end of the last range that release 0.2.0 listed, which did not say whether that left its marks short. Or else [`UNSAID`].
    may_be_short_at: Option<Time>,
    /// The time of the first reading in the present era of each sensor that has come from another depot, where it is known.
    pub arrivals: BTreeMap<SensorNo, Time>,
}

impl Past {
    /// For a disk that is empty or retired, and so has no readings for a long tally to settle.
    pub fn without_long_tallies(&self) -> Past {
        let short = |era: &Era| era.tally.clone().filter(|tally| tally.bytes() <= PAGE);
        Past(self.0.iter().map(|era| Era { tally: short(era), ..era.clone() }).collect())
    }
}

impl Era {
    /// All that is known of the time before a floor that has no record.
    fn before(floor: Floor) -> Era {
        let (end, newest, (marks, lasts)) = (floor.logged_at - 1, floor.time, Default::default());
        Era {
            floor: Floor::NONE,
            is_settled: false,
            revived_after: None,
            short_at: None,
            version: Version::MAX,
            end,
            archived_to: end,
            marks,
            lasts,
            newest,
            oldest: None,
            tally: None,
            firsts: None,
            first_reporter: None,
            harm: Harm::default(),
        }
    }

    /// Whether a log that has this boot also has any gap that damage had left before the era began.
    pub fn has_begun_by(&self, boot: u64) -> bool {
        let place = |boot| self.marks.iter().position(|known| known.0.boot == boot);
        // A first reporter that is no longer among the marks came before them all.
        self.first_reporter.is_some_and(|first| place(first) <= place(boot))
    }

    fn join(&mut self, next: Era) {
        let of = |era: &Era, sensor| era.lasts.get(&sensor).copied().unwrap_or(era.newest);
        let sensors = self.lasts.keys().chain(next.lasts.keys());
        let lasts = sensors.map(|&sensor| (sensor, of(self, sensor).max(of(&next, sensor)))).collect();
        let newest = self.newest.max(next.newest);
        let (marks, oldest, tally, firsts) = Default::default();
        *self = Era { floor: self.floor, marks, lasts, newest, oldest, tally, firsts, ..next };
    }
}

impl Chronicle {
    /// Takes a cursor's ranges for ones that release 0.2.0 listed, unless [`Chronicle::cursor_moved`] has had them.
    pub fn note_older_losses(&mut self, cursor: Cursor) {
        let ends = cursor.losses.ranges().map(|range| range.1);
        let unseen = ends.filter(|&time| time > cursor.floor.logged_at && self.harm.spares(time - 1, time)).max();
        self.may_be_short_at = self.may_be_short_at.max(unseen);
        // That release listed a range only for damage, though the files may have been removed since.
        if unseen.is_some() {
            self.harm.note(Cursor { losses: Losses { damaged_files: 1, ..cursor.losses }, ..cursor });
        }
    }

    /// Release 0.2.0 began this era. Damage to covered readings may have been the cause, for which it listed no range.
    pub fn note_older_floor(&mut self) {
        self.may_be_short_at = self.may_be_short_at.max(Some(UNSAID));
    }

    pub fn cursor_moved(&mut self, cursor: Cursor, boot_ends: &[Mark]) {
        self.harm.note(cursor);
        // A cursor has a `start` only if its mark is of the boot that made it.
        self.first_reporter = self.first_reporter.or(cursor.losses.start.and(cursor.mark).map(|mark| mark.boot));
        for mark in boot_ends.iter().copied().chain(cursor.losses.start).chain(cursor.mark) {
            if self.marks.iter().rfind(|known| known.0.boot == mark.boot).is_none_or(|known| known.0 != mark) {
                self.marks.retain(|known| known.0.boot != mark.boot);
                self.marks.push((mark, cursor.time));
            }
        }
        self.marks.drain(..self.marks.len().saturating_sub(MOST_STARTS));
    }

    /// Call with the `times` of each report that moves the cursor from `old` to `new`.
    pub fn tally(&mut self, old: Cursor, new: Cursor, times: &Times, has_room: impl FnOnce() -> bool) {
        for tally in self.past.0.iter_mut().map(|era| &mut era.tally).chain([&mut self.tally]) {
            tally.take_if(|tally| tally.is_outweighed_at(new));
        }
        if times.is_empty() || times.len() as u64 > new.readings.wrapping_sub(old.readings) {
            return;
        }
        Firsts::note(&mut self.firsts, times, new);
        let before_era = self.start.filter(|start| start.0 == new.floor).map_or(0, |start| start.1);
        if !self.tally.as_ref().is_some_and(|tally| tally.is_followed_by(times, new)) {
            let Some(tally) = Tally::begin(times, new, before_era) else { return };
            self.tally = Some(tally.into());
        }
        Arc::make_mut(self.tally.as_mut().expect("it has one now")).extend(times, has_room);
    }

    pub fn tallied_bytes(&self) -> usize {
        self.past.0.iter().map(|era| &era.tally).chain([&self.tally]).flatten().map(|tally| tally.bytes()).sum()
    }

    /// The past as it would be if the present era ended at `cursor`.
    pub fn ending_at(&self, cursor: Cursor, lasts: &Lasts) -> Past {
        let mut ended = self.clone();
        ended.end_era(cursor, lasts);
        ended.past
    }

    pub fn end_era(&mut self, cursor: Cursor, lasts: &Lasts) {
        self.note_older_losses(cursor);
        self.cursor_moved(cursor, &[]);
        self.arrivals.clear();
        let start = self.start.filter(|start| start.0 == cursor.floor);
        let tally = self.tally.take().map(|tally| Arc::unwrap_or_clone(tally).ending_at(cursor).into());
        // Release 0.2.0 made this floor.
        if start.is_none() && cursor.floor.time >= 0 {
            self.past.0 = vec![Era::before(cursor.floor)];
            self.note_older_floor();
        }
        let short_at = cursor.losses.short_at.max(self.may_be_short_at.take());
        let (firsts, first_reporter) = (self.firsts.take(), self.first_reporter.take());
        let (eras, marks) = (&mut self.past.0, std::mem::take(&mut self.marks));
        if cursor.mark.is_some() && cursor.readings != start.map_or(0, |start| start.1) {
            eras.push(Era {
                floor: cursor.floor,
                is_settled: cursor.losses.is_settled,
                revived_after: cursor.losses.revived_after,
                short_at,
                version: cursor.version,
                end: cursor.time,
                archived_to: cursor.archival.to,
                marks,
                lasts: lasts.0.iter().map(|(&sensor, &last)| (sensor, Last::at(Some(last), cursor))).collect(),
                newest: cursor.newest,
                oldest: cursor.losses.oldest,
                tally,
                firsts,
                first_reporter,
                harm: Harm::default(),
            });
        }
        eras.last_mut().into_iter().for_each(|era| era.harm = self.harm.clone());
        if eras.len() > MOST_ERAS {
            let second = eras.remove(1);
            eras[0].join(second);
        }
        self.start = Some((cursor.after_loss().floor, cursor.readings));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_sensors_bound_is_lowered_however_many_eras_follow() {
        let (mut chronicle, mut cursor) = (Chronicle::default(), Cursor::START);
        for era in 0..20 {
            let (time, mark) = (1000 * (era + 1), Some(Mark { count: 1, boot: era as u64 }));
            cursor = Cursor { time, newest: time, mark, readings: cursor.readings + 1, ..cursor };
            let slow = Last::By(if era == 1 { 77 } else { -1 });
            chronicle.end_era(cursor, &Lasts([(0, slow), (1, Last::Within(-10))].into()));
            cursor = cursor.after_loss();
        }
        let Past(eras) = chronicle.ending_at(cursor, &Lasts::default());
        let bound = |sensor| eras.iter().map(|era| era.lasts.get(&sensor).copied().unwrap_or(era.newest)).max();
        assert_eq!((eras.len(), [0, 1, 2].map(bound)), (MOST_ERAS, [Some(77), Some(19_990), Some(20_000)]));
    }

    #[test]
    fn a_floor_of_the_last_release_bounds_every_sensor() {
        let cursor = Cursor { time: 5000, newest: 4000, readings: 9, ..Cursor::START }.after_loss();
        let Past(eras) = Chronicle::default().ending_at(cursor, &Lasts::default());
        assert_eq!(Vec::from_iter(eras.iter().map(|era| (era.end, era.newest, era.lasts.len()))), [(5000, 4000, 0)]);
    }
}
