//! Applies a hub's report.
//!
//! Intervals replace older ones, but entries add, so a report that arrived twice or out of turn would count readings
//! twice. It is therefore taken only as the very next of its cohort's current generation. Anything that changes a cohort
//! behind its hub's back starts a new generation.

use tiertrack_protocol::timing::RULE_NOTICE;
use tiertrack_query::{Cell, DepotId, ExcursionRule, Key, MeasureNo, Query, QueryId, Span, Time};

use super::cohort::Cohort;
use crate::command::Mail;
use crate::{LeaderClock, State};
use tiertrack_protocol::intervals::is_sane;
use tiertrack_protocol::message::{AGE_UNIT, CohortId, HubReport, MemberReport, Staging};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{STALE_AFTER, TICK};
use tiertrack_protocol::validate::{
    MOST_OPEN_WINDOWS, are_sane_boot_ends, are_sane_events, are_sane_losses, has_few_windows,
};
use tiertrack_protocol::{Changes, Cursor};

impl State {
    /// `arrival` is a lower bound on the leader's clock when the report came, and an upper bound on its time on the way.
    pub(super) fn take_report(
        &mut self,
        id: CohortId,
        mut report: HubReport,
        bytes: u32,
        arrival: (LeaderClock, Duration),
    ) {
        let cohort = &self.cohorts[&id];
        let hub = cohort.hub.expect("a linked cohort has a hub");
        let (link, (clock, transit)) = (self.link_of(cohort).expect("it came on the active link"), arrival);
        if report.generation != cohort.generation() {
            return; // The sync that voided it is on its way.
        }
        if self.counts_nothing() && !cohort.members.is_empty() {
            return self.orphan(hub); // Roots of an earlier release have found themselves behind since they placed those depots.
        }
        self.bring_up_to_date(id, &mut report);
        self.read_ahead(id, &report);
        if report.seq != self.cohorts[&id].next_seq() || !self.is_well_formed(id, &report) {
            tracing::error!(hub = self.catalog.hubs[hub as usize].name, "refusing a report that cannot be right");
            // What was staged may be at fault, and another hub's. Every hub would then be refused for it.
            self.cohort(id).staged.take_if(|_| matches!(report.staging, Staging::Publish(_)));
            return self.unlink(hub, link, false);
        }
        let outruns_a_change = report.members.iter().any(|it| self.outruns_a_rule(it) || self.outruns_a_move(it));
        if outruns_a_change && self.cohorts[&id].revisions.has_any_after(report.revisions) {
            return self.fence(id); // Once the hub has the change, it has its depots report under it.
        }
        if outruns_a_change || report.members.iter().any(|member| self.outruns_a_query(member)) {
            tracing::warn!(
                hub = self.catalog.hubs[hub as usize].name,
                "a hub missed a new query, rule or move; recalling its depots"
            );
            return self.orphan(hub);
        }
        if report.members.iter().any(|member| self.outruns_its_lead(member)) {
            // Its word may have been lost with a link. It gives that again when it is next welcomed.
            tracing::warn!(
                hub = self.catalog.hubs[hub as usize].name,
                "a depot has not signed its lead; recalling its hub's depots"
            );
            return self.orphan(hub);
        }
        if self.takes_up_staged(id, &report) {
            return self.fence(id);
        }
        self.charge_queries(&report, bytes);
        self.measure(id, &report, bytes);

        let (mut moves, tuning, index) = (Vec::new(), self.tuning, &self.index);
        let cohort = self.cohorts.get_mut(&id).expect("it was there a moment ago");
        cohort.count_report(report.generation, report.seq);
        let predicts = |cell| index.terms(cell).is_some_and(|terms| tuning.predicts(terms.rule));
        cohort.intervals.advance(report.beats, &report.changes, predicts, |key, old, new| moves.push((key, old, new)));
        self.read_rows_ahead(&Vec::from_iter(moves.iter().map(|it| it.0)));
        for (key, old, new) in moves {
            self.part_moved(key, old, new);
        }
        let is_a_piece = matches!(report.staging, Staging::Keep(..));
        self.take_entries(id, &mut report);
        for member in &report.members {
            let has_moved = member.cursor != self.cursor(member.depot);
            let before = self.cursor(member.depot);
            self.move_depot(member.depot, member.cursor, &member.per_depot);
            let age = transit.min(Duration::from_millis(u32::MAX.into())) + i64::from(member.age) * AGE_UNIT;
            self.date_cursor(member.depot, before, clock, (member.age < u16::MAX).then_some(age));
            if member.age < u16::MAX {
                let leeway = self.leeway(member.depot);
                self.depots[member.depot as usize].liveness.confirm(self.now, clock, age, leeway);
            }
            self.record_fleet_shown(member.depot, before, &member.excursions);
            self.take_excursions(member.depot, before, &member.excursions);
            self.drop_staged(member.depot);
            self.hear_after_upgrade(member.depot);
            if member.cursor.released > before.released {
                self.record_release(member.depot);
            }
            let overdue_after = self.overdue_after(member.depot);
            let depot = &mut self.depots[member.depot as usize];
            depot.reported.silent.apply(&member.silent);
            depot.losses.add(&member.lost);
            depot.losses.add_boot_ends(member.cursor, &member.boot_ends);
            depot.via = Some(hub);
            depot.is_held &= !has_moved;
            depot.liveness.hear(self.now, age, overdue_after);
            if member.age < u16::MAX {
                depot.ownership.confirm(self.ticks.saturating_sub((age / TICK) as u64));
            }
            if has_moved {
                depot.ownership.cursor_moved(before, member.cursor, age <= STALE_AFTER, self.ticks);
            }
        }
        if report.members.iter().any(|member| !member.excursions.is_empty()) {
            self.attach_recalled_notes();
        }
        self.cohort(id).grants.honour(report.grant);

        let (applied, now) = ((report.generation, report.seq), report.ack_now);
        let awaits_spare = now && !is_a_piece;
        self.applied.mail.push((link, Mail::Acknowledge { applied, now, awaits_spare }));
        if !report.parked.is_empty() {
            let parked = report.parked.iter().map(|it| it.0).collect();
            for (depot, spans) in report.parked {
                self.park(id, depot, spans);
            }
            self.sync(id, false, Some(parked));
            self.release_departing();
        }
    }

    /// Moves a depot's cursor, together with the values that the root keeps for it alone.
    pub(super) fn move_depot(&mut self, depot: DepotId, cursor: Cursor, per_depot: &Changes<MeasureNo>) {
        self.touch_cursor(depot);
        self.note_hearing(depot);
        let old = self.cursor(depot);
        assert!(cursor.time >= old.time, "coverage is never taken back");
        self.depots[depot as usize].lead = Some(self.lead(depot)).filter(|_| !self.is_as_release_0_4);
        self.depots[depot as usize].losses.cursor_moved(old, cursor);
        let reported = &mut self.depots[depot as usize].reported;
        let was = std::mem::replace(&mut reported.cursor, cursor).covered();
        let terms = |it: Cursor| (it.version, it.looking_back, it.filling, it.left_out);
        if per_depot.is_empty() && terms(cursor) == terms(old) {
            return;
        }
        let (outline, mut moves) = (self.index.outline(depot).clone(), Vec::new());
        reported.per_depot.advance(0, per_depot, |_| false, |key, old, new| moves.push((key, old, new)));
        // Under a newer version, values may feed more cells. Those that they fed already must not be given them twice.
        let mut joining = Vec::new();
        if cursor.version > was.version || (cursor.looking_back, cursor.left_out) != (old.looking_back, old.left_out) {
            for (key, span) in reported.per_depot.iter() {
                let is_new = |cell: &Cell| self.index.is_in(*cell, cursor.covered()) && !self.index.is_in(*cell, was);
                joining.extend(outline.feeds(key.id).filter(is_new).map(|id| (Key { id, window: None }, span)));
            }
        }
        let had_all = old.looked_back() >= outline.version && old.left_out.is_none();
        for (key, old, new) in moves {
            for id in outline.feeds(key.id) {
                if had_all || self.index.is_in(id, was) {
                    self.part_moved(Key { id, window: None }, old, new);
                }
            }
        }
        for (key, span) in joining {
            self.part_moved(key, None, Some(span));
        }
        self.hold_what_was_passed_over(depot, old.filling);
    }

    /// Whether a depot would be covered past the end of a new query's first window without having heard of that query. If
    /// it then lost its disk, the window could never be known. So it has to start again from the cursor that the root
    /// holds, under its new layout. Windows are at least 10 s long, so only a hub that was slow or away meets this.
    fn outruns_a_query(&self, member: &MemberReport) -> bool {
        let (outline, new) = (self.index.outline(member.depot), member.cursor);
        let passed = self.cursor(member.depot).time + 1..=new.time;
        let is_outrun = |(&id, query): (&QueryId, &Query)| {
            query
                .live_from
                .or(query.since)
                .zip(query.rule.every)
                .is_some_and(|(since, every)| passed.contains(&every.end_of(since)))
                && outline.cells().any(|cell| cell.query == id)
        };
        let mut unheard = self.catalog.queries.iter().rev().take_while(|(_, query)| query.born > new.version);
        new.version < outline.version && unheard.any(is_outrun)
    }

    /// Whether a depot would be covered further without having heard that a rule has begun or ended, once the notice of that is over.
    /// An excursion could then be covered and not listed, or be listed long after its rule. Only a hub that was slow or away meets
    /// this, or one with a log that is ahead.
    fn outruns_a_rule(&self, member: &MemberReport) -> bool {
        let (depot, new) = (member.depot, member.cursor);
        let is_due = |rule: &ExcursionRule| {
            let in_notice =
                |at: Time| (at - 2 * RULE_NOTICE..=at + RULE_NOTICE).contains(&self.ticked_at.unwrap_or(at));
            let is_begun =
                rule.terms.born > new.version && rule.terms.since.is_some_and(|at| at < new.time || !in_notice(at));
            is_begun || rule.ended_at.is_some_and(|at| !in_notice(at))
        };
        let is_outrun = |rule: &ExcursionRule| new.outruns(rule.terms, self.cursor(depot)) && is_due(rule);
        new.version < self.index.outline(depot).version
            && self.catalog.rules.all().any(|(_, rule)| is_outrun(rule))
            && self.catalog.monitors(depot).iter().filter_map(|it| self.catalog.rules.get(it.rule)).any(is_outrun)
    }

    /// Hubs are trusted to tell the truth, but a confused one must not be able to break the root's own arithmetic.
    fn is_well_formed(&self, id: CohortId, report: &HubReport) -> bool {
        let members = &self.cohorts[&id].members;
        let measure_is_sane = |depot, per_depot, key: Key<MeasureNo>, span| {
            let rule = self.index.rule_of(depot, key.id);
            rule.is_some_and(|rule| {
                self.tuning.is_per_depot(rule) == per_depot && is_sane(key, span, rule, Span::LIMIT)
            }) && self.horizon.for_hubs().admits_window(key)
        };
        let member_is_sane = |member: &MemberReport| {
            members.contains(&member.depot) && {
                let (old, new) = (self.cursor(member.depot), member.cursor);
                let sensors = self.catalog.depots[member.depot as usize].sensors.len();
                (new == old || (new.can_follow(old) && self.horizon.for_hubs().admits(new)))
                    && new.version <= self.catalog.version
                    && new.fleet <= self.catalog.fleet_version
                    && (new != old || member.excursions.is_empty())
                    && are_sane_events(&member.excursions, new, sensors)
                    && member.silent.iter().all(|(sensor, _)| usize::from(*sensor) < sensors)
                    && are_sane_losses(&member.lost, new)
                    && are_sane_boot_ends(&member.boot_ends, new)
                    && member
                        .per_depot
                        .iter()
                        .all(|&(k, span)| measure_is_sane(member.depot, true, k, span.unwrap_or_default()))
            }
        };
        let covered_to = match report.staging {
            Staging::Keep(backlog, _) => Some(backlog.through),
            _ => report.members.iter().map(|member| member.cursor.time).max(),
        };
        let has_ended = |key: Key<Cell>| {
            let end =
                key.window.zip(self.rule(key.id).and_then(|rule| rule.every)).map(|(start, every)| every.end_of(start));
            end.is_some() && end <= covered_to
        };
        report.members.is_sorted_by(|a, b| a.depot < b.depot)
            && report.members.iter().all(member_is_sane)
            && report.changes.iter().all(|&(key, span)| span.is_none_or(|span| self.cell_is_sane(key, span)))
            && report
                .entries
                .iter()
                .all(|(&key, &span)| self.cell_is_sane(key, span) && span.width() == 0 && has_ended(key))
            && self.can_stage(id, report)
            && self.has_room(id, &[], report.changes.len())
            && report.parked.is_sorted_by(|a, b| a.0 < b.0)
            && report.parked.iter().all(|(depot, spans)| {
                members.contains(depot)
                    && has_few_windows(spans.keys().copied())
                    && spans.iter().all(|(&key, &span)| measure_is_sane(*depot, false, key, span))
            })
    }

    pub(super) fn cell_is_sane(&self, key: Key<Cell>, span: Span) -> bool {
        self.rule(key.id).is_some_and(|rule| !self.tuning.is_per_depot(rule) && is_sane(key, span, rule, Span::LIMIT))
            && self.horizon.for_hubs().admits_window(key)
    }

    /// Whether a cohort, with the depots that are `joining` it, could honestly have this many `changes` to its intervals.
    /// It may end every window that its members can have open, and open as many.
    pub(super) fn has_room(&self, id: CohortId, joining: &[(DepotId, Time)], changes: usize) -> bool {
        let Cohort { members, intervals, .. } = &self.cohorts[&id];
        let depots = members.iter().copied().chain(joining.iter().map(|&(depot, _)| depot));
        let (needed, mut room) = (intervals.len() + changes, 0);
        // The first depot is nearly always enough.
        needed <= MOST_OPEN_WINDOWS
            || depots.into_iter().any(|depot| {
                room += 3 * MOST_OPEN_WINDOWS * self.index.outline(depot).cell_count();
                needed <= room
            })
    }
}
