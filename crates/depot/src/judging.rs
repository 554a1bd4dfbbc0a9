//! What becomes of each reading that is brought to the log, whoever brings it.
//!
//! A reading is its sensor's name and its time, and the first value stands. So one that is no newer than all that its name has here is
//! searched for. If it is absent it is **late**, and is logged with its neighbours in time. If a gap of the log may have it, it is
//! pending, and nothing is guessed.

use std::collections::BTreeSet;
use std::io;

use foldhash::{HashMap, HashMapExt};
use tiertrack_protocol::rejections::{Reason, TOO_WIDE};
use tiertrack_protocol::{END_OF_TIME, Now, YEAR_2000};
use tiertrack_query::{
    Age, Doubt, Found, Gap, Log, MAX_VALUE, Millis, Reading, Record, SensorNo, Stamp, Time, Version, gap_in,
};

use super::intake::{EARLY, Incoming, IntakeError, decimal};
use super::own_labels::between;
use super::spread::Spread;
use super::stamps::Stamping;
use super::{Depot, Origin, Place};

/// No row is kept for longer. A sensor whose clock is years slow would otherwise have the whole archive fetched, or fill the room for pending readings.
const LONGEST_KEPT: Millis = 400 * 86_400_000;

const NO_ROOM_FOR_COPIES: &str =
    "it may be a copy of the message before it, and there is no room for more of those; see `tiertrack pending list`";

pub(super) enum Verdict {
    Accepted,
    Duplicate,
    Pending,
    Rejected(Reason, String),
}

/// One batch, as far as it has been judged. Each name's readings must be brought in order of time.
pub(super) struct Judge<'a, L> {
    depot: &'a Depot<L>,
    now: Now,
    origin: Origin,
    /// The version that the batch is logged under.
    fleet: Version,
    /// See [`Depot::can_judge_to`] and [`Depot::takes_readings_to`].
    can_judge_to: Time,
    takes_readings_to: Time,
    spread: Spread<'a>,
    /// By name, the last that the batch has added.
    added: HashMap<&'a str, Added>,
    /// By the first number of each stay, the last late reading that it has added, and the one after that.
    late: HashMap<SensorNo, (Reading, Reading)>,
    pub draft: Draft,
}

/// What a batch adds to the log.
#[derive(Default)]
pub(super) struct Draft {
    pub readings: Vec<Reading>,
    pub others: Vec<Record>,
    /// How many of those are pending.
    pub pending: usize,
    /// Another value is pending already for the time of one of those.
    pub has_rival: bool,
    pub is_history: bool,
    /// Each of one reading, which may be a duplicate.
    pub stamps: Vec<Stamp>,
    /// The last gap that some of those wait for.
    pub lacks: Option<Gap>,
    /// The sensors that have just sent late readings.
    pub late: BTreeSet<SensorNo>,
    /// Each needs a [`Record::Backdated`].
    pub backdated: BTreeSet<SensorNo>,
}

impl Draft {
    pub fn has_counted_any(&self) -> bool {
        !self.readings.is_empty() || self.others.iter().any(|it| matches!(it, Record::Late { .. }))
    }

    pub fn is_empty(&self) -> bool {
        self.readings.is_empty() && self.others.is_empty()
    }
}

/// The numbers that a reading is offered with.
#[derive(Clone, Copy)]
pub(super) struct Numbers {
    /// It says which stay is meant. Without it, that is its sensor's present one.
    pub offered: Option<SensorNo>,
    /// The one that a disk has accepted it under. It keeps that if it can, and otherwise goes by its time.
    pub accepted: Option<SensorNo>,
}

#[derive(Clone, Copy)]
struct Added {
    reading: Reading,
    position: Position,
}

#[derive(Clone, Copy)]
enum Position {
    Newest,
    Between(Option<Reading>, Reading),
    Unknown(Doubt),
}

fn rejected(reason: Reason, why: impl Into<String>) -> Verdict {
    Verdict::Rejected(reason, why.into())
}

impl<'a, L: Log> Judge<'a, L> {
    pub fn new(depot: &'a Depot<L>, now: Now, origin: Origin, fleet: Version) -> Self {
        let spread = Spread::new(&depot.numbering.layout);
        let (can_judge_to, takes_readings_to) = (depot.can_judge_to(now), depot.takes_readings_to(now));
        Judge {
            depot,
            now,
            origin,
            fleet,
            can_judge_to,
            takes_readings_to,
            spread,
            added: HashMap::new(),
            late: HashMap::new(),
            draft: Draft::default(),
        }
    }

    pub fn judge(
        &mut self,
        incoming: Incoming<'a>,
        given: Numbers,
        stamping: Option<&Stamping>,
    ) -> Result<Verdict, IntakeError> {
        let Some(stamping) = stamping else { return self.judge_reading(incoming, given, None) };
        let count = |draft: &Draft| draft.readings.len() + draft.others.len();
        let before = count(&self.draft);
        let verdict = self.judge_reading(incoming, given, Some(stamping))?;
        if count(&self.draft) > before {
            self.draft.stamps.push(stamping.stamp.of(self.added[incoming.sensor].reading));
        } else if stamping.is_news() && matches!(verdict, Verdict::Duplicate | Verdict::Pending) {
            let (time, value) = (incoming.time, incoming.value);
            let added = self.added.get(incoming.sensor).map(|it| it.reading.sensor);
            let sensor = added.or(self.depot.numbering.all_of_name(incoming.sensor).last().copied()).unwrap_or(0);
            self.draft.stamps.push(stamping.stamp.of(Reading { sensor, time, value }));
        }
        Ok(verdict)
    }

    fn judge_reading(
        &mut self,
        incoming: Incoming<'a>,
        given: Numbers,
        stamping: Option<&Stamping>,
    ) -> Result<Verdict, IntakeError> {
        // It may be a repeat of one that is dated so much earlier, here or at another depot.
        let reach = stamping.map_or(0, |it| it.stamp.reach());
        let Incoming { sensor: name, time, value } = incoming;
        let numbers = self.depot.numbering.all_of_name(name);
        if numbers.is_empty() {
            return Ok(rejected(Reason::UnknownSensor, "this depot has no such sensor"));
        } else if value.unsigned_abs() > MAX_VALUE as u64 {
            return Ok(rejected(Reason::InvalidValue, "the value is outside ±1e9"));
        } else if time < YEAR_2000 {
            return Ok(rejected(Reason::WrongClock, "the time is before 2000; set the sensor's clock"));
        }
        let last = self.added.get(name).copied();
        if let Some(Added { reading, position }) = last.filter(|last| last.reading.time == time) {
            let again = if let Position::Unknown(_) = position { Verdict::Pending } else { Verdict::Duplicate };
            return Ok(conflict(reading.value, value).unwrap_or(again));
        }
        let lacks = match self.depot.log.find(numbers, time)? {
            Found::There(first) => return Ok(conflict(first.value, value).unwrap_or(Verdict::Duplicate)),
            Found::Lacks(gap) if self.origin != Origin::Accepted => Some(gap),
            Found::Absent if reach > 0 && self.origin != Origin::Accepted => self.depot.gap_within_reach(time, reach),
            Found::Lacks(_) | Found::Absent => None,
        };
        let suspicion = match self.origin {
            Origin::Suspect(doubt) => Some(doubt),
            _ => stamping.filter(|it| it.may_be_copy).map(|_| Doubt::Twin),
        };
        let suspect = |_| numbers.iter().find_map(|&no| Some(self.depot.pending.suspect_at(no, time)?.value));
        let pending = self.depot.pending_value(name, time).or_else(|| suspicion.and_then(suspect));
        let may_have_crossed = reach > 0
            && !(self.origin.waives(Doubt::Move) || self.origin == Origin::Checked)
            && stamping.is_some_and(|it| self.depot.may_repeat_across_move(incoming, it.stamp));
        let placed = self.number(incoming, given.offered, stamping.map_or(Age::Fresh, |it| it.stamp.age()));
        let placed = placed.map(|(no, doubt)| (no, doubt.or(may_have_crossed.then_some(Doubt::Move))));
        let is_kept =
            || numbers.iter().any(|&no| self.depot.pending.within(no, time..=time).any(|it| it.value == value));
        // The value that is pending is not known to be the first, while this one may have counted out of sight.
        let may_have_counted = placed.as_ref().is_ok_and(|it| it.1 == Some(Doubt::Move) || lacks.is_some());
        let rivalry = pending.and_then(|first| conflict(first, value));
        let pending = pending.filter(|_| rivalry.is_none() || is_kept());
        match rivalry {
            Some(verdict) if !may_have_counted || suspicion.is_some() => return Ok(verdict),
            _ => self.draft.has_rival |= rivalry.is_some(),
        }
        let (sensor, doubt) = match placed {
            Ok(found) => found,
            Err(verdict) => return Ok(verdict),
        };
        let reading = Reading { sensor, time, value };
        if let Some(verdict) = self.refusal(reading, lacks).filter(|_| pending.is_none()) {
            return Ok(verdict);
        }
        self.draft.lacks = self.draft.lacks.max(lacks);
        let keeps_number = given.accepted == Some(sensor);
        let added = match suspicion.or(self.clock_doubt(incoming)).or(doubt).or(lacks.map(|_| Doubt::Hole)) {
            Some(doubt) => Added { reading, position: Position::Unknown(doubt) },
            None if keeps_number => Added { reading, position: self.position(reading)? },
            None => self.under_own_labels(reading, numbers)?,
        };
        if let (Position::Unknown(_), Some(_)) = (added.position, pending) {
            return Ok(Verdict::Pending);
        }
        let verdict = self.add(name, added)?;
        if let Verdict::Accepted = verdict {
            let is_sent_late = matches!(added.position, Position::Between(..)) && self.is_first_hand();
            self.draft.late.extend(is_sent_late.then_some(sensor));
            self.note_if_backdated(added, keeps_number);
        }
        Ok(verdict)
    }

    /// Places a reading under the number that had its sensor's labels at its time. One that must wait is numbered when it counts.
    fn under_own_labels(&mut self, reading: Reading, numbers: &[SensorNo]) -> io::Result<Added> {
        if numbers.len() == 1 {
            return Ok(Added { reading, position: self.position(reading)? });
        }
        let depot = self.depot;
        let sensor = depot.number_at(reading.sensor, reading.time, (self.fleet, depot.date(self.now)));
        let (own, position) = (Reading { sensor, ..reading }, self.position(Reading { sensor, ..reading })?);
        let reading = match position {
            Position::Newest => between(own, self.newest_number(sensor), None),
            // One that an operator has accepted without its neighbours is its own `after`.
            Position::Between(before, after) => between(own, before.map(|it| it.sensor), Some(after.sensor)),
            Position::Unknown(_) => reading,
        };
        Ok(Added { reading, position })
    }

    /// That of the newest reading which the log has of a sensor's stay.
    fn newest_number(&self, sensor: SensorNo) -> Option<SensorNo> {
        self.depot.numbering.relabels.newest(sensor, &self.depot.log.tip().last).map(|it| it.sensor)
    }

    /// The rules still follow a run whose stay has nothing newer, though the roots have cut it where its number was retired.
    fn note_if_backdated(&mut self, Added { reading, position }: Added, keeps_number: bool) {
        let is_retired = |no: SensorNo| self.depot.numbering.layout.sensors[usize::from(no)].is_retired_by(self.fleet);
        // What an old image has read since the retirement is no part of the run that was cut.
        let is_backdated = is_retired(reading.sensor)
            && !(keeps_number && self.depot.worked_to(reading.sensor) < Some(reading.time))
            && (matches!(position, Position::Newest) || self.newest_number(reading.sensor).is_some_and(is_retired));
        self.draft.backdated.extend(is_backdated.then_some(reading.sensor));
    }

    /// This log has not acknowledged its readings, so they may still be refused.
    fn is_first_hand(&self) -> bool {
        matches!(self.origin, Origin::Gateway | Origin::Broker | Origin::Rescued | Origin::Kept)
    }

    /// A number of the stay that a new reading belongs to, and any doubt that a move casts on it.
    fn number(
        &self,
        incoming: Incoming,
        own: Option<SensorNo>,
        age: Age,
    ) -> Result<(SensorNo, Option<Doubt>), Verdict> {
        let is_cleared =
            |&no: &SensorNo| self.origin.waives(Doubt::Move) && self.depot.precedes_unreleased_stay(no, incoming.time);
        if let Some(own) = own.filter(|no| self.origin == Origin::Checked || is_cleared(no)) {
            return Ok((own, None));
        }
        let numbering = &self.depot.numbering;
        let stay_of = |no: SensorNo| numbering.relabels.stay(&no)[0];
        let has_left = |no| self.depot.has_left(no);
        let was_retired = |no| self.depot.worked_to(numbering.relabels.last(no)).is_some_and(|at| incoming.time > at);
        match self.depot.place(incoming.sensor, incoming.time, self.origin) {
            Place::Here => {
                let last = numbering.all_of_name(incoming.sensor).last().copied();
                let number = own.filter(|&own| !has_left(own)).or_else(|| numbering.working(incoming.sensor));
                // It may have left, come back and been retired.
                let number = number.or(last.filter(|_| own.is_some() || self.origin == Origin::Rescued));
                let is_over = |no| was_retired(no) && self.origin != Origin::Accepted;
                // A broker may have queued it before its sensor was retired, and its publisher cannot be told.
                let earliest = if let Age::Since(from) = age { from } else { incoming.time };
                let was_working = |&no: &SensorNo| self.depot.worked_to(no) >= Some(earliest) && !has_left(no);
                number
                    .or_else(|| last.filter(|_| self.origin == Origin::Broker).filter(was_working))
                    .map(|no| (no, is_over(no).then_some(Doubt::Retired)))
                    .ok_or_else(|| rejected(Reason::RetiredSensor, "this sensor is retired"))
            }
            // A sensor that was retired and brought back may have another owner, who has no claim to its earlier readings.
            Place::Under(last) => {
                let is_right = |&own: &SensorNo| {
                    stay_of(own) == stay_of(last) || self.depot.share_a_stay(own, last) && !was_retired(own)
                };
                Ok((own.filter(is_right).unwrap_or(last), None))
            }
            // The log may have yet to hear of the last number.
            Place::Pending(last, doubt) => Ok((own.unwrap_or(last), Some(doubt))),
            Place::Gone(_)
                if self.origin == Origin::Broker && self.depot.may_predate_move(incoming, age.waited_from()) =>
            {
                Ok((numbering.all_of_name(incoming.sensor).last().copied().unwrap_or(0), Some(Doubt::Left)))
            }
            Place::Gone(depot) => {
                Err(rejected(Reason::RetiredSensor, format!("this sensor has moved to depot {depot}")))
            }
        }
    }

    fn refusal(&self, Reading { sensor, time, value }: Reading, lacks: Option<Gap>) -> Option<Verdict> {
        let Depot { numbering, clock, retention, .. } = self.depot;
        let profile = numbering.layout.sensors[usize::from(sensor)].profile();
        if !self.is_first_hand() {
            None
        } else if !profile.admits(value) {
            let [min, max] =
                [profile.valid_min.unwrap_or(-MAX_VALUE), profile.valid_max.unwrap_or(MAX_VALUE)].map(decimal);
            let why = format!("the value is outside this sensor's valid range, {min} to {max}");
            Some(rejected(Reason::InvalidValue, why))
        } else if time > self.takes_readings_to {
            Some(rejected(Reason::WrongClock, EARLY))
        } else if lacks.is_some() && time < clock.at(self.now).saturating_sub(LONGEST_KEPT.max(*retention)) {
            Some(rejected(Reason::WrongClock, "older than this depot keeps readings, so it may have counted already"))
        } else {
            None
        }
    }

    fn clock_doubt(&self, incoming: Incoming) -> Option<Doubt> {
        let is_unjudged = self.is_first_hand() || self.origin == Origin::Ahead;
        let is_ahead = is_unjudged && incoming.time > self.can_judge_to;
        let is_confirmed = is_ahead && self.depot.clock.doubtful(self.now).end < END_OF_TIME;
        let doubt = if is_confirmed { Doubt::Step } else { Doubt::Clock };
        (is_ahead || self.depot.awaits_roots_time(incoming, self.origin)).then_some(doubt)
    }

    /// Where a reading that the log lacks falls in its stay.
    fn position(&mut self, reading: Reading) -> io::Result<Position> {
        let (log, relabels) = (&self.depot.log, &self.depot.numbering.relabels);
        if relabels.newest(reading.sensor, &log.tip().last).is_none_or(|newest| newest.time < reading.time) {
            return Ok(Position::Newest);
        }
        let stay = relabels.stay(&reading.sensor);
        if let Some(&(before, after)) = self.late.get(&stay[0])
            && reading.time < after.time
        {
            return Ok(Position::Between(Some(before), after));
        }
        let before = log.reading_before(stay, reading.time, Time::MAX);
        match before.and_then(|before| Ok((before, log.reading_after(stay, reading.time, Time::MAX)?))) {
            Ok((before, after)) => {
                Ok(Position::Between(before.map(|it| it.reading()), after.map_or(reading, |it| it.reading())))
            }
            Err(error) => {
                let gap = gap_in(&error, log).ok_or(error)?;
                if self.origin == Origin::Accepted {
                    return Ok(Position::Between(None, reading));
                }
                self.draft.lacks = self.draft.lacks.max(Some(gap));
                Ok(Position::Unknown(Doubt::Hole))
            }
        }
    }

    fn add(&mut self, name: &'a str, added @ Added { reading, position }: Added) -> Result<Verdict, IntakeError> {
        let fits = match position {
            _ if !self.is_first_hand() || self.origin == Origin::Kept => true,
            Position::Newest => self.spread.admits(reading),
            Position::Between(before, after) => self.spread.admits_late(reading, before, after),
            Position::Unknown(doubt) if self.depot.has_room_for_pending(doubt, self.draft.pending + 1) => true,
            // Its broker may send a copy of every message, and must not be held up by those.
            Position::Unknown(Doubt::Twin) => return Ok(rejected(Reason::Malformed, NO_ROOM_FOR_COPIES)),
            Position::Unknown(Doubt::Clock | Doubt::Step) => return Err(IntakeError::ClockInDoubt),
            Position::Unknown(_) => return Err(IntakeError::TooManyPending),
        };
        if !fits {
            return Ok(rejected(Reason::BatchTooWide, TOO_WIDE));
        }
        self.added.insert(name, added);
        match position {
            Position::Newest => self.draft.readings.push(reading),
            Position::Between(before, after) => {
                self.late.insert(self.depot.numbering.relabels.stay(&reading.sensor)[0], (reading, after));
                self.draft.others.push(Record::Late { reading, before, after });
            }
            Position::Unknown(doubt) => {
                self.draft.others.push(Record::Pending { reading, doubt });
                self.draft.pending += 1;
                return Ok(Verdict::Pending);
            }
        }
        Ok(Verdict::Accepted)
    }
}

fn conflict(first: i64, value: i64) -> Option<Verdict> {
    let why = || format!("this sensor already has another value at this time, {}", decimal(first));
    (first != value).then(|| rejected(Reason::Conflict, why()))
}
