//! The event loop: real depots, hubs and roots on simulated machines, with a check after every committed command.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, anyhow, bail, ensure};
use fastrand::Rng;
use tiertrack_hub::{self as hub, ArchiveReply, Hub};
use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::debt::Debt;
use tiertrack_protocol::message::{DepotReport, DepotToHub, HubToRoot};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::{Effect, Effects};
use tiertrack_query::Filled;
use tiertrack_query::{Catalog, Log, Millis};
use tiertrack_root::{Command, Outcome};
use tiertrack_store::{Health, Reply, RequestId};

use super::action::Action;
use super::alarms::Alarms;
use super::archive::Store;
use super::clock::{Clock, EPOCH, Instant, NEVER};
use super::control::{ControlRoom, Root, Vault};
use super::copies::Copy;
use super::histories::Histories;
use super::holes::Reach;
use super::hostile::Forger;
use super::hub_copies::HubCopies;
use super::hub_disks::HubDisk;
use super::ingress::Ingress;
use super::net::{Arrival, Host, Net};
use super::oracle::{Demands, Edit, Oracle};
use super::pages::OnCall;
use super::plan::Plan;
use super::progress::Progress;
use super::roster::Node;
use super::site::Site;
use super::starvation::Movements;
use super::storage::RootBackup;
use super::tap::{Tap, Tracer};
use super::timekeeping::{Occasion, Timekeeping};
use super::truth::Report;

pub struct Relay {
    pub process: Option<Hub>,
    clock: Clock,
    wake_at: Instant,
    /// What its last run saved, and when.
    pub dial_debt: Option<(u64, Instant)>,
    pub minute: Option<(hub::Minute, Instant)>,
    pub disk: HubDisk,
    /// The hubs that its last run watched.
    pub watched: Vec<usize>,
}

enum Due {
    Network,
    Commit,
    Vault,
    Heartbeat,
    Election,
    Ambush,
    Write,
    Store(usize),
    Wake(Node),
    Feed(usize),
}

pub struct World {
    pub plan: Plan,
    pub rng: Rng,
    pub now: Instant,
    pub net: Net,
    pub control: ControlRoom,
    pub relays: Vec<Relay>,
    pub sites: Vec<Site>,
    /// By the number of the original.
    pub copies: BTreeMap<usize, Copy>,
    /// Rewrites one node's messages. The promises are then not checked, since they assume honest nodes.
    pub forger: Option<Forger>,
    pub on_call: Option<OnCall>,
    pub alarms: Alarms,
    /// Whoever drives it checks its answers, and the oracle does not.
    pub has_own_checker: bool,
    pub faulted_at: Option<Instant>,
    /// When a hub or a root last failed or had trouble on its links, and the time before that.
    pub failures: [Option<Instant>; 2],
    pub store: Store,
    pub hub_copies: HubCopies,
    pub histories: Histories,
    pub oracle: Oracle,
    pub progress: Progress,
    pub movements: Movements,
    pub reach: Reach,
    pub timekeeping: Timekeeping,
    /// The next restore takes the last.
    pub root_backups: Vec<RootBackup>,
    /// Faults that wait for a move, each with the most that it then waits; and the one that a move has set off.
    pub ambushes: Vec<(Millis, Action)>,
    pub sprung: Option<(Instant, Action)>,
    /// Whether sensors are still reporting.
    pub feeding: bool,
    /// The last snapshot that was checked, and what it was held to.
    pub shown: (Answers, Demands),
    pub throttled_snapshots: u64,
    /// How many reports have been the first of their terms.
    pub terms_begun: u64,
    election_at: Instant,
    /// When all windows are next checked, and not only those shown by default.
    audit_at: Instant,
    pub ingress: Ingress,
    reports: Tap<DepotToHub>,
    tracer: Option<Tracer>,
}

impl World {
    /// In a test, setting `TRACE` turns the trace on.
    pub fn new(plan: Plan, trace: bool) -> Result<World> {
        let trace = trace || (cfg!(test) && std::env::var_os("TRACE").is_some());
        let mut rng = Rng::with_seed(plan.seed);
        let queries = plan.questions.iter().map(|(name, it)| (name.clone(), plan.query_text(name, it))).collect();
        let rules = plan.rules.iter().map(|(name, rule)| (name.clone(), plan.text_of(rule))).collect();
        let catalog = Box::new(Catalog::found(&plan.roster.fleet(), &queries)?.with_rules(&rules)?);
        let founding = Command::Found { catalog, tuning: plan.tuning, admin: [255; 32], time: EPOCH };
        let roots = (0..plan.roots).map(|_| Root::off(Clock::new(&mut rng, plan.true_clocks))).collect();
        let mut net = Net::new(rng.fork(), plan.weather);
        net.drops_idle_links = plan.roster.most_leeway() > 0;
        let mut world = World {
            now: 0,
            net,
            control: ControlRoom::new(rng.fork(), roots, founding, plan.commit_delay)
                .with_vault(plan.vault.map(|delay| Vault::new(plan.seed, delay))),
            relays: Vec::new(),
            sites: Vec::new(),
            copies: BTreeMap::new(),
            forger: None,
            on_call: plan.has_pagers.then(|| OnCall::new(plan.seed)),
            alarms: Alarms::default(),
            has_own_checker: false,
            faulted_at: None,
            store: Store::new(plan.seed),
            hub_copies: HubCopies::default(),
            histories: Histories::default(),
            failures: [None; 2],
            oracle: Oracle::new(plan.roster.clone(), &plan.questions, &plan.rules),
            progress: Progress::default(),
            movements: Movements::default(),
            reach: Reach::default(),
            timekeeping: Timekeeping::new(),
            root_backups: Vec::new(),
            ambushes: Vec::new(),
            sprung: None,
            feeding: true,
            shown: Default::default(),
            throttled_snapshots: 0,
            terms_begun: 0,
            election_at: 0,
            audit_at: 0,
            ingress: Ingress::default(),
            reports: Tap::default(),
            tracer: trace.then(Tracer::default),
            plan,
            rng,
        };
        (0..world.plan.roots).try_for_each(|root| world.start(Node::Root(root)))?;
        world.follow_fleet()?;
        world.back_up_roots();
        Ok(world)
    }

    #[cfg(test)]
    pub fn take_recorder(&mut self) -> super::conversations::Recorder {
        self.tracer.take().unwrap_or_default().recorder
    }

    pub fn is_traced(&self) -> bool {
        self.tracer.is_some()
    }

    pub fn note(&self, line: fmt::Arguments) {
        if self.tracer.is_some() {
            println!("{:>9.3} {line}", self.now as f64 / 1000.0);
        }
    }

    pub fn nodes(&self) -> Vec<Node> {
        let (roots, hubs) = ((0..self.plan.roots).map(Node::Root), (0..self.relays.len()).map(Node::Hub));
        roots.chain(hubs).chain((0..self.sites.len()).map(Node::Depot)).collect()
    }

    pub fn clock(&mut self, node: Node) -> &mut Clock {
        match node {
            Node::Root(root) => &mut self.control.roots[root].clock,
            Node::Hub(hub) => &mut self.relays[hub].clock,
            Node::Depot(depot) => &mut self.sites[depot].clock,
            Node::Copy(depot) => &mut self.copy(depot).clock,
        }
    }

    pub fn run_for(&mut self, millis: Millis) -> Result<()> {
        let end = self.now + millis;
        loop {
            let (at, due) = self.next_due();
            self.now = self.now.max(at.min(end));
            match due {
                _ if at > end => return Ok(()),
                Due::Network => {
                    self.net.advance(self.now).map_or(Ok(()), |(node, arrival)| self.step(node, arrival))?
                }
                Due::Commit => self.commit().and_then(|()| self.page()).and_then(|()| self.judge_alarms())?,
                Due::Vault => self.control.serve_vault(self.now),
                Due::Heartbeat => {
                    let effects = self.control.send_heartbeats(self.now);
                    self.perform_at_roots(effects)?;
                }
                Due::Election => self.elect()?,
                Due::Ambush => self.sprung.take().map_or(Ok(()), |(_, action)| self.act(action))?,
                Due::Write => self.finish_write()?,
                Due::Store(hub) => self.serve_store(hub)?,
                Due::Wake(node) => self.step(node, Arrival::Tick)?,
                Due::Feed(depot) => self.feed(depot)?,
            }
        }
    }

    pub fn start(&mut self, node: Node) -> Result<()> {
        let (now, was) = (self.now, self.net.host(node));
        self.net.set_host(now, node, Host::Up);
        if let Node::Root(root) = node {
            self.control.roots[root].is_paused = false;
            if matches!(was, Host::Dead | Host::Off) {
                self.progress.root_started_at = now;
            }
        }
        match node {
            _ if was == Host::Up => {}
            _ if was == Host::Paused => *self.wake_at(node) = now + self.rng.i64(0..2),
            Node::Depot(depot) => {
                let site = &mut self.sites[depot];
                site.start(&mut self.rng, now)?;
                let began = site.process.as_ref().map(|it| (now, it.status(site.clock.now(now)).log_time));
                self.oracle.truths[depot].events.starts.extend(began);
            }
            Node::Copy(depot) => {
                let mut rng = self.rng.fork();
                self.copy(depot).start(&mut rng, now)?;
            }
            Node::Hub(hub) => {
                self.audit_hub_disk(hub)?;
                let (watched, relay) = (hub::to_watch(hub, self.relays.len()).collect(), &mut self.relays[hub]);
                relay.watched = watched;
                relay.disk.start(now);
                let watched = relay.watched.iter().map(|&other| Node::Hub(other).route()).collect();
                relay.clock.restart(&mut self.rng, now);
                let roots = (0..self.plan.roots).map(|root| Node::Root(root).route()).collect();
                let config = hub::Config { roots, watched, run: self.rng.u64(..), has_archive: self.plan.has_archive };
                let age = |at: Instant| Duration::from_millis(now - at);
                let process = Hub::new(config, relay.clock.now(now)).with_store(&node.name());
                // In half of all worlds, hubs queue their work as one of thousands would.
                let process = if self.plan.seed % 2 == 1 { process.with_slice(1) } else { process };
                let process = process.with_notary(PretendKey::hub(&node.name()));
                // Any hub that a plan may add can come to watch it.
                let process = process.with_watchers((0..64).map(|other| Node::Hub(other).name()));
                let process = process.with_history(self.histories.at_hubs.entry(hub).or_default().clone());
                let process = match relay.dial_debt {
                    Some((debt, at)) => {
                        process.with_dial_debt(debt, age(at)).with_minute(relay.minute.map(|it| (it.0, age(it.1))))
                    }
                    None => process.with_unknown_debt(),
                };
                relay.process = Some(process);
                relay.wake_at = now;
            }
            Node::Root(root) => self.control.start_root(&mut self.rng, now, root),
        }
        self.read_disk(node).map(drop)
    }

    pub fn pause(&mut self, node: Node) {
        if self.net.host(node) == Host::Up {
            self.suspend(node, Host::Paused);
        }
    }

    pub fn stop(&mut self, node: Node, host: Host) {
        self.suspend(node, host);
        match node {
            Node::Depot(depot) => self.sites[depot].stop(),
            Node::Copy(depot) => self.copy(depot).stop(),
            Node::Hub(hub) => {
                let relay = &mut self.relays[hub];
                relay.process = None;
                relay
                    .disk
                    .stop(self.now, host)
                    .into_iter()
                    .for_each(|write| self.hub_copies.note_write(hub, write, false));
                self.store.hub_stopped(hub);
            }
            Node::Root(root) => {
                self.control.roots[root].sessions = None;
                if host == Host::Off {
                    self.control.roots[root].unplug(self.now);
                    self.timekeeping.rebooted(root);
                }
            }
        }
    }

    pub fn lose_leader(&mut self) {
        self.control.lose_leader();
        self.timekeeping.interrupt();
        self.election_at = self.now + self.rng.i64(300..2500);
    }

    /// Whether the oracle checks it. The promises assume honest nodes.
    pub fn is_judged(&self) -> bool {
        self.forger.is_none() && !self.has_own_checker
    }

    pub fn if_judged(&self, verdict: Result<()>) -> Result<()> {
        if self.is_judged() { verdict } else { Ok(()) }
    }

    /// The machine of a depot, or of its copy.
    pub fn site(&self, node: Node) -> &Site {
        match node {
            Node::Copy(depot) => &self.copies[&depot].site,
            node => &self.sites[node.depot().expect("only a depot has a site")],
        }
    }

    pub fn site_mut(&mut self, node: Node) -> &mut Site {
        match node {
            Node::Copy(depot) => self.copy(depot),
            node => &mut self.sites[node.depot().expect("only a depot has a site")],
        }
    }

    /// Checks what the root would answer now.
    pub fn look(&mut self, all_windows: bool) -> Result<()> {
        if self.has_own_checker {
            self.control.state.assert_invariants();
            return Ok(());
        }
        if self.forger.is_some() {
            let answers = self.control.answers(self.now, all_windows.then_some(0))?;
            return self.check_archive(&answers, Demands::default());
        }
        let (now, answers) = (self.now, self.control.answers(self.now, all_windows.then_some(0))?);
        self.throttled_snapshots += u64::from(!answers.throttled.is_empty());
        let demands = self.demands(&answers);
        self.note_trimming();
        self.oracle.check(now, &self.control.state, &answers, all_windows, demands)?;
        self.check_archive(&answers, demands)?;
        self.check_copied_to(&answers, demands)?;
        if let Some(gap) = self.plan.forbidden.iter().find(|gap| self.oracle.gaps.contains(gap)) {
            let stale: Vec<_> = answers.sources.iter().filter(|source| source.stale).collect();
            bail!("{gap:?}: at {}, these are stale: {stale:?}", answers.time);
        }
        self.shown = (answers, demands);
        self.check_copies()?;
        self.check_holes()?;
        self.check_intake()?;
        self.check_starvation()?;
        self.control.state.assert_invariants();
        self.control.state.audit_allowances(false).map_err(|why| anyhow!("allowance is overdrawn: {why}"))
    }

    fn unless_lied_to(&self, verdict: Result<()>) -> Result<()> {
        if self.forger.is_some() { Ok(()) } else { verdict }
    }

    fn next_due(&self) -> (Instant, Due) {
        let mut next = (self.net.next_due(), Due::Network);
        let mut consider = |at, due| {
            if at < next.0 {
                next = (at, due);
            }
        };
        consider(self.control.next_commit(), Due::Commit);
        consider(self.control.vault.as_ref().map_or(NEVER, Vault::next_due), Due::Vault);
        consider(self.control.heartbeat_at, Due::Heartbeat);
        consider(self.store.next_due(), Due::Write);
        consider(self.election_at, Due::Election);
        consider(self.sprung.map_or(NEVER, |sprung| sprung.0), Due::Ambush);
        self.control.roots.iter().enumerate().for_each(|(no, root)| consider(root.wake_at, Due::Wake(Node::Root(no))));
        self.relays.iter().enumerate().for_each(|(no, relay)| consider(relay.wake_at, Due::Wake(Node::Hub(no))));
        self.relays.iter().enumerate().for_each(|(no, relay)| consider(relay.disk.due, Due::Store(no)));
        for (no, site) in self.sites.iter().enumerate() {
            consider(site.wake_at, Due::Wake(Node::Depot(no)));
            consider(site.feed_at, Due::Feed(no));
        }
        self.copies.iter().for_each(|(&no, copy)| consider(copy.site.wake_at, Due::Wake(Node::Copy(no))));
        next
    }

    fn wake_at(&mut self, node: Node) -> &mut Instant {
        match node {
            Node::Root(root) => &mut self.control.roots[root].wake_at,
            Node::Hub(hub) => &mut self.relays[hub].wake_at,
            Node::Depot(depot) => &mut self.sites[depot].wake_at,
            Node::Copy(depot) => &mut self.copy(depot).wake_at,
        }
    }

    fn suspend(&mut self, node: Node, host: Host) {
        self.net.set_host(self.now, node, host);
        *self.wake_at(node) = NEVER;
        if let Node::Root(root) = node {
            self.control.roots[root].is_paused = true;
        }
        if self.control.leader.map(Node::Root) == Some(node) {
            self.lose_leader();
        }
    }

    fn step(&mut self, node: Node, arrival: Arrival) -> Result<()> {
        if !matches!(arrival, Arrival::Tick | Arrival::Received(..)) {
            self.note(format_args!("{node} {arrival:?}"));
        }
        // What hubs say to each other is not ingress, and has no messages to read.
        let watch_link = match (node, &arrival) {
            (Node::Hub(hub), Arrival::Connected(conn) | Arrival::Received(conn, _)) => {
                self.relays[hub].process.as_ref().is_some_and(|process| process.is_watch_link(*conn)).then_some(*conn)
            }
            _ => None,
        };
        let metered = if watch_link.is_some() { &Arrival::Tick } else { &arrival };
        self.tracer.iter_mut().for_each(|tracer| tracer.hear(node, metered));
        self.forger.iter_mut().filter(|forger| forger.node == node).for_each(|forger| forger.hear(metered));
        let now = self.clock(node).to_owned().now(self.now);
        let effects = match node {
            Node::Root(root) => {
                if let (Arrival::Received(conn, bytes), Some(sessions)) =
                    (&arrival, &mut self.control.roots[root].sessions)
                {
                    self.ingress
                        .arrive(*conn, bytes.len())
                        .into_iter()
                        .for_each(|total| sessions.measured(*conn, total));
                }
                self.control.step(self.now, root, &arrival)
            }
            Node::Hub(hub) => {
                let process = self.relays[hub].process.as_mut().expect("only a running hub is stepped");
                let effects = process.step(now, arrival.event());
                return self.perform_at_hub(hub, metered, effects);
            }
            Node::Depot(depot) => {
                self.attend(depot)?;
                let process = self.sites[depot].process.as_mut().expect("only a running depot is stepped");
                process.log_mut().is_in_step = true;
                let effects = process.step(now, arrival.event());
                process.log_mut().is_in_step = false;
                self.read_disk(node)?;
                if !self.survives_its_write(depot) {
                    return Ok(());
                }
                effects
            }
            Node::Copy(depot) => {
                let process = self.copy(depot).process.as_mut().expect("only a running copy is stepped");
                let effects = process.step(now, arrival.event());
                self.read_disk(node).map(|_| effects)?
            }
        };
        self.perform(node, effects)
    }

    pub fn reply_from_archive(&mut self, hub: usize, reply: ArchiveReply) -> Result<()> {
        let Relay { process, clock, .. } = &mut self.relays[hub];
        let effects =
            process.as_mut().expect("only a running hub is answered").archive_replied(clock.now(self.now), reply);
        self.perform_at_hub(hub, &Arrival::Tick, effects)
    }

    pub fn reply_from_store(&mut self, hub: usize, replies: Vec<(RequestId, Reply)>, health: &Health) -> Result<()> {
        let Relay { process, clock, .. } = &mut self.relays[hub];
        let process = process.as_mut().expect("only a running hub is answered");
        let effects = process.store_replied(clock.now(self.now), replies, health);
        self.perform_at_hub(hub, &Arrival::Tick, effects)
    }

    fn perform_at_hub(&mut self, hub: usize, metered: &Arrival, mut effects: Effects) -> Result<()> {
        let Relay { process, disk, .. } = &mut self.relays[hub];
        let process = process.as_mut().expect("only a running hub acts");
        disk.take(self.now, process.store_requests());
        process.assert_invariants();
        let is_watching = |&mut (Effect::Dial(conn, _) | Effect::Send(conn, _) | Effect::Close(conn)): &mut Effect| {
            process.is_watch_link(conn)
        };
        effects.actions.extract_if(.., is_watching).for_each(|effect| self.net.apply(self.now, Node::Hub(hub), effect));
        let saved = self.histories.save(hub, process.history());
        let (debt, (minute, age)) = (process.dial_debt(), process.minute());
        self.relays[hub].dial_debt = Some((debt, self.now));
        self.relays[hub].minute = Some((minute, self.now - age.as_millis()));
        let verdict = self.ingress.count(self.now, hub, &self.net, metered, &effects.actions).and(saved);
        self.unless_lied_to(verdict)?;
        self.start_writes(hub);
        self.perform(Node::Hub(hub), effects)?;
        let Relay { process: Some(process), clock, .. } = &mut self.relays[hub] else { return Ok(()) };
        let Some(hub::Rebuild { want, fetched }) = process.next_rebuild() else { return Ok(()) };
        let effects =
            process.rebuilt(clock.now(self.now), &want, tiertrack_depot::values_from_copy(&want, fetched, |it| it));
        self.perform_at_hub(hub, &Arrival::Tick, effects)
    }

    pub fn survives_its_write(&mut self, depot: usize) -> bool {
        let failed = self.sites[depot].disk().failed;
        if failed {
            self.note(format_args!("d{depot} loses power"));
            self.stop(Node::Depot(depot), Host::Off);
            self.survey_paths();
        }
        !failed
    }

    fn perform(&mut self, node: Node, effects: Effects) -> Result<()> {
        let now = self.now;
        *self.wake_at(node) = self.clock(node).instant_of(effects.wake_at, now);
        for effect in effects.actions {
            let lines = self.tracer.as_mut().map(|tracer| tracer.describe(node, &effect));
            lines.into_iter().flatten().for_each(|line| self.note(format_args!("{node} {line}")));
            if let Node::Depot(depot) | Node::Copy(depot) = node {
                for message in self.reports.read(node, &effect) {
                    match message {
                        DepotToHub::Report(report) => self.note_report(node, depot, &report)?,
                        DepotToHub::ForArchive(it) => self.store.supplied += it.records.len() as u64,
                        DepotToHub::Fetch(fetch) => self.note_fetch(node, fetch.ask)?,
                        DepotToHub::Awaiting(awaited) => self.note_awaiting(node, &awaited)?,
                        DepotToHub::Lost { .. } => self.note_giving_up(node)?,
                        _ => {}
                    }
                }
            }
            let effect = match self.forger.as_mut().filter(|forger| forger.node == node) {
                Some(forger) => forger.rewrite(effect),
                None => effect,
            };
            self.net.apply(now, node, effect);
        }
        Ok(())
    }

    fn note_report(&mut self, node: Node, depot: usize, report: &DepotReport) -> Result<()> {
        let (now, cursor) = (self.now, report.cursor);
        self.note_hole(node, cursor)?;
        let site = if node == Node::Copy(depot) { &self.copies[&depot].site } else { &self.sites[depot] };
        let process = site.process.as_ref().expect("only a running depot reports");
        self.hub_copies.note_report(depot, site.boot, process.log(), cursor.time)?;
        let logged = self.oracle.truths[depot].events.written.mark_at(site.read_to, cursor.time);
        ensure!(
            !self.is_judged() || logged == Some(cursor.mark()),
            "a cursor is not of its log: {node} had {logged:?} then, but {cursor:?}"
        );
        // One that stops short of the present confirms only the moment that it reaches.
        let short = if report.behind { process.status(site.clock.now(now)).log_time - cursor.time } else { 0 };
        // And none, if a sensor passes for active there only by a reading from before the depot's start.
        let vouches = !report.behind || report.confirmed > Mono::ZERO;
        let (from, at) = (report.records.as_ref().map(|it| it.after), now - short.max(0));
        let (disk, lacks_log) = (site.disk_number, !process.log().gaps().is_empty());
        self.oracle.truths[depot].reported(Report { cursor, from, at, vouches, disk, lacks_log });
        Ok(())
    }

    fn perform_at_roots(&mut self, effects: Vec<(usize, Effects)>) -> Result<()> {
        effects.into_iter().try_for_each(|(root, effects)| self.perform(Node::Root(root), effects))
    }

    fn commit(&mut self) -> Result<()> {
        let proposal = self.control.take_committed().expect("one was due");
        let asked_at = if let Command::Admin { time, .. } = proposal.command { time } else { 0 };
        match &proposal.command {
            Command::Tick { .. } if self.tracer.is_some() && !self.shown.0.throttled.is_empty() => {
                self.note(format_args!("ingress is at {:.1}% of the limit", self.ingress.percent(self.now)));
            }
            Command::Tick { .. } => {}
            command => self.note(format_args!("commit {:.400}", format!("{command:?}"))),
        }
        if proposal.command.message().is_some_and(is_move) && self.sprung.is_none() {
            self.sprung = self.ambushes.pop().map(|(within, action)| (self.now + self.rng.i64(0..=within), action));
        }
        if matches!(proposal.command.message(), Some(HubToRoot::Adopt(all)) if all.iter().any(|it| it.from.is_some())) {
            self.progress.moved_at = Some(self.now);
        }
        self.terms_begun += u64::from(matches!(proposal.command.message(), Some(HubToRoot::Report(it)) if it.seq == 1));
        self.note_for_pagers(&proposal.command);
        self.movements.note(&proposal.command);
        let occasion = Occasion::of(&proposal.command);
        let (histories, applied) = (self.histories_due(), self.control.apply(proposal.command));
        ensure!(!matches!(applied.outcome, Outcome::Refused(_)), "a good change was refused: {:?}", applied.outcome);
        if let Some(edit) = proposal.edit {
            let is_fleet = matches!(edit, Edit::Fleet(_));
            let moved_at = if let Outcome::Fleet(diff) = &applied.outcome { diff.moved_at } else { None };
            self.oracle.edited(edit, asked_at, moved_at, &self.control.state)?;
            let standing = |site: &Site| {
                let depot = site.process.as_ref()?;
                Some((
                    depot.status(site.clock.now(self.now)).log_time,
                    depot.config().is_some_and(|it| it.is_retired()),
                ))
            };
            self.oracle.excursions.place_changes(
                self.now,
                &self.control.state,
                &self.oracle.truths,
                &Vec::from_iter(self.sites.iter().map(standing)),
            );
            self.progress.disturb(self.now);
            if is_fleet {
                self.follow_fleet()?;
            }
        }
        let effects = self.control.announce(self.now, applied);
        self.check_time(occasion)?;
        self.check_vault()?;
        let verdict = self.check_histories();
        self.unless_lied_to(verdict)?;
        self.perform_at_roots(effects)?;
        let all_windows = self.now >= self.audit_at;
        if all_windows {
            self.audit_at = self.now + 8000 + self.now / 50;
        }
        self.look(all_windows || histories != self.histories_due())?;
        if all_windows { self.check_explanations() } else { Ok(()) }
    }

    /// What depots owe of older windows, and how far they have filled those in. Only a reading of all windows shows what that changes.
    fn histories_due(&self) -> Vec<(Debt, Filled)> {
        let cursors = self.control.state.catalog().depot_ids().into_iter().map(|id| self.control.state.cursor(id));
        let due = cursors.filter(|it| it.debt != Debt::NONE || it.filling.is_owed);
        due.map(|it| (it.debt, it.filling.filled)).collect()
    }

    /// Elects any root that is running, if most are.
    fn elect(&mut self) -> Result<()> {
        let running: Vec<_> =
            (0..self.plan.roots).filter(|&root| self.control.roots[root].is_in_touch(self.now)).collect();
        self.election_at = self.now + self.rng.i64(300..1500);
        if running.len() * 2 <= self.plan.roots || self.control.next_commit() != NEVER && self.control.leader.is_none()
        {
            return Ok(());
        }
        if self.control.leader.is_none() && self.read_the_vault()? {
            let leader = running[self.rng.usize(0..running.len())];
            self.note(format_args!("r{leader} leads"));
            self.control.elect(self.now, leader)?;
            self.survey_paths();
        }
        Ok(())
    }

    /// Starts the nodes that have joined the fleet, and divides the limit as the root does.
    fn follow_fleet(&mut self) -> Result<()> {
        let roster = self.oracle.roster.clone();
        for hub in self.relays.len()..roster.hubs.len() {
            let clock = Clock::new(&mut self.rng, self.plan.true_clocks);
            self.relays.push(Relay {
                process: None,
                clock,
                wake_at: NEVER,
                dial_debt: Some((0, 0)),
                minute: None,
                disk: HubDisk::new(&self.plan, hub),
                watched: Vec::new(),
            });
            self.start(Node::Hub(hub))?;
        }
        for depot in self.sites.len()..roster.depots.len() {
            self.sites.push(Site::new(&mut self.rng, &self.plan, &roster, depot));
            self.start(Node::Depot(depot))?;
        }
        self.ingress.set_limit(self.now, self.plan.tuning, roster.working_hubs().count());
        self.survey_paths();
        Ok(())
    }
}

fn is_move(message: &HubToRoot) -> bool {
    match message {
        HubToRoot::Report(report) => !report.parked.is_empty(),
        HubToRoot::Presence(changes) => changes.iter().any(|it| it.link.is_some_and(|link| link.request.is_some())),
        other => matches!(other, HubToRoot::Adopt(_)),
    }
}
