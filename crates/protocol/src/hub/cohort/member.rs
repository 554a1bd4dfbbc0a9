//! What a hub holds for one depot.
//!
//! Intervals, cursor and silent sensors are cumulative: only the latest matters. Entries are not, so they are kept, by
//! cursor, until the root has acknowledged them. Whichever of its cursors the root turns out to hold, the hub can send
//! exactly what came after it.

use std::collections::VecDeque;
use std::sync::Arc;

use tiertrack_query::{Cell, Key, MeasureNo, Span, Spans, Time};

use crate::depot_config::{ancestors, by_cell};
use crate::hub::allowance::Loan;
use crate::intervals::{is_sane, merge_into};
use crate::message::{CohortId, DepotReport, Home, Place, ProcessId, ReportedState};
use crate::time::Mono;
use crate::validate::{Fault, has_few_windows};
use crate::{Cursor, DepotConfig, Digest, Horizon, Intervals, Silent, Tuning};

/// The most that one depot's value can honestly be: 2^36 readings of the greatest size.
const DEPOT_LIMIT: i128 = 1 << 76;
/// With more unacknowledged entries than this, a depot is told to hold. They wait in its log instead.
const BACKLOG: usize = 5000;

/// A depot that the root has yet to move into this hub's cohort.
pub(crate) struct PendingAdoption {
    pub cohort: Option<CohortId>,
    pub time: Time,
    /// Its exact values at that cursor.
    pub values: Spans<MeasureNo>,
    pub sent: bool,
}

pub(crate) struct Member {
    pub name: String,
    /// The process that the root last admitted. Only that one is welcomed without asking.
    pub process: Option<ProcessId>,
    pub home: Home,
    pub config: Arc<DepotConfig>,
    /// The config that the root has for it now.
    pub wanted: Digest,
    /// The root is sending it unasked.
    pub is_promised: bool,
    pub pending_adoption: Option<PendingAdoption>,

    pub cursor: Cursor,
    /// On the hub's clock.
    pub confirmed: Option<Mono>,
    pub intervals: Intervals<MeasureNo>,
    pub silent: Silent,
    batches: VecDeque<(Time, Spans<Cell>)>,
    pub loan: Loan,

    /// What the root will hold once it has applied everything sent in this generation.
    pub told: ReportedState,
    pub told_confirmed: Option<Mono>,
    pub acknowledged: Time,

    /// When it last showed life, on the hub's clock.
    pub heard: Mono,
    pub reported_at: Mono,
    pub behind: bool,
    /// It has lost its disk or left the fleet, so it is parked at the first chance.
    pub leaving: bool,
    /// A report that parks it is in flight.
    pub parking: bool,
}

impl Member {
    pub fn new(name: String, place: Place, config: Arc<DepotConfig>, tuning: Tuning, clock: Mono) -> Member {
        Member {
            name,
            process: place.verdict.map(|(process, _)| process),
            home: place.home,
            wanted: config.digest,
            is_promised: false,
            pending_adoption: Some(PendingAdoption {
                cohort: place.cohort,
                time: place.cursor.time,
                values: Spans::new(),
                sent: false,
            }),
            cursor: place.cursor,
            confirmed: None,
            intervals: place.per_depot.into_iter().collect(),
            silent: Silent::default(),
            batches: VecDeque::new(),
            loan: Loan::none(&config.layout, tuning),
            told: ReportedState::at(place.cursor),
            told_confirmed: None,
            acknowledged: place.cursor.time,
            heard: clock,
            reported_at: clock,
            behind: false,
            leaving: false,
            parking: false,
            config,
        }
    }

    pub fn is_adopted(&self) -> bool {
        self.pending_adoption.is_none()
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
        if let Some(adopting) = self.pending_adoption.as_mut().filter(|adopting| adopting.time == self.cursor.time) {
            adopting.values = values.clone();
        }
        self.intervals = values.into_iter().chain(self.spans(tuning, true)).collect();
        (self.silent, self.behind) = (silent, false);
        self.loan = Loan::none(&self.config.layout, tuning);
        Ok(())
    }

    /// Takes all of a report, or none of it.
    pub fn absorb(&mut self, report: DepotReport, tuning: Tuning, horizon: Horizon, clock: Mono) -> Result<(), Fault> {
        let layout = self.config.layout.clone();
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
        let (mut intervals, rule) = (self.intervals.clone(), |no: MeasureNo| layout.measures[no as usize].rule);
        intervals.advance(report.beats, &report.changes, |no| tuning.predicts(rule(no)), |_, _, _| {});
        let fits = |(key, span): (Key<MeasureNo>, Span)| {
            self.is_sane(key, span) && span.width() <= rule(key.id).scale.room(self.loan.reserve(key.id), span)
        };
        if !intervals.iter().all(fits) {
            return Err("its intervals are wider than its slices");
        }
        let is_open = |key| horizon.admits_window(key) && !self.has_ended(key, report.cursor);
        if !intervals.keys().all(is_open) || !has_few_windows(intervals.keys()) {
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
        self.intervals.jumps(report.beats, &report.changes).for_each(|(measure, jump)| self.loan.note(measure, jump));
        self.loan.confirm(report.loan);
        (self.cursor, self.intervals, self.behind, self.heard) = (report.cursor, intervals, report.behind, clock);
        (self.confirmed, self.reported_at) = (Some(report.confirmed.clamp(Mono::ZERO, clock)), clock);
        Ok(())
    }

    /// The depot is then welcomed again, but it may be away, so what it last said is carried over.
    pub fn reconfigure(&mut self, config: Arc<DepotConfig>) {
        let ancestors = ancestors(&self.config.layout, &config.layout);
        self.intervals = self.intervals.renumbered(&ancestors);
        self.loan = self.loan.renumbered(&ancestors);
        (self.wanted, self.config) = (config.digest, config);
    }

    /// The entries that the root has not been sent in this generation.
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
    pub fn spans(&self, tuning: Tuning, per_depot: bool) -> impl Iterator<Item = (Key<MeasureNo>, Span)> + '_ {
        let measures = &self.config.layout.measures;
        self.intervals.iter().filter(move |(key, _)| tuning.is_per_depot(measures[key.id as usize].rule) == per_depot)
    }

    fn backlog(&self) -> usize {
        self.batches.iter().map(|batch| batch.1.len()).sum()
    }

    fn is_sane(&self, key: Key<MeasureNo>, span: Span) -> bool {
        self.config.layout.measures.get(key.id as usize).is_some_and(|m| is_sane(key, span, m.rule, DEPOT_LIMIT))
    }

    /// Whether a sane key is of a window that has ended at `cursor`.
    fn has_ended(&self, key: Key<MeasureNo>, cursor: Cursor) -> bool {
        let window = key.window.zip(self.config.layout.measures[key.id as usize].rule.every);
        window.is_some_and(|(start, every)| start + every <= cursor.time)
    }

    fn is_exact(&self, key: Key<MeasureNo>, span: Span) -> bool {
        self.is_sane(key, span) && span.width() == 0
    }

    fn knows_sensors<'a>(&self, mut sensors: impl Iterator<Item = &'a u16>) -> bool {
        sensors.all(|&no| usize::from(no) < self.config.layout.sensors.len())
    }
}
