//! Readings on their way into the log.
//!
//! A batch is sorted by time, [judged](super::judging) a reading at a time, and logged in one write.

use std::io;

use foldhash::{HashMap, HashMapExt};
use tiertrack_protocol::rejections::{Reason, Reasons, Rejections};
use tiertrack_protocol::timing::{CURSOR_ROUNDING, READING_AHEAD};
use tiertrack_protocol::{LogId, Now};
use tiertrack_query::{Batch, Doubt, Log, Reading, Record, SensorNo, Stamp, Time, Version};

use super::judging::{Draft, Judge, Numbers, Verdict};
use super::stamps::{Dater, Stamping};
use super::{Depot, Origin, Sending, TooWide};

/// Why a reading from the future is rejected.
pub(super) const EARLY: &str = "more than a minute ahead of the depot's clock";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incoming<'a> {
    pub sensor: &'a str,
    pub time: Time,
    /// Thousandths.
    pub value: i64,
}

/// An item that the caller could not parse.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Malformed<'a> {
    pub why: String,
    /// The start of what was sent.
    pub excerpt: &'a str,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// `None` if the batch added nothing.
    pub logged_at: Option<Time>,
    /// What was accepted or a duplicate has counted, once the source has this `log` and is covered to `through`.
    pub log: LogId,
    pub through: Time,
    /// The version of the fleet that the batch was judged and logged under.
    pub fleet: Version,
    pub accepted: usize,
    pub duplicate: usize,
    /// They are kept, and cannot be judged yet.
    pub pending: usize,
    /// Indexes into the batch, with reasons.
    pub rejected: Vec<(usize, String)>,
    /// The first item that was not looked at, where [`Depot::ingest_what_fits`] left some.
    pub rest_from: Option<usize>,
    /// The indexes of those that are pending, in no order.
    pub pending_items: Vec<usize>,
    /// The indexes of those among the rejected that [raise no alarm](Depot::is_expected).
    pub expected: Vec<usize>,
}

impl Receipt {
    /// Adds that of the part of its batch which begins at this index.
    pub(crate) fn add(&mut self, from: usize, part: Receipt) {
        (self.log, self.through, self.fleet) = (part.log, part.through, part.fleet);
        (self.logged_at, self.rest_from) = (part.logged_at.or(self.logged_at), part.rest_from.map(|it| from + it));
        self.accepted += part.accepted;
        self.duplicate += part.duplicate;
        self.pending += part.pending;
        self.rejected.extend(part.rejected.into_iter().map(|(index, why)| (from + index, why)));
        self.expected.extend(part.expected.into_iter().map(|index| from + index));
        self.pending_items.extend(part.pending_items.into_iter().map(|index| from + index));
    }
}

/// Items to be judged. Each of the other lists is empty, or has one entry for each.
#[derive(Clone, Copy)]
pub(crate) struct Offer<'a, 'b> {
    pub items: &'a [Item<'b>],
    /// As in [`Numbers`].
    pub numbers: &'a [SensorNo],
    pub accepted_as: &'a [SensorNo],
    /// The version that they will be logged under.
    pub fleet: Version,
    pub stamps: &'a [Option<Stamping>],
}

#[derive(Debug, thiserror::Error)]
pub enum IntakeError {
    #[error("this depot's log is empty, and it has not yet reached the root")]
    NotAdmitted,
    #[error("this depot is fetching its log from a hub, and cannot yet tell which readings it has; send them again")]
    Fetching,
    #[error("this depot is searching for earlier messages, so as to count each once; send this one again")]
    Searching,
    #[error("this depot has just been given other sensors; send the message again")]
    Outdated,
    #[error("this depot is asking the roots which series of line protocol its sensors are; send the lines again")]
    AwaitsSeries,
    #[error("this depot's clock does not fit its log, and it has not yet reached a hub to learn the time")]
    ClockNotSet,
    #[error("a reading is over a minute ahead of this depot's time, which may itself be wrong; send the batch again")]
    ClockInDoubt,
    #[error("this depot has no room for more readings that it cannot judge yet; see `tiertrack pending list`")]
    TooManyPending,
    #[error("this depot has been retired; read its log on its own machine, with `tiertrack log`")]
    Retired,
    #[error("this Idempotency-Key has come with another body; give each request a key of its own")]
    KeyTaken,
    #[error("the log failed: {0}")]
    Log(#[from] io::Error),
}

impl<L: Log> Depot<L> {
    /// Why it takes no readings at all for now, if it does not.
    pub fn check_ready(&self) -> Result<(), IntakeError> {
        if self.is_retired() { Err(IntakeError::Retired) } else { self.check_can_settle() }
    }

    /// A retired depot still takes what its broker has queued, since the publishers have been told that it is safe.
    pub fn check_ready_for(&self, origin: Origin) -> Result<(), IntakeError> {
        if origin == Origin::Broker { self.check_can_log() } else { self.check_ready() }
    }

    pub fn is_retired(&self) -> bool {
        self.config().is_some_and(|config| config.is_retired())
    }

    /// The same for readings that have been acknowledged already. A retired depot settles those for as long as it reports.
    pub(super) fn check_can_settle(&self) -> Result<(), IntakeError> {
        if self.is_retired() && self.session.is_none() {
            return Err(IntakeError::Retired);
        }
        self.check_can_log()
    }

    pub(super) fn check_can_log(&self) -> Result<(), IntakeError> {
        match (self.is_admitted(), self.clock.is_set()) {
            (false, _) => Err(IntakeError::NotAdmitted),
            (_, false) => Err(IntakeError::ClockNotSet),
            _ if self.awaits_kept() => Err(IntakeError::Searching),
            _ if self.is_rebasing() => Err(IntakeError::Fetching),
            _ => Ok(()),
        }
    }

    /// A later reading may be in the future, and so does not count yet.
    pub fn can_judge_to(&self, now: Now) -> Time {
        self.clock.doubtful(now).start + READING_AHEAD
    }

    /// A later reading is rejected. That is further ahead while the depot's own clock may be slow.
    pub(crate) fn takes_readings_to(&self, now: Now) -> Time {
        self.clock.doubtful(now).end + READING_AHEAD
    }

    /// The log time at which it started, if it has not heard the roots' time since.
    pub fn alone_since(&self) -> Option<Time> {
        self.clock.alone_since()
    }

    /// See [`LogClock::checked_date`](tiertrack_protocol::clock::LogClock::checked_date).
    pub fn checked_date(&self, now: Now) -> Option<Time> {
        self.clock.checked_date(now)
    }

    /// The time to give a reading that comes without one.
    pub fn date(&self, now: Now) -> Time {
        self.clock.date(now)
    }

    /// The time of the last reading that was logged under this name.
    pub fn last_time_of(&self, name: &str) -> Option<Time> {
        self.newest_of(name).map(|(time, _)| time)
    }

    /// The time and the value of that reading.
    pub fn newest_of(&self, name: &str) -> Option<(Time, i64)> {
        let numbers = self.numbering.all_of_name(name).iter();
        numbers.filter_map(|&no| *self.log.tip().last.get(usize::from(no))?).map(|it| (it.time, it.value)).max()
    }

    /// Whether its sensor works here, and its value is in that sensor's valid range.
    pub fn admits(&self, Incoming { sensor, value, .. }: Incoming) -> bool {
        let sensors = &self.numbering.layout.sensors;
        self.numbering.working(sensor).is_some_and(|no| sensors[usize::from(no)].profile().admits(value))
    }

    /// What judging this will search the log for: nothing if it is its name's newest, and otherwise the same under each of its numbers.
    pub fn twins_of(&self, Incoming { sensor, time, value }: Incoming) -> impl Iterator<Item = Reading> + use<'_, L> {
        let is_old =
            Some(time) < self.last_time_of(sensor) || self.log.tip().facts.broke.is_some_and(|it| time <= it.newest);
        let numbers = if is_old { self.numbering.all_of_name(sensor) } else { &[] };
        numbers.iter().map(move |&sensor| Reading { sensor, time, value })
    }

    /// It changes at each start and each rebase, since what was acknowledged may then no longer count where it was logged.
    pub fn log_id(&self) -> LogId {
        LogId(((self.boot ^ (self.boot >> 32)) as u32).max(1))
    }

    /// What it has refused since it started.
    pub fn rejections(&self) -> Rejections {
        self.rejections.summary(|name| self.numbering.working(name).is_some())
    }

    /// What a restart would forget, unless it is handed to [`Depot::inherit_rejections`].
    pub fn unconfirmed_rejections(&self) -> Reasons {
        self.rejections.unconfirmed(self.confirmed)
    }

    pub fn inherit_rejections(&mut self, reasons: Reasons) {
        let longest_period = || self.numbering.layout.sensors.iter().filter_map(|it| it.profile().longest_wait()).max();
        self.rejections.inherit(reasons, longest_period);
    }

    /// Records a message that could not be split into items.
    pub fn note_malformed(&mut self, now: Now, Malformed { why, excerpt }: Malformed) {
        self.rejections.note(self.clock.at(now), Reason::Malformed, None, &why, || excerpt.to_owned());
    }

    /// Records that the broker keeps ending this depot's session, as it does when another client has the same name.
    pub fn note_shared_session(&mut self, now: Now, broker: &str) {
        let why =
            "the broker keeps ending this depot's session; switch off any copy of the depot on the site's network";
        self.rejections.note(self.clock.at(now), Reason::SharedSession, None, why, || broker.to_owned());
    }

    /// Records a field that came beside the readings, and names no sensor.
    pub fn note_unused_field(&mut self, now: Now, name: &str) {
        self.rejections.note_unused_field(self.clock.at(now), name);
    }

    /// Logs what is new in `batch`, atomically and durably. An item that the caller could not parse keeps its index.
    pub fn ingest<'a>(&mut self, now: Now, batch: impl IntoIterator<Item = Item<'a>>) -> Result<Receipt, IntakeError> {
        self.ingest_what_fits(now, batch, false)
    }

    /// The same. If it `may_leave_rest`, it stops where the batch would become too wide, instead of rejecting from there on.
    pub fn ingest_what_fits<'a>(
        &mut self,
        now: Now,
        batch: impl IntoIterator<Item = Item<'a>>,
        may_leave_rest: bool,
    ) -> Result<Receipt, IntakeError> {
        self.ingest_from(now, Origin::Gateway, batch, may_leave_rest)
    }

    /// The same, for readings of any origin that go by their sensors' names.
    pub fn ingest_from<'a>(
        &mut self,
        now: Now,
        origin: Origin,
        batch: impl IntoIterator<Item = Item<'a>>,
        may_leave_rest: bool,
    ) -> Result<Receipt, IntakeError> {
        let too_wide = if may_leave_rest { TooWide::Left } else { TooWide::Rejected };
        self.take(
            now,
            Sending { origin, items: &mut Vec::from_iter(batch), sent: &[], key: None, too_wide, is_history: false },
        )
    }

    /// Logs what is new among readings that this depot has acknowledged before. They are rejected only if they conflict. If `logged_at` is
    /// given it must be free, and they go under the fleet that the log has last heard of. They then keep their numbers, unless
    /// those have left. Otherwise they have yet to count anywhere, and get the labels of their own times.
    pub fn offer(
        &mut self,
        now: Now,
        origin: Origin,
        logged_at: Option<Time>,
        readings: &[Reading],
    ) -> Result<Receipt, IntakeError> {
        self.offer_stamped(now, origin, (logged_at, None), readings, &mut |_| None)
    }

    /// The same, where `stamp_of` gives the stamps that they have been logged with, and `taken_under` is the fleet of their receipt.
    pub(crate) fn offer_stamped(
        &mut self,
        now: Now,
        origin: Origin,
        (logged_at, taken_under): (Option<Time>, Option<Version>),
        readings: &[Reading],
        stamp_of: &mut dyn FnMut(Reading) -> Option<Stamp>,
    ) -> Result<Receipt, IntakeError> {
        let layout = self.numbering.layout.clone();
        let heard = logged_at.and_then(|at| self.heard_by(at)).map_or(layout.fleet, |heard| heard.fleet);
        let works = |&&no: &&SensorNo| layout.sensors[usize::from(no)].is_working_in(heard);
        let named = |&Reading { sensor, time, value }: &Reading| {
            let name = layout.sensors.get(usize::from(sensor)).map_or("", |it| &it.name);
            let numbers = match origin {
                Origin::Checked => self.numbering.relabels.stay(&sensor),
                _ => self.numbering.all_of_name(name),
            };
            let is_other_stay = |no: &&SensorNo| **no < sensor || !self.numbering.relabels.stay(&sensor).contains(no);
            let is_in_own_stay = self.open_stay(name, time).is_some_and(|it| {
                let has_worked = self.worked_to(self.numbering.relabels.last(sensor)).is_none_or(|to| time <= to);
                it.0.contains(&sensor) && (it.1.left.is_some() || origin.waives(Doubt::Move) && has_worked)
            });
            let is_cleared = origin.waives(Doubt::Move) && self.precedes_unreleased_stay(sensor, time);
            let present = numbers.iter().rfind(works).filter(|no| is_other_stay(no) && !is_in_own_stay && !is_cleared);
            (Ok(Incoming { sensor: name, time, value }), *present.unwrap_or(&sensor))
        };
        let (mut items, numbers): (Vec<_>, Vec<_>) = readings.iter().map(named).unzip();
        let (own, mut stamps) = (Vec::from_iter(readings.iter().map(|&it| stamp_of(it))), Vec::new());
        if own.iter().any(Option::is_some) {
            self.follow_pending()?;
            self.search_for_stamped(now, own.iter().flatten().copied())?;
            let is_others = logged_at.is_some() || origin == Origin::Passed;
            let mut dater = if is_others { Dater::for_others(self, now) } else { Dater::new(self, now) };
            for (reading, stamp) in items.iter_mut().flatten().zip(own) {
                stamps.push(stamp.map(|stamp| dater.fit_in(reading, stamp)).transpose()?);
            }
        }
        let accepted_as = Vec::from_iter(readings.iter().filter(|_| logged_at.is_some()).map(|it| it.sensor));
        let offer =
            Offer { items: &items, numbers: &numbers, accepted_as: &accepted_as, fleet: heard, stamps: &stamps };
        let (mut draft, receipt) = self.judge_batch(now, origin, offer, false)?;
        if let Some(fleet) = taken_under.filter(|&it| it != heard && draft.has_counted_any()) {
            let late = draft.others.iter().filter(|it| matches!(it, Record::Late { .. })).count();
            draft.others.push(Record::TakenUnder { fleet, readings: (draft.readings.len() + late) as u32 });
        }
        self.log_draft(now, logged_at, draft, receipt)
    }

    /// If it leaves a rest, what is logged is the oldest part. Some of that may come after the first item that was left, and is a
    /// duplicate when it is brought again.
    pub(super) fn judge_batch(
        &mut self,
        now: Now,
        origin: Origin,
        Offer { items, numbers, accepted_as, fleet, stamps }: Offer,
        may_leave_rest: bool,
    ) -> Result<(Draft, Receipt), IntakeError> {
        self.follow_pending()?;
        let (mut judge, order) = (Judge::new(self, now, origin, fleet), in_order_of_time(items));
        let mut verdicts = Vec::with_capacity(items.len());
        for &index in &order {
            let verdict = match &items[index] {
                Ok(incoming) => {
                    let [offered, accepted] = [numbers, accepted_as].map(|it| it.get(index).copied());
                    judge.judge(*incoming, Numbers { offered, accepted }, stamps.get(index).and_then(Option::as_ref))?
                }
                Err(malformed) => Verdict::Rejected(Reason::Malformed, malformed.why.clone()),
            };
            if matches!(verdict, Verdict::Rejected(Reason::BatchTooWide, _))
                && may_leave_rest
                && !judge.draft.is_empty()
            {
                break;
            }
            verdicts.push((index, verdict));
        }
        let (mut draft, rest_from) = (judge.draft, order[verdicts.len()..].iter().copied().min());
        draft.lacks.map_or(Ok(()), |gap| self.lacks(now, gap))?;
        if matches!(origin, Origin::Passed | Origin::Cleared(_) | Origin::Accepted) && draft.has_counted_any() {
            draft.others.push(Record::HeldUp);
        }
        let mut receipt = Receipt { fleet: self.numbering.layout.fleet, rest_from, ..Receipt::default() };
        for (index, verdict) in verdicts {
            match verdict {
                Verdict::Accepted => receipt.accepted += 1,
                _ if rest_from.is_some_and(|from| index >= from) => {}
                Verdict::Duplicate => receipt.duplicate += 1,
                Verdict::Pending => receipt.pending_items.push(index),
                Verdict::Rejected(reason, why) => {
                    let stamp = stamps.get(index).and_then(Option::as_ref).map(|it| it.stamp);
                    match &items[index] {
                        Ok(incoming) if self.is_expected((origin, reason), incoming.sensor, stamp) => {
                            self.rejections.count(self.clock.at(now), reason, incoming.sensor);
                            receipt.expected.push(index);
                        }
                        Ok(incoming) => self.note_rejected(now, (reason, &why), *incoming),
                        Err(malformed) => self.note_malformed(now, malformed.clone()),
                    }
                    receipt.rejected.push((index, why));
                }
            }
        }
        receipt.pending = receipt.pending_items.len();
        receipt.rejected.sort_by_key(|rejected| rejected.0);
        Ok((draft, receipt))
    }

    pub(super) fn note_rejected(&mut self, now: Now, (reason, why): (Reason, &str), incoming: Incoming) {
        let (clock, Incoming { sensor: name, time, value }) = (self.clock.at(now), incoming);
        self.count_rejected(reason, incoming);
        if matches!(reason, Reason::UnknownSensor | Reason::RetiredSensor) {
            self.rejections.note_unknown_sensor(clock, name);
        }
        let sensors = &self.numbering.layout.sensors;
        let period = self.numbering.working(name).and_then(|no| sensors[usize::from(no)].profile().longest_wait());
        self.rejections.note(clock, reason, period, why, || format!("{name:.100} read {} at {time}", decimal(value)));
    }

    pub(super) fn log_draft(
        &mut self,
        now: Now,
        at: Option<Time>,
        draft: Draft,
        mut receipt: Receipt,
    ) -> Result<Receipt, IntakeError> {
        if !draft.is_empty() || !draft.stamps.is_empty() {
            let clock = self.clock.at(now);
            if at.is_none() {
                self.clock.commit();
                self.log_heard(clock)?;
            }
            // Rivals are told apart, and put in order, by their log times.
            let first = self.log.last_time().unwrap_or(0) + Time::from(draft.has_rival);
            let logged_at = at.unwrap_or(clock.max(self.sealed + 1).max(first));
            let stamps = Vec::from_iter(
                Stamp::joined(draft.stamps)
                    .into_iter()
                    .map(Record::Stamp)
                    .chain(draft.is_history.then_some(Record::History))
                    .chain(draft.backdated.into_iter().map(Record::Backdated)),
            );
            let has_stamps = !stamps.is_empty();
            let batch = Batch { logged_at, boot: self.boot, readings: draft.readings, others: draft.others };
            if has_stamps {
                let stamps = Batch { logged_at, boot: self.boot, readings: Vec::new(), others: stamps };
                self.log.append_batch(stamps).inspect_err(|error| self.note_if_full(error))?;
            }
            if !batch.is_empty() {
                self.log.append_batch(batch).inspect_err(|error| {
                    self.note_if_full(error);
                    // Those stamps must not hold for another message's readings.
                    self.sealed = if has_stamps && at.is_none() { logged_at } else { self.sealed };
                })?;
                // The next request is no history.
                self.sealed = if draft.is_history { logged_at } else { self.sealed };
                // It will be older than its log time says, once the clock has got there.
                if at.is_none() && logged_at > clock + CURSOR_ROUNDING {
                    self.inherited = self.inherited.max(logged_at);
                }
                (self.has_no_room, receipt.logged_at) = (false, Some(logged_at));
                self.note_late(now, draft.late);
            }
        }
        // A duplicate may be anywhere in the log.
        (receipt.log, receipt.through) = (self.log_id(), self.log.last_time().unwrap_or(0));
        Ok(receipt)
    }
}

pub type Item<'a> = Result<Incoming<'a>, Malformed<'a>>;

/// The items' places. A batch in which no sensor's time falls keeps its order, and of two readings with one time the first stays first.
fn in_order_of_time(items: &[Item]) -> Vec<usize> {
    let (mut order, mut lasts) = (Vec::from_iter(0..items.len()), HashMap::new());
    let mut readings = items.iter().flatten();
    let is_sorted = readings.clone().is_sorted_by_key(|it| it.time);
    if !is_sorted && readings.any(|it| lasts.insert(it.sensor, it.time).is_some_and(|last| it.time < last)) {
        order.sort_by_key(|&index| items[index].as_ref().map_or(Time::MIN, |it| it.time));
    }
    order
}

pub(super) fn decimal(thousandths: i64) -> f64 {
    thousandths as f64 / 1000.0
}
