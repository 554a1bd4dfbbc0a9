//! Which rows are past their limits.
//!
//! The truth lies between a row's `low` and `high`, so those are compared with the limit and `value` never is. Whatever
//! is stale, held or not yet covered can show a breach, but never its absence. Nor can a null, unless it may only mean that
//! no reading satisfies the `WHERE`.
//!
//! Rows are judged in two ways. The current ones give each trouble its sign, which raises and clears its alarm. Overdue
//! windows come from the state's backlog, and can only raise: once for each window, however often it is judged.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use rangemap::RangeSet;
use tiertrack_protocol::answers::{Answer, Row};
use tiertrack_query::{Alarm, Fold, Millis, Rule, Time, rfc3339};

use super::signs::{STARTING_FOR, Sign, Signs};
use crate::{AlarmRecord, Breach, Episode, Lifetime, RowName, Side, Trouble, was_there};

/// How long a breach must last if sources are stale, and their readings could undo it.
const PARTIAL_FOR: Millis = 10_000;
/// No data can show that readings which came too late were harmless, so only time clears their alarm.
const TOO_LATE_STANDS_FOR: Millis = 3_600_000;

/// One query's rows, and what they are judged by.
pub struct Table<'a> {
    pub answer: &'a Answer,
    pub alarm: Alarm,
    /// Its rows' rule. A sliding row has no `every`, since it never ends and is judged as one over `latest` is.
    pub rule: Rule,
    /// Whether its `WHERE` tests the readings, so that a row can be null although its sensors read.
    pub may_match_none: bool,
    /// What a row tends to as readings go missing, if that is known.
    pub without_readings: Option<f64>,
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
        for (life, rows) in self.groups().filter(|(life, _)| life.times.end == Time::MAX) {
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
        signs.of.extend(self.left_behind(record, signs.time));
        breaches
    }

    /// The breaches in sliding rows that have lost their last sensor, unless an alarm stood then or has since. Such a row only loses
    /// readings, which can put a mean past its limit, so only what more readings could not undo counts.
    fn left_behind(&self, record: &AlarmRecord, now: Time) -> Vec<(Trouble, Sign)> {
        let has_left = |life: &Lifetime| life.times.end != Time::MAX && !life.times.is_empty();
        // A row may keep its readings for longer than `latest` keeps an episode.
        let episodes = LazyCell::new(|| {
            let all = record.latest.iter().chain(record.history().map(|(_, trouble, episode)| (trouble, episode)));
            let own = all.filter_map(|it| Some((row_of(it.0).filter(|(row, _)| row.query == self.answer.query)?, it)));
            let mut by_group = BTreeMap::<_, Vec<_>>::new();
            own.for_each(|((row, certainly), it)| by_group.entry((&row.group, certainly)).or_default().push(it));
            by_group
        });
        let mut signs = Vec::new();
        for (life, rows) in self.groups().filter(|(life, _)| self.rule.every.is_none() && has_left(life)) {
            for test in self.tests(life).filter(|_| rows[0].window.is_some()) {
                let Some(Crossing { reason, .. }) = test.crossings(rows[0]).find(|it| it.is_final) else { continue };
                let trouble = self.trouble(&test, rows[0]);
                // Its name changes with the query's number of limits.
                let tells_of_it = |(name, it): &&(&Trouble, &Episode)| {
                    (**name == trouble || is_above(&it.reason) == is_above(&reason))
                        && it.cleared_at.is_none_or(|at| life.times.end <= at)
                };
                match episodes.get(&(&*rows[0].group, test.certainly)).into_iter().flatten().find(tells_of_it) {
                    None => signs.push((trouble, Sign::Present { reason, patience: 0 })),
                    // This round began before the group left, and would date the alarm's end so.
                    Some((name, it)) if it.stands() && now < life.times.end => {
                        signs.push(((*name).clone(), Sign::Unknown))
                    }
                    Some(_) => {}
                }
            }
        }
        signs
    }

    /// The breaches, in windows that are past their grace, for which no alarm has stood.
    pub fn read_overdue(&self, record: &AlarmRecord) -> Vec<Breach> {
        let mut breaches = Vec::new();
        for (life, rows) in self.groups() {
            for test in self.tests(life) {
                breaches.extend(self.unreported(&test, &rows, record, |row| test.overdue_breach(row)));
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
        let Table { alarm: alarm @ Alarm { above, below }, rule, may_match_none, without_readings, .. } = *self;
        let certain = match above.and(below) {
            Some(_) => [Some(Alarm { above, below: None }), Some(Alarm { above: None, below })],
            None => [Some(alarm), None],
        };
        let all = certain.into_iter().flatten().map(|alarm| (alarm, true)).chain([(alarm, false)]);
        all.map(move |(alarm, certainly)| Test { alarm, rule, may_match_none, without_readings, certainly, life })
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
        let every = self.rule.every?;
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

/// Whether the reason for a row's alarm names its upper limit, or else its lower one.
pub fn is_above(reason: &str) -> Option<bool> {
    reason.split_once(", with an alarm ").map(|(_, limit)| limit.starts_with("above"))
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
    rule: Rule,
    may_match_none: bool,
    without_readings: Option<f64>,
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
        if let Some((reason, patience)) = rows.iter().rev().find_map(|row| self.breach(row)) {
            return Sign::Present { reason, patience };
        }
        let proof = |row: &&Row| row.covered_to.filter(|_| !row.held && row.stale_sources == 0);
        match rows.iter().map(proof).min().flatten() {
            _ if rows[0].value.is_none() && !self.may_match_none => Sign::Unknown,
            Some(time) if self.is_complete(rows[0]) => Sign::Absent(time),
            // A breach in a later window is news by itself.
            _ if self.rule.every.is_none() && self.crossings(rows[0]).next().is_none() => Sign::Eased,
            _ => Sign::Unknown,
        }
    }

    /// Whether a row is past its limit, even if that is excused because it has not been there for all of its window.
    fn is_short(&self, row: &Row) -> bool {
        let life = &Lifetime { times: Time::MIN..Time::MAX, ..self.life.clone() };
        Test { life, ..*self }.crossings(row).next().is_some()
    }

    fn end(&self, row: &Row) -> Option<Time> {
        row.window.zip(self.rule.every).map(|(start, every)| every.end_of(start))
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
                false if self.rule.every.is_none() && !(self.certainly && is_shortfall) => STARTING_FOR,
                false => return None,
            };
            Some((reason, patience))
        })
    }

    /// An overdue window waits no longer for absent depots, provided that some depot has finished it. It does wait for quiet ones.
    fn overdue_breach(&self, row: &Row) -> Option<String> {
        self.crossings(row).find_map(|Crossing { reason, is_final, is_shortfall }| {
            if is_final || self.is_complete(row) {
                return Some(reason);
            }
            let is_finished_somewhere = !row.held && Some(self.life.furthest) >= self.end(row);
            let is_awaited = Some(self.life.trails_to) < self.end(row);
            (is_finished_somewhere && !is_awaited && !(self.certainly && is_shortfall))
                .then(|| format!("{reason}, while some of its depots were missing"))
        })
    }

    fn crossings(&self, row: &Row) -> impl Iterator<Item = Crossing> {
        let (Alarm { above, below }, fold) = (self.alarm, self.rule.fold);
        let was_there = was_there(&self.life.times, row.window, self.end(row));
        [("above", above), ("below", below)].into_iter().filter_map(move |(side, limit)| {
            // A superseded row has only one end.
            let (limit, _) = limit.zip(row.value)?;
            let (low, high) = (row.low.unwrap_or(f64::NEG_INFINITY), row.high.unwrap_or(f64::INFINITY));
            let (least, most) = if self.certainly { (low, high) } else { (high, low) };
            let (is_past, is_final, is_shortfall) = match side {
                "above" => (
                    least > limit,
                    matches!(fold, Fold::Count | Fold::Max),
                    self.without_readings.is_some_and(|it| it > limit),
                ),
                _ => (most < limit, fold == Fold::Min, self.without_readings.is_some_and(|it| it < limit)),
            };
            (is_past && (was_there || !is_shortfall)).then(|| {
                let seen = match (row.low, row.high) {
                    (None, _) => format!("at most {}", plain(high)),
                    (_, None) => format!("at least {}", plain(low)),
                    _ if low == high => plain(low),
                    _ => format!("{} to {}", plain(low), plain(high)),
                };
                Crossing { reason: format!("it was {seen}, with an alarm {side} {limit}"), is_final, is_shortfall }
            })
        })
    }
}

fn plain(number: f64) -> String {
    ((number * 1000.0).round() / 1000.0).to_string()
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, Scale};

    use super::*;
    use crate::{ALARM_MEMORY, Verdicts};

    const ABOVE: Alarm = Alarm { above: Some(5.0), below: None };
    const BELOW: Alarm = Alarm { above: None, below: Some(5.0) };

    fn empty(rule: Rule) -> Option<f64> {
        matches!(rule.fold, Fold::Count | Fold::Sum).then_some(0.0)
    }

    /// A current row, covered to 25 s, with some of its fields replaced.
    fn row(low: i64, high: i64, changes: Value) -> Row {
        let mut row = json!({"group": {}, "window": null, "value": low, "low": low, "high": high, "settled": false,
                             "covered_to": 25_000, "stale_sources": 0, "coverage": {}});
        row.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        serde_json::from_value(row).unwrap()
    }

    const ALWAYS: Lifetime = Lifetime {
        times: Time::MIN..Time::MAX,
        furthest: 25_000,
        trails_to: Time::MAX,
        latest_end: 27_000,
        awaits_relabel: false,
    };

    /// What a count's rows say of a certain breach, and of a possible one.
    fn signs(alarm: Alarm, rows: &[Row]) -> [&'static str; 2] {
        let rule = Rule {
            fold: Fold::Count,
            scale: Scale::Flat,
            every: rows[0].window.map(|_| tiertrack_query::Every::of(10_000)),
        };
        [true, false].map(|certainly| {
            match (Test { alarm, rule, may_match_none: false, without_readings: empty(rule), certainly, life: &ALWAYS })
                .sign(&Vec::from_iter(rows))
            {
                Sign::Present { patience: 0, .. } => "yes",
                Sign::Present { .. } | Sign::Several { .. } => "in time",
                Sign::Absent(_) => "no",
                Sign::Eased | Sign::Unknown => "unknown",
            }
        })
    }

    #[test]
    fn the_ends_of_the_interval_decide_and_the_limit_itself_is_no_breach() {
        for (low, high, above, below) in [
            (6, 8, ["yes", "yes"], ["no", "no"]),
            (5, 7, ["no", "yes"], ["no", "no"]),
            (4, 6, ["no", "yes"], ["no", "yes"]),
            (3, 5, ["no", "no"], ["no", "yes"]),
            (2, 4, ["no", "no"], ["yes", "yes"]),
        ] {
            let rows = [row(low, high, json!({}))];
            assert_eq!([signs(ABOVE, &rows), signs(BELOW, &rows)], [above, below], "{low} to {high}");
        }
    }

    #[test]
    fn a_sliding_row_is_judged_as_it_stands_and_is_not_too_low_until_it_is_full() {
        let rule = Rule { fold: Fold::Count, scale: Scale::Flat, every: None };
        let life = Lifetime { times: 0..Time::MAX, ..ALWAYS };
        for (alarm, window, count, is_raised) in
            [(ABOVE, -50_000, 6, true), (BELOW, -50_000, 4, false), (BELOW, 10_000, 4, true)]
        {
            let sign = Test {
                alarm,
                rule,
                may_match_none: false,
                without_readings: empty(rule),
                certainly: true,
                life: &life,
            }
            .sign(&[&row(count, count, json!({"window": window}))]);
            assert_eq!(matches!(sign, Sign::Present { patience: 0, .. }), is_raised, "{alarm:?} from {window}");
        }
    }

    #[test]
    fn a_window_that_has_just_begun_is_not_too_low_because_a_log_is_ahead() {
        let window = |start: Time, count| row(count, count, json!({"window": start, "covered_to": 3_600_000}));
        assert_eq!(signs(BELOW, &[window(10_000, 9), window(20_000, 0)]), ["no"; 2]);
    }

    #[test]
    fn missing_data_can_show_a_breach_but_never_its_absence() {
        for missing in [json!({"stale_sources": 1}), json!({"held": true}), json!({"covered_to": null})] {
            assert_eq!(signs(ABOVE, &[row(0, 0, missing.clone())]), ["unknown"; 2], "{missing}");
            assert_eq!(signs(ABOVE, &[row(9, 9, missing.clone())]), ["yes"; 2], "{missing}");
        }
        assert_eq!(signs(ABOVE, &[row(0, 0, json!({"value": null, "low": null, "high": null}))]), ["unknown"; 2]);
        assert_eq!(signs(BELOW, &[row(0, 0, json!({"stale_sources": 1}))]), ["in time"; 2]);
        assert_eq!(signs(BELOW, &[row(0, 0, json!({"covered_to": null}))]), ["unknown", "in time"]);
    }

    #[test]
    fn a_new_group_by_clears_an_alarm_only_on_current_data() {
        let group = [("region".to_owned(), "north".to_owned())].into();
        let (old, mut record) = (Trouble::Breached(RowName { group, ..RowName::whole("q") }), AlarmRecord::default());
        record.latest.insert(old.clone(), Default::default());
        let sign = |stale: [u32; 2]| {
            let rows = ["north", "south"].into_iter().zip(stale).map(|(region, stale)| {
                row(0, 0, json!({"group": {"region": region, "kind": "t"}, "stale_sources": stale}))
            });
            let answer = json!({"query": "q", "id": 1, "since": null, "rows": Vec::from_iter(rows)});
            let (answer, rule) =
                (&serde_json::from_value(answer).unwrap(), Rule { fold: Fold::Max, scale: Scale::Flat, every: None });
            let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
            let lifetimes = vec![ALWAYS, ALWAYS];
            let table = Table {
                answer,
                alarm: ABOVE,
                rule,
                may_match_none: false,
                without_readings: empty(rule),
                lifetimes,
                first_end: None,
            };
            table.read_current(&record, true, &mut signs);
            signs.of.remove(&old)
        };
        assert_eq!([sign([1, 0]), sign([0, 1])], [Some(Sign::Unknown), Some(Sign::Absent(25_000))]);
    }

    const BOTH: Alarm = Alarm { above: Some(8.0), below: Some(2.0) };

    /// Windows are judged so while one of their depots is away.
    #[test]
    fn an_overdue_window_past_the_other_limit_pages_though_it_adjoins_a_breach() {
        let (rule, mut record) = (
            Rule { fold: Fold::Mean, scale: Scale::Flat, every: Some(tiertrack_query::Every::of(10_000)) },
            AlarmRecord::default(),
        );
        let life = Lifetime { furthest: 90_000, ..ALWAYS };
        let rows = [9, 0, 0]
            .into_iter()
            .zip(0..)
            .map(|(value, no)| row(value, value, json!({"window": no * 10_000, "covered_to": 5})));
        let alerts = (1..=3).map(|count| {
            let answer =
                json!({"query": "q", "id": 1, "since": null, "rows": Vec::from_iter(rows.clone().take(count))});
            let (answer, lifetimes) = (&serde_json::from_value(answer).unwrap(), vec![life.clone()]);
            let table = Table {
                answer,
                alarm: BOTH,
                rule,
                may_match_none: false,
                without_readings: empty(rule),
                lifetimes,
                first_end: None,
            };
            let breaches = table.read_overdue(&record);
            record.apply(Verdicts { time: count as Time, breaches, ..Verdicts::default() });
            let certain =
                record.alerts().filter(|(trouble, it)| matches!(trouble, Trouble::Breached(_)) && it.alert.is_owed);
            Vec::from_iter(certain.map(|(_, it)| is_above(&it.reason).unwrap()))
        });
        assert_eq!(Vec::from_iter(alerts), [vec![true], vec![true, false], vec![true, false]]);
    }

    #[test]
    fn a_limit_more_or_less_clears_an_alarm_only_on_current_data() {
        for (limit, alarm) in [(None, BOTH), (Some(Side::Above), ABOVE)] {
            let (old, mut record) =
                (Trouble::Breached(RowName { limit, ..RowName::whole("q") }), AlarmRecord::default());
            record.latest.insert(old.clone(), Default::default());
            let signs = [1, 0].map(|stale| {
                let answer =
                    json!({"query": "q", "id": 1, "since": null, "rows": [row(4, 4, json!({"stale_sources": stale}))]});
                let (answer, rule) = (
                    &serde_json::from_value(answer).unwrap(),
                    Rule { fold: Fold::Max, scale: Scale::Flat, every: None },
                );
                let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
                let table = Table {
                    answer,
                    alarm,
                    rule,
                    may_match_none: false,
                    without_readings: empty(rule),
                    lifetimes: vec![ALWAYS],
                    first_end: None,
                };
                table.read_current(&record, true, &mut signs);
                signs.of.remove(&old)
            });
            assert_eq!(signs, [Some(Sign::Unknown), Some(Sign::Absent(25_000))]);
        }
    }

    #[test]
    fn an_edited_sliding_query_clears_no_alarm_before_its_first_window_has_ended() {
        let signs = [(20_000, 25_000), (30_000, 25_000), (30_000, 3_600_000)].map(|(first_end, covered_to)| {
            let rows = [row(0, 0, json!({"window": 0, "covered_to": covered_to}))];
            let answer = &serde_json::from_value(json!({"query": "q", "id": 1, "since": 0, "rows": rows})).unwrap();
            let (rule, first_end) = (Rule { fold: Fold::Count, scale: Scale::Flat, every: None }, Some(first_end));
            let table = Table {
                answer,
                alarm: ABOVE,
                rule,
                may_match_none: true,
                without_readings: empty(rule),
                lifetimes: vec![ALWAYS],
                first_end,
            };
            let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
            table.read_current(&AlarmRecord::default(), true, &mut signs);
            signs.of.into_values().next().unwrap()
        });
        assert_eq!(signs, [Sign::Absent(25_000), Sign::Eased, Sign::Eased]);
    }

    /// Whether a row of 9 raises an alarm above 5, if its last sensor left at 20 s and an earlier alarm was cleared at some time.
    fn is_raised_after_leaving(fold: Fold, window: Option<Time>, earlier: Option<Option<Time>>) -> bool {
        let rows = [row(9, 9, json!({"window": window}))];
        let answer = &serde_json::from_value(json!({"query": "q", "id": 1, "since": null, "rows": rows})).unwrap();
        let (rule, lifetimes) =
            (Rule { fold, scale: Scale::Flat, every: None }, vec![Lifetime { times: 0..20_000, ..ALWAYS }]);
        let (trouble, mut record) = (Trouble::Breached(RowName::whole("q")), AlarmRecord::default());
        record.latest.extend(earlier.map(|cleared_at| (trouble.clone(), Episode { cleared_at, ..Episode::default() })));
        let table = Table {
            answer,
            alarm: ABOVE,
            rule,
            may_match_none: false,
            without_readings: empty(rule),
            lifetimes,
            first_end: None,
        };
        let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
        table.read_current(&record, earlier == Some(None), &mut signs);
        matches!(signs.of.get(&trouble), Some(Sign::Present { .. }))
    }

    #[test]
    fn a_breach_that_is_found_in_a_sliding_row_after_its_last_sensor_has_left_is_raised_once() {
        let earlier = [None, Some(Some(15_000)), Some(None), Some(Some(21_000))];
        assert_eq!(earlier.map(|it| is_raised_after_leaving(Fold::Max, Some(0), it)), [true, true, false, false]);
        assert!(!is_raised_after_leaving(Fold::Max, None, None), "a sensor that has left is not in `latest`");
    }

    /// How many critical alarms a sliding maximum of 9 has had after some rounds, and whether one stands. Each round is the time at which it
    /// began, the limits, and whether its page shows that the last sensor left at 20 s.
    fn alarms_around_leaving(rounds: &[(Time, Alarm, bool)]) -> (usize, bool) {
        alarms_around_leaving_with(rounds, |_, _| {})
    }

    /// `meanwhile` follows each round.
    fn alarms_around_leaving_with(
        rounds: &[(Time, Alarm, bool)],
        meanwhile: impl Fn(Time, &mut AlarmRecord),
    ) -> (usize, bool) {
        let rows = [row(9, 9, json!({"window": 0}))];
        let answer = &serde_json::from_value(json!({"query": "q", "id": 1, "since": null, "rows": rows})).unwrap();
        let rule = Rule { fold: Fold::Max, scale: Scale::Flat, every: None };
        let (mut judge, mut record, mut raised) = (super::super::judge::Judge::default(), AlarmRecord::default(), 0);
        for &(time, alarm, has_left) in rounds {
            let lifetimes = vec![Lifetime { times: 0..if has_left { 20_000 } else { Time::MAX }, ..ALWAYS }];
            let table = Table {
                answer,
                alarm,
                rule,
                may_match_none: false,
                without_readings: None,
                lifetimes,
                first_end: None,
            };
            let mut signs = Signs { time, of: Default::default(), waiting: Vec::new() };
            table.read_current(&record, record.latest.values().any(Episode::stands), &mut signs);
            let verdicts = judge.weigh(&record, signs);
            raised += verdicts.raise.iter().filter(|it| matches!(it.0, Trouble::Breached(_))).count();
            let paged = record.alerts().map(|(trouble, it)| (trouble.clone(), it.alert.noticed_at)).collect();
            record.apply(Verdicts { paged, ..verdicts });
            meanwhile(time, &mut record);
        }
        (raised, record.latest.values().any(Episode::stands))
    }

    #[test]
    fn a_retirement_during_a_round_raises_no_sliding_alarm_again() {
        let rounds = [10_000, 19_900, 21_000, 22_000, 23_000].map(|time| (time, ABOVE, time > 10_000));
        assert_eq!(alarms_around_leaving(&rounds), (1, false));
    }

    #[test]
    fn a_row_that_slides_for_longer_than_an_alarm_is_remembered_raises_none_again() {
        let rounds = [10_000, 21_000, 2 * ALARM_MEMORY, 3 * ALARM_MEMORY].map(|time| (time, ABOVE, time > 10_000));
        assert_eq!(alarms_around_leaving(&rounds), (1, false));
    }

    #[test]
    #[should_panic(expected = "it is raised again")]
    fn known_issue_a_breach_of_a_group_that_has_left_pages_again_once_it_is_forgotten() {
        let rounds = [10_000, 21_000, 2 * ALARM_MEMORY, 3 * ALARM_MEMORY].map(|time| (time, ABOVE, time > 10_000));
        let raised_among = |others: usize| {
            let meanwhile = |time: Time, record: &mut AlarmRecord| {
                for time in (time..).step_by(10).take(if time == 2 * ALARM_MEMORY { others } else { 0 }) {
                    let stale = Trouble::Stale("d".into());
                    record.apply(Verdicts { time, raise: vec![(stale.clone(), String::new())], ..Verdicts::default() });
                    let ids =
                        Vec::from_iter(record.alerts().map(|(trouble, it)| (trouble.clone(), it.alert.noticed_at)));
                    let (paged, ended, clear) = (ids.clone(), ids, vec![stale]);
                    record.apply(Verdicts { time: time + 5, paged, ended, clear, ..Verdicts::default() });
                }
            };
            alarms_around_leaving_with(&rounds, meanwhile).0
        };
        assert_eq!(raised_among(99_990), 1);
        assert_eq!(raised_among(100_000), 1, "it is raised again");
    }

    #[test]
    fn another_number_of_limits_raises_no_alarm_again_for_a_group_that_has_left() {
        let (both, below) = (Alarm { below: Some(2.0), ..ABOVE }, Alarm { above: None, below: Some(10.0) });
        let after_edit = |old, new| {
            alarms_around_leaving(&[
                (10_000, old, false),
                (21_000, old, true),
                (22_000, new, true),
                (23_000, new, true),
            ])
        };
        assert_eq!([after_edit(ABOVE, both), after_edit(both, ABOVE)], [(1, false); 2]);
        assert_eq!(after_edit(below, both), (2, false), "an alarm for the other side tells nothing of this one");
    }

    #[test]
    #[should_panic(expected = "nothing is raised")]
    fn known_issue_a_sliding_mean_is_not_judged_after_its_last_sensor_has_left() {
        assert!(is_raised_after_leaving(Fold::Mean, Some(0), None), "nothing is raised");
    }

    /// The sign at 25 s of a query with windows of 20 s, which an edit has started afresh at `since`.
    fn sign_after_edit(fold: Fold, alarm: Alarm, since: Time, row: Row) -> Sign {
        let answer = &serde_json::from_value(json!({"query": "q", "id": 1, "since": since, "rows": [row]})).unwrap();
        let (rule, first_end) = (Rule { fold, scale: Scale::Flat, every: None }, Some(since + 20_000));
        let lifetimes = vec![Lifetime { times: since..Time::MAX, ..ALWAYS }];
        let mut signs = Signs { time: 25_000, of: Default::default(), waiting: Vec::new() };
        let table =
            Table { answer, alarm, rule, may_match_none: false, without_readings: empty(rule), lifetimes, first_end };
        table.read_current(&AlarmRecord::default(), true, &mut signs);
        signs.of.into_values().next().unwrap()
    }

    #[test]
    fn the_old_alarm_of_an_edited_sliding_query_hides_no_new_breach() {
        let null = || row(0, 0, json!({"window": 0, "value": null, "low": null, "high": null}));
        let sign = |since, row| sign_after_edit(Fold::Max, ABOVE, since, row);
        assert_eq!(sign(20_000, row(4, 4, json!({"window": 0}))), Sign::Eased);
        assert_eq!(sign(20_000, row(4, 4, json!({"window": 0, "stale_sources": 1}))), Sign::Eased);
        assert_eq!([sign(40_000, null()), sign(20_000, null())], [Sign::Eased, Sign::Unknown]);
    }

    #[test]
    fn an_edited_sliding_count_that_is_still_too_low_does_not_clear_while_it_fills() {
        let sign = |count| sign_after_edit(Fold::Count, BELOW, 0, row(count, count, json!({"window": -40_000})));
        assert_eq!([sign(4), sign(5)], [Sign::Eased, Sign::Absent(25_000)]);
    }

    #[test]
    fn a_depot_that_has_never_reported_does_not_let_an_alarm_hide_the_next_breach() {
        let sign = |fold, alarm, changes| {
            let rule = Rule { fold, scale: Scale::Flat, every: None };
            Test { alarm, rule, may_match_none: false, without_readings: empty(rule), certainly: true, life: &ALWAYS }
                .sign(&[&row(4, 4, changes)])
        };
        assert_eq!(sign(Fold::Max, ABOVE, json!({"covered_to": null})), Sign::Eased);
        assert_eq!(sign(Fold::Count, BELOW, json!({"covered_to": null})), Sign::Unknown, "it is past its limit");
        let null = json!({"covered_to": null, "value": null, "low": null, "high": null});
        assert_eq!(sign(Fold::Max, ABOVE, null), Sign::Unknown);
    }

    fn is_raised_in_an_open_window(sql: &str) -> bool {
        let text = json!({"sql": sql, "every": "1d", "within": 0});
        let queries = [("q".into(), serde_json::from_value(text).unwrap())].into();
        let fleet = Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![FleetDepot { name: "d".into(), hub: "h".into(), labels: vec![] }],
            sensors: vec![FleetSensor { name: "s".into(), depot: "d".into(), labels: vec![] }],
            ..Fleet::default()
        };
        let catalog = Catalog::found(&fleet, &queries).unwrap();
        let query = catalog.query("q").unwrap().1;
        let rule = Rule { fold: query.row_fold(), ..query.rule };
        let test = Test {
            alarm: ABOVE,
            rule,
            may_match_none: true,
            without_readings: empty(rule),
            certainly: true,
            life: &ALWAYS,
        };
        matches!(test.sign(&[&row(87, 87, json!({"window": 0}))]), Sign::Present { patience: 0, .. })
    }

    #[test]
    fn an_open_window_of_elapsed_time_is_past_an_upper_limit_for_good() {
        assert!(is_raised_in_an_open_window("SELECT sum(elapsed) FROM readings WHERE value > 8"));
    }

    #[test]
    #[should_panic(expected = "it waits for the window's end")]
    fn known_issue_a_distinct_count_or_a_computed_sum_raises_nothing_until_its_window_ends() {
        let selected = ["count(DISTINCT sensor)", "sum(elapsed) / 60", "sum(elapsed * (value > 8))"];
        let raised = selected.map(|it| is_raised_in_an_open_window(&format!("SELECT {it} FROM readings")));
        assert_eq!(raised, [true; 3], "it waits for the window's end");
    }

    #[test]
    fn no_aggregate_rings_for_readings_that_were_missing_before_its_sensors_existed() {
        let rule = Rule { fold: Fold::Mean, scale: Scale::Flat, every: Some(tiertrack_query::Every::of(10_000)) };
        let life = &Lifetime { times: 4000..Time::MAX, ..ALWAYS };
        let rings = |alarm, without_readings, value| {
            let test = Test { alarm, rule, may_match_none: false, without_readings, certainly: true, life };
            [0, 10_000].map(|window| test.overdue_breach(&row(value, value, json!({"window": window}))).is_some())
        };
        assert_eq!(rings(BELOW, Some(0.0), 2), [false, true]);
        assert_eq!(rings(ABOVE, Some(10.0), 8), [false, true]);
        assert_eq!(rings(ABOVE, Some(0.0), 8), [true, true]);
        assert_eq!(rings(BELOW, None, 2), [true, true]);
    }

    #[test]
    fn a_current_row_that_no_reading_matches_is_well() {
        let rule = Rule { fold: Fold::Max, scale: Scale::Flat, every: None };
        let test = Test {
            alarm: ABOVE,
            rule,
            may_match_none: true,
            without_readings: empty(rule),
            certainly: true,
            life: &ALWAYS,
        };
        let null = |stale: u32| row(0, 0, json!({"value": null, "low": null, "high": null, "stale_sources": stale}));
        assert_eq!([0, 1].map(|stale| test.sign(&[&null(stale)])), [Sign::Absent(25_000), Sign::Eased]);
    }

    #[test]
    fn a_new_window_neither_clears_an_alarm_nor_raises_one_by_being_empty() {
        let windows =
            |counts: [i64; 3]| [0, 1, 2].map(|at| row(counts[at], counts[at], json!({"window": at * 10_000})));
        assert_eq!(signs(ABOVE, &windows([0, 9, 0])), ["yes"; 2]);
        assert_eq!(signs(ABOVE, &windows([0, 0, 9])), ["yes"; 2]);
        assert_eq!(signs(ABOVE, &windows([9, 0, 0])), ["no"; 2]);
        assert_eq!(signs(BELOW, &windows([0, 9, 0])), ["no"; 2]);
        assert_eq!(signs(BELOW, &windows([9, 0, 9])), ["yes"; 2]);
        assert_eq!(signs(ABOVE, &windows([0, 0, 0])[2..]), ["unknown"; 2]);
    }

    /// Whether an overdue window from 10 s to 20 s is a certain breach, and a possible one.
    fn overdue(fold: Fold, alarm: Alarm, value: i64, covered_to: Time, life: Lifetime) -> [bool; 2] {
        let rule = Rule { fold, scale: Scale::Flat, every: Some(tiertrack_query::Every::of(10_000)) };
        let row = row(value, value, json!({"window": 10_000, "covered_to": covered_to, "stale_sources": 1}));
        [true, false].map(|certainly| {
            Test { alarm, rule, may_match_none: false, without_readings: empty(rule), certainly, life: &life }
                .overdue_breach(&row)
                .is_some()
        })
    }

    #[test]
    fn an_overdue_window_is_judged_on_the_depots_that_have_finished_it() {
        assert_eq!(overdue(Fold::Mean, ABOVE, 9, 3000, ALWAYS), [true, true]);
        assert_eq!(overdue(Fold::Count, BELOW, 2, 3000, ALWAYS), [false, true]);
        assert_eq!(overdue(Fold::Count, BELOW, 2, 25_000, ALWAYS), [true, true]);
        let nobody = Lifetime { furthest: 15_000, ..ALWAYS };
        assert_eq!(overdue(Fold::Count, BELOW, 0, 15_000, nobody.clone()), [false, false]);
        assert_eq!(overdue(Fold::Max, ABOVE, 9, 15_000, nobody), [true, true]);
    }

    #[test]
    fn an_overdue_window_waits_for_a_quiet_depot_unless_that_could_not_undo_its_breach() {
        let trailing = Lifetime { trails_to: 3000, ..ALWAYS };
        assert_eq!(overdue(Fold::Count, BELOW, 2, 3000, trailing.clone()), [false, false]);
        assert_eq!(overdue(Fold::Mean, ABOVE, 9, 3000, trailing.clone()), [false, false]);
        assert_eq!(overdue(Fold::Max, ABOVE, 9, 3000, trailing), [true, true]);
    }

    #[test]
    fn too_few_readings_are_no_breach_in_a_window_that_the_group_was_not_there_for() {
        for times in [12_000..Time::MAX, 0..18_000] {
            let life = Lifetime { times, ..ALWAYS };
            assert_eq!(overdue(Fold::Count, BELOW, 2, 25_000, life.clone()), [false, false]);
            assert_eq!(overdue(Fold::Mean, BELOW, 2, 25_000, life), [true, true]);
        }
    }
}
