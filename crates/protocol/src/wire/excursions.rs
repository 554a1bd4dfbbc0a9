//! Events of excursions. Nearly every report has none, and then they cost a small part of a bit.

use tiertrack_query::{ExcursionEvent, Extremes, RunEnd, RunProof, Stage, Time};

use super::coder::{Coder, Field};
use super::mixer::context;

const HISTORY: u8 = 20;
const BELATED: u8 = 21;
const LIKEWISE: u8 = 22;
/// Any greater code is [`RunProof::ThinBy`].
const PROOFS: [RunProof; 4] = [RunProof::Sure, RunProof::Thin, RunProof::IfListed, RunProof::IfLonger];

/// Each happened a little before the cursor's `time`. Under one rule, runs are confirmed after much the same time, and at
/// much the same values.
pub(super) fn code(coder: &mut Coder, time: Time, events: &mut Vec<ExcursionEvent>) {
    code_list(coder, time, false, events);
}

/// The events of a backlog. Their readings are from long before they were logged, and each is near to the one before.
pub(super) fn code_history(coder: &mut Coder, events: &mut Vec<ExcursionEvent>) {
    code_list(coder, 0, true, events);
}

fn code_list(coder: &mut Coder, time: Time, is_history: bool, events: &mut Vec<ExcursionEvent>) {
    let on = |part: u8| context!(Field::Excursion, part + if is_history { 16 } else { 0 });
    let (mut last_when, mut last_min, mut last_news) = (0, 0, (Stage::Continuing, None));
    let (mut last_rule, mut last_sensor, mut last_at, mut is_first) = (0, 0, time, true);
    coder.list(on(0), events, |coder, ExcursionEvent { rule, sensor, at, stage, extremes }| {
        let after_another = !std::mem::take(&mut is_first);
        let is_new_rule = coder.int(Field::Excursion, &[context!(on(1), last_rule)], last_rule.into(), rule) != 0;
        let is_new_sensor =
            coder.int(Field::Excursion, &[context!(on(2), after_another)], last_sensor.into(), sensor) != 0;
        let is_later = coder.int(Field::Excursion, &[context!(on(3), after_another)], last_at.into(), at) != 0;
        (last_rule, last_sensor, last_at) = (*rule, *sensor, *at);
        // A spell explains each of its group's sensors alike, and one reading often breaks several rules.
        let on_repeat = context!(on(11), last_news.1.is_some(), is_new_rule, is_new_sensor, is_later);
        if after_another && coder.is(Field::Flag, &[on_repeat], (*stage, *extremes) == last_news) {
            return (*stage, *extremes) = last_news;
        }

        let (mut kind, mut when): (u8, _) = match *stage {
            Stage::Continuing => (0, *at),
            Stage::History => (HISTORY, *at),
            Stage::Belated => (BELATED, *at),
            Stage::Likewise(_) => (LIKEWISE, *at),
            Stage::Confirmed(start) => (1, start),
            Stage::Ended(end) => (2, end),
            Stage::Cut(end) => (3, end),
            Stage::Found { start, end } => (4 + kind_of(end), start),
            Stage::Explained { from, .. } => (8, from),
            Stage::ExplainedAtMost { from, .. } => (9, from),
            Stage::UploadedTo(time) => (10, time),
            Stage::Restated { from, to: Time::MAX, .. } => (11, from),
            Stage::Restated { from, .. } => (12, from),
            Stage::Run { start, end, .. } => (13 + kind_of(end), start),
            Stage::Lag(lag) => (17, at.wrapping_sub(lag)),
        };
        coder.int(Field::Excursion, &[on(4), context!(on(4), *rule)], 0, &mut kind);
        let of_kind = |part: u8| [context!(on(part), kind), context!(on(part), kind, *rule)];
        if !matches!(kind, 0 | HISTORY | BELATED | LIKEWISE) {
            coder.int(Field::Excursion, &of_kind(5), if is_history { last_when } else { *at }.into(), &mut when);
            last_when = when;
        }
        let (mut end, mut until) = match *stage {
            Stage::Restated { to, .. } => (to, 0),
            Stage::Found { end, .. } | Stage::Run { end, .. } => (end.time().unwrap_or(0), 0),
            Stage::Explained { to, until, .. } | Stage::ExplainedAtMost { to, until, .. } => (to, until),
            _ => (0, 0),
        };
        // A run that was owed is dated at its end.
        if kind == 5 && coder.is(Field::Flag, &[on(13)], end == *at) {
            end = *at;
        } else if matches!(kind, 5..10 | 12 | 14..17) {
            coder.int(Field::Excursion, &of_kind(9), when.into(), &mut end);
        }
        if (8..10).contains(&kind) {
            coder.int(Field::Excursion, &of_kind(10), end.into(), &mut until);
        }
        let mut detail = match *stage {
            Stage::Restated { is_split, .. } => u32::from(is_split),
            Stage::Run { proof, .. } => code_of(proof),
            _ => 0,
        };
        if (11..17).contains(&kind) {
            coder.int(Field::Excursion, &of_kind(12), 0, &mut detail);
        }
        let mut count = if let Stage::Likewise(count) = *stage { count } else { 0 };
        if kind == LIKEWISE {
            coder.int(Field::Excursion, &of_kind(12), 0, &mut count);
        }
        let ends = [RunEnd::Open, RunEnd::At(end), RunEnd::Cut(end), RunEnd::After(end)];
        *stage = match kind {
            0 => Stage::Continuing,
            HISTORY => Stage::History,
            BELATED => Stage::Belated,
            LIKEWISE => Stage::Likewise(count),
            1 => Stage::Confirmed(when),
            3 => Stage::Cut(when),
            4..8 => Stage::Found { start: when, end: ends[usize::from(kind - 4)] },
            8 => Stage::Explained { from: when, to: end, until },
            9 => Stage::ExplainedAtMost { from: when, to: end, until },
            10 => Stage::UploadedTo(when),
            11 => Stage::Restated { from: when, to: Time::MAX, is_split: detail != 0 },
            12 => Stage::Restated { from: when, to: end, is_split: detail != 0 },
            13..17 => Stage::Run { start: when, end: ends[usize::from(kind - 13)], proof: proof_of(detail) },
            17 => Stage::Lag(at.wrapping_sub(when)),
            _ => Stage::Ended(when),
        };
        if coder.is(Field::Flag, &[on(6)], extremes.is_some()) {
            let Extremes { min, max } = extremes.get_or_insert_default();
            coder.int(Field::Excursion, &of_kind(7), if is_history && kind == 2 { last_min } else { 0 }, min);
            last_min = (*min).into();
            coder.int(Field::Excursion, &of_kind(8), (*min).into(), max);
        }
        last_news = (*stage, *extremes);
    });
}

fn code_of(proof: RunProof) -> u32 {
    let seconds = if let RunProof::ThinBy(seconds) = proof { seconds.into() } else { 0 };
    PROOFS.iter().position(|it| *it == proof).unwrap_or(PROOFS.len() + seconds) as u32
}

fn proof_of(code: u32) -> RunProof {
    let seconds = || u16::try_from(code as usize - PROOFS.len()).unwrap_or(u16::MAX);
    PROOFS.get(code as usize).copied().unwrap_or_else(|| RunProof::ThinBy(seconds()))
}

fn kind_of(end: RunEnd) -> u8 {
    match end {
        RunEnd::Open => 0,
        RunEnd::At(_) => 1,
        RunEnd::Cut(_) => 2,
        RunEnd::After(_) => 3,
    }
}
