//! What the root knows of each hub: its links, and whether it is well. This is the only judge of that.
//!
//! A hub has links to two roots. The state makes one of them active, by sending a sync on it. The root at the other end
//! of that link says when the hub has been silent for too long, since only it knows that nothing is waiting to be read.
//! So a root that is slow, paused or cut off never makes a hub look ill. Its hubs are switched to their other links.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::HubId;

use super::budget::Limit;
use super::configs::Draft;
use super::depots::List;
use super::ownership::Witness;
use super::placement::Strain;
use crate::command::{Forwarded, LinkEvent, Mail, RootId};
use crate::{LeaderClock, LinkId, State};
use tiertrack_protocol::credit::Spacing;
use tiertrack_protocol::inquiry::Question;
use tiertrack_protocol::message::{CohortId, HubToRoot, RootToHub};
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{ANSWER, LEADERLESS, STEADY};

/// A hello can be delayed for long, in a root that is paused. So one from an earlier run is turned away, but only once: it
/// may be the later run whose hello came late, and then the one that dials again is the one that is alive.
const PAST_RUNS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Health {
    Up {
        since: Mono,
    },
    /// It has no active link, and is given a moment to make one. If its link `was_closed`, one depot's word is enough to
    /// end the wait. Otherwise it was the root that failed.
    Unlinked {
        since: Mono,
        was_closed: bool,
    },
    Down {
        since: Mono,
    },
}

/// How well a hub's reports have been arriving, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pace {
    Prompt,
    /// It has been slow or silent lately, but its last report came in good time.
    Mending,
    Slow,
}

/// What the root knows of a hub by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HubRecord {
    run: u64,
    past_runs: Vec<u64>,
    /// The cohort of that run.
    cohort: Option<CohortId>,
    /// Its active link, and the generation of the first sync on it.
    link: Option<LinkId>,
    linked_in: u64,
    /// Its other links, the newest last.
    standbys: Vec<LinkId>,
    /// When one of its links was last closed.
    closed_at: Option<Mono>,
    health: Health,
    /// When a report of its last took long to arrive, or failed to. Only a prompt one clears that, since a hub that is
    /// waiting for credit says nothing.
    slow_at: Option<Mono>,
    pub(super) witness: Witness,
    /// When its link was made active, until it has answered there.
    activated_at: Option<Mono>,
    /// When a report of its last came in good time.
    prompt_at: Option<Mono>,
    #[serde(default)]
    pub(super) strain: Strain,
    /// The last hubs to say that they watch it, the latest first.
    #[serde(default)]
    pub(super) watchers: Vec<HubId>,
}

impl HubRecord {
    pub fn new(now: Mono) -> HubRecord {
        HubRecord {
            run: 0,
            past_runs: Vec::new(),
            cohort: None,
            link: None,
            linked_in: 0,
            standbys: Vec::new(),
            closed_at: None,
            health: Health::Unlinked { since: now, was_closed: false },
            slow_at: None,
            witness: Witness::default(),
            activated_at: None,
            prompt_at: None,
            strain: Strain::default(),
            watchers: Default::default(),
        }
    }

    pub fn cohort(&self) -> Option<CohortId> {
        self.cohort
    }

    pub fn active_link(&self) -> Option<LinkId> {
        self.link
    }

    pub fn health(&self) -> Health {
        self.health
    }

    /// Whether it can be expected to answer.
    pub fn is_connected(&self) -> bool {
        self.link.is_some() && !self.is_down()
    }

    pub fn has_links(&self) -> bool {
        self.link.is_some() || !self.standbys.is_empty()
    }

    /// Whether it has no link, though it has neither fallen silent nor closed one `since`.
    pub fn has_only_lost_its_root(&self, since: Mono) -> bool {
        !self.has_links() && self.closed_at < Some(since) && self.slow_at < Some(since)
    }

    pub fn is_up(&self) -> bool {
        matches!(self.health, Health::Up { .. })
    }

    pub fn is_down(&self) -> bool {
        matches!(self.health, Health::Down { .. })
    }

    /// Whether depots would be no better off there.
    pub fn is_slow(&self) -> bool {
        self.slow_at.is_some()
    }

    pub fn pace(&self) -> Pace {
        match self.slow_at {
            None => Pace::Prompt,
            at if self.prompt_at > at => Pace::Mending,
            _ => Pace::Slow,
        }
    }
}

/// For each root that has links to hubs, the number of the last event that was applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Roots(BTreeMap<RootId, u64>);

impl State {
    pub(crate) fn forwarding_roots(&self) -> impl Iterator<Item = RootId> + '_ {
        self.roots.0.keys().copied()
    }

    /// A root sends each event again until it has seen it applied, so every one counts once, and in order.
    pub(super) fn hear(&mut self, root: RootId, clock: LeaderClock, event: Forwarded) {
        match self.roots.0.get(&root) {
            None if event.number > 1 => return self.applied.disowned = Some(root),
            Some(last) if event.number != last + 1 => return,
            _ => self.roots.0.insert(root, event.number),
        };
        self.applied.heard = Some((root, event.number));
        // A root forwards one batch at a time, so the queue may be there while the leader's own is short.
        if clock.epoch == self.leader.clock.epoch && self.leader.clock.mono - clock.mono > 2 * ANSWER {
            self.late_at = Some(self.now);
        }
        if let LinkEvent::Outsider(proof) = event.event {
            self.budget.charge(self.now, event.overhead.into());
            return self.hear_outsider(*proof);
        }
        if let LinkEvent::TurnedAway(name) = event.event {
            return self.budget.charge_visit(self.now, name, self.limit());
        }
        let (hub, link) = (event.hub, LinkId { root, conn: event.conn });
        if hub as usize >= self.hubs.len() {
            return self.applied.mail.push((link, Mail::Close));
        }
        self.follow_leader(clock);
        let is_active = self.hubs[hub as usize].link == Some(link);
        let (on_credit, overhead) = (u64::from(event.on_credit), i64::from(event.overhead));
        self.meter.charge(hub, on_credit.saturating_add_signed(overhead));
        self.budget.charge(self.now, overhead + if is_active { 0 } else { on_credit as i64 });
        if is_active {
            self.budget.spend(self.now, hub, on_credit);
            if let LinkEvent::Heard { message, cost, .. } = &event.event {
                self.budget.note(self.now, hub, message, u64::from(*cost));
            }
        }
        match event.event {
            LinkEvent::Heard { message: HubToRoot::Hello { run, seeking }, .. } => self.greet(hub, link, run, seeking),
            LinkEvent::Heard { message: HubToRoot::Ping { seeking }, .. } => self.offer(hub, link, seeking),
            event @ LinkEvent::Heard { .. } if is_active => {
                if let Some(event) = self.hold_back(hub, link, clock, event) {
                    self.hear_message(hub, clock, event, true);
                }
            }
            LinkEvent::Ask { id, question, depots, only } => {
                let sensor = self.sensor_named_in(question, &depots);
                let may_have_moved = match (question, &sensor) {
                    (Question::History { from, .. }, Some(name)) => self.may_have_undone_stay(name, depots[0], from),
                    _ => false,
                };
                let share = crate::read::scope::share_of(&self.catalog, only, sensor.as_deref());
                self.tell(hub, RootToHub::Ask { id, question, depots, sensor, may_have_moved, share, mandate: None });
            }
            LinkEvent::AskCopy { id, question, tails } => self.tell(hub, RootToHub::AskCopy { id, question, tails }),
            LinkEvent::Silent if is_active => {
                self.hubs[hub as usize].slow_at = Some(self.now);
                self.declare_down(hub, "it has fallen silent");
                // The fault may lie between it and that root only. And credit is given up only with its link.
                let has_much = self.budget.has_much_credit(hub, self.limit());
                if has_much || !self.hubs[hub as usize].standbys.is_empty() {
                    self.unlink(hub, link, false);
                }
            }
            LinkEvent::Closed => self.unlink(hub, link, true),
            LinkEvent::Heard { .. } | LinkEvent::Silent | LinkEvent::Metered => {}
            LinkEvent::Outsider(_) | LinkEvent::TurnedAway(_) => {}
        }
        // Serving looks at every hub's account, so those that are waiting for others' bytes to expire wait for a tick.
        if self.budget.needs_credit(hub) || !self.applied.addressed.is_empty() {
            self.grant_credit();
        }
    }

    /// For a message on a hub's active link. One that has been held back is not `at_once`.
    pub(super) fn hear_message(&mut self, hub: HubId, clock: LeaderClock, event: LinkEvent, at_once: bool) {
        let LinkEvent::Heard { mut message, steps, cost, transit, is_timely } = event else { return };
        match &mut message {
            HubToRoot::Report(report) => {
                let cursor = |id| self.depots.get(id as usize).map(|it| it.reported.cursor).unwrap_or_default();
                crate::steps::lengthen(report, steps, cursor);
            }
            // These keep a hub from being taken for dead, but do not show that one that is down can serve again.
            HubToRoot::Busy => return self.hear_busy(hub),
            HubToRoot::Working => return,
            _ => {}
        }
        self.hear_hub(hub, message, cost, (clock, transit), is_timely && at_once);
    }

    fn hear_hub(
        &mut self,
        hub: HubId,
        message: HubToRoot,
        cost: u32,
        arrival: (LeaderClock, Duration),
        is_timely: bool,
    ) {
        if self.hubs[hub as usize].is_down() {
            self.withdraw_moves_from(hub);
        }
        self.send_owed_sync(hub);
        let record = &mut self.hubs[hub as usize];
        let cohort = record.cohort.expect("a linked hub has a cohort");
        // A hub that was down dates this from its stall, which has been held against it already.
        let is_old_news = record.is_down() && matches!(message, HubToRoot::Idle(_)) && record.is_slow();
        if !record.is_up() {
            tracing::info!(hub = self.catalog.hubs[hub as usize].name, "a hub is up");
            record.health = Health::Up { since: self.now };
        }
        record.activated_at = None;
        self.budget.note_serving(self.now);
        let is_beat = matches!(&message, HubToRoot::Idle(_) | HubToRoot::Report(_));
        if is_timely && arrival.1 > ANSWER && !is_old_news {
            record.slow_at = Some(self.now);
        } else if is_beat && arrival.1 <= ANSWER {
            record.slow_at.take_if(|at| self.now - *at >= STEADY);
            record.prompt_at = Some(self.now);
        }
        let holding_since = matches!(message, HubToRoot::Want(_)).then_some(self.ticks);
        let is_taken = matches!(&message, HubToRoot::Report(it) if it.generation == self.cohorts[&cohort].generation());
        let reported = match &message {
            HubToRoot::Report(report) => report.members.iter().map(|member| member.depot).collect(),
            _ => Vec::new(),
        };
        match message {
            HubToRoot::Resumed { unspent, before, elapsed } => {
                self.judge_history(hub);
                elapsed.into_iter().for_each(|(read, ago)| self.budget.hear_elapsed(read, ago));
                let is_first = !self.budget.has_written_off(hub);
                self.budget.settle(hub, unspent);
                if let Some((usage, age)) = before.filter(|_| self.budget.may_have_had_predecessors(self.now)) {
                    self.budget.inherit(self.now, usage, age.max(Duration::ZERO), self.limit());
                    self.budget.refund_inherited(self.now, age, if is_first { unspent } else { 0 });
                }
            }
            HubToRoot::Elapsed(read, ago) => return self.budget.hear_elapsed(read, ago),
            HubToRoot::Unheard(depots) => return self.hubs[hub as usize].witness.unheard = Some((depots, self.ticks)),
            HubToRoot::Unlisted(depots) => return self.hear_unlisted(hub, depots, cost),
            HubToRoot::WantBulk(bytes) => return self.budget.want_bulk(hub, bytes, self.limit()),
            HubToRoot::Unplaced(depots) => return self.hear_unplaced(depots),
            HubToRoot::Afresh => self.orphan(hub),
            HubToRoot::Presence(changes) => self.hear_presence(hub, changes),
            HubToRoot::Gone(depots) => self.hear_gone(hub, depots),
            HubToRoot::Hears(mut depots) => {
                depots.sort_unstable();
                self.hubs[hub as usize].witness.hears = depots;
            }
            HubToRoot::BothRunning(pairs) => self.hear_both_running(pairs),
            HubToRoot::KnowsOfLater => return self.hear_of_later_version(hub),
            HubToRoot::HasHistory(head) => self.hear_head(hub, head),
            HubToRoot::History(blocks) => return self.hear_history(hub, blocks),
            HubToRoot::Held(depots) => self.hear_held(hub, depots),
            HubToRoot::WantWarrants(depots) => self.send_warrants(hub, depots),
            HubToRoot::Lead(depot, lead) => self.hear_lead(&depot, lead),
            HubToRoot::Fetch(depots) => self.send_configs(hub, depots),
            HubToRoot::Adopt(adoptions) => self.adopt_all(cohort, adoptions),
            HubToRoot::Report(report) => self.take_report(cohort, report, cost, arrival),
            HubToRoot::Suspect(name) => {
                let suspect = self.index.hubs.get(&name).copied().filter(|&it| self.hubs[it as usize].is_up());
                suspect.into_iter().for_each(|suspect| self.tell(suspect, RootToHub::Probe));
            }
            HubToRoot::WallClock(time) => self.applied.wall_clock = Some((hub, time, arrival.0.mono)),
            HubToRoot::Tell { id, responses } => self.applied.responses = Some((id, hub, responses)),
            HubToRoot::Facts(nodes) => {
                self.hear_facts(hub, nodes);
                self.tell(hub, RootToHub::FactsTaken);
            }
            HubToRoot::OfferArchive(id) => self.hear_archive_offer(hub, id, None),
            HubToRoot::OfferArchiveAt(id, url) => self.hear_archive_offer(hub, id, Some(&url)),
            HubToRoot::ArchiveLacksFleet => self.registry.moves.note_loss(),
            HubToRoot::Drained { depot, to, lost } => self.hear_drained(depot, to, lost),
            HubToRoot::MovesStored { fleet, lacks_homes } => self.hear_moves_stored(fleet, lacks_homes),
            HubToRoot::LoggedTo(depot, time) => self.hear_logged_to(hub, depot, time),
            HubToRoot::Awaiting(waits) => self.hear_awaiting(hub, waits),
            HubToRoot::Relayed(messages) => self.relay(hub, messages),
            HubToRoot::Values { depot, time, digest, values } => self.hear_values(depot, (time, digest), values),
            HubToRoot::Enrol(_) | HubToRoot::Busy | HubToRoot::Working => {}
            HubToRoot::Hello { .. } | HubToRoot::Ping { .. } | HubToRoot::Want(_) | HubToRoot::Idle(_) => {}
        }
        self.hubs[hub as usize].witness.holding_since = holding_since;
        if is_beat {
            self.take_hubs_word(hub, arrival.1);
        }
        self.renew_places(&reported);
        // A hub that has been held up speaks before it has read its depots' reports. If others are too, that is nothing to move for.
        if is_beat && is_timely && !(reported.is_empty() && self.is_starved_with_others(hub)) {
            let word = self.weigh_word(hub, arrival, is_taken);
            self.judge_members(hub, word, &reported);
        }
    }

    fn greet(&mut self, hub: HubId, link: LinkId, run: u64, seeking: Option<u64>) {
        let record = &mut self.hubs[hub as usize];
        let is_past = record.past_runs.extract_if(.., |past| *past == run).count() > 0;
        if self.catalog.hubs[hub as usize].retired || is_past {
            return self.applied.mail.push((link, Mail::Close));
        }
        if record.cohort.is_none() || record.run != run {
            // If its machine has rebooted, its depots do not know yet.
            let was_well = matches!(record.health, Health::Up { .. } | Health::Unlinked { was_closed: true, .. });
            if was_well {
                self.declare_down(hub, "it has restarted");
            }
            let record = &mut self.hubs[hub as usize];
            record.past_runs.extend(record.cohort.map(|_| record.run));
            record.past_runs.drain(..record.past_runs.len().saturating_sub(PAST_RUNS));
            record.run = run;
            self.disconnect(hub);
            self.orphan(hub);
            self.hubs[hub as usize].health = Health::Unlinked { since: self.now, was_closed: false };
            self.hubs[hub as usize].cohort = Some(self.new_cohort(Some(hub)));
        }
        self.hubs[hub as usize].standbys.push(link);
        self.budget.owe_handshake(hub);
        self.offer(hub, link, seeking);
    }

    /// Makes a standby link active if the hub needs one. A hub may have asked before its last sync reached it.
    fn offer(&mut self, hub: HubId, link: LinkId, seeking: Option<u64>) {
        let record = &self.hubs[hub as usize];
        // After a restore the generation that it knows says nothing of that.
        let is_on_its_way = record.activated_at.is_some_and(|at| self.now - at < ANSWER);
        let has_heard = |generation| generation >= record.linked_in && !is_on_its_way;
        let is_needed = record.link.is_none() || (record.is_down() && !is_on_its_way) || seeking.is_some_and(has_heard);
        if record.standbys.contains(&link) && is_needed {
            self.activate(hub, link);
        }
    }

    fn activate(&mut self, hub: HubId, link: LinkId) {
        let record = &mut self.hubs[hub as usize];
        record.standbys.retain(|&other| other != link);
        self.applied.mail.extend(record.link.replace(link).map(|last| (last, Mail::Close)));
        (record.linked_in, record.activated_at) = (self.serial + 1, Some(self.now));
        record.witness.hears.clear();
        let cohort = record.cohort.expect("a hub that has said hello has a cohort");
        self.budget.open(self.now, hub);
        self.restore.relinked(hub, self.history_head());
        if !self.counts_nothing() {
            self.registry.moves.note_link(self.catalog.fleet_version);
        }
        self.placement.forget_hub(hub);
        for id in self.depots.list(List::Contested) {
            self.depots[id as usize].ownership.hub_relinked(hub);
        }
        self.fence(cohort);
    }

    /// Ends a link, and makes another active if need be.
    pub(super) fn unlink(&mut self, hub: HubId, link: LinkId, was_closed: bool) {
        let record = &mut self.hubs[hub as usize];
        if record.link != Some(link) && !record.standbys.contains(&link) {
            return;
        }
        self.applied.mail.push((link, Mail::Close));
        let was_closed_before =
            was_closed && record.closed_at.replace(self.now).is_some_and(|at| self.now - at <= ANSWER);
        record.standbys.retain(|&other| other != link);
        if record.link.take_if(|active| *active == link).is_none() {
            return;
        }
        self.budget.close(self.now, hub, was_closed);
        match record.standbys.last() {
            Some(&standby) => self.activate(hub, standby),
            None if was_closed_before => self.declare_down(hub, "both of its links were closed"),
            None if record.is_down() => {}
            None => {
                record.health = Health::Unlinked { since: self.now, was_closed };
                self.place_depots();
            }
        }
    }

    /// The same for each that it has. The active one goes last, so that none takes its place.
    pub(super) fn unlink_all(&mut self, hub: HubId) {
        let record = &self.hubs[hub as usize];
        let links = Vec::from_iter(record.standbys.iter().chain(&record.link).copied());
        links.into_iter().for_each(|link| self.unlink(hub, link, false));
    }

    /// Closes all of a hub's links.
    pub(super) fn disconnect(&mut self, hub: HubId) {
        let record = &mut self.hubs[hub as usize];
        let links = record.link.take().into_iter().chain(std::mem::take(&mut record.standbys));
        self.applied.mail.extend(links.map(|link| (link, Mail::Close)));
        self.budget.close(self.now, hub, false);
        self.budget.settle(hub, 0);
        self.lose_standby_links(hub);
        self.placement.forget_hub(hub);
    }

    pub(super) fn declare_down(&mut self, hub: HubId, why: &str) {
        if !self.hubs[hub as usize].is_down() {
            tracing::info!(hub = self.catalog.hubs[hub as usize].name, "a hub is down: {why}");
            self.hubs[hub as usize].health = Health::Down { since: self.now };
            self.lose_standby_links(hub);
            self.doubt_depots_of(hub);
            self.place_depots();
        }
    }

    /// The leader has stopped hearing from a root. If it comes back, it starts again with no links.
    pub(super) fn lose_root(&mut self, root: RootId) {
        self.roots.0.remove(&root);
        self.applied.disowned = Some(root);
        for hub in 0..self.hubs.len() as HubId {
            let record = &self.hubs[hub as usize];
            let has_lost_standby = record.standbys.iter().any(|link| link.root == root);
            let lost: Vec<_> =
                record.standbys.iter().chain(&record.link).filter(|it| it.root == root).copied().collect();
            lost.into_iter().for_each(|link| self.unlink(hub, link, false));
            if has_lost_standby {
                self.tell(hub, RootToHub::CheckStandby);
            }
        }
        self.grant_credit();
    }

    /// Call at each tick, with the time since the last.
    pub(super) fn tend_hubs(&mut self, elapsed: Duration) {
        let limit = self.limit();
        self.follow_leader(self.leader.clock);
        let depots = |hub| self.hubs[hub as usize].cohort.map_or(0, |cohort| self.cohorts[&cohort].members.len());
        self.budget.tick(self.now, elapsed.min(ANSWER), limit, depots);
        for hub in 0..self.hubs.len() as HubId {
            self.hubs[hub as usize].witness.tick(self.ticks);
            let record = &self.hubs[hub as usize];
            if record.link.is_none() && !self.catalog.hubs[hub as usize].retired {
                self.budget.assume_dials(self.now, hub, elapsed.min(ANSWER), limit);
            }
            let patience = |was_closed| if was_closed { ANSWER } else { LEADERLESS };
            if matches!(record.health, Health::Unlinked { since, was_closed } if self.now - since >= patience(was_closed))
            {
                self.declare_down(hub, "it has no link");
            }
        }
        self.record_upgrade_of_folder();
        self.forget_listed();
        self.placement.going_home.renew(self.is_behind);
        self.place_depots();
        self.send_standby_configs();
        self.grant_credit();
    }

    fn follow_leader(&mut self, clock: LeaderClock) {
        self.budget.follow_leader(self.now, clock.epoch);
    }

    pub(crate) fn budget_clock(&self) -> Mono {
        self.budget.clock(self.now)
    }

    pub(super) fn grant_credit(&mut self) {
        let (reserved, addressed) = (self.placement.reserved(), std::mem::take(&mut self.applied.addressed));
        let has_standby = |hub: HubId| !self.hubs[hub as usize].standbys.is_empty();
        for (hub, grant) in self.budget.serve(self.now, self.limit(), reserved, &addressed, self.is_behind, has_standby)
        {
            self.applied.mail.extend(self.hubs[hub as usize].link.map(|link| (link, Mail::Credit(grant))));
        }
    }

    /// Whether commands were queueing at the last tick. Hubs then wait for answers, and may seem silent.
    pub(crate) fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub(crate) fn usage(&self) -> tiertrack_protocol::message::Usage {
        self.budget.usage(self.now, self.limit())
    }

    pub(crate) fn spacing(&self) -> Spacing {
        self.budget.spacing()
    }

    /// Whether there are bytes, and the leader has time, for work that can wait.
    pub(crate) fn has_spare_budget(&self) -> bool {
        !self.is_behind && self.budget.has_spare(self.now, self.limit())
    }

    /// How far apart operators' changes must be. Hubs need no credit to acknowledge the packets that bring them.
    pub fn gap_between_changes(&self) -> Duration {
        self.budget.gap_between_changes(self.now, self.limit())
    }

    pub(super) fn limit(&self) -> Limit {
        Limit {
            bytes_per_s: self.index.limit(self.tuning),
            hubs: self.index.working_hubs.max(1),
            beat: self.tuning.beat,
        }
    }

    /// Parts a hub from its cohort. If it is still there, it starts again with an empty one.
    pub(super) fn orphan(&mut self, hub: HubId) {
        if let Some(old) = self.hubs[hub as usize].cohort.take() {
            self.cohort(old).hub = None;
            self.placement.doubt(self.cohorts[&old].members.iter().copied());
            self.fence(old);
        }
        if self.hubs[hub as usize].has_links() {
            let new = self.new_cohort(Some(hub));
            self.hubs[hub as usize].cohort = Some(new);
            self.fence(new);
        }
    }

    /// Sends a message on a hub's active link, if it has one.
    pub(super) fn tell(&mut self, hub: HubId, message: impl Into<Draft>) {
        let draft: Draft = message.into();
        if let RootToHub::Sync(_) = draft.message {
            self.hubs[hub as usize].strain.note_sync(self.now);
        }
        self.applied.addressed.extend(
            matches!(draft.message, RootToHub::Sync(_) | RootToHub::Places(_) | RootToHub::Call(_)).then_some(hub),
        );
        self.applied.mail.extend(self.hubs[hub as usize].link.map(|link| (link, Mail::Send(draft))));
    }
}
