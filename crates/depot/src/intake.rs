//! Readings on their way into the log.
//!
//! A batch is sorted by time. From one batch to the next each sensor's times must rise, so a reading that is sent again is recognised and never logged twice. That goes by name,
//! so it holds across a relabel too.

use std::collections::{HashMap, HashSet};
use std::io;

use tiertrack_query::{Log, MAX_VALUE, Reading, Time, Version};

use super::Depot;
use super::spread::Spread;
use tiertrack_protocol::rejections::{Reason, Reasons, Rejections};
use tiertrack_protocol::timing::READING_AHEAD;
use tiertrack_protocol::{LogId, Now, YEAR_2000};

/// Why a reading from the future is rejected.
pub const EARLY: &str = "more than a minute ahead of the depot's clock";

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
    /// Indexes into the batch, with reasons.
    pub rejected: Vec<(usize, String)>,
    /// The first item that was not looked at, where [`Depot::ingest_what_fits`] left some.
    pub rest_from: Option<usize>,
}

#[derive(Debug, thiserror::Error)]
pub enum IntakeError {
    #[error("this depot's log is empty, and it has not yet reached the root")]
    NotAdmitted,
    #[error("this depot is fetching its log from a hub, and cannot yet tell which readings it has; send them again")]
    Fetching,
    #[error("this depot's clock does not fit its log, and it has not yet reached a hub to learn the time")]
    ClockNotSet,
    #[error("a reading is over a minute ahead of this depot's time, which may itself be wrong; send the batch again")]
    ClockInDoubt,
    #[error("this depot has been retired; read its log on its own machine, with `tiertrack log`")]
    Retired,
    #[error("the log failed: {0}")]
    Log(#[from] io::Error),
}

impl<L: Log> Depot<L> {
    /// Why it takes no readings at all for now, if it does not.
    pub fn check_ready(&self) -> Result<(), IntakeError> {
        if self.config().is_some_and(|config| config.is_retired()) {
            return Err(IntakeError::Retired);
        }
        match (self.is_admitted(), self.clock.is_set()) {
            (false, _) => Err(IntakeError::NotAdmitted),
            (_, false) => Err(IntakeError::ClockNotSet),
            _ if self.is_rebasing() => Err(IntakeError::Fetching),
            _ => Ok(()),
        }
    }

    /// The depot cannot tell whether a later reading is in the future, and so takes no batch that has one. A caller that cannot
    /// have it sent again should keep it until this has passed it. It is `Time::MAX` while the clocks leave no doubt.
    pub fn can_judge_to(&self, now: Now) -> Time {
        let doubtful = self.clock.doubtful(now);
        if doubtful.is_empty() { Time::MAX } else { doubtful.start + READING_AHEAD }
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

    /// What the log would have to hold for this to be a duplicate: any one of these.
    pub fn twins_of(&self, Incoming { sensor, time, value }: Incoming) -> impl Iterator<Item = Reading> + use<'_, L> {
        let readings = self.numbering.all_of_name(sensor).iter().map(move |&sensor| Reading { sensor, time, value });
        let last = |reading: &Reading| self.log.tip().last.get(usize::from(reading.sensor)).copied().flatten();
        readings.filter(move |reading| last(reading).is_some_and(|last| reading.time <= last.time))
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

    /// Records that a reading is being kept out of the log until the fleet is applied again.
    pub fn note_waiting(&mut self, now: Now, name: &str) {
        let why = if self.numbering.working(name).is_some() {
            "a restore has given this sensor back to the depot, so its readings wait there; apply the fleet again"
        } else {
            self.rejections.note_unknown_sensor(self.clock.at(now), name);
            "the restored roots lack this sensor, so its readings wait at the depot; apply the fleet again"
        };
        self.rejections.note(self.clock.at(now), Reason::RetiredSensor, None, why, || name.to_owned());
    }

    /// Records the rejection of a reading that had been kept until the depot's clock was confirmed.
    pub fn note_early(&mut self, now: Now, incoming @ Incoming { sensor: name, time, value }: Incoming) {
        self.count_rejected(Reason::WrongClock, incoming);
        let sample = || format!("{name:.100} read {} at {time}", decimal(value));
        self.rejections.note(self.clock.at(now), Reason::WrongClock, None, EARLY, sample);
    }

    /// Records that a reading without a time is being kept out of the log, since it has to be dated after one from a fast clock.
    pub fn note_shut_out(&mut self, now: Now, name: &str) {
        let why =
            "this sensor's last reading is ahead of the depot's clock, so those without times wait; give it a new name";
        self.rejections.note(self.clock.at(now), Reason::WrongClock, None, why, || name.to_owned());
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
        self.follow_cuts(now);
        self.check_ready()?;
        let (clock, layout) = (self.clock.at(now), self.numbering.layout.clone());
        let mut receipt = Receipt { fleet: layout.fleet, ..Receipt::default() };
        let items = Vec::from_iter(batch);
        let (verdicts, taken) = self.judge_what_fits(now, &items, may_leave_rest)?;
        receipt.rest_from = (taken < items.len()).then_some(taken);

        let mut fresh = Vec::new();
        for (index, verdict) in verdicts {
            match (verdict, &items[index]) {
                (Verdict::New(reading), _) => fresh.push(reading),
                (Verdict::Duplicate, _) => receipt.duplicate += 1,
                (Verdict::Rejected(_, why), Err(malformed)) => {
                    receipt.rejected.push((index, why));
                    self.note_malformed(now, malformed.clone());
                }
                (Verdict::Rejected(reason, why), &Ok(incoming @ Incoming { sensor: name, time, value })) => {
                    self.count_rejected(reason, incoming);
                    if matches!(reason, Reason::UnknownSensor | Reason::RetiredSensor) {
                        self.rejections.note_unknown_sensor(clock, name);
                    }
                    let period = self
                        .numbering
                        .working(name)
                        .and_then(|no| layout.sensors[usize::from(no)].profile().longest_wait());
                    self.rejections
                        .note(clock, reason, period, &why, || format!("{name:.100} read {} at {time}", decimal(value)));
                    receipt.rejected.push((index, why));
                }
            }
        }
        receipt.rejected.sort_by_key(|rejected| rejected.0);

        if !fresh.is_empty() {
            self.clock.commit();
            self.log_heard(clock)?;
            let logged_at = clock.max(self.sealed + 1).max(self.log.last_time().unwrap_or(0));
            self.log.append(logged_at, self.boot, &fresh).inspect_err(|error| self.note_if_full(error))?;
            self.has_no_room = false;
            (receipt.logged_at, receipt.accepted) = (Some(logged_at), fresh.len());
        }
        (receipt.log, receipt.through) = (self.log_id(), self.log.last_time().unwrap_or(0));
        Ok(receipt)
    }

    /// The verdicts in the order in which they were reached, and the first item that has none.
    ///
    /// What is logged is always the oldest part, since the rest could not follow otherwise. If the batch is out of order, some of that
    /// part comes after that item, and is a duplicate when it is offered again.
    fn judge_what_fits(
        &self,
        now: Now,
        items: &[Item],
        may_leave_rest: bool,
    ) -> Result<(Vec<(usize, Verdict)>, usize), IntakeError> {
        let (mut earlier, mut spread) = (Earlier::default(), Spread::new(&self.numbering.layout));
        let (order, mut verdicts) = (in_order_of_time(items), Vec::with_capacity(items.len()));
        for &index in &order {
            let verdict = match &items[index] {
                Ok(incoming) => self.judge(now, *incoming, &earlier, &mut spread)?,
                Err(malformed) => Verdict::Rejected(Reason::Malformed, malformed.why.clone()),
            };
            match (&verdict, &items[index]) {
                (Verdict::New(reading), Ok(incoming)) => {
                    earlier.last.insert(incoming.sensor, reading.time);
                    earlier.all.insert((incoming.sensor, reading.time, reading.value));
                }
                (Verdict::Rejected(Reason::BatchTooWide, _), _) if may_leave_rest && !earlier.all.is_empty() => break,
                _ => {}
            }
            verdicts.push((index, verdict));
        }
        let rest_from = order[verdicts.len()..].iter().copied().min().unwrap_or(items.len());
        verdicts.retain(|(index, verdict)| *index < rest_from || matches!(verdict, Verdict::New(_)));
        Ok((verdicts, rest_from))
    }

    fn judge(
        &self,
        now: Now,
        incoming: Incoming,
        earlier: &Earlier,
        spread: &mut Spread,
    ) -> Result<Verdict, IntakeError> {
        let reject = |reason, why: &str| Ok(Verdict::Rejected(reason, why.to_owned()));
        let Incoming { sensor: name, time, value } = incoming;
        if self.numbering.all_of_name(name).is_empty() {
            return reject(Reason::UnknownSensor, "this depot has no such sensor");
        } else if value.unsigned_abs() > MAX_VALUE as u64 {
            return reject(Reason::InvalidValue, "the value is outside ±1e9");
        } else if time < YEAR_2000 {
            return reject(Reason::WrongClock, "the time is before 2000; set the sensor's clock");
        }
        if let Some(last) =
            earlier.last.get(name).copied().or_else(|| self.last_time_of(name)).filter(|&last| time <= last)
        {
            let mut is_logged = earlier.all.contains(&(name, time, value));
            for twin in self.twins_of(incoming) {
                is_logged = is_logged || self.log.contains(twin)?;
            }
            return match is_logged {
                true => Ok(Verdict::Duplicate),
                false => reject(Reason::OutOfOrder, &format!("not newer than this sensor's last reading, at {last}")),
            };
        }
        let Some(sensor) = self.numbering.working(name) else {
            return reject(Reason::RetiredSensor, "this sensor is retired, or has moved to another depot");
        };
        let profile = self.numbering.layout.sensors[usize::from(sensor)].profile();
        let doubtful = self.clock.doubtful(now);
        if !profile.admits(value) {
            let [min, max] =
                [profile.valid_min.unwrap_or(-MAX_VALUE), profile.valid_max.unwrap_or(MAX_VALUE)].map(decimal);
            reject(Reason::InvalidValue, &format!("the value is outside this sensor's valid range, {min} to {max}"))
        } else if time > doubtful.end + READING_AHEAD {
            reject(Reason::WrongClock, EARLY)
        } else if time > doubtful.start + READING_AHEAD {
            Err(IntakeError::ClockInDoubt)
        } else if !spread.admits(Reading { sensor, time, value }) {
            reject(Reason::BatchTooWide, "the batch spans too many windows or excursions; send the rest of it again")
        } else {
            Ok(Verdict::New(Reading { sensor, time, value }))
        }
    }
}

type Item<'a> = Result<Incoming<'a>, Malformed<'a>>;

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

enum Verdict {
    New(Reading),
    Duplicate,
    Rejected(Reason, String),
}

/// What a batch has added so far.
#[derive(Default)]
struct Earlier<'a> {
    last: HashMap<&'a str, Time>,
    all: HashSet<(&'a str, Time, i64)>,
}

fn decimal(thousandths: i64) -> f64 {
    thousandths as f64 / 1000.0
}
