//! What a hub holds for one depot.
//!
//! Intervals, cursor and silent sensors are cumulative: only the latest matters. Entries and the events of excursions are
//! not, so they are kept, by cursor, until the root has acknowledged them.
//! Whichever of its cursors the root turns out to hold, the hub can send
//! exactly what came after it.

use std::collections::VecDeque;
use std::sync::Arc;

use tiertrack_query::{Cell, DepotId, ExcursionEvent, Key, Mark, MeasureNo, Span, Spans, Time};

use super::backlog::{Backlog, rows_of};
use crate::allowance::Loan;
use tiertrack_protocol::amendment::Succession;
use tiertrack_protocol::backlog::{Items, is_backlog};
use tiertrack_protocol::clock::DRIFT;
use tiertrack_protocol::depot_config::by_cell;
use tiertrack_protocol::intervals::{is_sane, merge_into};
use tiertrack_protocol::message::{
    AGE_UNIT, BacklogId, CohortId, DepotReport, Home, MemberReport, MemberRevision, Membership, Place, ProcessId,
    ReportedState,
};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::validate::{
    Fault, MOST_STAGED, are_sane_boot_ends, are_sane_events, are_sane_losses, has_few_windows, most_staged,
};
use tiertrack_protocol::{Changes, Cursor, DepotConfig, Digest, Horizon, Intervals, Renumbering, Silent, Tuning};
use tiertrack_protocol::{LostRange, boot_ends};

/// The most that one depot's value can honestly be: 2^34 terms of the greatest size.
const DEPOT_LIMIT: i128 = 1 << 84;
/// With more unacknowledged entries than this, a depot is told to hold. They wait in its log instead.
const MOST_UNACKNOWLEDGED: usize = 5000;
/// The root holds the cursor of a hub's last report, or of the one before if that is on its way or was void.
const MOST_EARLIER: usize = 3;

/// The time of a report's cursor, and what it adds: entries, events, losses and the ends of boots.
type Additions = (Time, Spans<Cell>, Vec<ExcursionEvent>, Vec<LostRange>, Vec<Mark>);

/// A depot that the root has yet to move into this hub's cohort.
struct PendingAdoption {
    cohort: Option<CohortId>,
    time: Time,
    /// Its exact values at that cursor.
    values: Spans<MeasureNo>,
    sent: bool,
}

/// What a member said at a cursor that the root was told of, and that the root does not keep.
struct Earlier {
    time: Time,
    confirmed: Option<Mono>,
    intervals: Intervals<MeasureNo>,
    loan: Loan,
}

pub(crate) struct Member {
    name: String,
    /// The process that the root last admitted. Only that one is welcomed without asking.
    process: Option<ProcessId>,
    home: Home,
    config: Arc<DepotConfig>,
    /// The config that the root has for it now.
    wanted: Digest,
    /// That one has been asked for.
    is_fetching: bool,
    pending_adoption: Option<PendingAdoption>,

    cursor: Cursor,
    /// On the hub's clock.
    confirmed: Option<Mono>,
    intervals: Intervals<MeasureNo>,
    silent: Silent,
    /// From the place that it came by.
    pub staged_through: Option<Time>,
    /// For its config.
    pub warrant: Option<Arc<tiertrack_protocol::warrant::Warrant>>,
    /// As in its place.
    pub release: Option<tiertrack_protocol::CoveredRelease>,
    pub boot_ends: Vec<Mark>,
    pub latest_from: tiertrack_query::Version,
    batches: VecDeque<Additions>,
    /// A report that must not go up at once. And then that backlog, until the root has acknowledged its cursor.
    pub(super) backlog: Option<Box<Backlog>>,
    published: Option<BacklogId>,
    /// Its own word of an excursion that the root does not cover, and when that came.
    unlisted: Option<(Time, Mono)>,
    pub loan: Loan,

    /// What the root will hold once it has applied everything sent in this generation.
    told: ReportedState,
    told_confirmed: Option<Mono>,
    /// That is to be told again under a new leader, which has yet to acknowledge it.
    is_retelling: bool,
    acknowledged: Time,
    /// Oldest first.
    earlier: VecDeque<Earlier>,
    /// Since when its hub's report has waited for it to report under a new rule.
    awaited_since: Option<Mono>,

    /// When it last showed life, on the hub's clock.
    heard: Mono,
    reported_at: Mono,
    behind: bool,
    /// It must break, or has left the fleet, so it is parked at the first chance.
    leaving: bool,
    /// When it was asked for a last report before that.
    last_asked_at: Option<Mono>,
    /// A report that parks it is in flight.
    parking: bool,
}

impl Member {
    pub fn new(name: String, place: Place, config: Arc<DepotConfig>, tuning: Tuning, clock: Mono) -> Member {
        Member {
            name,
            process: place.verdict.map(|(process, _)| process),
            home: place.home,
            wanted: config.digest,
            is_fetching: false,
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
            staged_through: place.staged_through,
            warrant: place.warrant,
            release: place.release,
            latest_from: place.latest_from,
            boot_ends: place.boot_ends,
            batches: VecDeque::new(),
            backlog: None,
            published: None,
            unlisted: None,
            loan: Loan::none(&config.layout, tuning),
            told: ReportedState::at(place.cursor),
            told_confirmed: None,
            is_retelling: false,
            acknowledged: place.cursor.time,
            earlier: VecDeque::new(),
            awaited_since: None,
            heard: clock,
            reported_at: clock,
            behind: false,
            leaving: false,
            last_asked_at: None,
            parking: false,
            config,
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn process(&self) -> Option<ProcessId> {
        self.process
    }

    pub fn home(&self) -> &Home {
        &self.home
    }

    pub fn set_home(&mut self, home: &Home) {
        self.home.clone_from(home);
    }

    pub fn config(&self) -> &Arc<DepotConfig> {
        &self.config
    }

    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    pub fn intervals(&self) -> &Intervals<MeasureNo> {
        &self.intervals
    }

    pub fn interval(&self, key: Key<MeasureNo>) -> Option<Span> {
        self.intervals.get(key)
    }

    /// The root has admitted this process in place of the last.
    pub fn admit(&mut self, process: ProcessId) {
        self.process = Some(process);
    }

    pub fn is_run_by(&self, name: &str, process: ProcessId) -> bool {
        self.name == name && self.process == Some(process)
    }

    /// Whether it can be welcomed again without asking the root.
    pub fn can_resume(&self) -> bool {
        !self.leaving && !self.parking && self.has_latest_config() && !self.outruns_a_move(self.cursor)
    }

    /// It is being welcomed again, at the cursor of [`Member::latest`].
    pub fn resume(&mut self, clock: Mono) {
        self.heard = clock;
        self.behind = self.is_staging();
    }

    /// It as the depot last described it, which is ahead of what the root may be told while a backlog is being staged.
    pub fn latest(&self) -> &Member {
        self.backlog.as_ref().map_or(self, |backlog| &backlog.ahead)
    }

    pub fn is_staging(&self) -> bool {
        self.backlog.is_some()
    }

    /// Goes back to the cursor from before a backlog that is being staged, and returns whether there was one.
    pub fn drop_backlog(&mut self) -> bool {
        self.backlog.take().is_some()
    }

    pub fn hear(&mut self, clock: Mono) {
        self.heard = clock;
    }

    pub fn is_quiet(&self) -> bool {
        self.config.layout.stale_after.is_quiet()
    }

    /// How much longer than a beat it goes between reports.
    pub fn rest(&self, tuning: Tuning) -> Duration {
        tuning.rest(self.config.layout.stale_after)
    }

    /// From when its silence counts: when it last showed life, and the rest that it may take after that.
    pub fn silent_from(&self, tuning: Tuning) -> Mono {
        self.heard + self.rest(tuning)
    }

    /// When it last confirmed in, if it has since it came to this hub.
    pub fn confirmed(&self) -> Option<Mono> {
        self.confirmed
    }

    pub fn reported_at(&self) -> Mono {
        self.reported_at
    }

    /// Whether its last report was one step of a long catch-up.
    pub fn is_behind(&self) -> bool {
        self.behind
    }

    /// Takes the depot's exact state at the cursor that it was welcomed at.
    pub fn open(
        &mut self,
        values: Spans<MeasureNo>,
        silent: Silent,
        tuning: Tuning,
        horizon: Horizon,
    ) -> Result<(), Fault> {
        if let Some(backlog) = &mut self.backlog {
            return backlog.ahead.open(values, silent, tuning, horizon);
        }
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

    /// Takes a report in, or holds it back if it is a backlog. One is if `pieces` came ahead of it. Of a backlog, the entries of
    /// windows that the root had forgotten by `today` are dropped.
    pub fn take_report(
        &mut self,
        depot: DepotId,
        (pieces, mut report): (Option<Items<MeasureNo>>, DepotReport),
        tuning: Tuning,
        (horizon, today): (Horizon, Time),
        clock: Mono,
    ) -> Result<(), Fault> {
        let layout = self.config.layout.clone();
        let items = match pieces {
            Some(mut items) => {
                items.events.append(&mut report.excursions);
                items
            }
            None if is_backlog(&layout, &report, self.latest().cursor.time) => Items::take_from(&mut report),
            None => {
                self.heard = clock;
                return match &mut self.backlog {
                    Some(backlog) => backlog.ahead.absorb(report, tuning, horizon, clock),
                    None => self.absorb(report, tuning, horizon, clock),
                };
            }
        };
        self.publish_backlog();
        if self.is_staging() {
            return Err("it will not hold");
        }
        let (cursor, mut ahead) = (report.cursor, self.without_batches());
        if !items.entries.iter().all(|&(key, span)| self.is_entry(key, span, cursor, horizon))
            || !are_sane_events(&items.events, cursor, layout.sensors.len())
        {
            return Err("its backlog does not fit its layout");
        }
        ahead.absorb(report, tuning, horizon, clock)?;
        let rows = rows_of(&layout, cursor, &items.entries, today);
        let most = most_staged(layout.measures.iter().map(|measure| measure.feeds.len()).sum());
        if rows.clone().count() > most || items.events.len() > MOST_STAGED {
            return Err("its backlog is too large");
        }
        let items = Items { entries: rows.collect(), events: items.events };
        if items.is_empty() {
            self.catch_up_with(ahead);
        } else {
            self.backlog = Some(Backlog::new(depot, self.cursor.time, items, ahead, clock).into());
            self.behind = true;
        }
        self.heard = clock;
        Ok(())
    }

    /// Takes in the reports that were held back, if the root has the whole of their backlog.
    pub(super) fn publish_backlog(&mut self) {
        if let Some(backlog) = self.backlog.take_if(|backlog| backlog.staged_at.is_some()) {
            self.published = Some(backlog.id);
            self.catch_up_with(backlog.ahead);
        }
    }

    /// One that can take the depot's next reports in this one's place.
    fn without_batches(&self) -> Member {
        let (intervals, silent, loan) = (self.intervals.clone(), self.silent.clone(), self.loan.clone());
        let place = Place { cursor: self.cursor, ..Place::default() };
        let blank = Member::new(String::new(), place, self.config.clone(), Tuning::default(), self.heard);
        Member { pending_adoption: None, intervals, silent, loan, ..blank }
    }

    fn catch_up_with(&mut self, mut ahead: Member) {
        self.set_aside();
        self.batches.append(&mut ahead.batches);
        (self.cursor, self.confirmed, self.reported_at) = (ahead.cursor, ahead.confirmed, ahead.reported_at);
        (self.intervals, self.silent, self.loan, self.behind) =
            (ahead.intervals, ahead.silent, ahead.loan, ahead.behind);
    }

    /// Call before the cursor moves on, and its intervals are replaced.
    fn set_aside(&mut self) {
        self.awaited_since = None;
        if self.told.cursor == self.cursor {
            let intervals = std::mem::take(&mut self.intervals);
            self.earlier.drain(..self.earlier.len().saturating_sub(MOST_EARLIER - 1));
            let (time, confirmed, loan) = (self.cursor.time, self.confirmed, self.loan.clone());
            self.earlier.push_back(Earlier { time, confirmed, intervals, loan });
        }
    }

    /// Forgets all that it has said since the cursor that the root was last told, if it can. It must then be welcomed again.
    pub fn go_back(&mut self) -> bool {
        let (time, is_adopted) = (self.told.cursor.time, self.is_adopted());
        let Some(earlier) = self.earlier.pop_back_if(|it| it.time == time && is_adopted) else { return false };
        (self.cursor, self.confirmed) = (self.told.cursor, earlier.confirmed);
        (self.intervals, self.loan) = (earlier.intervals, earlier.loan);
        self.silent = self.told.silent.clone();
        self.batches.retain(|batch| batch.0 <= time);
        self.published.take_if(|id| id.through > time);
        (self.backlog, self.behind, self.awaited_since) = (None, false, None);
        true
    }

    pub fn published(&self) -> Option<BacklogId> {
        self.published
    }

    /// A backlog that the root has not been told to publish in this generation.
    pub(super) fn untold_backlog(&self) -> Option<BacklogId> {
        self.published.filter(|id| id.through > self.told.cursor.time)
    }

    /// Takes all of a report, or none of it.
    fn absorb(&mut self, mut report: DepotReport, tuning: Tuning, horizon: Horizon, clock: Mono) -> Result<(), Fault> {
        let layout = self.config.layout.clone();
        if !report.cursor.can_follow(self.cursor) {
            return Err("its cursor does not follow its last");
        }
        if layout.sliding.is_none() && (report.cursor.debt.last().is_some() || !report.paid.is_empty()) {
            return Err("it has a debt, and its layout does not say which rows that may be of");
        }
        if !horizon.admits(report.cursor) {
            return Err("its readings or its log are too far ahead of the root's clock");
        }
        if self.unacknowledged() > 10 * MOST_UNACKNOWLEDGED {
            return Err("it will not hold");
        }
        if !report.changes.iter().all(|&(key, span)| self.is_sane(key, span.unwrap_or_default()))
            || !report
                .entries
                .iter()
                .chain(&report.paid)
                .all(|(&key, &span)| self.is_entry(key, span, report.cursor, horizon))
            || !are_sane_events(&report.excursions, report.cursor, layout.sensors.len())
            || !are_sane_losses(&report.lost, report.cursor)
            || !are_sane_boot_ends(&report.boot_ends, report.cursor)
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
        let (debt, cells) = (report.cursor.debt, |spans: Spans<_>| by_cell(&layout, report.cursor.covered(), spans));
        let owed = report.entries.extract_if(.., |&key, _| debt.of_entry(&layout, key).is_some()).collect();
        let of_owed = cells(owed).filter(|it| layout.may_slide(it.0.id));
        let paid = cells(report.paid).filter(|it| !layout.may_slide(it.0.id));
        for (key, rule, span) in cells(report.entries).chain(of_owed).chain(paid) {
            merge_into(&mut entries, key, rule, span);
        }
        if !entries.is_empty()
            || !report.excursions.is_empty()
            || !report.lost.is_empty()
            || !report.boot_ends.is_empty()
        {
            self.batches.push_back((report.cursor.time, entries, report.excursions, report.lost, report.boot_ends));
        }
        self.intervals.jumps(report.beats, &report.changes).for_each(|(measure, jump)| self.loan.note(measure, jump));
        self.set_aside();
        self.silent.apply(&report.silent);
        self.loan.confirm(report.loan);
        (self.cursor, self.intervals, self.behind, self.heard) = (report.cursor, intervals, report.behind, clock);
        (self.confirmed, self.reported_at) = (Some(report.confirmed.clamp(Mono::ZERO, clock)), clock);
        Ok(())
    }

    /// The depot is then welcomed again, but it may be away, so what it last said is carried over.
    pub fn reconfigure(&mut self, config: Arc<DepotConfig>) {
        let succession = Succession::new(&self.config.layout, &config.layout);
        self.loan = self.loan.renumbered(&succession.ancestors);
        self.carry_over(config, &succession);
    }

    /// The same for a session that goes on. Returns what has become of its measures' numbers.
    pub fn amend(&mut self, config: Arc<DepotConfig>, tuning: Tuning) -> Option<Renumbering> {
        let succession = Succession::new(&self.config.layout, &config.layout);
        self.loan = self.loan.amended(&succession, &config.layout, tuning);
        self.carry_over(config, &succession);
        succession.renumbering
    }

    fn carry_over(&mut self, config: Arc<DepotConfig>, Succession { ancestors, renumbering, .. }: &Succession) {
        if let Some(renumbering) = renumbering {
            self.intervals.renumber(renumbering);
            self.earlier.iter_mut().for_each(|it| it.intervals.renumber(renumbering));
        }
        self.earlier.iter_mut().for_each(|it| it.loan = it.loan.renumbered(ancestors));
        self.backlog.take_if(|_| config.layout != self.config.layout);
        (self.wanted, self.is_fetching, self.config) = (config.digest, false, config);
    }

    /// Makes the change that the root has made to its own copy, on giving the depot a new config.
    pub fn follow(&mut self, revision: &MemberRevision) {
        revision.renumbering.iter().for_each(|renumbering| self.told.per_depot.renumber(renumbering));
        self.wanted = revision.digest;
    }

    pub fn has_latest_config(&self) -> bool {
        self.wanted == self.config.digest
    }

    /// Whether the root would refuse its cursor, until it has reported under a new rule.
    pub fn outruns_a_rule(&self) -> bool {
        let layout = &self.config.layout;
        self.cursor.version < layout.version
            && layout.monitors.iter().any(|monitor| self.cursor.outruns(monitor.terms, self.told.cursor))
    }

    /// Whether the root would refuse a step to this cursor of its own, which may count a reading that belongs to another depot.
    pub fn outruns_a_move(&self, cursor: Cursor) -> bool {
        let layout = &self.config.layout;
        cursor.version < layout.version
            && cursor.time > self.acknowledged
            && layout.departures().any(|left| cursor.outruns_move(left))
    }

    /// Goes back from such a cursor, and returns whether it has. If the root has been told of one, its refusal has to come first.
    pub fn go_back_before_move(&mut self) -> bool {
        self.outruns_a_move(self.cursor) && !self.outruns_a_move(self.told.cursor) && self.go_back()
    }

    /// Since when it has held up its hub's report for a rule, which it does from `clock` at the latest.
    pub fn awaited_since(&mut self, clock: Mono) -> Mono {
        *self.awaited_since.get_or_insert(clock)
    }

    /// Whether the root has a newer config for it, and has to be asked.
    pub fn needs_config(&self) -> bool {
        !self.has_latest_config() && !self.is_fetching
    }

    pub fn note_config_request(&mut self) {
        self.is_fetching = true;
    }

    /// The entries that the root has not been sent in this generation.
    pub fn untold_entries(&self) -> impl Iterator<Item = (&Key<Cell>, &Span)> {
        self.batches.iter().filter(|batch| batch.0 > self.told.cursor.time).flat_map(|batch| &batch.1)
    }

    fn untold_excursions(&self) -> impl Iterator<Item = &ExcursionEvent> {
        self.batches.iter().filter(|batch| batch.0 > self.told.cursor.time).flat_map(|batch| &batch.2)
    }

    pub fn has_untold_excursion(&self) -> bool {
        self.untold_excursions().any(|event| event.stage.run().is_some())
    }

    /// If it has news: about when the root will show it as stale, unless it is told that.
    pub fn lapses_at(&self) -> Option<Mono> {
        let told = self.told.cursor;
        let untold = Duration::between(told.time.max(0), self.cursor.time.max(0));
        let fresh_for = told.freshness.fresh_for() + Duration::from_millis(self.config.layout.stale_after.leeway());
        (untold > Duration::ZERO).then(|| self.reported_at - untold + fresh_for)
    }

    /// When the first excursion that the root may not have listed was confirmed.
    pub fn first_unlisted(&self) -> Option<Time> {
        let is_new = |event: &&ExcursionEvent| event.stage.run().is_some();
        let reported = self.batches.iter().flat_map(|batch| &batch.2).find(is_new).map(|event| event.at);
        reported.or(self.unlisted.map(|word| word.0))
    }

    pub fn hear_unlisted(&mut self, at: Time, clock: Mono) {
        self.unlisted = self.unlisted.or((at > self.acknowledged).then_some((at, clock)));
    }

    /// Since when it has had an excursion that it may not report, or that is in a backlog.
    pub fn holds_excursion_since(&self) -> Option<Mono> {
        self.unlisted.map(|word| word.1)
    }

    fn untold_losses(&self) -> impl Iterator<Item = LostRange> {
        self.batches.iter().filter(|batch| batch.0 > self.told.cursor.time).flat_map(|batch| batch.3.iter().copied())
    }

    fn untold_boot_ends(&self) -> Vec<Mark> {
        let untold = self.batches.iter().filter(|batch| batch.0 > self.told.cursor.time);
        boot_ends::before(self.cursor, untold.flat_map(|batch| batch.4.iter().copied()))
    }

    pub fn acknowledge(&mut self, time: Time) {
        self.acknowledged = self.acknowledged.max(time);
        self.batches.retain(|batch| batch.0 > time);
        self.earlier.retain(|it| it.time >= time);
        self.published.take_if(|id| id.through <= time);
        self.unlisted.take_if(|word| word.0 <= time);
    }

    pub fn must_hold(&self) -> bool {
        if let Some(backlog) = &self.backlog {
            return backlog.staged_at.is_none();
        }
        self.published.is_some()
            || self.unacknowledged() > MOST_UNACKNOWLEDGED
            || (self.behind && !self.is_acknowledged())
    }

    /// Whether the root has all its entries and events.
    pub(super) fn is_acknowledged(&self) -> bool {
        self.batches.iter().all(|batch| batch.1.is_empty() && batch.2.is_empty() && batch.3.is_empty())
    }

    /// Whether one more step of a catch-up might be more than it takes.
    pub(super) fn is_full(&self) -> bool {
        self.unacknowledged() > 5 * MOST_UNACKNOWLEDGED
    }

    /// Its intervals that the root keeps per depot, or those that the hub merges.
    pub fn spans(&self, tuning: Tuning, per_depot: bool) -> impl Iterator<Item = (Key<MeasureNo>, Span)> + '_ {
        let measures = &self.config.layout.measures;
        self.intervals.iter().filter(move |(key, _)| tuning.is_per_depot(measures[key.id as usize].rule) == per_depot)
    }

    fn unacknowledged(&self) -> usize {
        self.batches.iter().map(|batch| batch.1.len() + batch.2.len() + batch.3.len() + batch.4.len()).sum()
    }

    fn is_sane(&self, key: Key<MeasureNo>, span: Span) -> bool {
        self.config.layout.measures.get(key.id as usize).is_some_and(|m| is_sane(key, span, m.rule, DEPOT_LIMIT))
    }

    /// Whether a sane key is of a window that has ended at `cursor`.
    fn has_ended(&self, key: Key<MeasureNo>, cursor: Cursor) -> bool {
        let window = key.window.zip(self.config.layout.measures[key.id as usize].rule.every);
        window.is_some_and(|(start, every)| every.end_of(start) <= cursor.time)
    }

    fn is_entry(&self, key: Key<MeasureNo>, span: Span, cursor: Cursor, horizon: Horizon) -> bool {
        self.is_exact(key, span) && horizon.admits_window(key) && self.has_ended(key, cursor)
    }

    fn is_exact(&self, key: Key<MeasureNo>, span: Span) -> bool {
        self.is_sane(key, span) && span.width() == 0
    }

    fn knows_sensors<'a>(&self, mut sensors: impl Iterator<Item = &'a u16>) -> bool {
        sensors.all(|&no| usize::from(no) < self.config.layout.sensors.len())
    }
}

/// Joining the cohort and leaving it. A member has an adoption that is unsent, then one that is sent, and then none.
impl Member {
    pub fn is_adopted(&self) -> bool {
        self.pending_adoption.is_none()
    }

    pub fn is_adoption_sent(&self) -> bool {
        self.pending_adoption.as_ref().is_some_and(|adoption| adoption.sent)
    }

    pub fn is_adoption_unsent(&self) -> bool {
        !self.is_adopted() && !self.is_adoption_sent()
    }

    /// The cohort that it is to be adopted from, and the time of its cursor there.
    pub fn adopting_from(&self) -> Option<(Option<CohortId>, Time)> {
        self.pending_adoption.as_ref().map(|adoption| (adoption.cohort, adoption.time))
    }

    /// Gives its exact part of each cell at that cursor.
    pub fn send_adoption(&mut self) -> impl Iterator<Item = (Key<Cell>, tiertrack_query::Rule, Span)> {
        let adoption = self.pending_adoption.as_mut().expect("only a depot that is arriving is adopted");
        adoption.sent = true;
        let values = std::mem::take(&mut adoption.values);
        self.parts_at(self.told.cursor, values)
    }

    /// Turns its values at a cursor into its parts of the cohort's cells.
    pub fn parts_at<'a>(
        &'a self,
        cursor: Cursor,
        spans: impl IntoIterator<Item = (Key<MeasureNo>, Span)> + 'a,
    ) -> impl Iterator<Item = (Key<Cell>, tiertrack_query::Rule, Span)> {
        by_cell(&self.config.layout, cursor.covered(), spans)
    }

    pub fn leave(&mut self) {
        self.leaving = true;
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving
    }

    pub fn await_last_report(&mut self, clock: Mono) {
        self.last_asked_at = Some(clock);
    }

    /// Whether it is leaving, and has made any last report or has had the time to.
    pub fn is_ready_to_leave(&self, clock: Mono, tuning: Tuning) -> bool {
        self.leaving
            && self.last_asked_at.is_none_or(|at| self.reported_at > at || clock - at >= tuning.depot_overdue())
    }

    pub fn start_parking(&mut self) {
        self.parking = true;
    }

    pub fn is_parking(&self) -> bool {
        self.parking
    }
}

/// Keeping track of the root's copy.
impl Member {
    /// How far the root durably covers it.
    pub fn acknowledged(&self) -> Time {
        self.acknowledged
    }

    /// Its maxima and minima, as the root was last told them.
    pub fn told_per_depot(&self) -> &Intervals<MeasureNo> {
        &self.told.per_depot
    }

    pub fn told_reset_at(&self) -> Option<Time> {
        self.told.cursor.reset_at
    }

    /// The confirmation that the root was last told of.
    pub fn told_confirmed(&self) -> Option<Mono> {
        self.told_confirmed
    }

    /// A confirmation is kept by one leader's clock, which a root that restarts later will not know. Other members soon make new ones.
    pub fn retell_if_quiet(&mut self) {
        if self.is_quiet() {
            (self.told_confirmed, self.is_retelling) = (None, true);
        }
    }

    /// The root has applied a report that named it.
    pub fn note_applied(&mut self, time: Time) {
        self.is_retelling &= self.told_confirmed.is_none();
        self.acknowledge(time);
    }

    /// Whether the hub still has every entry that came after a cursor at this time.
    pub fn can_carry_on_from(&self, time: Time) -> bool {
        (self.acknowledged..=self.cursor.time).contains(&time)
    }

    /// Rolls back to what the root holds. Returns whether there is now something to report.
    pub fn sync(&mut self, membership: Membership, is_new_link: bool) -> bool {
        let Membership { reported, config, evicted } = membership;
        assert!(self.can_carry_on_from(reported.cursor.time), "a sync is checked before any of it is taken");
        self.acknowledge(reported.cursor.time);
        let is_as_told = self.told.cursor == reported.cursor && !is_new_link;
        self.earlier.retain(|it| it.time == reported.cursor.time);
        self.told = reported;
        self.is_retelling |= is_new_link && self.is_quiet();
        self.told_confirmed = self.told_confirmed.filter(|_| is_as_told && !self.is_retelling);
        self.pending_adoption = None;
        self.wanted = config;
        self.is_fetching = false;
        self.parking = false;
        self.leaving |= evicted;
        !is_as_told || evicted
    }

    /// For a sync that leaves it as it is.
    pub fn acknowledge_all_told(&mut self) {
        self.sync(Membership { reported: self.told.clone(), config: self.wanted, evicted: false }, false);
    }

    /// What the root does not yet know about it.
    pub fn news(&self, depot: DepotId, per_depot: Changes<MeasureNo>, clock: Mono) -> Option<MemberReport> {
        let silent = self.told.silent.changes_to(&self.silent);
        let is_same = self.told.cursor == self.cursor && self.told_confirmed == self.confirmed;
        if is_same && per_depot.is_empty() && silent.is_empty() {
            return None;
        }
        // The greatest age that fits is long stale, so it can stand for any greater.
        let age = self
            .confirmed
            .filter(|&at| at > Mono::ZERO)
            .map(|at| (clock - at) + (clock - at) / DRIFT)
            .map_or(i64::MAX, |age| age / AGE_UNIT + 1);
        let excursions = self.untold_excursions().copied().collect();
        Some(MemberReport {
            depot,
            cursor: self.cursor,
            age: age.try_into().unwrap_or(u16::MAX),
            per_depot,
            excursions,
            lost: self.untold_losses().collect(),
            boot_ends: self.untold_boot_ends(),
            silent,
        })
    }

    /// Makes the changes that the root will make on hearing this news.
    pub fn take_as_told(&mut self, news: &MemberReport) {
        self.told.per_depot.advance(0, &news.per_depot, |_| false, |_, _, _| {});
        self.told.silent.apply(&news.silent);
        self.told.cursor = self.cursor;
        self.told_confirmed = self.confirmed;
    }

    /// Panics unless it holds just the entries that the root may lack, in order.
    pub fn assert_invariants(&self) {
        let times = || self.batches.iter().map(|batch| batch.0);
        assert!(times().is_sorted_by(|a, b| a < b), "entries are kept in the order of their cursors");
        assert!(
            times().all(|time| self.acknowledged < time && time <= self.cursor.time),
            "only unacknowledged entries are kept"
        );
        assert!(self.told.cursor.time <= self.cursor.time, "the root is told nothing that the depot has not said");
    }
}
