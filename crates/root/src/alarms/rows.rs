//! Which rows are past their limits.
//!
//! The truth lies between a row's `low` and `high`, so those are compared with the limit and `value` never is. Whatever
//! is stale, held or not yet covered can show a breach, but never its absence. Nor can a null, unless it may only mean that
//! no reading satisfies the `WHERE`.
//!
//! Rows are judged in two ways. The current ones give each trouble its sign, which raises and clears its alarm. Overdue
//! windows come from the state's backlog, and can only raise: once for each window, however often it is judged.

use rangemap::RangeSet;
use tiertrack_protocol::answers::{Answer, Numbers, Row};
use tiertrack_query::{Alarm, Catalog, Drift, Every, Millis, QueryId, Time, rfc3339};

use super::signs::{STARTING_FOR, Sign, Signs};
use crate::{AlarmRecord, Breach, Lifetime, Presence, RowName, Side, Trouble};

/// How long a breach must last if sources are stale, and their readings could undo it.
const PARTIAL_FOR: Millis = 10_000;
/// How long a certain breach must last if late readings could undo it. A gateway that is back from an outage may send its live
/// reading first, whose `elapsed` is then the whole outage until the backlog has come.
const AMENDED_WITHIN: Millis = 60_000;
/// No data can show that readings which came too late were harmless, so only time clears their alarm.
const TOO_LATE_STANDS_FOR: Millis = 3_600_000;

/// How a query's rows respond to readings.
#[derive(Clone, Copy)]
pub struct Behaviour {
    /// A sliding row has none, since it never ends and is judged as one over `latest` is.
    every: Option<Every>,
    drift: Drift,
    reads_previous: bool,
    /// Whether a row can be null although its sensors read.
    may_match_none: bool,
    /// What a row tends to as readings go missing, if that is known.
    without_readings: Option<f64>,
}

impl Behaviour {
    pub fn of(catalog: &Catalog, id: QueryId) -> Behaviour {
        Behaviour {
            every: catalog.queries[&id].tumbles_every(),
            drift: catalog.drift(id),
            reads_previous: catalog.reads_previous(id),
            may_match_none: catalog.may_match_none(id),
            without_readings: catalog.value_without_readings(id),
        }
    }
}

/// One query's rows, and what they are judged by.
pub struct Table<'a> {
    pub answer: &'a Answer,
    pub alarm: Alarm,
    pub behaviour: Behaviour,
    /// By group.
    pub lifetimes: Vec<Lifetime>,
    /// The end of the first window of a sliding query that was added or edited. Before that its rows are too empty to look well.
    pub first_end: Option<Time>,
}

impl Table<'_> {
    /// Gives a sign to each trouble that is present or whose alarm stands. Returns the windows that are newly breached.
    pub fn read_current(&self, record: &AlarmRecord, has_alarms: bool, signs: &mut Signs) -> Vec<Breach> {
        if self.answer.rows.is_empty() {
            signs.waiting.push(self.answer.query.clone());
        }
        let (mut breaches, mut signed) = (Vec::new(), Vec::new());
        for (life, rows) in self.groups().filter(|(life, _)| life.presence.times.end == Time::MAX) {
            for test in self.tests(life) {
                let sign = match test.sign(&rows) {
                    // Nothing is watched until then, so a breach that is found afterwards may be a new one.
                    Sign::Unknown if self.first_end.is_some() && Some(signs.time) < self.answer.since => Sign::Eased,
                    Sign::Absent(time) if Some(time.min(life.latest_end)) < self.first_end => Sign::Eased,
                    Sign::Absent(_) if self.first_end.is_some() && test.is_short(rows[0]) => Sign::Eased,
                    sign => sign,
                };
                if matches!(sign, Sign::Present { .. }) {
                    let breach = |row: &Row| Some(test.breach(row)?.0);
                    breaches.extend(self.unreported(&test, test.judged(&rows), record, breach));
                } else if !has_alarms {
                    // Most rows are well, and naming their troubles would be most of the work.
                    continue;
                }
                signed.push((self.trouble(&test, rows[0]), sign));
            }
        }
        if has_alarms {
            // The group that its sensors have gone to says nothing of them yet.
            for (life, rows) in self.groups().filter(|(life, _)| life.awaits_relabel) {
                signed.extend(self.tests(life).map(|test| (self.trouble(&test, rows[0]), Sign::Unknown)));
            }
            signs.of.extend(regrouped(record, &signed));
            let too_late = Trouble::TooLate(RowName::whole(&self.answer.query));
            let is_recent =
                record.latest.get(&too_late).is_some_and(|it| (signs.time - it.raised_at).abs() < TOO_LATE_STANDS_FOR);
            signs.of.extend(is_recent.then_some((too_late, Sign::Unknown)));
        }
        signs.of.extend(signed);
        breaches
    }

    /// The groups of a sliding query that have lost their last sensor, each with when. Left out are those whose readings have all
    /// slid away, since any that come then are too late to judge.
    pub fn groups_that_left(&self) -> Vec<(usize, Time)> {
        let groups =
            self.lifetimes.iter().zip(&self.answer.rows).enumerate().take_while(|_| self.answer.over.is_some());
        let left = groups.filter(|(_, (life, row))| {
            let times = &life.presence.times;
            times.end != Time::MAX && !times.is_empty() && (row.covered_to.is_some() || row.window <= Some(times.end))
        });
        left.map(|(group, (life, _))| (group, life.presence.times.end)).collect()
    }

    /// Raises the breach in such a group's [last row](crate::State::last_rows), unless an alarm stood for it when the group left, or
    /// has since. An alarm that is given no sign is cleared.
    pub fn read_last_row(&self, group: usize, numbers: Numbers, record: &AlarmRecord, signs: &mut Signs) {
        let (life, Numbers { value, low, high }) = (&self.lifetimes[group], numbers);
        let (row, left_at) = (&Row { value, low, high, ..self.answer.rows[group].clone() }, life.presence.times.end);
        for test in self.tests(life) {
            let Some((reason, patience)) = test.breach(row) else { continue };
            let trouble = self.trouble(&test, row);
            let has_stood = Side::named_in(&reason).is_some_and(|side| record.has_stood_since(&trouble, side, left_at));
            match record.latest.get(&trouble).filter(|it| it.stands() && !it.has_eased()) {
                // This round began before the group left, and would date the alarm's end so.
                Some(_) if signs.time < left_at => drop(signs.of.insert(trouble, Sign::Unknown)),
                None if !has_stood => drop(signs.of.insert(trouble, Sign::Present { reason, patience })),
                _ => {}
            }
        }
    }

    /// The breaches, in windows that are past their grace, for which no alarm has stood. See [`crate::ReadSnapshot::is_finished_somewhere`].
    pub fn read_overdue(
        &self,
        record: &AlarmRecord,
        is_finished_somewhere: impl Fn(usize, Time) -> bool,
    ) -> Vec<Breach> {
        let mut breaches = Vec::new();
        for (group, (life, rows)) in self.groups().enumerate() {
            let is_finished = |row: &Row| row.window.is_some_and(|start| is_finished_somewhere(group, start));
            for test in self.tests(life) {
                breaches.extend(self.unreported(&test, &rows, record, |row| test.overdue_breach(row, is_finished)));
            }
        }
        breaches
    }

    /// Each group's rows, oldest window first.
    fn groups(&self) -> impl Iterator<Item = (&Lifetime, Vec<&Row>)> {
        let rows = |group| self.answer.rows.iter().skip(group).step_by(self.lifetimes.len()).collect::<Vec<_>>();
        let groups = self.lifetimes.iter().enumerate().map(move |(group, life)| (life, rows(group)));
        groups.filter(|(_, rows)| !rows.is_empty())
    }

    /// Those for a certain breach, of which there is one for each limit, and the one for a possible breach.
    fn tests<'a>(&self, life: &'a Lifetime) -> impl Iterator<Item = Test<'a>> + use<'a> {
        let Table { alarm: alarm @ Alarm { above, below }, behaviour, .. } = *self;
        let certain = match above.and(below) {
            Some(_) => [Some(Alarm { above, below: None }), Some(Alarm { above: None, below })],
            None => [Some(alarm), None],
        };
        let all = certain.into_iter().flatten().map(|alarm| (alarm, true)).chain([(alarm, false)]);
        all.map(move |(alarm, certainly)| Test { alarm, behaviour, certainly, life })
    }

    fn trouble(&self, test: &Test, row: &Row) -> Trouble {
        let limit = (test.alarm != self.alarm).then(|| test.alarm.above.map_or(Side::Below, |_| Side::Above));
        let name = RowName { query: self.answer.query.clone(), group: (*row.group).clone(), limit };
        if test.certainly { Trouble::Breached(name) } else { Trouble::PossiblyBreached(name) }
    }

    fn unreported(
        &self,
        test: &Test,
        rows: &[&Row],
        record: &AlarmRecord,
        breach: impl Fn(&Row) -> Option<String>,
    ) -> Option<Breach> {
        let every = self.behaviour.every?;
        let mut found = rows.iter().filter_map(|row| Some((row.window?, breach(row)?))).peekable();
        found.peek()?;
        let trouble = self.trouble(test, rows[0]);
        let mut found = found.filter(|(window, _)| !record.has_reported(&trouble, *window));
        let (first, reason) = found.next()?;
        let starts: Vec<Time> = [first].into_iter().chain(found.map(|(window, _)| window)).collect();
        let mut reason = format!("in the window from {}, {reason}", rfc3339(first));
        if starts.len() > 1 {
            reason += &format!("; {} windows were past it in all", starts.len());
        }
        let windows: RangeSet<Time> = starts.into_iter().map(|start| start..every.end_of(start)).collect();
        Some(Breach { trouble, reason, windows })
    }
}

fn row_of(trouble: &Trouble) -> Option<(&RowName, bool)> {
    match trouble {
        Trouble::Breached(row) => Some((row, true)),
        Trouble::PossiblyBreached(row) => Some((row, false)),
        _ => None,
    }
}

/// Signs for the alarms that a query raised under another `GROUP BY` or number of limits, from those of its present groups. Such an alarm stands until
/// each group that may have its sensors is well, or has an alarm of its own.
fn regrouped(record: &AlarmRecord, present: &[(Trouble, Sign)]) -> Vec<(Trouble, Sign)> {
    let Some((any, _)) = present.first().and_then(|it| row_of(&it.0)) else { return Vec::new() };
    let has_two_limits = present.iter().filter_map(|it| row_of(&it.0)).any(|(row, _)| row.limit.is_some());
    let sign = |trouble: &Trouble| {
        let (old, certainly) = row_of(trouble).filter(|(old, _)| old.query == any.query)?;
        if old.group.keys().eq(any.group.keys()) && (!certainly || old.limit.is_some() == has_two_limits) {
            return None;
        }
        let overlaps = |(new, is_certain): (&RowName, bool)| {
            is_certain == certainly
                && old.group.iter().all(|(column, text)| new.group.get(column).is_none_or(|it| it == text))
        };
        let heirs = present.iter().filter(|(heir, _)| row_of(heir).is_some_and(overlaps));
        let unraised = heirs.filter(|(heir, _)| !record.latest.get(heir).is_some_and(|it| it.stands()));
        let well_to = unraised.map(|(_, sign)| if let Sign::Absent(time) = sign { Some(*time) } else { None }).min()?;
        Some((trouble.clone(), well_to.map_or(Sign::Unknown, Sign::Absent)))
    };
    record.latest.iter().filter(|(_, episode)| episode.stands()).filter_map(|(trouble, _)| sign(trouble)).collect()
}

/// Whether a group is past its limit, certainly or possibly.
struct Test<'a> {
    alarm: Alarm,
    behaviour: Behaviour,
    certainly: bool,
    life: &'a Lifetime,
}

/// A row that is past a limit, over the data that it covers.
struct Crossing {
    reason: String,
    /// More readings can only take it further past.
    is_final: bool,
    /// It would be past the limit with no readings at all, so missing ones may be the whole cause.
    is_shortfall: bool,
}

impl Test<'_> {
    /// Of one group's current rows, the newest complete one and all after it.
    fn judged<'a, 'b>(&self, rows: &'a [&'b Row]) -> &'a [&'b Row] {
        &rows[rows.iter().rposition(|row| self.is_complete(row)).unwrap_or(0)..]
    }

    fn sign(&self, rows: &[&Row]) -> Sign {
        let rows = self.judged(rows);
        if let Some((reason, patience)) = rows.iter().rev().filter_map(|row| self.breach(row)).min_by_key(|it| it.1) {
            return Sign::Present { reason, patience };
        }
        let proof = |row: &&Row| row.covered_to.filter(|_| !row.held && row.stale_sources == 0);
        match rows.iter().map(proof).min().flatten() {
            _ if rows[0].value.is_none() && !self.behaviour.may_match_none => Sign::Unknown,
            Some(time) if self.is_complete(rows[0]) => Sign::Absent(time),
            // A breach in a later window is news by itself.
            _ if self.behaviour.every.is_none() && self.crossings(rows[0]).next().is_none() => Sign::Eased,
            _ => Sign::Unknown,
        }
    }

    /// Whether a row is past its limit, even if that is excused because it has not been there for all of its window.
    fn is_short(&self, row: &Row) -> bool {
        let presence = Presence { times: Time::MIN..Time::MAX, absences: Vec::new() };
        let life = &Lifetime { presence, ..*self.life };
        Test { life, ..*self }.crossings(row).next().is_some()
    }

    fn end(&self, row: &Row) -> Option<Time> {
        row.window.zip(self.behaviour.every).map(|(start, every)| every.end_of(start))
    }

    /// Whether every depot has contributed, up to the end of the window if there is one.
    fn is_complete(&self, row: &Row) -> bool {
        let covered_to = row.covered_to.map(|time| time.min(self.life.latest_end));
        row.settled || (covered_to.is_some() && covered_to >= self.end(row))
    }

    /// Why a current row is worth an alarm, and after how long.
    fn breach(&self, row: &Row) -> Option<(String, Millis)> {
        self.crossings(row).find_map(|Crossing { reason, is_final, is_shortfall }| {
            let patience = match is_final || self.is_complete(row) {
                true if !is_final && row.stale_sources > 0 => PARTIAL_FOR,
                true => 0,
                // One depot that never reports must not hide the others' trouble for ever.
                false if self.behaviour.every.is_none() && !(self.certainly && is_shortfall) => STARTING_FOR,
                false => return None,
            };
            let is_open = row.window.is_some() && (self.behaviour.every.is_none() || !self.is_complete(row));
            let may_be_amended = self.certainly && self.behaviour.reads_previous && is_open;
            Some((reason, if may_be_amended { patience.max(AMENDED_WITHIN) } else { patience }))
        })
    }

    /// An overdue window waits no longer for absent depots, provided that some depot has finished it. It does wait for quiet ones.
    fn overdue_breach(&self, row: &Row, is_finished_somewhere: impl Fn(&Row) -> bool) -> Option<String> {
        self.crossings(row).find_map(|Crossing { reason, is_final, is_shortfall }| {
            if is_final || self.is_complete(row) {
                return Some(reason);
            }
            let is_awaited = Some(self.life.trails_to) < self.end(row);
            let must_wait = row.held || is_awaited || self.certainly && is_shortfall;
            (!must_wait && is_finished_somewhere(row))
                .then(|| format!("{reason}, while some of its depots were missing"))
        })
    }

    fn crossings(&self, row: &Row) -> impl Iterator<Item = Crossing> {
        let (Alarm { above, below }, Behaviour { drift, without_readings, .. }) = (self.alarm, self.behaviour);
        let was_there = self.life.presence.was_there(row.window, self.end(row));
        [(Side::Above, above), (Side::Below, below)].into_iter().filter_map(move |(side, limit)| {
            // A superseded row has only one end.
            let (limit, _) = limit.zip(row.value)?;
            let (low, high) = (row.low.unwrap_or(f64::NEG_INFINITY), row.high.unwrap_or(f64::INFINITY));
            let (least, most) = if self.certainly { (low, high) } else { (high, low) };
            let (is_past, is_final, is_shortfall) = match side {
                Side::Above => (least > limit, !drift.may_fall, without_readings.is_some_and(|it| it > limit)),
                Side::Below => (most < limit, !drift.may_rise, without_readings.is_some_and(|it| it < limit)),
            };
            (is_past && (was_there || !is_shortfall)).then(|| {
                let seen = match (row.low, row.high) {
                    (None, _) => format!("at most {}", plain(high)),
                    (_, None) => format!("at least {}", plain(low)),
                    _ if low == high => plain(low),
                    _ => format!("{} to {}", plain(low), plain(high)),
                };
                let reason = format!("it was {seen}, with an alarm {} {limit}", side.name());
                Crossing { reason, is_final, is_shortfall }
            })
        })
    }
}

fn plain(number: f64) -> String {
    ((number * 1000.0).round() / 1000.0).to_string()
}

#[cfg(test)]
mod tests;
