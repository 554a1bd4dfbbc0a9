//! The hub: merges its depots' intervals, and forwards a cell only when it drifts outside the hub's own.
//!
//! No answer rests on anything that it keeps. The root's word settles every doubt: a sync replaces the
//! hub's idea of what the root holds, and the next report is the difference between that and what the depots say.
//!
//! `depots` has its links downwards and `uplink` its links upwards. Between them, `cohort` holds what the depots have said
//! and makes reports of it, and `allowance` decides how precise each depot must be. `copy` keeps the depots' records on its disk and
//! on its watchers', and `fetch` serves them back.

mod allowance;
mod archive;
mod chores;
mod cohort;
mod copy;
mod debts;
mod depots;
mod enrolment;
mod fetch;
mod history;
#[cfg(test)]
mod hostile_neighbours;
mod indexed;
mod inquiries;
mod load;
mod neighbours;
mod past;
mod relay;
mod revisions;
mod uplink;
mod watch;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiertrack_protocol::signing::{NoKey, Notary};
use tiertrack_query::{DepotId, Time};

use self::allowance::Allowances;
use self::archive::{ArchiveId, Archiving};
pub use self::archive::{ArchiveReply, ArchiveRequest, Recorded};
pub use self::chores::SessionCounts;
use self::cohort::adoption::Arrivals;
use self::cohort::backlog::Arriving;
use self::cohort::member::Member;
use self::cohort::report::ReportStream;
use self::copy::Copying;
use self::depots::DepotLink;
use self::depots::accounts::Account;
use self::depots::heavy_frames::HeavyFrames;
pub use self::depots::heavy_frames::{DecodedFrame, HeavyFrame};
use self::depots::index::{Links, MemberIndex, Members};
use self::depots::presence::Announcer;
use self::depots::review::LinkReview;
use self::depots::rivals::Rivals;
use self::enrolment::Enrolment;
pub use self::enrolment::least_certificate_life;
use self::fetch::Fetching;
pub use self::fetch::{LookedUp, Rebuild, WalkId};
use self::history::KeptHistory;
use self::indexed::ALL_TIME;
use self::inquiries::PendingInquiry;
pub use self::load::SignOfLife;
pub use self::neighbours::hubs_in_order;
use self::relay::Relay;
pub use self::uplink::Minute;
use self::uplink::Uplink;
use self::uplink::schedule::Schedule;
use self::watch::Watch;
pub use self::workers::WORKER_THREAD;
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::{Home, HubToRoot, Membership, RootHeartbeat, RootToHub, Sync};
use tiertrack_protocol::time::{ClockOffset, Duration, Mono, Wall};
use tiertrack_protocol::timing::{CLOCK_GRAIN, CLOCK_TOLERANCE, HUB_CLOCK_EVERY, LEADERLESS, UNKNOWN_DEBT_WAIT};
pub use tiertrack_protocol::watching::{to_watch, watchers_of};
use tiertrack_protocol::{Conn, Effects, Event, Horizon, Now, Route, Traffic, Tuning};

#[derive(Clone, Debug)]
pub struct Config {
    /// Every root in the group. Not empty.
    pub roots: Vec<Route>,
    /// Other hubs to watch.
    pub watched: Vec<Route>,
    /// Random, and new at every start.
    pub run: u64,
    /// Whether its driver carries out [`ArchiveRequest`]s.
    pub has_archive: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The root that it is reporting to.
    pub root: Option<String>,
    /// Depots that it speaks for, and depots that are connected.
    pub members: usize,
    pub links: usize,
    /// It is waiting for credit.
    pub throttled: bool,
}

pub struct Hub {
    /// The hub's clock less the monotonic clock. It is random, so that hubs do not all beat at once.
    offset: Duration,
    /// The hub's clock in this step.
    clock: Mono,
    tuning: Tuning,
    restore_id: u64,
    /// As in the last sync.
    share: u64,
    /// The root's horizon in the last sync, less the hub's clock then.
    horizon_offset: ClockOffset,
    wall_offset: Option<ClockOffset>,
    /// This machine's wall clock. It can second a long step of the roots' clocks, and is otherwise only checked.
    wall: Wall,
    /// When the roots were last told of it, while they need to be.
    clock_shown_at: Option<Mono>,
    revoked: BTreeSet<u64>,
    kept: KeptHistory,
    notary: Arc<dyn Notary>,

    uplink: Uplink,
    watch: Watch,
    /// The link that the last sync came on, and when the hub last had one.
    synced_on: Option<Conn>,
    rooted_at: Mono,
    /// How much longer than the quickest the root's last message took to come.
    root_delay: Duration,
    chores: chores::Chores,
    /// How many leaders there had been, at the last heartbeat.
    leaders: Option<u64>,
    /// `None` while a sync is awaited.
    stream: Option<ReportStream>,
    /// Empty unless the hub is retired.
    signposts: Vec<(Home, Vec<String>)>,

    links: Links,
    members: Members,
    link_review: LinkReview,
    arriving: BTreeMap<DepotId, Arriving>,
    /// None of those has been idle for too long before this.
    arriving_until: Mono,
    accounts: BTreeMap<DepotId, Account>,
    announcer: Announcer,
    unsent_leads: depots::leads::UnsentLeads,
    wanted_warrants: depots::warrants::WantedWarrants,
    heavy_frames: Option<HeavyFrames>,
    rivals: Rivals,
    arrivals: Arrivals,
    /// Held depots that the root has yet to be told of, each with the tag of the config that it turned down.
    held: BTreeMap<DepotId, u16>,
    held_told_at: Mono,
    /// When a member was last parked, or all of them were away.
    parked_at: Mono,
    backlogs: cohort::backlog_pace::BacklogPacer,
    bulk: uplink::bulk::Bulk,
    past: past::PastPacer,
    debts: debts::DebtPacer,
    allowances: Allowances,
    subtotals: cohort::subtotals::Subtotals,
    schedule: Schedule,
    load: load::Load,
    inquiries: Vec<PendingInquiry>,
    relay: Relay,
    enrolment: Enrolment,
    archive: Option<Archiving>,
    archive_id: ArchiveId,
    copy: Copying,
    fetching: Fetching,
    traffic: Traffic,
    out: Outbox,
}

impl Hub {
    pub fn new(config: Config, now: Now) -> Hub {
        let clock = Mono::from_millis(60_000 + (config.run % 12_000) as i64);
        Hub {
            offset: clock - now.mono,
            clock,
            tuning: Tuning::default(),
            restore_id: 0,
            share: 0,
            horizon_offset: ClockOffset::default(),
            wall_offset: None,
            wall: now.wall,
            clock_shown_at: None,
            revoked: BTreeSet::new(),
            kept: KeptHistory::default(),
            notary: Arc::new(NoKey),
            uplink: Uplink::new(config.roots, config.run, clock),
            watch: Watch::new(config.watched, clock),
            synced_on: None,
            rooted_at: clock,
            root_delay: Duration::ZERO,
            chores: Default::default(),
            leaders: None,
            stream: None,
            signposts: Vec::new(),
            links: Links::default(),
            members: Members::default(),
            link_review: LinkReview::default(),
            arriving: BTreeMap::new(),
            arriving_until: clock,
            accounts: BTreeMap::new(),
            announcer: Announcer::default(),
            unsent_leads: BTreeMap::new(),
            wanted_warrants: Default::default(),
            heavy_frames: None,
            rivals: Rivals::default(),
            arrivals: Arrivals::default(),
            held: BTreeMap::new(),
            parked_at: Mono::ZERO,
            held_told_at: Mono::LONG_AGO,
            backlogs: Default::default(),
            bulk: Default::default(),
            past: past::PastPacer::default(),
            debts: debts::DebtPacer::default(),
            allowances: Allowances::default(),
            subtotals: Default::default(),
            schedule: Schedule::default(),
            load: load::Load::default(),
            inquiries: Vec::new(),
            relay: Relay::default(),
            enrolment: Enrolment::default(),
            archive: config.has_archive.then(Archiving::default),
            archive_id: ArchiveId::default(),
            copy: Copying::default(),
            fetching: Fetching::default(),
            traffic: Traffic::default(),
            out: Outbox::default(),
        }
    }

    /// Gives it the means to know other nodes' signatures.
    pub fn with_notary(self, notary: impl Notary + 'static) -> Hub {
        Hub { notary: Arc::new(notary), ..self }
    }

    pub fn notary(&self) -> &Arc<dyn Notary> {
        &self.notary
    }

    /// The bytes spent on dials that no root has counted yet. The driver must save them before it carries out a step's effects,
    /// and give them to the next run, or a hub that keeps restarting could dial without bound.
    pub fn dial_debt(&self) -> u64 {
        self.uplink.dial_debt()
    }

    /// Takes on the last run's [`Hub::dial_debt`], as it was `age` ago.
    pub fn with_dial_debt(mut self, bytes: u64, age: Duration) -> Hub {
        self.uplink.inherit_debt(bytes, age);
        self
    }

    /// Takes on an earlier run's [`Hub::revoked`].
    pub fn with_revoked(self, revoked: BTreeSet<u64>) -> Hub {
        Hub { revoked, ..self }
    }

    /// Lets these hubs keep a copy of its depots' records, as those may that it watches itself. Any other gets only an echo.
    pub fn with_watchers(mut self, names: impl IntoIterator<Item = String>) -> Hub {
        self.watch.trust(names);
        self
    }

    /// For a hub that has no record of its last run, and so may be in a crash loop. In a fleet of three or more, the others' shares
    /// make up for one hub's handshakes. It goes by how many it watches.
    pub fn with_unknown_debt(mut self) -> Hub {
        if let watched @ (0 | 1) = self.watch.targets() {
            self.uplink.wait_before_dialling(UNKNOWN_DEBT_WAIT / (watched as i64 + 1));
        }
        self
    }

    /// What has been used of the traffic limit, and how long ago that was heard. Roots that are restored learn it only from
    /// hubs, so the driver should keep it for the next run.
    pub fn minute(&self) -> (Minute, Duration) {
        self.uplink.minute(self.clock)
    }

    pub fn with_minute(mut self, minute: Option<(Minute, Duration)>) -> Hub {
        minute.into_iter().for_each(|(minute, age)| self.uplink.inherit_minute(minute, age));
        self
    }

    pub fn status(&self) -> Status {
        Status {
            root: self.uplink.root().filter(|_| !self.has_no_root()).map(str::to_owned),
            members: self.members.len() - self.members.count(MemberIndex::Unadopted),
            links: self.links.len(),
            throttled: self.uplink.is_blocked(),
        }
    }

    /// The serial numbers of revoked certificates. The driver must pass on nothing from a root that holds one.
    /// It only grows, even if restored roots have forgotten some.
    pub fn revoked(&self) -> &BTreeSet<u64> {
        &self.revoked
    }

    /// Whether a link is to or from another hub.
    pub fn is_watch_link(&self, conn: Conn) -> bool {
        self.watch.has(conn)
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// The root's time, counted on since it was last heard.
    pub fn root_time(&self) -> Option<Time> {
        self.wall_offset.map(|offset| offset.at(self.clock))
    }

    /// What it would tell a root that asked for the time.
    pub fn wall_clock(&self) -> Wall {
        self.wall
    }

    fn begin_step(&mut self, now: Now) {
        (self.clock, self.wall) = (now.mono + self.offset, now.wall);
        self.rooted_at = self.uplink.rooted_at(self.clock).unwrap_or(self.rooted_at);
        self.chores.inbox.note_time(self.clock);
        self.load.begin(self.beat(), self.chores.inbox.stalled_at().map(|at| self.clock - at));
    }

    pub fn step(&mut self, now: Now, event: Event) -> Effects {
        self.begin_step(now);
        // The links that a hub dials have odd numbers.
        match event {
            _ if self.watch.hear(self.clock, &event, &mut self.out) => {}
            Event::Tick => {}
            Event::Reached(conn) => self.uplink.reached(conn),
            Event::Connected(conn) => self.uplink.connected(self.clock, conn, &mut self.out),
            Event::Closed(conn) if conn % 2 == 1 => self.uplink.closed(self.clock, conn),
            Event::Received(conn, bytes) if conn % 2 == 1 => {
                let decoded = self.uplink.decode(self.clock, conn, bytes, self.light_bytes_from_root());
                self.hear_uplink(conn, decoded);
            }
            Event::Accepted(conn, peer) => self.accept(conn, peer),
            Event::Closed(conn) => self.forget_link(conn),
            Event::Received(conn, bytes) => self.receive(conn, bytes),
        }
        self.watch.shun(&self.revoked, &mut self.out);
        let copy_at = self.tend_copy().min(self.tend_fetches());
        self.do_chores();
        let dial_at = self.uplink.tend(self.clock, &mut self.out);
        if self.synced_on.take_if(|conn| Some(*conn) != self.uplink.active()).is_some() {
            self.stream = None;
            // Its root may have been the leader.
            if self.uplink.active().is_none() {
                self.leaders = self.leaders.map(|count| count.saturating_add(1));
                self.hurry_depots();
            }
        }
        self.say_if_busy();
        // Without spare budget the link is free only just before a report. With it, reports go first.
        if !self.has_spare_budget() {
            self.send_enrolment();
            self.relay_if_due();
        }
        self.look_for_copies();
        self.send_history();
        self.send_held();
        self.send_leads();
        let warrants_at = self.ask_for_warrants();
        self.send_awaiting();
        let (announce_at, adopt_at) = (self.announce_if_due(), self.adopt_if_due());
        self.take_back_past_moves();
        self.stage_backlog();
        self.ask_for_bulk();
        let (close_at, report_at) = (self.close_inquiries(), self.report_if_due());
        self.tell_of_unlisted();
        self.do_chores();
        self.fetch_configs();
        let reviewed = self.review_changed_links();
        let chores_at = self.do_chores();
        self.send_enrolment();
        self.send_archive_news();
        self.send_values();
        self.send_last_words();
        let relay_at = self.relay_if_due();
        let (suspects, watch_at) = self.watch.tend(self.clock, &mut self.out);
        for name in suspects {
            if self.uplink.is_free() && !self.uplink.is_blocked() {
                self.uplink.send(&HubToRoot::Suspect(name), &mut self.out);
            }
        }
        let deadlines =
            [announce_at, adopt_at, close_at, report_at, watch_at, self.heartbeat(reviewed), self.store_if_due()];
        let wake_at =
            deadlines.into_iter().fold(dial_at.min(copy_at).min(relay_at).min(warrants_at).min(chores_at), Mono::min);
        self.chores.inbox.note_wake(wake_at.max(self.clock));
        self.out.finish(wake_at.max(self.clock + Duration::from_millis(1)) - self.offset)
    }

    /// Panics if its parts disagree. The simulator calls this after every step.
    pub fn assert_invariants(&self) {
        self.chores.assert_invariants();
        self.members.uncounted_values().for_each(Member::assert_invariants);
        let awaits_sync =
            self.members.uncounted_values().any(|member| member.is_adoption_sent() || member.is_parking());
        assert!(!awaits_sync || self.stream.is_none(), "nothing is reported while the cohort is being changed");
    }

    fn horizon(&self) -> Horizon {
        Horizon(self.horizon_offset.max(self.wall_offset.unwrap_or_default()).at(self.clock))
    }

    /// Whether depots should keep links to other hubs than this.
    pub fn has_no_root(&self) -> bool {
        self.uplink.heartbeat().map_or(self.clock - self.rooted_at >= LEADERLESS, |heartbeat| !heartbeat.has_leader)
            || self.uplink.is_ignored(self.clock)
    }

    fn hear_uplink(&mut self, conn: Conn, decoded: uplink::FromRoot) {
        for message in self.uplink.receive(self.clock, conn, decoded, &mut self.out) {
            if self.uplink.active() == Some(conn) {
                self.queue_from_root(conn, message);
            } else if matches!(message, RootToHub::Signposts(_) | RootToHub::WantProof(_)) {
                self.hear_root(conn, message);
            }
        }
    }

    fn hear_root(&mut self, conn: Conn, message: RootToHub) {
        match message {
            RootToHub::Refused | RootToHub::WantHead => {}
            RootToHub::WantProof(from) => {
                self.uplink.say_as_outsider(conn, &HubToRoot::History(self.history().proof(from)), &mut self.out)
            }
            RootToHub::WantValues(want) => self.hear_values_wanted(want),
            RootToHub::Enrolled(replies) => self.enrolment.hear_replies(replies),
            RootToHub::FactsTaken => self.enrolment.facts_taken(),
            RootToHub::AskCopy { id, question, tails } => self.open_copy_inquiry(id, question, tails),
            RootToHub::Drain(drain) => self.drain(*drain),
            RootToHub::Moves(fleet, moves) => self.store_moves(fleet, moves),
            RootToHub::Relayed(delivery) => self.relay_down(*delivery),
            RootToHub::Warrants(warrants) => self.hear_warrants(warrants),
            RootToHub::Archive(id) => self.hear_archive_id(Some(id)),
            RootToHub::Heartbeat(heartbeat) => self.hear_heartbeat(heartbeat),
            RootToHub::Sync(sync) => self.sync(conn, *sync),
            RootToHub::Revise(revision) => self.hear_revision(revision),
            RootToHub::History(kept, blocks) => self.hear_history(kept, blocks),
            RootToHub::WantHistory(from) => self.hear_history_wanted(Some(from)),
            RootToHub::HistoryTaken => self.hear_history_wanted(None),
            RootToHub::Call(names) => self.call(&names),
            RootToHub::CheckLinks(depots, home) => self.check_links(&depots, &home),
            RootToHub::Places(_) | RootToHub::Withdrawn(_) | RootToHub::AmendStandbys(_) => {
                unreachable!("the inbox takes these apart")
            }
            RootToHub::Excused(excused) => self.hear_excused(excused),
            RootToHub::Stranded(depots) => self.strand(&depots),
            RootToHub::Readdressed(depots, home) => self.readdress(&depots, &home),
            RootToHub::Signposts(signposts) => {
                self.signposts = signposts;
                self.link_review.review_all();
            }
            RootToHub::Probe => self.uplink.answer_probe(self.clock, &mut self.out),
            RootToHub::CheckStandby => self.uplink.check_standby(self.clock, &mut self.out),
            RootToHub::Ask { id, question, depots, sensor, may_have_moved, share, mandate } => {
                self.open_inquiry(id, (question, mandate), depots, (sensor, may_have_moved), share)
            }
            RootToHub::Grants { number, grants, urgent } => {
                self.allowances.amend(number, grants);
                if urgent && self.has_spare_budget() {
                    self.schedule.hurry();
                }
            }
        }
    }

    /// Tells the roots this machine's clock while they have no time or it is far from theirs, and once more when that is over.
    fn show_own_clock(&mut self, roots: Option<ClockOffset>) {
        let own = ClockOffset::new(self.wall.to_time(), self.clock);
        let is_wanted = roots.is_none_or(|roots| (own - roots).abs() > CLOCK_TOLERANCE);
        let is_due = match self.clock_shown_at {
            Some(at) => !is_wanted || roots.is_none() || self.clock - at >= HUB_CLOCK_EVERY,
            None => is_wanted,
        };
        if is_due {
            self.uplink.say(&HubToRoot::WallClock(is_wanted.then_some(self.wall)), &mut self.out);
            self.clock_shown_at = is_wanted.then_some(self.clock);
        }
    }

    fn hear_heartbeat(&mut self, heartbeat: RootHeartbeat) {
        self.bulk.hear(self.uplink.active(), heartbeat.bulk);
        let root_clock = self.uplink.root_clock();
        self.root_delay =
            root_clock.map_or(Duration::ZERO, |root| root.at(self.clock).saturating_since(heartbeat.clock));
        let offset = (heartbeat.wall != RootHeartbeat::NO_TIME)
            .then(|| ClockOffset::new(heartbeat.wall + self.root_delay, self.clock));
        self.show_own_clock(offset);
        if let Some(offset) = offset {
            if self.wall_offset.is_some_and(|old| offset - old > CLOCK_TOLERANCE) {
                self.wake_quiet_depots();
            }
            // Left alone while it is close, since a number that does not change costs nothing to send.
            self.wall_offset = self.wall_offset.filter(|&old| (old - offset).abs() <= CLOCK_GRAIN).or(Some(offset));
        }

        for (depot, time) in
            self.stream.as_mut().map(|stream| stream.acknowledged(heartbeat.applied)).unwrap_or_default()
        {
            self.members.modify(depot, |member| member.note_applied(time));
        }
        if self.leaders.replace(heartbeat.leaders).is_some_and(|leaders| leaders < heartbeat.leaders) {
            self.hurry_depots();
        }
    }

    /// Asks for the configs that have changed without this hub having heard how.
    fn fetch_configs(&mut self) {
        if !self.uplink.is_free() {
            return;
        }
        let depots = self.members.find(MemberIndex::NeedsConfig, ALL_TIME);
        depots.iter().for_each(|&depot| self.members.modify(depot, Member::note_config_request));
        if !depots.is_empty() {
            self.uplink.send(&HubToRoot::Fetch(depots), &mut self.out);
        }
    }

    /// Rolls back to what the root holds.
    fn sync(&mut self, conn: Conn, mut sync: Sync) {
        self.signposts.clear();
        let is_first = self.synced_on.replace(conn) != Some(conn);
        if is_first {
            self.compare_history(sync.history);
            self.enrolment.relinked(sync.restore_id != self.restore_id);
        }

        // The root can hold only cursors that this hub sent it, unless it was restored from a backup. Even if they are all
        // the same then, they may rest on layouts that it has never had.
        let is_other_network = (sync.restore_id, sync.tuning) != (self.restore_id, self.tuning);
        let has_branched =
            is_other_network && (!self.members.is_empty() || self.links.values().any(DepotLink::was_welcomed));
        let is_ours = |(depot, membership): (&DepotId, &Membership)| {
            let time = membership.reported.cursor.time;
            self.members.get(depot).is_some_and(|member| member.can_carry_on_from(time))
        };
        let is_foreign = has_branched || !sync.members.iter().all(is_ours);
        if is_foreign {
            tracing::warn!("the root's copy of this hub's cohort is not one that it sent; starting afresh");
            self.members.clear();
            for conn in self.conns(|_| true) {
                self.out.close(conn);
                self.close_copy(conn);
            }
            self.links.clear();
            // A new link has nothing in flight, so it can be kept. After a restore, every hub's handshakes would empty the budget.
            if !is_first || !self.uplink.is_free() {
                return self.uplink.start_afresh(self.clock, &mut self.out);
            }
            self.uplink.say(&HubToRoot::Afresh, &mut self.out);
        }

        tracing::debug!(members = sync.members.len(), answers_adoption = sync.answers, "synced");
        if sync.tuning.beat != self.tuning.beat {
            // It counts in beats, so its numbers mean nothing under another.
            self.schedule = Schedule::default();
        }
        // A sync that somebody else caused may arrive ahead of the answer to an adoption that is still in flight.
        let answered = is_first || sync.answers;
        let (mut gone, mut leaving) = (Vec::new(), Vec::new());
        // Most syncs follow a parking or another hub's adoption, and leave the hub with nothing new to say.
        let mut has_news = answered;
        for (&depot, member) in self.members.iter_mut() {
            if let Some(membership) = sync.members.remove(&depot) {
                if !member.is_adopted() {
                    self.announcer.forget(Some(member.name()));
                }
                leaving.extend((membership.evicted && member.is_quiet() && !member.is_leaving()).then_some(depot));
                has_news |= member.sync(membership, is_first);
            } else if member.is_adopted() && sync.gone.as_ref().is_some_and(|gone| !gone.contains(&depot)) {
                member.acknowledge_all_told();
            } else if member.is_adopted() || (member.is_adoption_sent() && answered) {
                gone.push(depot);
            }
        }
        sync.holders.into_iter().for_each(|(depot, process)| self.follow_holder(depot, process));
        has_news |= gone.iter().any(|depot| !self.members[depot].is_parking());
        leaving.into_iter().for_each(|depot| self.ask_for_last_report(depot));
        gone.into_iter().for_each(|depot| self.dismiss(depot));

        let in_flight = self.members.values().any(Member::is_adoption_sent);
        self.stream =
            (!in_flight && !is_foreign).then(|| ReportStream::new(sync.generation, sync.intervals, sync.staged));
        if has_news {
            self.schedule.hurry();
        }
        self.allowances.replace(sync.grant, sync.grants);
        (self.tuning, self.restore_id, self.share) = (sync.tuning, sync.restore_id, sync.share);
        self.horizon_offset = ClockOffset::new(sync.horizon.0, self.clock);
        if is_first {
            self.inquiries.clear();
            self.rivals.relinked();
            self.wanted_warrants.relinked();
            self.announcer.forget(None);
            self.announcer.requests.note(self.clock);
        }
        self.revoked.extend(sync.revoked);
        self.hear_archive_id(sync.archive);
        self.review_links();
    }
}
