//! Sessions that are open: their reports, and the slices that those are made under.

use super::Stage;
use super::index::{LinkIndex, beat_as_time};
use crate::Hub;
use crate::cohort::member::Member;
use crate::workers::in_parts;
use tiertrack_protocol::Conn;
use tiertrack_protocol::backlog::Items;
use tiertrack_protocol::message::{DepotReport, HubToDepot};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{GATHER, LEND_EVERY};
use tiertrack_protocol::validate::Fault;

impl Hub {
    pub(super) fn hear_report(&mut self, conn: Conn, mut report: DepotReport) -> Result<(), Fault> {
        let (clock, beat, horizon) = (self.clock, self.beat(), self.horizon());
        self.bring_up_to_date(conn, &mut report)?;
        self.fill_in_archival(conn, &mut report.cursor);
        let pieces = self.links[&conn].depot().and_then(|depot| self.take_pieces(depot));
        let charged = self.links[&conn].depot().map(|depot| self.charge(depot, &mut report, pieces.is_none()));
        let is_overdrawn = charged.transpose()? == Some(false) && pieces.is_none();
        let pieces = if is_overdrawn { Some(Items::take_from(&mut report)) } else { pieces };
        let (today, time) = (self.uplink.heartbeat().map_or(0, |it| it.today), report.cursor.time);
        let (is_holding, is_busy) = (report.behind, self.is_busy());
        let link = self.links.get_mut(&conn).expect("the caller found it");
        let member = link.depot().and_then(|depot| Some((depot, self.members.get_mut(&depot)?)));
        let (depot, member) = member.ok_or("it is not a member")?;
        let (was_behind, told_confirmed) = (member.is_behind(), member.told_confirmed());
        // One with too little leeway to skip a beat is gathered like any other.
        let is_quiet = member.rest(self.tuning) > Duration::ZERO;
        let has_excursion = report.excursions.iter().any(|it| it.stage != tiertrack_query::Stage::Continuing);
        let has_filled = report.cursor.filling.filled > member.latest().cursor().filling.filled;
        let entries = report.entries.len() + pieces.as_ref().map_or(0, |pieces| pieces.entries.len());
        member.take_report(depot, (pieces, report), self.tuning, (horizon, today), clock)?;
        if has_filled {
            self.past.settle(depot, entries);
        }
        // One that has missed the gathering would be two beats old before the next report, with no time left to move.
        // A busy hub is given a beat more, and another report would only make it busier.
        let missed_beat = |at: Mono| clock - at >= self.tuning.beat + GATHER / 2;
        let is_straggler = !is_busy && self.schedule.has_had_turn(beat) && told_confirmed.is_some_and(missed_beat);
        // The beat's own report may have crossed with a hurry, and been taken for the answer to it.
        let is_hurried = link.session.has_reported_in(beat) && clock - link.session.prompted_at() < self.tuning.beat;
        let is_awaited = link.stage() == Stage::Opened || is_hurried || is_straggler;
        if was_behind || if is_quiet { has_excursion } else { is_awaited } {
            self.arrivals.burst.note(clock);
        }
        link.session.note_report((!is_quiet).then_some(beat));
        if is_holding {
            link.heartbeats.note_holding();
            self.post(conn, &HubToDepot::Taken(time), true);
        }
        Ok(())
    }

    /// Has depots report out of turn when the leader is lost, unless they are about to report anyway. What they
    /// said last is from before the old leader failed, so waiting for the beat would be most of the recovery.
    pub(crate) fn hurry_depots(&mut self) {
        self.members.values_mut().for_each(Member::retell_if_quiet);
        let (beat, into_beat) = (self.tuning.beat, self.clock - self.clock.round_down(self.tuning.beat));
        if into_beat >= beat - GATHER / 4 || self.uplink.is_blocked() {
            return;
        }
        for conn in self.conns(|link| link.is_flowing() && !link.is_quiet() && !link.heartbeats.is_holding()) {
            self.links.modify(conn, |link| link.session.hurry(self.clock));
            self.send(conn, &HubToDepot::Hurry);
        }
    }

    /// Whether every depot that reported in the last beat has reported in this one.
    pub(crate) fn has_gathered(&self) -> bool {
        let last = beat_as_time(self.beat() - 1);
        self.links.first_since(LinkIndex::ReportedIn, last) != Some(last)
    }

    /// Adjusts the slices of the depots that are reporting.
    pub(crate) fn lend(&mut self) {
        self.allowances.review_if_due(self.clock, self.tuning, &mut self.members);
        let mut borrowers = Vec::from_iter(self.links.iter().filter_map(|(&conn, link)| {
            let depot = link.depot().filter(|_| link.is_reporting() && !link.is_quiet())?;
            let member = self.members.get(&depot).filter(|member| member.is_adopted() && !member.is_parking())?;
            // The reports that are held back carry their own copy of the loan.
            (!member.is_staging()).then(|| (conn, depot, member, self.clock - link.session.lent_at() >= LEND_EVERY))
        }));
        let (allowances, tuning, mut messages) = (&self.allowances, self.tuning, Vec::new());
        let offer = |&(conn, depot, member, may_grow): &(Conn, _, &Member, _)| {
            (conn, depot, allowances.offers(depot, member, tuning, may_grow))
        };
        for (conn, depot, mut slices) in
            in_parts(&mut borrowers, |part| Vec::from_iter(part.iter().map(offer))).into_iter().flatten()
        {
            let member = self.members.get_mut(&depot).expect("it was there a moment ago");
            self.allowances.relend(member, &mut slices);
            if !slices.is_empty() {
                self.links.modify(conn, |link| link.session.note_loan(self.clock));
                messages.push((conn, HubToDepot::Lend { number: member.loan.number, slices }));
            }
        }
        // Unless the root is waiting for this hub to narrow, a loan can share the next heartbeat's packet.
        let can_wait = self.allowances.is_within_latest();
        for (conn, message) in messages {
            self.post(conn, &message, can_wait);
        }
    }
}
