//! Which readings of an earlier release's log counted, and at which log times.
//!
//! Those releases never changed a log. When a disk did not fit the root's cursor, the root **reset** its depot at a **floor**, and a new
//! **era** began. The depot's note then said which readings counted in it: in 0.3.0 by a **settlement**, and before that by the floor
//! alone. A range that a cursor had listed as lost was left out too.

use std::collections::BTreeMap;

use serde::Deserialize;
use tiertrack_protocol::LostRange;
use tiertrack_query::{Logged, Mark, Reading, SensorNo, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Value};

/// More records than any log has. The marks of an era that began with a reset count from here, which leaves room for a hole before it.
const FIRST_AFTER_RESET: u64 = 1 << 40;

/// The mark that a place has in a rewritten log, given its old one and the log time of its era's floor.
pub fn new_mark(old: Mark, floor: Time) -> Mark {
    if floor < 0 {
        return old;
    }
    let boot = xxh3_64_with_seed(&old.boot.to_le_bytes(), floor as u64).max(1);
    Mark { count: old.count.saturating_add(FIRST_AFTER_RESET), boot }
}

/// A cursor at a floor had no mark. It is now at a break, after a hole that goes on from the `last` mark before it, if that is known. A
/// depot then keeps its log up to there.
pub fn mark_of_cursor(old: Option<Mark>, floor: Time, last: Option<Mark>) -> Mark {
    match old {
        Some(old) => new_mark(old, floor),
        None if floor < 0 => Mark::default(),
        None => Mark { count: 2 * FIRST_AFTER_RESET, boot: last.map_or(1, |last| last.boot) },
    }
}

/// Only a reading that is past both times counts.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Floor {
    pub logged_at: Time,
    pub time: Time,
}

/// By sensor, runs of its consecutive readings, in order.
#[derive(Clone, Debug, Default, Deserialize)]
struct Stretches(BTreeMap<SensorNo, Vec<Stretch>>);

#[derive(Clone, Copy, Debug, Deserialize)]
struct Stretch {
    first: Time,
    last: Logged,
}

#[derive(Clone, Debug)]
struct Settlement {
    floor: Floor,
    /// Earlier eras account for the log up to this time.
    shared_to: Time,
    /// By sensor, the time after which its readings count.
    floors: Vec<Time>,
    /// Older ones that count all the same, and those that another disk is known to have counted.
    early: Stretches,
    elsewhere: Stretches,
    /// Nothing that was logged by this time counts in this era.
    after: Time,
    /// What was logged up to the nth of `ends`, and after the one before, counts at `start` + n.
    start: Time,
    ends: Vec<Time>,
    /// The floors of the eras before it.
    earlier: Vec<Floor>,
}

#[derive(Debug)]
pub struct Era {
    pub floor: Floor,
    settlement: Option<Settlement>,
    /// Its readings are in the old log at `after < logged_at <= to`.
    pub after: Time,
    pub to: Time,
}

#[derive(Debug)]
pub struct Eras {
    /// Oldest first. The first has no floor.
    pub all: Vec<Era>,
    /// In order, and in the log times at which readings count.
    pub lost: Vec<LostRange>,
}

impl Stretches {
    fn has(&self, Reading { sensor, time, .. }: Reading) -> bool {
        let stretches = self.0.get(&sensor).map_or(&[][..], Vec::as_slice);
        stretches.get(stretches.partition_point(|it| it.last.time < time)).is_some_and(|it| it.first <= time)
    }
}

impl Settlement {
    fn read(stored: &Value) -> Result<Settlement, Error> {
        Ok(Settlement {
            floor: Floor::read(stored.get("floor")?)?,
            shared_to: stored.copy("shared_to")?,
            floors: stored.copy("floors")?,
            early: stored.copy("early")?,
            elsewhere: stored.copy("elsewhere")?,
            after: stored.copy("after")?,
            start: stored.copy("start")?,
            ends: stored.copy("ends")?,
            earlier: stored.get("eras")?.items().map(|era| Floor::read(era.get("floor")?)).collect::<Result<_, _>>()?,
        })
    }
}

impl Floor {
    const NONE: Floor = Floor { logged_at: -1, time: -1 };

    fn read(stored: &Value) -> Result<Floor, Error> {
        Ok(Floor { logged_at: stored.copy("logged_at")?, time: stored.copy("time")? })
    }
}

impl Era {
    fn admits(&self, logged_at: Time, reading: Reading) -> bool {
        let is_new = match &self.settlement {
            Some(by) => by.floors.get(usize::from(reading.sensor)) < Some(&reading.time) || by.early.has(reading),
            None => self.floor.time < reading.time,
        };
        self.after < logged_at && logged_at <= self.to && is_new
    }

    /// The log time at which what was `logged_at` counts.
    pub fn counted_at(&self, logged_at: Time) -> Time {
        let Some(by) = self.settlement.as_ref().filter(|it| logged_at > it.after) else { return logged_at };
        let place = by.ends.partition_point(|&end| end < logged_at);
        if place < by.ends.len() { by.start + place as Time } else { logged_at }
    }

    /// Nothing more may be logged at or before this.
    pub fn sealed(&self) -> Time {
        self.settlement.as_ref().map_or(self.after, |by| by.after.max(by.start - 1 + by.ends.len() as Time))
    }

    /// Whether another disk had counted this reading when the era began.
    pub fn counted_elsewhere(&self, reading: Reading) -> bool {
        self.settlement.as_ref().is_some_and(|by| by.elsewhere.has(reading))
    }

    /// Where any such readings are in the old log.
    pub fn elsewhere(&self) -> Option<(Time, Time)> {
        let by = self.settlement.as_ref()?;
        Some((by.shared_to, by.elsewhere.0.values().flatten().map(|it| it.last.logged_at).max()?))
    }
}

impl Eras {
    /// `cursor` is that of the saved totals, which were saved as soon as the root had confirmed a loss.
    pub fn read(note: &Value, cursor: Option<&Value>) -> Result<Eras, Error> {
        let settlements = note.get("history.settlements")?.items().map(Settlement::read);
        let settlements = settlements.collect::<Result<Vec<_>, _>>()?;
        let settlement = |floor| settlements.iter().find(|it| it.floor == floor);
        let resets: Vec<(Floor, Floor)> = note.copy("history.resets")?;

        let (mut all, mut floor, mut to) = (Vec::<Era>::new(), Floor::read(note.get("floor")?)?, Time::MAX);
        let known = settlement(floor).map_or(&[][..], |it| &it.earlier);
        loop {
            let settlement = settlement(floor).cloned();
            let (after, shared_to) =
                settlement.as_ref().map_or((floor.logged_at, floor.logged_at), |it| (it.after, it.shared_to));
            all.push(Era { floor, settlement, after, to });
            if floor.logged_at < 0 {
                break;
            }
            let earlier = known.iter().copied().chain(resets.iter().filter(|it| it.1 == floor).map(|it| it.0));
            let earlier = earlier.filter(|it| it.logged_at < floor.logged_at).max_by_key(|it| it.logged_at);
            (floor, to) = (earlier.unwrap_or(Floor::NONE), to.min(shared_to));
        }
        all.reverse();

        let mut lost = note.copy::<Option<Vec<LostRange>>>("history.older_losses")?.unwrap_or_default();
        if let Some(cursor) = cursor {
            lost.extend(cursor.copy::<[Option<LostRange>; 4]>("losses.latest")?.into_iter().flatten());
        }
        lost.sort_unstable();
        lost.dedup();
        Ok(Eras { all, lost })
    }

    pub fn last(&self) -> &Era {
        self.all.last().expect("there is always one")
    }

    /// The log time at which a reading counts in an era, if it does.
    pub fn counts_at(&self, era: &Era, logged_at: Time, reading: Reading) -> Option<Time> {
        era.admits(logged_at, reading).then(|| era.counted_at(logged_at)).filter(|&at| !self.is_lost(at, at))
    }

    /// Whether it is not known to have counted, here or from another disk.
    pub fn is_in_doubt(&self, logged_at: Time, reading: Reading) -> bool {
        !self.all.iter().any(|era| self.counts_at(era, logged_at, reading).is_some() || era.counted_elsewhere(reading))
    }

    /// Whether all of these log times are listed as lost.
    pub fn is_lost(&self, from: Time, to: Time) -> bool {
        self.lost.iter().fold(from, |from, it| if it.0 <= from { from.max(it.1 + 1) } else { from }) > to
    }

    /// Where a time of the old log is in the new.
    pub fn moved(&self, logged_at: Time) -> Time {
        self.all.iter().rfind(|era| era.after < logged_at).map_or(logged_at, |era| era.counted_at(logged_at))
    }
}
