//! Queries with arithmetic, several aggregates, `mkt`, distinct counts, local time and a `from`.
//!
//! Their zone is made up, so that within a run its clocks are put forward and then a day ends.

use std::fmt;
use std::ops::Range;

use fastrand::Rng;
use tiertrack_query::{Millis, Reading, Time, Zone};

use super::clock::EPOCH;
use super::pick;
use super::question::{Aggregate, Bound, Column, Condition, Question, Ranking};
use super::roster::{KINDS, Labels};

const MINUTE: Millis = 60_000;
const HOUR: Millis = 60 * MINUTE;
pub const DAY: Millis = 24 * HOUR;
pub const WEEK: Millis = 7 * DAY;
/// Stands for a month of any length.
pub const MONTH: Millis = 31 * DAY;
const CLOCKS_CHANGE: Time = EPOCH + MINUTE;
/// Before and after that. Local midnight is then a minute later.
const OFFSETS: [Millis; 2] = [-541 * MINUTE, -482 * MINUTE];

#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Forms {
    /// Selected after the first, under the same bound.
    pub beside: Vec<Aggregate>,
    /// It must hold as well as the question's condition.
    pub filter: Option<Filter>,
    pub is_local: bool,
    /// As it is drawn, it is how long before the query is put.
    pub from: Option<Time>,
}

impl Forms {
    pub const NONE: Forms = Forms { beside: Vec::new(), filter: None, is_local: false, from: None };
}

pub fn zone() -> Zone {
    let history = [((CLOCKS_CHANGE - 946_684_800_000) / MINUTE, OFFSETS[0] / MINUTE)];
    serde_json::from_value(serde_json::json!({ "history": history, "standing": "SIM8:02" })).expect("it is a zone")
}

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Filter {
    Jumps,
    IsPrompt,
    NearsLimit,
    IsEvening,
}

impl Filter {
    pub fn can_hold(self, labels: &Labels) -> bool {
        self != Filter::NearsLimit || labels.limit.parse::<i64>().is_ok()
    }

    pub fn holds(self, labels: &Labels, reading: Reading, previous: Option<Reading>) -> bool {
        match self {
            Filter::Jumps => previous.is_some_and(|it| (reading.value - it.value).abs() > 200),
            Filter::IsPrompt => previous.is_some_and(|it| reading.time - it.time <= 1000),
            Filter::NearsLimit => labels.limit.parse().is_ok_and(|limit: i64| 2 * reading.value > (limit - 1) * 1000),
            Filter::IsEvening => (reading.time + offset_at(reading.time)).rem_euclid(DAY) >= 18 * HOUR,
        }
    }
}

impl fmt::Display for Filter {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Filter::Jumps => "abs(value - previous) > 0.2",
            Filter::IsPrompt => "elapsed <= 1",
            Filter::NearsLimit => "2 * value > max_c - 1",
            Filter::IsEvening => "local_hour >= 18",
        })
    }
}

fn offset_at(time: Time) -> Millis {
    OFFSETS[usize::from(time >= CLOCKS_CHANGE)]
}

/// The window around a time, on a clock that is always `offset` ahead.
fn on_a_steady_clock(time: Time, every: Millis, offset: Millis) -> Range<Time> {
    if every != MONTH {
        let start = time - (time + offset - if every == WEEK { 4 * DAY } else { 0 }).rem_euclid(every);
        return start..start + every;
    }
    let february = |year: i64| 28 + i64::from(year % 4 == 0 && (year % 100 != 0 || year % 400 == 0));
    // Each four years up to 2100 are as long as any others.
    let fours = (time / (1461 * DAY)).clamp(0, 32);
    let days = (1969 + 4 * fours..).flat_map(|year| [31, february(year), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31]);
    let mut months = days
        .scan((1461 * fours - 365) * DAY - offset, |end, days| Some(std::mem::replace(end, *end + days * DAY)..*end));
    months.find(|month| time < month.end).expect("months go on for ever")
}

impl Question {
    /// The window that a time is in. It must have windows.
    pub fn window(&self, time: Time) -> Range<Time> {
        let every = self.every.expect("it has windows");
        if !self.forms.is_local {
            return on_a_steady_clock(time, every, 0);
        }
        let around = |time| on_a_steady_clock(time, every, offset_at(time));
        match around(time) {
            it if it.end < CLOCKS_CHANGE || it.start > CLOCKS_CHANGE => it,
            _ if every > HOUR => around(CLOCKS_CHANGE - 1).start..around(CLOCKS_CHANGE).end,
            it if time < CLOCKS_CHANGE => it.start..CLOCKS_CHANGE,
            it => CLOCKS_CHANGE..it.end,
        }
    }

    pub fn with_forms(rng: &mut Rng) -> Question {
        use Aggregate::{Avg, Count, Distinct, Kinetic, Max, Min, Ratio, Rise, Spread, Weighted};
        let mut question = Question::random(rng);
        let aggregate = |rng: &mut Rng| {
            let distinct = Distinct(pick(rng, &[Column::Depot, Column::Sensor, Column::Kind]));
            rng.choice([Count, Avg, Min, Max, Weighted, Rise, Spread, Ratio, Kinetic, distinct])
                .expect("there are some")
        };
        question.aggregate = aggregate(rng);
        question.forms.beside = (0..rng.usize(0..3)).map(|_| aggregate(rng)).collect();
        if rng.u32(0..3) == 0 {
            question.forms.filter =
                rng.choice([Filter::Jumps, Filter::IsPrompt, Filter::NearsLimit, Filter::IsEvening]);
            question.condition = rng.bool().then(|| Condition::Is(Column::Kind, pick(rng, &KINDS)));
        }
        question.forms.is_local = rng.bool() || question.forms.filter == Some(Filter::IsEvening);
        match (question.every, question.bound, rng.u32(0..4)) {
            (Some(every), _, 0) => question.over = Some(3 * every),
            (Some(_), _, 1 | 2) if question.forms.is_local => {
                question.every = rng.choice([45_000, DAY, DAY, WEEK, MONTH])
            }
            (None, Bound::Absolute(_), 0) => {
                question.ranking = Some(Ranking { limit: rng.usize(1..=4), descending: rng.bool() });
                question.group_by = vec![pick(rng, &[Column::Sensor, Column::Depot, Column::Kind])];
            }
            _ => {}
        }
        question.forms.from = question.every.and(rng.choice([None, Some(1), Some(50_000), Some(400_000)]).flatten());
        question
    }
}
