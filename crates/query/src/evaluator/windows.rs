//! The running totals of windows.
//!
//! A late reading needs no path of its own: it reopens its window, empty, and that window ends again at once. For B between
//! A and C, its record names all three. So B is added after A, and C is taken back after A and added after B, each in its own window and
//! under its own labels. A minimum or maximum cannot take a term back, so that stays in, and is marked as superseded.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::plan::{Plan, Rhythm, Tap};
use crate::{Fold, Key, MeasureNo, Numbered, Predicate, Reading, Record, SensorNo, Span, Spans, Time};

/// A [`Span`] that is exact, and knows whether anything is in it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Total {
    value: i128,
    readings: i64,
    /// One of its sensors has read, whether or not the reading passed.
    is_heard: bool,
    /// It is an extreme, and its value is a term that no longer holds.
    #[serde(default)]
    is_superseded: bool,
}

impl Total {
    #[inline]
    fn add(&mut self, fold: Fold, value: i64) {
        let part = fold.of(value).low;
        self.is_superseded &= part <= self.value;
        self.value = if fold.is_extreme() && self.readings > 0 { self.value.max(part) } else { self.value + part };
        self.readings += 1;
    }

    fn take_back(&mut self, fold: Fold, value: i64) {
        let part = fold.of(value).low;
        if fold.is_extreme() {
            // If its window had ended, the term has gone up already, and is not here.
            self.add(fold, value);
            self.is_superseded |= part == self.value;
        } else {
            (self.value, self.readings) = (self.value - part, self.readings - 1);
        }
    }

    fn span(self, fold: Fold) -> Span {
        match fold {
            Fold::Mean => Span { count: self.readings, ..Span::exact(self.value) },
            _ if self.is_superseded => Span::superseded(self.value),
            _ => Span::exact(self.value),
        }
    }
}

/// The totals of one rhythm's windows, by slot. Readings are at most a minute ahead, so few windows are open.
type Open = BTreeMap<Time, Vec<Total>>;

/// How a total has folded one sensor's readings so far.
#[derive(PartialEq, Eq, Hash)]
struct Member {
    sensor: SensorNo,
    predicate: Predicate,
    /// Its other numbers whose readings it has not taken for `previous`. A relabel adds none, until the new one has read.
    apart_from: Vec<SensorNo>,
}

/// By rhythm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Windows(Vec<Open>);

impl Windows {
    pub fn new(plan: &Plan) -> Windows {
        Windows(vec![BTreeMap::new(); plan.rhythms.len()])
    }

    pub fn fits(&self, plan: &Plan) -> bool {
        let fits = |(open, rhythm): (&Open, &Rhythm)| open.values().all(|totals| totals.len() == rhythm.measures.len());
        let can_grow = |it: &Total| it.value.unsigned_abs() < 1 << 126 && it.readings.unsigned_abs() < 1 << 62;
        self.0.iter().flat_map(Open::values).flatten().all(can_grow)
            && self.0.len() == plan.rhythms.len()
            && self.0.iter().zip(&plan.rhythms).all(fits)
    }

    /// For each rhythm of `new`, its windows at `time` if they can all be had from those that are `known`. Two totals are equal
    /// if they fold the same readings alike, and a sensor that has not been `heard` is in neither.
    pub fn carried(
        known: &[(&Plan, &Windows)],
        (new, time): (&Plan, Time),
        heard: impl Fn(SensorNo) -> bool,
    ) -> Vec<Option<Open>> {
        let carry = |rhythm: &Rhythm| {
            // One that has a past begins ever earlier. That makes no difference to the windows that are open.
            let has_past = rhythm.measures.iter().any(|&no| new.layout.measures[no as usize].live_from.is_some());
            let first = rhythm.every.start_of(time).max(rhythm.since);
            let serves =
                |it: &Rhythm| it.every == rhythm.every && (it.since == rhythm.since || has_past && it.since <= first);
            let mut sources = HashMap::default();
            for (old, windows) in known {
                for (was, open) in old.rhythms.iter().zip(&windows.0).filter(|it| serves(it.0)) {
                    let functions = was.measures.iter().map(|&no| function(old, no, &heard));
                    functions
                        .zip(0..)
                        .for_each(|(function, slot): (_, usize)| _ = sources.entry(function).or_insert((open, slot)));
                }
            }
            let mut carried = Open::new();
            let functions = rhythm.measures.iter().map(|&no| function(new, no, &heard)).enumerate();
            for (slot, function) in functions.filter(|(_, (_, members))| !members.is_empty()) {
                let &(open, old_slot) = sources.get(&function)?;
                for (&start, totals) in open.range(first..) {
                    carried.entry(start).or_insert_with(|| vec![Total::default(); rhythm.measures.len()])[slot] =
                        totals[old_slot];
                }
            }
            Some(carried)
        };
        new.rhythms.iter().map(carry).collect()
    }

    /// Replaces the rhythms that are given.
    pub fn with(self, carried: Vec<Option<Open>>) -> Windows {
        Windows(self.0.into_iter().zip(carried).map(|(own, carried)| carried.unwrap_or(own)).collect())
    }

    /// Adds a reading to its window in each rhythm, unless that window starts before the rhythm's entry in `firsts`.
    #[inline]
    pub fn add(&mut self, plan: &Plan, firsts: &[Time], reading: Reading, previous: Option<Numbered>) {
        self.each_total(plan, firsts, reading, |tap, total| {
            total.is_heard = true;
            if let Some(term) = plan.predicate(tap.predicate).term(reading, plan.seen_by(tap.predicate, previous)) {
                total.add(tap.fold, term);
            }
        });
    }

    /// The same for the late readings among some records, each of which also becomes the `previous` of the reading after it.
    pub fn add_late(&mut self, plan: &Plan, firsts: &[Time], logged_at: Time, records: &[Record]) {
        for record in records {
            let &Record::Late { reading, before, after } = record else { continue };
            let previous = [before, Some(reading)].map(|it| it.map(|it| Numbered::new(it, logged_at)));
            self.add(plan, firsts, reading, previous[0]);
            self.each_total(plan, firsts, after, |tap, total| {
                let [old, new] =
                    previous.map(|it| plan.predicate(tap.predicate).term(after, plan.seen_by(tap.predicate, it)));
                if old != new && after != reading {
                    old.into_iter().for_each(|term| total.take_back(tap.fold, term));
                    new.into_iter().for_each(|term| total.add(tap.fold, term));
                }
            });
        }
    }

    /// Visits each total that a reading may go into.
    #[inline]
    fn each_total(&mut self, plan: &Plan, firsts: &[Time], reading: Reading, mut visit: impl FnMut(&Tap, &mut Total)) {
        for ((rhythm, windows), &first) in plan.rhythms.iter().zip(&mut self.0).zip(firsts) {
            let taps = rhythm.taps.get(usize::from(reading.sensor)).map_or(&[][..], Vec::as_slice);
            if taps.is_empty() || reading.time < first {
                continue;
            }
            let start = rhythm.every.start_of(reading.time);
            let totals = windows.entry(start).or_insert_with(|| vec![Total::default(); rhythm.measures.len()]);
            for tap in taps {
                visit(tap, &mut totals[tap.slot as usize]);
            }
        }
    }

    /// Moves the windows that have ended by `time` into `entries`.
    pub fn end(&mut self, plan: &Plan, time: Time, entries: &mut Spans<MeasureNo>) {
        for (rhythm, windows) in plan.rhythms.iter().zip(&mut self.0) {
            while let Some(window) = windows.first_entry()
                && rhythm.every.end_of(*window.key()) <= time
            {
                let (start, totals) = window.remove_entry();
                for (key, fold, span) in spans(plan, &rhythm.measures, start, &totals) {
                    merge_into(entries, key, fold, span);
                }
                // An entry of zero lets the root tell a window in which nothing happened from one in which nothing was read.
                for (&id, _) in rhythm.measures.iter().zip(&totals).filter(|(_, total)| total.is_heard) {
                    if plan.needs_zero[id as usize] {
                        entries.entry(Key { id, window: Some(start) }).or_insert(Span::ZERO);
                    }
                }
            }
        }
    }

    /// What [`Windows::end`] would give for the windows that start at these times.
    pub fn entries(&self, plan: &Plan, starts: Range<Time>) -> Spans<MeasureNo> {
        let some = |open: &Open| Open::from_iter(among(open, &starts).map(|(&start, totals)| (start, totals.clone())));
        let mut entries = Spans::new();
        Windows(self.0.iter().map(some).collect()).end(plan, Time::MAX, &mut entries);
        entries
    }

    /// Whether there are any of those. There must be one rhythm.
    pub fn has_entries(&self, plan: &Plan, starts: Range<Time>) -> bool {
        let is_sent = |(&no, it): (&MeasureNo, &Total)| it.readings != 0 || it.is_heard && plan.needs_zero[no as usize];
        among(&self.0[0], &starts).any(|(_, totals)| plan.rhythms[0].measures.iter().zip(totals).any(is_sent))
    }

    pub fn forget(&mut self, starts: Range<Time>) {
        for open in self.0.iter_mut().filter(|_| !starts.is_empty()) {
            open.extract_if(starts.clone(), |_, _| true).for_each(drop);
        }
    }

    pub fn open(&self, plan: &Plan) -> impl Iterator<Item = (Key<MeasureNo>, Span)> {
        let of_rhythm = plan.rhythms.iter().zip(&self.0).flat_map(move |(rhythm, windows)| {
            windows.iter().flat_map(move |(&start, totals)| spans(plan, &rhythm.measures, start, totals))
        });
        of_rhythm.map(|(key, _, span)| (key, span))
    }
}

fn among<'a>(open: &'a Open, starts: &Range<Time>) -> std::collections::btree_map::Range<'a, Time, Vec<Total>> {
    open.range(starts.start..starts.end.max(starts.start))
}

fn merge_into(spans: &mut Spans<MeasureNo>, key: Key<MeasureNo>, fold: Fold, span: Span) {
    spans.entry(key).and_modify(|earlier| *earlier = fold.merge(*earlier, span)).or_insert(span);
}

/// All that decides a measure's total in a given window.
fn function(plan: &Plan, no: MeasureNo, heard: impl Fn(SensorNo) -> bool) -> (Fold, Vec<Member>) {
    let measure = &plan.layout.measures[no as usize];
    let members = measure.members().filter(|&(sensor, _)| heard(sensor));
    let member = |(sensor, predicate): (SensorNo, _)| {
        let (predicate, stay) = (plan.predicate(predicate), plan.relabels.stay(&sensor).iter().enumerate());
        let apart_from = stay.filter(|&(place, &other)| predicate.is_apart_from(place) && heard(other));
        Member { sensor, predicate: predicate.without_apart(), apart_from: apart_from.map(|it| *it.1).collect() }
    };
    (measure.rule.fold, members.map(member).collect())
}

fn spans(
    plan: &Plan,
    measures: &[MeasureNo],
    start: Time,
    totals: &[Total],
) -> impl Iterator<Item = (Key<MeasureNo>, Fold, Span)> {
    // What is taken back from a window that had ended can leave a change of sum with no readings, or with fewer than none.
    measures.iter().zip(totals).filter(|(_, total)| total.readings != 0 || total.value != 0).map(move |(&id, total)| {
        let fold = plan.layout.measures[id as usize].rule.fold;
        (Key { id, window: Some(start) }, fold, total.span(fold))
    })
}
