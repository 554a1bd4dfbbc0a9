//! A depot's reports, from one welcome until the next.
//!
//! An outage is folded, not replayed: it costs one report of the present, and [its history is owed](super::deferring). One that cannot
//! be owed goes up in steps, each waiting for the hub, so that nobody's memory grows with the outage.

mod amending;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tiertrack_query::{
    Allowance, Evaluator, ExcursionEvent, Facts, Gap, Log, LookBack, MeasureNo, Millis, OpenCache, Preview, Stage,
    Step, Time, Unread, Version, as_repeatable, explain, explain_again, marked, restated_afresh,
};

use super::archive::Archiver;
use super::deferring::{Deferral, is_withheld};
use super::drill_down::DrillDown;
use super::filling::Owed;
use super::head_start::{HeadStart, MOST_AT_A_RETURN};
use super::hearing::rule_ends_after;
use super::numbering::Numbering;
use super::owed_rechecks::{Round, Stride};
use super::paying::Payment;
use super::resets::Resets;
use super::rule_gaps::Patience;
use super::silence::{freshness, silent};
use super::upload::{Trickle, Upload};
use tiertrack_protocol::backlog::{MOST_LATE, MOST_OLD, Quota, is_backlog};
use tiertrack_protocol::clock::PeerClock;
use tiertrack_protocol::debt::Grant;
use tiertrack_protocol::intervals::merge_into;
use tiertrack_protocol::message::{DepotReport, DepotToHub, HubHeartbeat, Received, Welcome};
use tiertrack_protocol::rejections::{Reasons, Rejections};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{CLOCK_GRAIN, CURSOR_ROUNDING, LONG_BACKLOG, POSTPONE_REPORT};
use tiertrack_protocol::{Conn, Cursor, Intervals, LogId, Silent, Tuning};

/// The first step of a long catch-up is small, since only the later ones wait for spare budget.
const FIRST_STEP_ENTRIES: usize = 50;
/// The last step of a long catch-up takes a whole hour, unless that has more entries than this.
const LAST_STEP_ENTRIES: usize = 200_000;
/// A backlog with fewer entries than this takes in what follows it, up to as many. It is one piece from a hub at its largest.
const SMALL_BACKLOG: usize = 20_000;
/// One step of a catch-up is a few tenths of a second of work, so that the depot keeps taking readings.
const STEP_READINGS: u64 = 1_000_000;

pub(super) struct Session {
    pub conn: Conn,
    tuning: Tuning,
    pub numbering: Arc<Numbering>,
    hub: PeerClock,
    pub cursor: Cursor,
    pub evaluator: Evaluator,
    /// The version of the first rule or `for` query that the evaluator lacks.
    pub look_back_for: Option<Version>,
    /// What looking back has found since the last report.
    pub found: Vec<ExcursionEvent>,
    /// What that has done without.
    pub unread: Vec<Unread>,
    rechecking: Option<Round>,
    /// A look back that an earlier session began has been dropped, or found to serve this one.
    pub has_looked_back: bool,
    /// Of the rules that it has yet to look back for.
    pub preview: Option<Preview>,
    latest_from: Version,
    pub owed: Owed,
    /// As in the hub's last heartbeat.
    may_pay: Option<Grant>,
    /// Its last report offered a payment.
    pub has_offered: bool,
    open_cache: OpenCache,
    /// The hub's copies.
    intervals: Intervals<MeasureNo>,
    silent: Silent,
    /// How far log time is ahead of the true date.
    pub lead: Millis,
    loan: u32,
    slices: Vec<Allowance>,
    /// On the hub's clock. The first report, and each step of a catch-up, is due at once.
    next_beat: Mono,
    hold: bool,
    /// How far the roots cover it, and the time in its last [`DepotToHub::Unlisted`].
    confirmed: Time,
    unlisted: Time,
    /// The cursor of its last report, if that was `behind` and the hub has yet to take it.
    untaken: Option<Time>,
    /// Whether that report is to go in pieces.
    is_backlog: bool,
    upload: Option<Upload>,
    /// The size that the last one's pieces had reached.
    piece_bytes: usize,
    /// What the hub has of a backlog from an earlier session, until the first report.
    received: Option<Received>,
    /// Where a backlog ends that the root has part of, until the first report.
    staged_through: Option<Time>,
    resets: Resets,
    trickle: Trickle,
    pub has_reported: bool,
    /// The next report may end an outage: it is the first, or the last was such a one and had to stop short.
    is_returning: bool,
    /// It is catching up or cannot seal its log, so it would be no more current at another hub.
    pub is_held_up: bool,
    pub drill_down: DrillDown,
}

impl Session {
    pub fn open(
        conn: Conn,
        hub: PeerClock,
        welcome: &Welcome,
        numbering: Arc<Numbering>,
        evaluator: Evaluator,
        (log, lead): (&dyn Log, Millis),
    ) -> io::Result<(Session, DepotToHub)> {
        let layout = &numbering.layout;
        // The root may subtract these from another hub's part, so they must be just what went into that.
        let (cursor, mut values) = (
            welcome.cursor,
            evaluator.opened_under(log, welcome.cursor.version, welcome.cursor.fleet.max(welcome.latest_from))?,
        );
        let is_per_depot =
            |no: MeasureNo| layout.measures.get(no as usize).is_some_and(|m| welcome.tuning.is_per_depot(m.rule));
        values.retain(|key, _| !is_per_depot(key.id));
        let per_depot = welcome.per_depot.iter().filter(|(key, _)| is_per_depot(key.id));
        let silent = silent(&numbering, &evaluator, cursor.fleet, lead);
        let session = Session {
            lead,
            conn,
            tuning: welcome.tuning,
            hub,
            cursor,
            look_back_for: layout.first_to_look_back_for(cursor.looked_back()),
            found: Vec::new(),
            unread: Vec::new(),
            rechecking: None,
            has_looked_back: false,
            preview: None,
            latest_from: welcome.latest_from,
            owed: Owed::new(cursor.filling, layout, welcome.heartbeat.may_fill),
            may_pay: welcome.heartbeat.may_pay,
            has_offered: false,
            open_cache: OpenCache::default(),
            intervals: values.iter().chain(per_depot).map(|(&key, &span)| (key, span)).collect(),
            silent: silent.clone(),
            loan: 0,
            slices: layout.measures.iter().map(|measure| welcome.tuning.own_slice(measure)).collect(),
            next_beat: welcome.heartbeat.clock,
            hold: false,
            confirmed: welcome.heartbeat.confirmed,
            unlisted: -1,
            untaken: None,
            is_backlog: false,
            upload: None,
            piece_bytes: 0,
            received: welcome.received,
            resets: Resets::new(welcome, log),
            staged_through: welcome.staged_through.filter(|&time| time > cursor.time),
            trickle: Trickle::default(),
            has_reported: false,
            is_returning: true,
            is_held_up: welcome.is_staging,
            drill_down: DrillDown::default(),
            numbering,
            evaluator,
        };
        Ok((session, DepotToHub::Opening { session: welcome.session, values, silent }))
    }

    /// It has not, once a change of period that a full disk had put off has been logged.
    pub fn has_periods_of(&self, numbering: &Numbering) -> bool {
        self.numbering.former_profiles == numbering.former_profiles
    }

    pub fn tuning(&self) -> Tuning {
        self.tuning
    }

    pub fn on_heartbeat(&mut self, mono: Mono, heartbeat: HubHeartbeat) {
        self.hub.hear(heartbeat.clock, mono);
        self.confirmed = self.confirmed.max(heartbeat.confirmed);
        self.owed.hear(heartbeat.may_fill, self.is_current());
        self.may_pay = heartbeat.may_pay;
        // A heartbeat that crossed with the report knows nothing of it.
        self.hold = heartbeat.hold || self.untaken.is_some();
    }

    /// The hub's leave to make the next payment.
    pub fn grant(&self) -> Option<Grant> {
        self.may_pay.filter(|&grant| self.cursor.paying().is_some_and(|it| it.is_granted(grant)))
    }

    /// Call with each report. Returns it, unless it is a backlog and goes in pieces.
    pub fn upload_if_backlog(&mut self, mono: Mono, report: DepotReport) -> Option<DepotReport> {
        let received = self.received.take();
        if !self.is_backlog {
            return Some(report);
        }
        self.upload = Some(Upload::new(report, received, mono).with_piece_bytes(self.piece_bytes));
        None
    }

    pub fn is_uploading(&self) -> bool {
        self.upload.is_some()
    }

    pub fn piece_due_at(&self) -> Option<Mono> {
        self.upload.as_ref()?.due_at()
    }

    /// What is due of the backlog, if anything.
    pub fn next_piece(&mut self, mono: Mono) -> Vec<DepotToHub> {
        let is_due = |upload: &&mut Upload| upload.due_at().is_some_and(|at| at <= mono);
        let Some((piece, report)) = self.upload.as_mut().filter(is_due).map(|upload| upload.next(mono)) else {
            return Vec::new();
        };
        self.piece_bytes = self.upload.take_if(|_| report.is_some()).map_or(self.piece_bytes, |it| it.piece_bytes());
        [piece].into_iter().chain(report.map(DepotToHub::Report)).collect()
    }

    pub fn piece_taken(&mut self, mono: Mono) {
        self.upload.iter_mut().for_each(|upload| upload.piece_taken(mono));
    }

    pub fn report_taken(&mut self, time: Time) {
        self.untaken.take_if(|own| *own == time);
    }

    pub fn borrow(&mut self, number: u32, slices: &[(MeasureNo, Allowance)]) {
        self.loan = number;
        for &(measure, amount) in slices {
            if let Some(slice) = self.slices.get_mut(measure as usize) {
                *slice = amount;
            }
        }
    }

    pub fn answer_inquiry(
        &mut self,
        log: &dyn Log,
        rejections: impl FnOnce() -> Rejections,
    ) -> io::Result<Option<DepotToHub>> {
        self.drill_down.work(log, &self.numbering, &self.evaluator, rejections)
    }

    /// Whether the link is free for what can wait.
    pub fn is_current(&self) -> bool {
        self.has_reported && !self.hold
    }

    /// Word of the `newest` excursion that should page, if no report may go to tell of it. There is no more until that is covered.
    pub fn word_of_unlisted(&mut self, newest: impl FnOnce() -> Option<Time>) -> Option<DepotToHub> {
        let is_due = self.hold && self.unlisted <= self.confirmed;
        self.unlisted = is_due.then(newest)?.filter(|&at| at > self.confirmed)?;
        Some(DepotToHub::Unlisted(self.unlisted))
    }

    /// Tries again shortly.
    pub fn postpone(&mut self, mono: Mono) {
        self.next_beat = self.hub.at(mono) + POSTPONE_REPORT;
    }

    pub fn hurry(&mut self, mono: Mono) {
        self.next_beat = self.hub.at(mono);
    }

    pub fn due_at(&self, mono: Mono) -> Option<Mono> {
        (!self.hold).then(|| mono + (self.next_beat - self.hub.at(mono)))
    }

    /// The log time to seal and report next. A step of just one beat is the cheapest to send, so it is rounded back to
    /// that, or to leave room for that next time. The first report ends an outage and is off the beat, so it covers all it can.
    /// So does a quiet depot's, or it might just miss what woke it.
    pub fn next_time(&self, log_time: Time) -> Time {
        if !self.has_reported || self.numbering.layout.stale_after.is_quiet() {
            return log_time.max(self.cursor.time + 1);
        }
        let regular = self.cursor.time + self.tuning.beat;
        if (log_time - CURSOR_ROUNDING..=log_time).contains(&regular) {
            return regular;
        }
        (log_time - CURSOR_ROUNDING / 4).max(self.cursor.time + 1)
    }

    /// The next report should go no further than this.
    pub fn furthest(&self) -> Time {
        self.staged_through.unwrap_or(Time::MAX)
    }

    pub fn reported(&self) -> Time {
        self.cursor.time
    }

    /// Nothing more is due until the hub's next beat.
    pub fn await_beat(&mut self, mono: Mono) {
        self.next_beat = self.hub.at(mono).next_multiple(self.tuning.beat);
    }

    fn is_backlog_step(&self, step: &Step, since: Time) -> bool {
        let (entries, excursions) = (step.entries.clone(), step.excursions.clone());
        is_backlog(&self.numbering.layout, &DepotReport { entries, excursions, ..DepotReport::default() }, since)
    }

    /// How many values are open in windows that begin over an hour after the evaluator's time.
    fn windows_far_ahead(&self) -> usize {
        let far = Some(self.evaluator.time() + LONG_BACKLOG);
        self.evaluator.open(self.cursor.fleet).keys().filter(|key| key.window > far).count()
    }

    /// Takes a step further towards `to`, by about so many entries at `most`.
    fn extend(&mut self, step: &mut Step, log: &dyn Log, to: Time, most: usize) -> io::Result<()> {
        let from = self.evaluator.time();
        step.append(self.evaluator.advance(log, to, most, STEP_READINGS)?, &self.numbering.layout);
        tiertrack_query::ensure_progress(from >= to || self.evaluator.time() > from)
    }

    /// Takes a whole outage in one step, unless that is too large to keep in memory.
    fn leap(&mut self, log: &dyn Log, to: Time, head_start: Option<HeadStart>) -> io::Result<Step> {
        let mut step = Step::default();
        if let Some(head_start) = head_start.filter(|it| (self.evaluator.time()..to).contains(&it.from())) {
            self.extend(&mut step, log, head_start.from(), MOST_AT_A_RETURN)?;
            if let Some((evaluator, rest)) = head_start.taken_by(&self.evaluator, log, to) {
                self.evaluator = evaluator;
                step.append(rest, &self.numbering.layout);
            }
        }
        while self.evaluator.time() < to && step.len() < MOST_AT_A_RETURN {
            let room = MOST_AT_A_RETURN - step.len();
            self.extend(&mut step, log, to, room)?;
        }
        step.drop_repeated_extremes();
        Ok(step)
    }

    /// What is to be reported of the runs that are `paid`, of the evaluator's events since `old`, and of looking back.
    fn events(
        &mut self,
        log: &dyn Log,
        (old, facts): (Cursor, &Facts),
        look_back: Option<&LookBack>,
        (paid, mut own): (Vec<ExcursionEvent>, Vec<ExcursionEvent>),
        unexplained: &[ExcursionEvent],
    ) -> io::Result<Vec<ExcursionEvent>> {
        let (layout, mut found) = (&self.numbering.layout, std::mem::take(&mut self.found));
        if let Some(preview) = &mut self.preview {
            found.extend(preview.advance(log, look_back, self.evaluator.time())?);
        }
        let ended = BTreeMap::from_iter(
            layout.monitors.iter().filter(|it| it.terms.ended.is_some()).map(|it| (it.rule, it.terms)),
        );
        // A step stops where a rule ends, but a look back goes on to the present. And no step has stopped for a rule that had no sensor here then.
        let is_in_time = |event: &ExcursionEvent| {
            let Some((&terms, end)) = ended.get(&event.rule).and_then(|it| Some((it, facts.heard_at(it.ended?)?)))
            else {
                return true;
            };
            let was_passed = end <= old.time && !old.is_past_end_of(terms);
            event.at <= end || !was_passed && old.looking_back.is_none_or(|to| terms.born <= to)
        };
        // The root cuts a run at its sensor's retirement, so of anything later it needs only the extremes. A period can even confirm one
        // then, with no new reading.
        // But an old image's later run under that number must not pass for the rest of it.
        let starts = own.iter().filter_map(|it| Some(((it.rule, it.sensor), it.stage.run()?.0)));
        let last_starts = BTreeMap::from_iter(BTreeSet::from_iter(starts));
        let up_to_retirement = |event: ExcursionEvent| {
            let fleet = facts.fleet_at(event.at).map_or(layout.fleet, |it| it.min(layout.fleet));
            let owner = self.evaluator.owner_of(layout, &event);
            let is_over = layout.is_over(owner, fleet, event.at)
                && (matches!(event.stage, Stage::Cut(_)) || !self.evaluator.is_of_a_reading(log, &event));
            match event.stage {
                _ if !is_over => Some(event),
                Stage::Restated { .. } | Stage::Run { .. } => Some(event),
                Stage::Cut(end) if last_starts.get(&(event.rule, event.sensor)) > Some(&end) => Some(event),
                Stage::Cut(_) | Stage::Continuing
                    if event.extremes.is_some() && !layout.is_over(owner, old.fleet, old.time) =>
                {
                    Some(ExcursionEvent { stage: Stage::Continuing, ..event })
                }
                _ => None,
            }
        };
        let has_ended = |event: &ExcursionEvent| ended.get(&event.rule).is_some_and(|&terms| old.is_past_end_of(terms));
        let is_past_end = |event: &ExcursionEvent| has_ended(event) && !self.numbering.is_belated(log, facts, event);
        let is_due = |event: &ExcursionEvent| is_in_time(event) && !is_past_end(event);
        for events in [&mut found, &mut own] {
            for event in std::mem::take(events).into_iter().filter_map(up_to_retirement) {
                if is_due(&event) && !self.evaluator.is_refuted(log, layout, &event)? {
                    events.push(event);
                }
            }
        }
        if old.looking_back.is_some() {
            let owner = |event: &ExcursionEvent| self.evaluator.owner_of(layout, event);
            found = as_repeatable(found, |event| (event.rule, owner(event)));
            let restated = restated_afresh(log, (layout, &self.numbering.relabels), &mut found, owner)?;
            found.extend(restated);
        }
        let at_root =
            |event: ExcursionEvent| Some(ExcursionEvent { sensor: self.numbering.at_root(event.sensor)?, ..event });
        let found = [paid, found, own].concat();
        let mut explained =
            explain(log, (layout, &self.numbering.relabels), (old.time, self.evaluator.time()), &found)?;
        explained.extend(explain_again(log, (layout, &self.numbering.relabels), self.evaluator.time(), unexplained)?);
        explained.retain(|event| !is_past_end(event));
        Ok(marked([found, explained].concat(), Stage::Belated, has_ended).into_iter().filter_map(at_root).collect())
    }

    /// Moves towards `to`, but not past `limit`. If that needs a gap which may yet be filled, it stays where it is and returns the gap.
    pub fn report(
        &mut self,
        (mono, (mut payment, head_start)): (Mono, (Payment, Option<HeadStart>)),
        (log, look_back, patience): (&dyn Log, Option<&LookBack>, Patience),
        archiver: &Archiver,
        (to, limit): (Time, Time),
        (log_id, hole): (LogId, Option<(Time, Time)>),
        (facts, rejecting, clock_error): (&Facts, Reasons, i32),
    ) -> io::Result<Result<DepotReport, Gap>> {
        let layout = self.numbering.layout.clone();
        let (old, measures) = (self.cursor, &layout.measures);
        let events = self.evaluator.events_to_repeat(old.fleet, !self.has_reported);
        if let Some(first) = self.look_back_for {
            self.preview.get_or_insert_with(|| Preview::new(&self.evaluator, &layout, first - 1));
        }
        let mut entries = Default::default();
        if self.numbering.layout.version > old.version {
            entries = self.evaluator.backfill(log, old.version)?;
        }
        let is_first_of_many = !self.has_reported && old.time < to - LONG_BACKLOG;
        let most = if is_first_of_many { FIRST_STEP_ENTRIES } else { Quota::of(&layout).step };
        self.evaluator.forget_cut_runs(log, old.fleet);
        let unmoved = patience.may_wait().then(|| (self.evaluator.clone(), self.staged_through));
        // A step that ends at the present would begin anew on each link, so not after one has dropped in the middle of it.
        let may_leap = self.is_returning && self.received.is_none();
        let deferral = may_leap
            .then(|| Deferral::of((&layout, self.tuning, payment.owes_readily), &self.evaluator, old, to.min(limit)))
            .flatten();
        let has_leapt = deferral.is_some();
        let mut step = match has_leapt {
            true => self.leap(log, to.min(limit), head_start)?,
            false => self.evaluator.advance(log, to.min(limit), most, STEP_READINGS)?,
        };
        // Only a long backlog may keep a depot stale, so the step that would leave a short one takes that too. But not after
        // a link has dropped in the middle of such a step: it ends at the present, so it would begin anew every time.
        let has_more = self.evaluator.time() < to.min(limit);
        let is_last_step = (old.time + 1..=self.evaluator.time()).contains(&(to - LONG_BACKLOG))
            && has_more
            && self.received.is_none();
        let is_again = self.staged_through.take().is_some();
        // Each backlog waits for the one before to count, so small ones that follow each other go as one.
        let room = SMALL_BACKLOG.saturating_sub(step.entries.len() + step.excursions.len());
        let may_grow = has_more && room > 0 && self.is_backlog && self.is_backlog_step(&step, old.time);
        if is_last_step || (has_more && is_again) || may_grow {
            let most = if is_last_step || is_again { LAST_STEP_ENTRIES } else { room };
            self.extend(&mut step, log, to.min(limit), most)?;
        }
        // Readings are far ahead of their log times if the clock stood still and was put right in one outage. So many open windows
        // would hold up a hub's other depots, or be refused. The step goes on to where they have ended, and they go as a backlog.
        let mut was_ahead = false;
        while self.evaluator.time() < to.min(limit) && self.windows_far_ahead() > MOST_OLD {
            // It must end at the same place on every link, and so not at the present.
            let newest = old.newest.max(step.newest.unwrap_or(-1)).max(self.evaluator.time() + LONG_BACKLOG);
            self.extend(&mut step, log, newest.min(to).min(limit), LAST_STEP_ENTRIES)?;
            was_ahead = true;
        }
        let time = self.evaluator.time();
        let fleet_at = |time| facts.fleet_at(time).map_or(layout.fleet, |it| it.min(layout.fleet));
        let (fleet, tip) = (old.fleet.max(fleet_at(time)), log.tip_at(time)?);
        // A full disk cannot log that it has heard. A restart would forget that, so the rule ends once all is reported.
        let is_all = time >= to && tip.mark == log.tip().mark;
        let is_reached = |ended| facts.heard_at(ended).map_or(is_all, |at| at <= time);
        let new = Cursor {
            time,
            ending: rule_ends_after(old, &layout).filter(|&ended| !is_reached(ended)).min(),
            version: old.version.max(self.numbering.layout.version),
            looking_back: self.look_back_for.map(|first| first - 1),
            ..old
        };
        if let Some(deferral) = deferral {
            deferral.incur(&self.numbering, (&mut step, time), &mut payment);
        }
        step.entries.retain(|&key, _| !is_withheld(&layout, payment.debt, key));
        payment.make_way_for(log, old, &self.evaluator, &mut step)?;
        let stride = Stride { log, numbering: &self.numbering, facts, old, new };
        let mut settled = stride.settle(&mut self.evaluator, self.rechecking, (&step.gaps, &self.unread))?;
        step.excursions.append(&mut settled.events);
        settled.last_chances.extend(payment.given_up.iter().map(|it| it.1));
        let awaited = patience.awaits(log, &self.numbering, (old.time, time), &step, &settled.last_chances)?;
        if let Some((gap, unmoved)) = awaited.zip(unmoved) {
            (self.evaluator, self.staged_through) = unmoved;
            return Ok(Err(gap));
        }
        (self.rechecking, self.unread) = (settled.round, Vec::new());
        for (key, span) in step.entries {
            merge_into(&mut entries, key, measures[key.id as usize].rule, span);
        }
        self.cursor = Cursor {
            unread: settled.unread.giving_up(payment.given_up.iter().map(|it| it.0)),
            clock_error,
            pending: tip.facts.pending.count(),
            released: old.released.max(tip.facts.released),
            fleet,
            rejecting,
            filling: self.owed.filling,
            debt: payment.debt,
            readings: old.readings.wrapping_add(step.counted),
            newest: old.newest.max(step.newest.unwrap_or(-1)),
            mark: Some(tip.mark),
            log: log_id,
            hole,
            reset_at: self.resets.report(&tip.facts, old.reset_at, time, time < to),
            damaged_files: log.damaged_files(),
            is_restored: old.is_restored && time < to && tip.mark != log.tip().mark,
            left_out: old.left_out_under(fleet),
            freshness: freshness(&self.numbering, &self.evaluator, fleet, self.lead),
            ..new
        };
        self.cursor.archival = archiver.archival(old, self.cursor);

        let last = self.evaluator.last_extremes(old.fleet, fleet);
        let own = [events, step.excursions, last].concat();
        let excursions =
            self.events(log, (old, facts), look_back, (payment.runs.events, own), &patience.unexplained)?;
        let layout = &self.numbering.layout;

        let beat = self.tuning.beat;
        let beats = u32::try_from((Duration::between(old.time, time) + beat / 2) / beat).unwrap_or(u32::MAX);
        let is_retired = layout.has_only_retired_sensors();
        let terms = |no: MeasureNo| {
            let rule = measures[no as usize].rule;
            (rule, if is_retired && rule.every.is_some() { 0 } else { self.slices[no as usize] })
        };
        let open = if layout.stale_after.is_quiet() {
            self.evaluator.open(fleet.max(self.latest_from))
        } else {
            self.open_cache.open(&self.evaluator, fleet.max(self.latest_from))
        };
        let changes = self.intervals.drifted(self.tuning.split, beats, &open, terms);
        self.intervals.advance(beats, &changes, |no| self.tuning.predicts(measures[no as usize].rule), |_, _, _| {});
        let silent = self.silent.changes_to(&silent(&self.numbering, &self.evaluator, fleet, self.lead));
        self.silent.apply(&silent);

        let hub_time = self.hub.at(mono);
        let mut report = DepotReport {
            cursor: self.cursor,
            // A step of a catch-up vouches only for the moment that it reaches.
            confirmed: (hub_time - Duration::between(time, to)).round_down(CLOCK_GRAIN),
            beats,
            changes,
            entries,
            paid: payment.entries,
            paid_events: payment.granted_events.min(excursions.len()) as u32,
            offer: payment.offer,
            excursions,
            silent,
            loan: self.loan,
            ..DepotReport::default()
        };
        let overflows = self.trickle.overflows(layout, &report, old.time, mono);
        for (key, span) in self.owed.take_entries(time < to) {
            merge_into(&mut report.entries, key, measures[key.id as usize].rule, span);
        }
        self.is_backlog = overflows
            || is_backlog(layout, &report, old.time)
            || (is_again && report.entries.len() + report.excursions.len() > MOST_OLD)
            || ((is_last_step || was_ahead || has_leapt) && report.entries.len() + report.excursions.len() > MOST_LATE);
        report.behind = time < to || self.is_backlog;
        self.is_returning = has_leapt && time < to;
        (self.untaken, self.has_offered) = (report.behind.then_some(time), report.offer.is_some());
        (self.hold, self.is_held_up, self.has_reported) = (report.behind, report.behind, true);
        if !report.behind {
            self.await_beat(mono);
        }
        Ok(Ok(report))
    }
}
