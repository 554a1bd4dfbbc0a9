//! The last step before intake: what has to be decided of a batch that its own bytes do not say.
//!
//! That is which of two series a sensor is, and what time a reading gets if its sender gave none, or gave one twice. Each
//! choice has to come out the same when the request is sent again, after a restart too. So it is made on the depot's thread, where
//! no other batch can come between, and is synced before the readings are logged: to the log if the request has a key, and otherwise to a
//! file beside it. A batch of plain readings with their own times needs no choice, and costs no write here.

mod changes;
mod dates;
mod frames;
mod holders;
mod keys;
mod measurements;
mod sharing;
pub(super) mod side_file;
#[cfg(test)]
mod tests;
mod undated;
mod untagged;

use std::collections::HashMap;
use std::io;
use std::path::Path;

use tiertrack_depot::{Depot, IntakeError, Origin, Receipt};
use tiertrack_intake::parse::{Batch, RequestKey};
use tiertrack_intake::vocabulary::Vocabulary;
use tiertrack_log::DiskLog;
use tiertrack_protocol::Now;
use tiertrack_protocol::rejections::Reason;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{KeyedRequest, Log, Time};

use self::changes::{Changes, Known};
use self::dates::Dates;
use self::frames::Frames;
use self::holders::Holders;
use self::keys::Keys;
use self::measurements::Refused;
pub use self::measurements::sort_as_if_new;
use self::sharing::Sharing;
use self::undated::Undated;

/// What the log says of a request's key.
pub enum KeyUse {
    First,
    Repeat(Dates),
    OtherBody,
    /// Log that may have it has yet to be searched, or fetched.
    Unknown,
}

pub struct Gateways {
    keys: Keys,
    changes: Changes,
    frames: Frames,
    holders: Holders,
    sharing: Sharing,
    pub undated: Undated,
    /// By sensor, the time that was last given to a reading without one. That may be late or pending, and so not its newest in the log.
    last_dates: HashMap<String, Time>,
}

impl Gateways {
    pub fn open(data: &Path, depot: &mut Depot<DiskLog>, now: Now) -> Gateways {
        depot.note_kept_logged(Default::default(), None);
        Gateways {
            keys: Keys::open(data, depot.log().last_time().unwrap_or(0)),
            changes: Changes::open(data),
            frames: Frames::open(data),
            holders: Holders::open(data),
            sharing: Sharing::open(data, depot, now.mono),
            undated: Undated::open(data, depot),
            last_dates: HashMap::new(),
        }
    }

    /// Call after each step of the depot.
    pub fn tend(&mut self, depot: &mut Depot<DiskLog>, now: Now) {
        self.sharing.tend(depot, now.mono, &mut self.holders);
        if depot.check_ready().is_ok() {
            self.keys.tend(depot, now);
        }
    }

    /// A request waits for keys that only hubs have if it `may_be_redated`. One with no key is always the first.
    pub fn look_up(
        &mut self,
        depot: &mut Depot<DiskLog>,
        now: Now,
        key: Option<RequestKey>,
        may_be_redated: bool,
    ) -> io::Result<KeyUse> {
        let Some(key) = key else { return Ok(KeyUse::First) };
        let has_all = self.keys.follow(depot, now)?;
        Ok(match self.keys.find(key.key)? {
            Some((body, dates)) if body == key.body => KeyUse::Repeat(dates),
            Some(_) => KeyUse::OtherBody,
            None if !has_all || may_be_redated && (depot.awaits_requests(now) || self.keys.lacks_older(depot)) => {
                KeyUse::Unknown
            }
            None => KeyUse::First,
        })
    }

    /// The batch with the times that it was given, if it has come before under its key.
    pub fn recall(&self, batch: &Batch) -> Option<Batch> {
        let ((_, dates), mut copy) = (self.keys.find(batch.key?.key).ok()??, batch.clone());
        dates.give(&mut copy);
        Some(copy)
    }

    /// Gives times to the readings that need them.
    pub fn date(&mut self, depot: &mut Depot<DiskLog>, now: Now, batch: &mut Batch) -> io::Result<()> {
        let (arrival, horizon) = (depot.date(now), depot.takes_readings_to(now));
        self.changes.date(batch, horizon, &mut InDepot { depot, inherited_to: self.sharing.inherited_to() })?;
        // One that a fast clock let in must not carry all that follow it into the future.
        let is_credible = |time: &Time| *time <= arrival + READING_AHEAD;
        batch.date(arrival, |name| {
            let taken = [depot.last_time_of(name), self.last_dates.get(name).copied(), self.keys.reserved_to(name)];
            taken.into_iter().flatten().filter(is_credible).max()
        });
        for (_, reading) in batch.movable().filter(|&(index, it)| batch.is_undated(index) && depot.has_had(it.sensor)) {
            self.last_dates.insert(reading.sensor.to_owned(), reading.time);
        }
        Ok(())
    }

    /// By their keys, the times that the log has for second hearings of frames, where those may have been taken beside other files.
    fn recall_hearings(
        &mut self,
        depot: &mut Depot<DiskLog>,
        now: Now,
        batch: &Batch,
    ) -> Result<HashMap<u128, Time>, IntakeError> {
        let (mut times, inherited_to) = (HashMap::new(), self.sharing.inherited_to());
        for (_, reading, frame) in
            batch.framed().filter(|it| Some(it.1.time.saturating_sub(READING_AHEAD.as_millis())) <= inherited_to)
        {
            let key = frames::key_of(reading, frame);
            match self.look_up(depot, now, Some(key), false)? {
                KeyUse::Repeat(dates) => _ = times.insert(key.key, dates.time),
                KeyUse::Unknown => return Err(IntakeError::Fetching),
                _ if depot.awaits_requests(now) => return Err(IntakeError::Fetching),
                KeyUse::First | KeyUse::OtherBody => {}
            }
        }
        Ok(times)
    }

    pub fn ingest(
        &mut self,
        depot: &mut Depot<DiskLog>,
        now: Now,
        vocabulary: &Vocabulary,
        mut batch: Batch,
    ) -> Result<Receipt, IntakeError> {
        depot.check_ready()?;
        self.tend(depot, now);
        let has_past = |name| vocabulary.last_came(name).is_some() || self.sharing.inherited_to().is_some();
        let is_in_doubt = |name| has_past(name) && !self.holders.knows(name);
        if self.sharing.is_waiting(now.mono) && batch.tagged().any(|(_, it, _)| is_in_doubt(it.sensor)) {
            return Err(IntakeError::AwaitsSeries);
        }
        let before = match self.look_up(depot, now, batch.key, batch.may_be_redated())? {
            KeyUse::Unknown => return Err(IntakeError::Fetching),
            KeyUse::OtherBody => return Err(IntakeError::KeyTaken),
            KeyUse::Repeat(dates) => Some(dates),
            KeyUse::First => None,
        };
        let recalled = self.recall_hearings(depot, now, &batch)?;
        let sorting = self.holders.sort(&mut batch, vocabulary, |reading| depot.admits(reading))?;
        let repeats = self.frames.date(&mut batch, &recalled, |reading| depot.has_had(reading.sensor))?;
        let as_records = |(key, time)| keys::records_of(key, &Dates { time, ..Dates::default() });
        depot.log_requests(now, &Vec::from_iter(repeats.into_iter().flat_map(as_records)))?;
        let is_repeat = before.is_some();
        let dates = match before {
            Some(dates) => {
                dates.give(&mut batch);
                Some(dates)
            }
            None => {
                let as_sent = batch.key.map(|_| batch.clone());
                self.date(depot, now, &mut batch)?;
                as_sent.map(|as_sent| Dates::of(&as_sent, &batch, depot.date(now)))
            }
        };
        let records = batch.key.zip(dates).map(|(key, dates)| keys::records_of(key, &dates));
        let request = records.as_deref().map(|records| (records, is_repeat));
        batch.extras.iter().for_each(|name| depot.note_unused_field(now, name));

        let receipt = ingest_all_but(depot, now, &batch, (&sorting.refused, &overtaken(&batch, vocabulary)), request)?;
        // A request that is refused must leave no trace.
        self.holders.take_back(sorting, &batch, &receipt.rejected);
        Ok(receipt)
    }
}

struct InDepot<'a> {
    depot: &'a mut Depot<DiskLog>,
    inherited_to: Option<Time>,
}

impl Known for InDepot<'_> {
    fn newest(&mut self, sensor: &str, stated: Time) -> io::Result<Option<(Time, i64)>> {
        Ok((stated..).zip(self.depot.pending_from(sensor, stated)?).last().max(self.depot.newest_of(sensor)))
    }

    fn is_inherited(&self, sensor: &str, time: Time) -> io::Result<bool> {
        let Some(to) = self.inherited_to else { return Ok(false) };
        Ok(self.depot.logged_at(sensor, time)?.is_some_and(|at| at <= to))
    }
}

/// The values that may be changes, of sensors that have come here since the batch was read. Earlier ones under the same time
/// may have been kept, and have yet to be logged. So these are turned away, to be kept behind those.
fn overtaken(batch: &Batch, vocabulary: &Vocabulary) -> Refused {
    let has_come = |name| batch.read_with.as_ref().is_some_and(|it| !it.is_sensor(name)) && vocabulary.is_sensor(name);
    let all = batch.movable().filter(|(index, it)| !batch.is_undated(*index) && has_come(it.sensor));
    all.map(|(index, _)| (index, "this sensor has only just come back, so its reading is kept".to_owned())).collect()
}

/// Logs a batch as if intake had itself rejected the lines of other series, and what has been overtaken.
fn ingest_all_but(
    depot: &mut Depot<DiskLog>,
    now: Now,
    batch: &Batch,
    (refused, overtaken): (&Refused, &Refused),
    request: Option<(&[KeyedRequest], bool)>,
) -> Result<Receipt, IntakeError> {
    let origin = batch.brought_by.unwrap_or(Origin::Gateway);
    let mut ingest = |items: &mut dyn Iterator<Item = _>| match request {
        Some(request) => depot.ingest_request(now, request, items, batch.is_divisible),
        None if batch.was_kept => depot.ingest_kept(now, items),
        None => depot.ingest_from(now, origin, items, batch.is_divisible),
    };
    if refused.is_empty() && overtaken.is_empty() {
        return ingest(&mut batch.for_intake());
    }
    let goes_on = |index: &usize| !refused.contains_key(index) && !overtaken.contains_key(index);
    let kept = Vec::from_iter((0..batch.iter().len()).filter(goes_on));
    let items = batch.for_intake().enumerate().filter(|(index, _)| goes_on(index));
    let mut receipt = ingest(&mut items.map(|(_, item)| item))?;
    receipt.rest_from = receipt.rest_from.map(|index| kept[index]);
    receipt.rejected.iter_mut().for_each(|(index, _)| *index = kept[*index]);
    for (index, reading, why) in batch.tagged().filter_map(|(index, it, _)| Some((index, it, refused.get(&index)?))) {
        depot.note_rejection(now, Reason::TwoMeasurements, why, reading.sensor);
        receipt.rejected.push((index, why.clone()));
    }
    receipt.rejected.extend(overtaken.clone());
    receipt.rejected.sort_unstable_by_key(|&(index, _)| index);
    Ok(receipt)
}
