//! Decides which sendings are of one message, from nothing but the [stamps](Stamp) in the log.
//!
//! A repeat is given the time of the first, so that the log takes it for a duplicate. That holds for whoever brings it: a gateway, a
//! broker, the inbox, another disk or another depot.
//!
//! A copy can end anywhere in a batch, and a batch's readings come first. So stamps have a batch of their own, just before those. A crash
//! can come between the two, and so a stamp **holds** only if its reading was logged with it or before it.

mod changes;
mod clashes;
mod dating;
mod elsewhere;
mod index;
mod marks;
mod replays;
mod sightings;

use std::io;
use std::ops::ControlFlow;

use tiertrack_protocol::Now;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_query::{
    Batch, FRAME_REPEATS_WITHIN, Found, Log, MessageId, Millis, Reading, Record, Stamp, StampFinder, Time,
};

pub(crate) use self::clashes::as_told;
pub(crate) use self::dating::{Dater, Stamping};
pub(crate) use self::index::StampIndex;
pub use self::replays::{Handing, PacketIds};
use crate::intake::{Item, Offer};
use crate::{Depot, IntakeError, Origin, Receipt};

/// A disk fetches so much of the log that it takes over before it takes a key for new. Time for which the depot had no disk is not counted.
const KEYS_FETCHED: Millis = 86_400_000;
/// The same for other ids. A broker's every topic waits meanwhile.
const OTHERS_FETCHED: Millis = 3_600_000;
/// What it has on its disk is searched this far back for those, so that one wrong clock does not have all of it read.
const OTHERS_SEARCHED: Millis = 7 * 86_400_000;
/// The index is saved once it would take so many records to catch up with the log, which is some tenths of a second. It is up to 6 MB.
const SAVE_AFTER: (u64, Duration) = (500_000, Duration::from_secs(300));
/// It catches up whenever it is so many records behind, which are then still in memory as a rule.
const FOLLOW_AFTER: u64 = 20_000;
const STAMPS_IN_A_BATCH: usize = 4096;

/// How far a reading's time is its sender's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dating {
    #[default]
    Stated,
    /// The sender may have given the same time to another value before it.
    Repeatable,
    /// It came without a time.
    OnArrival,
}

/// What is known of an item beside its sensor, time and value. A plain reading with its own time has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub id: MessageId,
    /// How many readings of its sensor, with an id of the same kind, come before it in its message. It is zero with none, or a frame's.
    pub place: u32,
    pub dating: Dating,
    /// It has no time, and may be a broker's copy of the equal message before it.
    pub may_be_copy: bool,
    /// If it has just come from a broker, under a packet id.
    pub handing: Option<Handing>,
}

/// Items as their sender has just brought them.
pub struct Sending<'a, 'b> {
    pub origin: Origin,
    /// Each reading is left with the time that it has been given.
    pub items: &'a mut [Item<'b>],
    /// For each item, unless all are plain.
    pub sent: &'a [Sent],
    /// That of the request, if it has an `Idempotency-Key`.
    pub key: Option<MessageId>,
    pub too_wide: TooWide,
    /// They come from a file of old readings. See [`Record::History`](tiertrack_query::Record::History).
    pub is_history: bool,
}

/// What becomes of the part of a batch that would make it span too many windows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TooWide {
    #[default]
    Rejected,
    /// For its sender to bring again.
    Left,
    LoggedInParts,
}

impl<L: Log> Depot<L> {
    /// Dates what needs it, and logs what is new, durably. Each part is atomic.
    pub fn take(&mut self, now: Now, sending: Sending) -> Result<Receipt, IntakeError> {
        let Sending { origin, items, sent, key, too_wide, is_history } = sending;
        self.follow_cuts(now);
        self.check_ready_for(origin)?;
        let (mut stamps, mut new_key) = (Vec::new(), None);
        if key.is_some() || !sent.is_empty() {
            self.search_for_sent(now, (items, sent), key)?;
            let arrival = self.date(now);
            let mut dater = Dater::new(self, now);
            new_key = key.map(|key| dater.is_new_key(key).map(|is_new| is_new.then_some(key))).transpose()?.flatten();
            stamps = dater.date_all(items, sent, |_| arrival)?;
            let last_dates = dater.into_last_dates();
            self.stamps.last_dates.extend(last_dates);
        }
        let mut whole = Receipt::default();
        loop {
            let from = whole.rest_from.unwrap_or(0);
            let (fleet, stamps) = (self.numbering.layout.fleet, stamps.get(from..).unwrap_or_default());
            let offer = Offer { items: &items[from..], numbers: &[], accepted_as: &[], fleet, stamps };
            let (mut draft, part) = self.judge_batch(now, origin, offer, too_wide != TooWide::Rejected)?;
            // A request that is refused must leave no trace.
            if draft.stamps.iter().all(|it| Some(it.id) != new_key) && part.accepted + part.duplicate + part.pending > 0
            {
                draft.stamps.extend(new_key.map(|id| Stamp { id, time: self.clock.at(now), ..Stamp::default() }));
            }
            draft.is_history = is_history && draft.has_counted_any();
            whole.add(from, self.log_draft(now, None, draft, part)?);
            if whole.rest_from.is_none() || too_wide != TooWide::LoggedInParts {
                break;
            }
            self.sealed = self.sealed.max(whole.logged_at.unwrap_or(-1));
        }
        whole.logged_at.into_iter().for_each(|time| self.tell_if_retired(now.mono, time));
        Ok(whole)
    }

    /// Fails until the index has all the log in which these may have come before, as far as that can be had.
    fn search_for_sent(
        &mut self,
        now: Now,
        (items, sent): (&[Item], &[Sent]),
        key: Option<MessageId>,
    ) -> Result<(), IntakeError> {
        self.follow_pending()?;
        let clock = self.clock.at(now);
        if key.is_some() {
            let undated = items.iter().zip(sent).filter(|it| it.1.dating == Dating::OnArrival);
            self.note_first_readings(undated.filter_map(|it| Some(it.0.as_ref().ok()?.sensor)), self.date(now))?;
            let (from, may_be_redated) =
                (self.before_resets(clock, KEYS_FETCHED), sent.iter().any(|it| it.dating != Dating::Stated));
            self.search_stamps(if may_be_redated && self.stamps.has_room_for_keys() { -1 } else { from })?;
            if may_be_redated && self.fetch_log(now, from, Time::MAX) {
                return Err(IntakeError::Searching);
            }
        }
        if Dater::new(self, now).has_any_gone_back(items, sent)? {
            self.search_stamps(self.searched_for(now, 0))?;
        }
        let Some(from) = self.earliest_sending(now, items, sent) else { return Ok(()) };
        self.search_stamps(from)?;
        match self.fetch_log(now, from.max(self.before_resets(clock, OTHERS_FETCHED)), Time::MAX) {
            true => Err(IntakeError::Searching),
            false => Ok(()),
        }
    }

    /// The log time after which the stamps of earlier sendings are, unless those are only keys'.
    pub(crate) fn earliest_sending(&self, now: Now, items: &[Item], sent: &[Sent]) -> Option<Time> {
        let earliest = items.iter().zip(sent).filter_map(|(item, sent)| {
            let reading = item.as_ref().ok().filter(|it| self.has_had(it.sensor))?;
            match sent.dating {
                Dating::Repeatable => self.may_be_a_change(*reading).then_some(reading.time),
                _ => sent_since(self.stamps.narrowed(sent.id), reading.time),
            }
        });
        Some(self.searched_for(now, earliest.min()?))
    }

    /// The log time after which a message of this time has been logged, if it has.
    fn searched_for(&self, now: Now, time: Time) -> Time {
        self.searched_from(self.clock.at(now), time)
    }

    fn searched_from(&self, clock: Time, time: Time) -> Time {
        let time = time.min(clock).saturating_sub(READING_AHEAD.as_millis());
        time.max(self.before_resets(clock, OTHERS_SEARCHED))
    }

    /// The same for readings that have their stamps already. It waits for no fetch, since one that a gap may have is kept pending.
    pub(crate) fn search_for_stamped(
        &mut self,
        now: Now,
        stamps: impl Iterator<Item = Stamp>,
    ) -> Result<(), IntakeError> {
        let from = stamps.filter_map(|it| match it.id {
            MessageId::Key { .. } => Some(self.before_resets(it.time.min(self.clock.at(now)), KEYS_FETCHED)),
            MessageId::Packet { .. } => Some(self.searched_for(now, it.stated.unwrap_or(it.time))),
            MessageId::None => Some(self.searched_for(now, it.stated.unwrap_or(it.time))),
            MessageId::Passed { at, .. } | MessageId::Twin { at, .. } => Some(self.searched_for(now, at)),
            id => Some(self.searched_for(now, sent_since(id, it.time)?)),
        });
        from.min().map_or(Ok(()), |from| self.search_stamps(from))
    }

    pub(crate) fn search_stamps(&mut self, after: Time) -> Result<(), IntakeError> {
        let has_all = self.stamps.search(&self.log, &self.numbering, after)?;
        has_all.then_some(()).ok_or(IntakeError::Searching)
    }

    /// So long before `time`, not counting time for which the depot had no disk.
    fn before_resets(&self, time: Time, length: Millis) -> Time {
        let resets = self.log.tip().facts.resets.iter().rev();
        let after = resets.fold(time - length, |after, &(at, noticed_at)| match noticed_at > after {
            true => after - (noticed_at - at).max(0),
            false => after,
        });
        after.max(-1)
    }

    /// Takes up what [`Depot::follow_stamps`] last gave. One that cannot be read costs only a search of the log.
    pub fn take_up_stamp_index(&mut self, bytes: &[u8]) {
        self.stamps = StampIndex::from_bytes(bytes).unwrap_or_default();
    }

    /// Keeps the index of stamps up with the log, once it has been needed. Returns it when it is worth saving.
    pub fn follow_stamps(&mut self, now: Now) -> io::Result<Option<Vec<u8>>> {
        if self.stamps.is_behind(self.log.tip().mark, FOLLOW_AFTER) {
            self.stamps.catch_up(&self.log, &self.numbering)?;
        }
        Ok(self.stamps.take_unsaved(now.mono, SAVE_AFTER))
    }

    /// Logs stamps of readings that the log has, which an earlier release kept beside it.
    pub fn log_stamps(&mut self, now: Now, stamps: &[Stamp]) -> Result<(), IntakeError> {
        for some in stamps.chunks(STAMPS_IN_A_BATCH) {
            self.follow_cuts(now);
            self.check_can_log()?;
            self.log_records(now, some.iter().copied().map(Record::Stamp).collect())?;
        }
        Ok(())
    }

    /// A batch's stamps, whichever release logged it.
    pub(crate) fn stamps_in(&self, batch: &Batch) -> Vec<Stamp> {
        let requests = batch.others.iter().filter_map(|it| if let Record::Request(it) = it { Some(it) } else { None });
        batch.stamps().chain(requests.flat_map(|it| it.stamps(&self.numbering.layout.sensors))).collect()
    }

    /// Whether the reading that counts under this name and time came without a time.
    pub(crate) fn was_dated_here(&self, name: &str, time: Time) -> io::Result<bool> {
        Ok(StampReader::default().of(self, name, time)?.is_some_and(|it| it.stated.is_none()))
    }
}

/// Reads the stamps of readings that count. It remembers those of the last log time, which the next is likely to share.
#[derive(Default)]
pub(crate) struct StampReader {
    logged_at: Option<Time>,
    finder: StampFinder,
}

impl StampReader {
    pub fn of<L: Log>(&mut self, depot: &Depot<L>, name: &str, time: Time) -> io::Result<Option<Stamp>> {
        let numbers = depot.numbering.all_of_name(name);
        let Found::There(logged) = depot.log.find(numbers, time)? else { return Ok(None) };
        // A checkpoint has each sensor's last reading, though its batch is in a gap.
        if depot.log.gaps().iter().any(|gap| gap.holds(logged.logged_at)) {
            return Ok(None);
        }
        if self.logged_at != Some(logged.logged_at) {
            *self = StampReader::default();
            depot.log.batches(logged.logged_at - 1, logged.logged_at, &mut |_, batch| {
                self.finder.take(batch.logged_at, batch.stamps());
                ControlFlow::Continue(())
            })?;
            self.logged_at = Some(logged.logged_at);
        }
        Ok(numbers.iter().find_map(|&sensor| self.finder.of(Reading { sensor, time, value: 0 })))
    }
}

/// The earliest time that another sending of a frame or of a broker's message without a time can have been given.
fn sent_since(id: MessageId, time: Time) -> Option<Time> {
    match id {
        MessageId::Frame { .. } => Some(time.saturating_sub(FRAME_REPEATS_WITHIN)),
        id => Some(id.span()?.0),
    }
}
