//! What a hub holds for one depot.
//!
//! Intervals, cursor and silent sensors are cumulative: only the latest matters. Entries are not, so they are kept, by
//! cursor, until the root has acknowledged them. Whichever of its cursors the root turns out to hold, the hub can send
//! exactly what came after it.

use std::collections::VecDeque;
use std::sync::Arc;

use tiertrack_query::{Cell, Key, MeasureNo, Millis, Span, Spans, Time};

use super::lending::Loan;
use crate::charter::{ancestors, by_cell};
use crate::message::{CohortId, DepotReport, Home, Place, ProcessId, Standing};
use crate::tracks::{is_sane, merge_into};
use crate::validate::{Fault, has_few_windows};
use crate::{Charter, Cursor, Digest, Horizon, Silent, Tracks, Tuning};

/// The most that one depot's value can honestly be: 2^36 readings of the greatest size.
const DEPOT_LIMIT: i128 = 1 << 76;
/// With more unacknowledged entries than this, a depot is told to hold. They wait in its log instead.
const BACKLOG: usize = 5000;

/// A depot that the root has yet to move into this hub's cohort.
pub(super) struct Quote {
    pub cohort: Option<CohortId>,
    pub time: Time,
    /// Its exact values at that cursor.
    pub values: Spans<MeasureNo>,
    pub sent: bool,
}

pub(super) struct Member {
    pub name: String,
    /// The process that the root last admitted. Only that one is welcomed without asking.
    pub process: Option<ProcessId>,
    pub home: Home,
    pub charter: Arc<Charter>,
    /// The charter that the root has for it now.
    pub wanted: Digest,
    /// The root is sending it unasked.
    pub is_promised: bool,
    pub quote: Option<Quote>,

    pub cursor: Cursor,
    /// On the hub's clock.
    pub confirmed: Option<Millis>,
    pub tracks: Tracks<MeasureNo>,
    pub silent: Silent,
    batches: VecDeque<(Time, Spans<Cell>)>,
    pub loan: Loan,

    /// What the root will hold once it has applied everything sent in this term.
    pub told: Standing,
    pub told_confirmed: Option<Millis>,
    pub acknowledged: Time,

    /// When it last showed life, on the hub's clock.
    pub heard: Millis,
    pub reported_at: Millis,
    pub behind: bool,
    /// It has lost its disk or left the fleet, so it is parked at the first chance.
    pub leaving: bool,
    /// A report that parks it is in flight.
    pub parking: bool,
}

impl Member {
    pub fn new(name: String, place: Place, charter: Arc<Charter>, tuning: Tuning, clock: Millis) -> Member {
        Member {
            name,
            process: place.verdict.map(|(process, _)| process),
            home: place.home,
            wanted: charter.digest,
            is_promised: false,
            quote: Some(Quote { cohort: place.cohort, time: place.cursor.time, values: Spans::new(), sent: false }),
            cursor: place.cursor,
            confirmed: None,
            tracks: place.direct.into_iter().collect(),
            silent: Silent::default(),
            batches: VecDeque::new(),
            loan: Loan::none(&charter.layout, tuning),
            told: Standing::at(place.cursor),
            told_confirmed: None,
            acknowledged: place.cursor.time,
            heard: clock,
            reported_at: clock,
            behind: false,
            leaving: false,
            parking: false,
            charter,
        }
    }

    pub fn is_adopted(&self) -> bool {
        self.quote.is_none()
    }

    /// Takes the depot's exact state at the cursor that it was welcomed at.
    pub fn open(
        &mut self,
        values: Spans<MeasureNo>,
        silent: Silent,
        tuning: Tuning,
        horizon: Horizon,
    ) -> Result<(), Fault> {
        let is_open = |key| horizon.admits_window(key) && !self.has_ended(key, self.cursor);
        let fits = |(&key, &span)| self.is_exact(key, span) && is_open(key);
        if !values.iter().all(fits) || !has_few_windows(values.keys().copied()) || !self.knows_sensors(silent.0.keys())
        {
            return Err("its opening does not fit its layout");
        }
        if let Some(quote) = self.quote.as_mut().filter(|quote| quote.time == self.cursor.time) {
            quote.values = values.clone();
        }
        self.tracks = values.into_iter().chain(self.spans(tuning, true)).collect();
        (self.silent, self.behind) = (silent, false);
        self.loan = Loan::none(&self.charter.layout, tuning);
        Ok(())
    }

    /// Takes all of a report, or none of it.
    pub fn absorb(
        &mut self,
        report: DepotReport,
        tuning: Tuning,
        horizon: Horizon,
        clock: Millis,
    ) -> Result<(), Fault> {
        let layout = self.charter.layout.clone();
        if !report.cursor.can_follow(self.cursor) || report.cursor.version != self.cursor.version.max(layout.version) {
            return Err("its cursor does not follow its last");
        }
        if !horizon.admits(report.cursor) {
            return Err("its readings or its log are too far ahead of the root's clock");
        }
        if self.backlog() > 10 * BACKLOG {
            return Err("it will not hold");
        }
        let is_entry = |(&key, &span): (&Key<MeasureNo>, &Span)| {
            self.is_exact(key, span) && self.has_ended(key, report.cursor) && horizon.admits_window(key)
        };
        if !report.changes.iter().all(|&(key, span)| self.is_sane(key, span.unwrap_or_default()))
            || !report.entries.iter().all(is_entry)
            || !self.knows_sensors(report.silent.iter().map(|change| &change.0))
        {
            return Err("its report does not fit its layout");
        }
        let (mut tracks, rule) = (self.tracks.clone(), |no: MeasureNo| layout.measures[no as usize].rule);
        tracks.advance(report.beats, &report.changes, |no| tuning.predicts(rule(no)), |_, _, _| {});
        let fits = |(key, span): (Key<MeasureNo>, Span)| {
            self.is_sane(key, span) && span.width() <= rule(key.id).scale.room(self.loan.reserve(key.id), span)
        };
        if !tracks.iter().all(fits) {
            return Err("its intervals are wider than its slices");
        }
        let is_open = |key| horizon.admits_window(key) && !self.has_ended(key, report.cursor);
        if !tracks.keys().all(is_open) || !has_few_windows(tracks.keys()) {
            return Err("it has windows open that cannot be");
        }

        let mut entries = Spans::new();
        for (key, rule, span) in by_cell(&layout, report.cursor.version, report.entries) {
            merge_into(&mut entries, key, rule, span);
        }
        if !entries.is_empty() {
            self.batches.push_back((report.cursor.time, entries));
        }
        self.silent.apply(&report.silent);
        self.tracks.jumps(report.beats, &report.changes).for_each(|(measure, jump)| self.loan.note(measure, jump));
        self.loan.confirm(report.loan);
        (self.cursor, self.tracks, self.behind, self.heard) = (report.cursor, tracks, report.behind, clock);
        (self.confirmed, self.reported_at) = (Some(report.confirmed.clamp(0, clock)), clock);
        Ok(())
    }

    /// The depot is then welcomed again, but it may be away, so what it last said is carried over.
    pub fn recharter(&mut self, charter: Arc<Charter>) {
        let ancestors = ancestors(&self.charter.layout, &charter.layout);
        self.tracks = self.tracks.renumbered(&ancestors);
        self.loan = self.loan.renumbered(&ancestors);
        (self.wanted, self.charter) = (charter.digest, charter);
    }

    /// The entries that the root has not been sent in this term.
    pub fn untold_entries(&self) -> impl Iterator<Item = (&Key<Cell>, &Span)> {
        self.batches.iter().filter(|batch| batch.0 > self.told.cursor.time).flat_map(|batch| &batch.1)
    }

    pub fn acknowledge(&mut self, time: Time) {
        self.acknowledged = self.acknowledged.max(time);
        self.batches.retain(|batch| batch.0 > time);
    }

    pub fn must_hold(&self) -> bool {
        self.backlog() > BACKLOG || (self.behind && !self.batches.is_empty())
    }

    /// Its intervals that the root keeps per depot, or those that the hub merges.
    pub fn spans(&self, tuning: Tuning, direct: bool) -> impl Iterator<Item = (Key<MeasureNo>, Span)> + '_ {
        let measures = &self.charter.layout.measures;
        self.tracks.iter().filter(move |(key, _)| tuning.is_direct(measures[key.id as usize].rule) == direct)
    }

    fn backlog(&self) -> usize {
        self.batches.iter().map(|batch| batch.1.len()).sum()
    }

    fn is_sane(&self, key: Key<MeasureNo>, span: Span) -> bool {
        self.charter.layout.measures.get(key.id as usize).is_some_and(|m| is_sane(key, span, m.rule, DEPOT_LIMIT))
    }

    /// Whether a sane key is of a window that has ended at `cursor`.
    fn has_ended(&self, key: Key<MeasureNo>, cursor: Cursor) -> bool {
        let window = key.window.zip(self.charter.layout.measures[key.id as usize].rule.every);
        window.is_some_and(|(start, every)| start + every <= cursor.time)
    }

    fn is_exact(&self, key: Key<MeasureNo>, span: Span) -> bool {
        self.is_sane(key, span) && span.width() == 0
    }

    fn knows_sensors<'a>(&self, mut sensors: impl Iterator<Item = &'a u16>) -> bool {
        sensors.all(|&no| usize::from(no) < self.charter.layout.sensors.len())
    }
}
