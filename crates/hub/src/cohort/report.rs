//! What is in a hub's report: the difference between what its members say and what the root will hold.

use std::collections::{BTreeSet, VecDeque};

use tiertrack_query::{Cell, DepotId, ExcursionEvent, Spans, Time};

use super::member::Member;
use super::subtotals::Totals;
use super::sums::{Summing, Sums};
use crate::Hub;

use tiertrack_protocol::Intervals;
use tiertrack_protocol::message::{BacklogId, HubReport, Staging};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{PARK_AFTER, PARK_AFTER_WHEN_SHORT, PARK_EVERY};

/// The stream of reports since the last sync.
#[derive(Clone)]
pub(crate) struct ReportStream {
    number: u64,
    seq: u64,
    /// How many revisions have been taken up.
    pub revisions: u64,
    /// The root's copy.
    intervals: Intervals<Cell>,
    /// Credit bounds these.
    in_flight: VecDeque<Sent>,
    honoured: u64,
    /// The backlog that the root is keeping aside and how many entries it has, and the report that took the last.
    pub(super) staged: Option<(BacklogId, usize)>,
    staged_in: u64,
}

/// A report that is not yet acknowledged.
#[derive(Clone)]
struct Sent {
    seq: u64,
    cursors: Vec<(DepotId, Time)>,
}

impl ReportStream {
    pub fn new(number: u64, intervals: Intervals<Cell>, staged: Option<(BacklogId, usize)>) -> ReportStream {
        ReportStream {
            number,
            seq: 0,
            revisions: 0,
            intervals,
            in_flight: VecDeque::new(),
            honoured: 0,
            staged,
            staged_in: 0,
        }
    }

    pub(super) fn has_piece_in_flight(&self) -> bool {
        self.in_flight.iter().any(|report| report.seq == self.staged_in)
    }

    /// The report that takes the next piece of a backlog, and says nothing else.
    pub(super) fn stage(
        &mut self,
        id: BacklogId,
        entries: Spans<Cell>,
        excursions: Vec<ExcursionEvent>,
        stamp: Mono,
    ) -> HubReport {
        let sent =
            self.staged.filter(|staged| staged.0 == id).map_or(0, |staged| staged.1) + entries.len() + excursions.len();
        (self.seq, self.staged_in, self.staged) = (self.seq + 1, self.seq + 1, Some((id, sent)));
        self.in_flight.push_back(Sent { seq: self.seq, cursors: Vec::new() });
        HubReport {
            generation: self.number,
            seq: self.seq,
            revisions: self.revisions,
            stamp,
            entries,
            staging: Staging::Keep(id, sent),
            excursions,
            grant: self.honoured,
            ack_now: true,
            ..HubReport::default()
        }
    }

    /// The cursors that are durable at the root, given the last report that it has applied.
    pub fn acknowledged(&mut self, (generation, seq): (u64, u64)) -> Vec<(DepotId, Time)> {
        let done = self.in_flight.iter().take_while(|report| generation == self.number && report.seq <= seq).count();
        self.in_flight.drain(..done).flat_map(|report| report.cursors).collect()
    }
}

impl Hub {
    /// The next report, unless it would say nothing.
    pub(crate) fn compose(&mut self, beats: u32) -> Option<HubReport> {
        // Members that all went together will most likely come back together. They can then resume without the root, but
        // one that has been parked costs it a whole move. So parking waits until some have been back for a while.
        if self
            .members
            .values()
            .all(|member| self.clock - member.silent_from(self.tuning) >= self.tuning.depot_overdue())
        {
            self.parked_at = self.clock;
        }
        let leavers = BTreeSet::from_iter(self.leavers());
        let Totals { accounts, leaders, merged } = self.subtotals.totals(&self.members, &leavers, self.tuning);
        self.allowances.tally(accounts);
        let (root_clock, allowances, tuning) = (self.uplink.root_clock()?, &self.allowances, self.tuning);
        let stream = self.stream.as_ref()?;

        let summing = Summing { allowances, tuning, clock: self.clock, leaders, leavers };
        let Sums { members, parked, entries, set_aside } = summing.of_all(&self.members);
        let (merged, entries) = (merged.into_spans(), entries.into_spans());

        let beats = if members.is_empty() { 0 } else { beats };
        let grant = |cell| allowances.grant(cell).saturating_sub(set_aside.get(&cell).copied().unwrap_or(0));
        let exact = self.windowed_cells_of_retired_members();
        let grant = |cell| if exact.contains(&cell) { 0 } else { grant(cell) };
        let terms = |cell| (allowances.rule(cell).expect("a member has a part in it"), grant(cell));
        let changes = stream.intervals.drifted(tuning.split, beats, &merged, terms);
        let is_back =
            |member: &Member| member.is_adopted() && self.holds_up_archive(member.acknowledged(), member.cursor().time);
        // One whose backlog is being staged waits for the pieces, and each of those is acknowledged at once.
        let awaits_this =
            |member: &Member| !member.is_staging() && (member.must_hold() || member.is_behind() || is_back(member));
        let has_news = !members.is_empty()
            || !changes.is_empty()
            || !parked.is_empty()
            || stream.honoured != allowances.honoured();
        has_news.then(|| HubReport {
            generation: stream.number,
            seq: stream.seq + 1,
            revisions: stream.revisions,
            stamp: root_clock.at(self.clock),
            beats,
            members,
            changes,
            entries,
            staging: self.members.values().find_map(Member::untold_backlog).map_or(Staging::None, Staging::Publish),
            excursions: Vec::new(),
            parked,
            grant: allowances.honoured(),
            ack_now: self.members.values().any(awaits_this),
        })
    }

    fn windowed_cells_of_retired_members(&self) -> BTreeSet<Cell> {
        let layouts = self.members.values().map(|member| &member.config().layout);
        let measures = layouts.filter(|it| it.has_only_retired_sensors()).flat_map(|it| it.measures.iter());
        measures.filter(|it| it.rule.every.is_some()).flat_map(|it| it.feeds.iter().map(|feed| feed.cell)).collect()
    }

    /// Makes the changes to this hub's copies that the root will make to its own.
    pub(crate) fn take_as_sent(&mut self, report: &HubReport) {
        let Some(stream) = &mut self.stream else { return };
        stream.intervals.jumps(report.beats, &report.changes).for_each(|(cell, jump)| self.allowances.note(cell, jump));
        let predicts = |cell| self.allowances.rule(cell).is_some_and(|rule| self.tuning.predicts(rule));
        stream.intervals.advance(report.beats, &report.changes, predicts, |_, _, _| {});
        (stream.seq, stream.honoured) = (report.seq, report.grant);
        stream.staged.take_if(|_| report.staging != Staging::None);
        let cursors = report.members.iter().map(|news| (news.depot, news.cursor.time)).collect();
        stream.in_flight.push_back(Sent { seq: report.seq, cursors });
        for news in &report.members {
            let member = self.members.get_mut(&news.depot).expect("the report was composed from it");
            member.take_as_told(news);
        }
        for &(depot, _) in &report.parked {
            self.stop_hearing(depot);
            self.members.modify(depot, Member::start_parking);
            self.parked_at = self.clock;
            self.stream = None;
        }
    }

    /// The members to park with the next report.
    fn leavers(&self) -> Vec<DepotId> {
        let adopted = || self.members.iter().filter(|(_, member)| member.is_adopted());
        let mut depots: Vec<DepotId> = adopted()
            .filter(|(_, member)| member.is_ready_to_leave(self.clock, self.tuning))
            .map(|(&depot, _)| depot)
            .collect();
        if depots.is_empty() && self.clock - self.parked_at >= PARK_EVERY {
            let patience = if self.has_spare_budget() { PARK_AFTER } else { PARK_AFTER_WHEN_SHORT };
            // Staging needs nothing more of the depot, so it will end. Parking would stop it until the depot was back.
            let longest_away = adopted()
                .filter(|(_, member)| !member.is_staging())
                .min_by_key(|(_, member)| member.silent_from(self.tuning));
            depots.extend(
                longest_away
                    .filter(|(_, member)| self.clock - member.silent_from(self.tuning) >= patience)
                    .map(|(&depot, _)| depot),
            );
        }
        depots
    }
}
