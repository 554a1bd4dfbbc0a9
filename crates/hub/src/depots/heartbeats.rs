//! Heartbeats, which answer a depot's questions and tell it whether to hold or to look elsewhere.

use std::collections::BTreeSet;

use super::index::{LinkIndex, MemberIndex};
use super::{DepotLink, Stage};
use crate::Hub;
use crate::cohort::member::Member;
use crate::indexed::ALL_TIME;
use tiertrack_protocol::Conn;
use tiertrack_protocol::debt::Grant;
use tiertrack_protocol::message::{HubHeartbeat, HubToDepot};
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{CLOCK_GRAIN, GIVE_UP, LONG_BACKLOG, LONGEST_WAIT_FOR_SPARE};
use tiertrack_query::{DepotId, Filled};

#[derive(Default)]
pub(super) struct Heartbeats {
    told: News,
    is_owed: bool,
    /// Until when it is told that this hub has no root, on the root's own word.
    stranded_until: Option<Mono>,
}

/// What a depot is told at once when it changes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct News {
    hold: bool,
    no_root: bool,
    may_fill: Filled,
    may_pay: Option<Grant>,
}

impl Heartbeats {
    pub fn owe(&mut self) {
        self.is_owed = true;
    }

    /// The depot holds of its own accord, until it is told that it need not.
    pub fn note_holding(&mut self) {
        (self.told.hold, self.is_owed) = (true, true);
    }

    pub fn stranded_until(&self) -> Option<Mono> {
        self.stranded_until
    }

    pub fn strand_until(&mut self, until: Option<Mono>) {
        self.stranded_until = until;
    }

    pub fn is_holding(&self) -> bool {
        self.told.hold
    }
}

impl Hub {
    /// Sends the heartbeats that are owed or have news, and closes links that have gone quiet. Returns when to call again.
    pub(crate) fn heartbeat(&mut self, mut reviewed: BTreeSet<Conn>) -> Mono {
        let clock = self.clock;
        self.hang_up(self.links.find(LinkIndex::ExpiresAt, Mono::LONG_AGO..=clock));
        let changed = self.take_changed_links();
        reviewed.extend(&changed);
        // The next review must see them too.
        changed.into_iter().for_each(|conn| self.links.modify(conn, |_| ()));
        let granted = [self.grant_past(), self.grant_payments()].concat();
        reviewed.extend(granted.into_iter().flat_map(|depot| self.conns_of(depot)));
        let has_news = |link: &DepotLink| link.heartbeats.is_owed || link.heartbeats.told != self.news(link);
        reviewed.retain(|conn| self.links.get(conn).is_some_and(|link| link.stage() != Stage::New && has_news(link)));
        for conn in reviewed {
            // The depot needs only a lower bound, and a round one is nearly free to send.
            let heartbeat = HubHeartbeat { clock: clock.round_down(CLOCK_GRAIN), ..self.make_heartbeat(conn) };
            self.send(conn, &HubToDepot::Heartbeat(heartbeat));
        }
        let deadlines = [LinkIndex::ExpiresAt, LinkIndex::RetryAt].map(|index| self.links.first(index));
        deadlines.into_iter().flatten().min().unwrap_or(Mono::NEVER)
    }

    pub(super) fn make_heartbeat(&mut self, conn: Conn) -> HubHeartbeat {
        let news = self.news(&self.links[&conn]);
        let link = self.links.get_mut(&conn).expect("it was there a moment ago");
        let mut member = link.depot().and_then(|depot| self.members.get_mut(&depot));
        if let Some(member) = member.as_mut().filter(|_| news.hold || link.heartbeats.told.hold) {
            member.hear(self.clock); // It is not absent for doing as it was told.
        }
        (link.heartbeats.told, link.heartbeats.is_owed) = (news, false);
        let confirmed = member.map_or(-1, |member| member.acknowledged());
        HubHeartbeat {
            clock: self.clock,
            wall_offset: self.wall_offset,
            confirmed,
            hold: news.hold,
            no_root: news.no_root,
            may_fill: news.may_fill,
            may_pay: news.may_pay,
        }
    }

    fn news(&self, link: &DepotLink) -> News {
        let is_its_turn = |member: &Member| {
            !self.is_far_behind(member.latest())
                || self.has_spare_budget()
                || self.clock - member.reported_at() >= LONGEST_WAIT_FOR_SPARE
        };
        let waits = |member: &Member| member.must_hold() || (member.is_behind() && !is_its_turn(member));
        let hold = link.depot().and_then(|depot| self.members.get(&depot)).is_some_and(waits);
        let member = link.depot().and_then(|depot| self.members.get(&depot));
        let owing = link.depot().filter(|_| member.is_some_and(|it| it.cursor().filling.is_owed));
        News {
            hold,
            may_fill: owing.map_or(Filled::NONE, |depot| self.past.grant_of(depot)),
            may_pay: link.depot().and_then(|depot| self.debts.grant_of(depot)),
            no_root: self.has_no_root()
                || link.stage() == Stage::Unknown
                || Some(self.clock) < link.heartbeats.stranded_until,
        }
    }

    /// Returns the members whose grants may have changed.
    fn grant_past(&mut self) -> Vec<DepotId> {
        let is_due = self.past.begins_round(self.clock, self.tuning.beat, self.members.count(MemberIndex::Filling) > 0);
        let Some(now) = self.root_time().filter(|_| is_due && !self.has_no_root()) else { return Vec::new() };
        let depots = self.members.find(MemberIndex::Filling, ALL_TIME);
        let unfilled = |member: &Member| member.config().layout.unfilled(member.cursor().filling.filled, now);
        let owing = depots.iter().filter_map(|depot| Some((*depot, unfilled(self.members.get(depot)?)?))).collect();
        self.past.earn(self.clock, self.share, self.has_spare_budget());
        self.past.grant(owing);
        depots
    }

    /// Returns the members whose grants may have changed.
    fn grant_payments(&mut self) -> Vec<DepotId> {
        if !self.debts.is_due(self.clock, self.tuning.beat) {
            return Vec::new();
        }
        self.debts.keep_only(|depot| self.members.get(&depot).is_some());
        self.debts.grant(self.clock, self.tuning.beat, |wanted| self.bulk.take(wanted))
    }

    /// Whether a member has over an hour of its log to report.
    pub(crate) fn is_far_behind(&self, member: &Member) -> bool {
        self.root_time().is_some_and(|time| time > member.cursor().time + LONG_BACKLOG)
    }

    /// Sends members looking for another hub, for long enough to find that their standbys are dead and to dial past them.
    pub(crate) fn strand(&mut self, depots: &[DepotId]) {
        for conn in Vec::from_iter(depots.iter().flat_map(|&depot| self.conns_of(depot))) {
            self.links.modify(conn, |link| link.heartbeats.strand_until(Some(self.clock + GIVE_UP)));
        }
    }
}
