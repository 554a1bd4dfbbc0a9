//! Readings on their way into the log.
//!
//! Each sensor's times must rise, so a reading that is sent again is recognised and never logged twice.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use tiertrack_query::{Layout, Log, MAX_VALUE, Millis, Reading, Time};

use super::Depot;
use crate::timing::READING_AHEAD;
use crate::{Now, YEAR_2000};

/// No cursor can fall inside a batch, so all its entries go in one report. This is half of what a frame may hold.
const MOST_ENTRIES: usize = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incoming<'a> {
    pub sensor: &'a str,
    pub time: Time,
    /// Thousandths.
    pub value: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// `None` if the batch added nothing.
    pub logged_at: Option<Time>,
    pub accepted: usize,
    pub duplicate: usize,
    /// Indexes into the batch, with reasons.
    pub rejected: Vec<(usize, String)>,
}

#[derive(Debug, thiserror::Error)]
pub enum IntakeError {
    #[error("this depot's log is empty, and it has not yet reached the root")]
    NotAdmitted,
    #[error("this depot's disk is an old copy, and the root has yet to say which readings it covers; send them again")]
    Unsettled,
    #[error("another process is reporting as this depot, so readings that are sent to this one would not be counted")]
    Copy,
    #[error("this depot's clock does not fit its log, and it has not yet reached a hub to learn the time")]
    ClockNotSet,
    #[error("this depot has been retired; read its log on its own machine, with `tiertrack log`")]
    Retired,
    #[error("the log failed: {0}")]
    Log(#[from] io::Error),
}

/// An upper bound on the entries that a batch will make.
struct Spread {
    /// How many measures have windows of each length.
    measures: BTreeMap<Millis, usize>,
    windows: HashSet<(Millis, i64)>,
    entries: usize,
}

impl Spread {
    fn new(layout: &Layout) -> Spread {
        let mut measures = BTreeMap::new();
        for every in layout.measures.iter().filter_map(|measure| measure.rule.every.filter(|&every| every > 0)) {
            *measures.entry(every).or_default() += 1;
        }
        Spread { measures, windows: HashSet::new(), entries: 0 }
    }

    /// Takes in a reading's time, and returns whether the batch still fits. Once it does not, it never will.
    fn admits(&mut self, time: Time) -> bool {
        let opened = self.measures.iter().filter(|&(&every, _)| self.windows.insert((every, time / every)));
        self.entries += opened.map(|(_, measures)| measures).sum::<usize>();
        self.entries <= MOST_ENTRIES
    }
}

impl<L: Log> Depot<L> {
    /// Why it takes no readings at all for now, if it does not.
    pub fn check_ready(&self) -> Result<(), IntakeError> {
        if self.config().is_some_and(|config| config.is_retired()) {
            return Err(IntakeError::Retired);
        }
        match (self.is_admitted(), self.clock.is_set()) {
            _ if self.is_copy => Err(IntakeError::Copy),
            (false, _) => Err(IntakeError::NotAdmitted),
            (_, false) => Err(IntakeError::ClockNotSet),
            _ => Ok(()),
        }
    }

    /// Whether a reading at `time` would be rejected as being in the future, by a clock that may itself be slow. A caller
    /// that cannot tell the sender so should keep the reading until this is false.
    pub fn could_misjudge(&self, now: Now, time: Time) -> bool {
        !self.clock.is_confirmed() && time > self.clock.latest(now) + READING_AHEAD
    }

    /// Logs what is new in `batch`, atomically and durably. An item that the caller could not parse is passed as its
    /// reason, so that it keeps its index.
    pub fn ingest<'a>(
        &mut self,
        now: Now,
        batch: impl IntoIterator<Item = Result<Incoming<'a>, String>>,
    ) -> Result<Receipt, IntakeError> {
        self.check_ready()?;
        let note = self.note.as_ref().ok_or(IntakeError::NotAdmitted)?;
        let clock = self.clock.at(now);
        let (mut receipt, mut fresh) = (Receipt::default(), Vec::new());
        let (mut last_in_batch, mut in_batch) = (HashMap::new(), HashSet::new());
        let mut spread = Spread::new(&note.config.layout);

        for (index, item) in batch.into_iter().enumerate() {
            let named = item.and_then(|Incoming { sensor, time, value }| match self.sensor(sensor) {
                None => Err("this depot has no such sensor".to_owned()),
                Some(_) if value.unsigned_abs() > MAX_VALUE as u64 => Err("the value is outside ±1e9".to_owned()),
                Some(_) if time < YEAR_2000 => Err("the time is before 2000; set the sensor's clock".to_owned()),
                Some(sensor) => Ok(Reading { sensor, time, value }),
            });
            let reading = match named {
                Ok(reading) => reading,
                Err(reason) => {
                    receipt.rejected.push((index, reason));
                    continue;
                }
            };
            let Reading { sensor, time, value } = reading;
            let logged = self.log.tip().last.get(usize::from(sensor)).copied().flatten().map(|last| last.time);
            let reason = if let Some(last) = last_in_batch.get(&sensor).copied().or(logged).filter(|&last| time <= last)
            {
                if in_batch.contains(&(sensor, time, value)) || self.log.contains(reading)? {
                    receipt.duplicate += 1;
                    continue;
                }
                format!("not newer than this sensor's last reading, at {last}")
            } else if self.numbering.layout.sensors[usize::from(sensor)].retired.is_some() {
                "this sensor is retired".to_owned()
            } else if time <= note.floor.time {
                format!("not newer than the newest reading covered before this disk was lost, at {}", note.floor.time)
            } else if time > self.clock.latest(now) + READING_AHEAD {
                "more than a minute ahead of the depot's clock".to_owned()
            } else if self.doubted.is_some_and(|newest| time <= newest) {
                return Err(IntakeError::Unsettled);
            } else if !spread.admits(time) {
                "the batch spans too many windows; send the rest of it again".to_owned()
            } else {
                last_in_batch.insert(sensor, time);
                in_batch.insert((sensor, time, value));
                fresh.push(reading);
                continue;
            };
            receipt.rejected.push((index, reason));
        }

        if !fresh.is_empty() {
            let logged_at = clock.max(self.sealed + 1).max(self.log.last_time().unwrap_or(0));
            self.clock.commit();
            self.log.append(logged_at, self.boot, &fresh)?;
            (receipt.logged_at, receipt.accepted) = (Some(logged_at), fresh.len());
        }
        Ok(receipt)
    }
}
