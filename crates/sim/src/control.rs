//! The control room: one replicated log, as Raft would keep it, and the root processes in front of it.
//!
//! Commands commit in order, some time after they are proposed. When the leader is lost, those in flight commit up to
//! some point and the rest never do. Its successor starts from a snapshot and the commands since. A root that is paused,
//! or cut off from the others, forwards nothing, and applies what it has missed when it is back.

mod alarms;
mod shift;
mod vault;

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::clock::DRIFT;
use tiertrack_protocol::history::History;
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::ROOT_TO_LEADER_HEARTBEAT;
use tiertrack_protocol::{Effects, Now};
use tiertrack_query::{Millis, Time};
use tiertrack_root::{
    Applied, Change, ClockVerdict, Command, Forward, LeaderClock, Reader, Selection, Sequencer, Sessions, State,
    Timekeeper, Trouble,
};

use self::shift::Shift;
pub use self::vault::{Vault, VaultFault};
use super::clock::{Clock, Instant, NEVER};
use super::net::Arrival;
use super::oracle::Edit;
use super::roster::Node;

pub struct Root {
    pub clock: Clock,
    /// It outlasts the process, for the time that it has kept.
    keeper: Timekeeper,
    /// `None` while it is not running.
    pub sessions: Option<Sessions>,
    pub is_paused: bool,
    /// It is cut off from the other roots until then.
    pub isolated_until: Instant,
    pub wake_at: Instant,
    unapplied: Vec<Applied>,
    /// Each leader's clock as this process last heard it, and when.
    leaders: BTreeMap<u64, (LeaderClock, Instant)>,
}

impl Root {
    pub fn off(clock: Clock) -> Root {
        let (keeper, unapplied) = (Timekeeper::new("", 0, clock.now(0), None), Vec::new());
        Root {
            clock,
            keeper,
            sessions: None,
            is_paused: false,
            isolated_until: 0,
            wake_at: NEVER,
            unapplied,
            leaders: BTreeMap::new(),
        }
    }

    /// Its machine loses power, and with it the time that it had kept.
    pub fn unplug(&mut self, at: Instant) {
        self.keeper = Timekeeper::new("", 0, self.clock.now(at), None);
    }

    pub fn is_in_touch(&self, at: Instant) -> bool {
        self.sessions.is_some() && !self.is_paused && at >= self.isolated_until
    }

    fn now(&mut self, at: Instant) -> Now {
        self.keeper.read(self.clock.now(at))
    }

    pub fn time(&mut self, at: Instant) -> Time {
        self.keeper.shown(self.clock.now(at))
    }
}

pub struct Proposal {
    commits_at: Instant,
    pub command: Command,
    /// What it means to the checker.
    pub edit: Option<Edit>,
}

pub struct ControlRoom {
    rng: Rng,
    pub state: State,
    reader: Reader,
    pub roots: Vec<Root>,
    pub leader: Option<usize>,
    sequencer: Option<Sequencer>,
    /// When the roots next send heartbeats, and the leader looks at its timers.
    pub heartbeat_at: Instant,
    /// The longest that a command takes to commit.
    pub commit_delay: Millis,
    /// In bytes, of all that have been committed.
    pub largest_command: usize,
    proposed: VecDeque<Proposal>,
    snapshot: Vec<u8>,
    /// The commands since, as they would be on disk.
    journal: Vec<Vec<u8>>,
    pub shift: Shift,
    pub vault: Option<Vault>,
    /// What the next root to be restored has, if that is not the lost roots' own history.
    pub next_file: Option<History>,
}

impl ControlRoom {
    /// One command in this many is followed by a snapshot. A step of the time never is, so that it is always replayed.
    const SNAPSHOT_ODDS: u32 = 40;

    pub fn new(rng: Rng, roots: Vec<Root>, founding: Command, commit_delay: Millis) -> ControlRoom {
        let mut state = State::default();
        state.apply(founding);
        let (snapshot, proposed, journal) = (state.snapshot(), VecDeque::new(), Vec::new());
        ControlRoom {
            shift: Shift::new(rng.get_seed()),
            rng,
            state,
            reader: Reader::default(),
            roots,
            leader: None,
            sequencer: None,
            heartbeat_at: NEVER,
            commit_delay,
            largest_command: 0,
            proposed,
            snapshot,
            journal,
            vault: None,
            next_file: None,
        }
    }

    /// A root that has kept the time has only restarted, and its monotonic clock runs on. Any other has rebooted.
    pub fn start_root(&mut self, rng: &mut Rng, at: Instant, number: usize) {
        let (count, root) = (self.roots.len(), &mut self.roots[number]);
        let mut rebooted = root.clock;
        rebooted.restart(rng, at);
        root.clock = if root.keeper.kept().is_some() { root.clock } else { rebooted };
        let now = root.clock.now(at);
        let keeper = Timekeeper::new(&Node::Root(number).to_string(), count, now, root.keeper.kept());
        *root = Root {
            keeper,
            sessions: Some(Sessions::new(rng.u64(..), now).with_notary(PretendKey::root())),
            wake_at: at,
            ..Root::off(root.clock)
        };
    }

    pub fn step(&mut self, at: Instant, number: usize, arrival: &Arrival) -> Effects {
        let root = &mut self.roots[number];
        let sessions = root.sessions.as_mut().expect("only a running root is stepped");
        let effects = sessions.step(root.clock.now(at), &self.state, arrival.event());
        self.forward(at, number, false);
        effects
    }

    /// Has a root send the leader what it has to send.
    fn forward(&mut self, at: Instant, number: usize, is_heartbeat: bool) {
        let Some((leader, sequencer)) = self.leader.zip(self.sequencer.as_mut()) else { return };
        let (leaders_now, root) = (self.roots[leader].now(at), &mut self.roots[number]);
        let (now, is_in_touch) = (root.clock.now(at), root.is_in_touch(at));
        let Some(sessions) = root.sessions.as_mut().filter(|_| is_in_touch) else { return };
        let mut commands = Vec::new();
        let mut next = is_heartbeat.then(|| Forward::heartbeat(sessions.id()).with_clocks(root.keeper.reading(now)));
        while let Some(forward) = next.take().or_else(|| sessions.forward(now)) {
            let (more, receipt) = sequencer.take(leaders_now, forward);
            commands.extend(more);
            sessions.forwarded(now, Some(receipt));
        }
        commands.into_iter().for_each(|command| self.propose(at, command, None));
    }

    /// Returns what each root then does on its links.
    pub fn send_heartbeats(&mut self, at: Instant) -> Vec<(usize, Effects)> {
        let effects = self.catch_up(at);
        (0..self.roots.len()).for_each(|root| self.forward(at, root, true));
        self.consult(at);
        let Some((leader, sequencer)) = self.leader.zip(self.sequencer.as_mut()) else { return effects };
        let root = &mut self.roots[leader];
        let now = root.now(at);
        let commands = if sequencer.due_at() <= now.mono { sequencer.tick(now) } else { Vec::new() };
        self.heartbeat_at = root.clock.instant_of(sequencer.due_at(), at).clamp(at + 1, at + ROOT_TO_LEADER_HEARTBEAT);
        commands.into_iter().for_each(|command| self.propose(at, command, None));
        effects
    }

    fn consult(&mut self, at: Instant) {
        let Some((leader, sequencer)) = self.leader.zip(self.sequencer.as_mut()) else { return };
        let root = &mut self.roots[leader];
        if let Some(step) = sequencer.consult(root.clock.now(at), &mut root.keeper) {
            match self.vault {
                Some(_) => self.propose(at, step, None),
                None => self.proposed.push_back(Proposal {
                    commits_at: at + self.commit_delay / 4,
                    command: step,
                    edit: None,
                }),
            }
        }
    }

    fn propose(&mut self, at: Instant, command: Command, edit: Option<Edit>) {
        if let Some(vault) = &mut self.vault {
            if let Some(shipper) = &mut vault.shipper {
                shipper.push(command, edit);
            }
            return self.ship(at);
        }
        let commits_at = at + self.rng.i64(self.commit_delay / 4..=self.commit_delay);
        self.proposed.push_back(Proposal { commits_at, command, edit });
    }

    fn unapplied(&self) -> impl Iterator<Item = &Command> {
        let held = self.vault.iter().flat_map(|it| &it.shipper).flat_map(|it| it.held());
        self.proposed.iter().map(|it| &it.command).chain(held.map(|it| &it.0))
    }

    pub fn takes_changes(&self) -> bool {
        let is_busy = self.unapplied().any(|command| matches!(command, Command::Admin { .. }));
        !is_busy && self.has_time() && !self.state.is_resuming() && self.state.awaited_hubs().next().is_none()
    }

    pub fn has_time(&self) -> bool {
        self.leader.is_some_and(|leader| self.roots[leader].keeper.check().is_ok())
    }

    /// Why the leader answers 503, if that is for want of a time.
    #[cfg(test)]
    pub fn why_no_time(&self) -> Option<tiertrack_root::NoTime> {
        self.roots[self.leader?].keeper.check().err()
    }

    /// The time that hubs are given, if any.
    pub fn time_in_use(&mut self, at: Instant) -> Option<Time> {
        let leader = self.leader.filter(|_| self.has_time())?;
        Some(self.roots[leader].now(at).wall.to_time())
    }

    /// The time to date a change by, if the leader is sure of it.
    pub fn confirmed_time(&mut self, at: Instant) -> Option<Time> {
        let root = &self.roots[self.leader?];
        root.keeper.confirmed(root.clock.now(at))
    }

    pub fn judge_clocks(&self, at: Instant) -> Vec<(Trouble, ClockVerdict)> {
        let leader = self.leader.map(|leader| &self.roots[leader]);
        leader.map_or(Vec::new(), |root| self.state.judge_clocks(root.clock.now(at), &root.keeper))
    }

    /// An operator sends `tiertrack clock accept` to a root.
    pub fn accept_clock(&mut self, at: Instant, number: usize) {
        if self.leader.is_some() && self.roots[number].is_in_touch(at) {
            let change = Change::AcceptClock { root: Node::Root(number).to_string() };
            let time = self.roots[number].clock.now(at).wall.to_time();
            self.propose(at, Command::Admin { who: "operator".to_owned(), time, change }, None);
        }
    }

    /// An operator runs `tiertrack catalog give-up`.
    #[cfg(test)]
    pub fn give_up(&mut self, at: Instant, hubs: &[Node]) {
        let change = Change::GiveUpOnHubs(hubs.iter().map(Node::to_string).collect());
        self.propose(at, Command::Admin { who: "operator".to_owned(), time: 0, change }, None);
    }

    /// An operator runs `tiertrack migrate --call-it-a-restore`, if that is called for.
    pub fn accept_any_epoch(&mut self, at: Instant) {
        let is_asked = self.unapplied().any(|it| matches!(it, Command::Admin { change: Change::CallItARestore, .. }));
        if self.state.awaits_an_operator() && self.leader.is_some() && !is_asked {
            self.propose(
                at,
                Command::Admin { who: "operator".to_owned(), time: 0, change: Change::CallItARestore },
                None,
            );
        }
    }

    /// Call only if it [`ControlRoom::takes_changes`].
    pub fn administer(&mut self, at: Instant, change: Command, edit: Option<Edit>) {
        self.propose(at, change, edit);
    }

    pub fn next_commit(&self) -> Instant {
        self.proposed.front().map_or(NEVER, |proposal| proposal.commits_at)
    }

    /// Whether the next command to commit says that a process asks at its depot's own hub, where no other is left.
    #[cfg(test)]
    pub fn is_about_to_hear_a_request(&self) -> bool {
        use tiertrack_protocol::message::{HubToRoot, Presence};
        let is_alone = |it: &Presence| it.link.and_then(|link| link.request).is_some_and(|it| it.applicant.is_alone);
        let next = self.proposed.front().and_then(|proposal| proposal.command.message());
        matches!(next, Some(HubToRoot::Presence(changes)) if changes.iter().any(is_alone))
    }

    pub fn take_committed(&mut self) -> Option<Proposal> {
        self.proposed.pop_front()
    }

    pub fn apply(&mut self, command: Command) -> Applied {
        let commit = |state: &mut State, note: Command| {
            self.journal.push(postcard::to_stdvec(&note).expect("a command can be serialised"));
            let applied = state.apply(note);
            self.roots.iter_mut().filter(|it| it.sessions.is_some()).for_each(|it| it.unapplied.push(applied.clone()));
            applied.outcome
        };
        self.shift.work(&mut self.state, commit).expect("every note is kept");
        self.journal.push(postcard::to_stdvec(&command).expect("a command can be serialised"));
        self.largest_command = self.largest_command.max(self.journal.last().map_or(0, Vec::len));
        let is_step = matches!(command, Command::SetTime(_));
        let applied = self.state.apply(command);
        if !is_step && self.rng.u32(0..Self::SNAPSHOT_ODDS) == 0 {
            (self.snapshot, self.journal) = (self.state.capture()(), Vec::new());
        }
        applied
    }

    /// Hands a result to every root, and returns what each then does on its links.
    pub fn announce(&mut self, at: Instant, applied: Applied) -> Vec<(usize, Effects)> {
        self.sequencer.iter_mut().for_each(|sequencer| sequencer.applied(&applied));
        self.vault.iter_mut().flat_map(|it| &mut it.shipper).for_each(|shipper| shipper.applied(&applied));
        self.ship(at);
        self.consult(at);
        self.pass_barriers(at);
        self.roots.iter_mut().filter(|it| it.sessions.is_some()).for_each(|it| it.unapplied.push(applied.clone()));
        self.catch_up(at)
    }

    fn catch_up(&mut self, at: Instant) -> Vec<(usize, Effects)> {
        let mut effects = Vec::new();
        for (number, root) in self.roots.iter_mut().enumerate().filter(|(_, root)| root.is_in_touch(at)) {
            let (sessions, now) = (root.sessions.as_mut().expect("it is in touch"), root.clock.now(at));
            effects.extend(root.unapplied.drain(..).map(|it| (number, sessions.applied(now, &self.state, it))));
        }
        (0..self.roots.len()).for_each(|root| self.forward(at, root, false));
        effects
    }

    /// Followers learn the leader's time from their read barriers.
    fn pass_barriers(&mut self, at: Instant) {
        let Some(leader) = self.leader else { return };
        let told = self.roots[leader].keeper.told(self.roots[leader].clock.now(at));
        for (_, root) in self.roots.iter_mut().enumerate().filter(|(no, root)| *no != leader && root.is_in_touch(at)) {
            root.keeper.follow(root.clock.now(at), told.clone(), Duration::ZERO);
        }
        let Some(clock) = self.sequencer.as_ref().map(|it| it.clock(self.roots[leader].clock.now(at))) else { return };
        for root in self.roots.iter_mut().filter(|root| root.is_in_touch(at)) {
            root.leaders.insert(clock.epoch, (clock, at));
        }
    }

    pub fn lose_leader(&mut self) {
        (self.sequencer, self.heartbeat_at) = (None, NEVER);
        self.lose_shipper();
        if self.leader.take().is_some() && self.vault.is_none() {
            self.proposed.truncate(self.rng.usize(0..=self.proposed.len()));
        }
    }

    /// Call once every earlier command has been applied.
    pub fn elect(&mut self, at: Instant, number: usize) -> Result<()> {
        self.recover(at)?;
        self.begin_reign(at, number);
        let (root, epoch) = (&mut self.roots[number], self.rng.u64(1..));
        let own = root.sessions.as_ref().expect("only a running root is elected").id();
        self.sequencer =
            Some(Sequencer::with_timekeeper(epoch, own, root.clock.now(at), &self.state, &mut root.keeper));
        (self.leader, self.heartbeat_at) = (Some(number), at);
        Ok(())
    }

    /// Carries on with the state that a restart would find, which must be the same in every way.
    pub fn recover(&mut self, at: Instant) -> Result<()> {
        let mut restored = State::restore(&self.snapshot)?;
        for command in &self.journal {
            restored.apply(postcard::from_bytes(command)?);
        }
        let (all, time) = (Selection { from: Some(0), ..Selection::default() }, self.time(at));
        let answers = |state: &State| state.read_snapshot(&all, time, &[]).map(|snapshot| snapshot.answers());
        ensure!(answers(&restored) == answers(&self.state), "a restored root answers differently: at {time}");
        let followed = self.reader.snapshot(&self.state, &all, time, &[]).map(|snapshot| snapshot.answers());
        ensure!(followed == answers(&restored), "a reader has missed a change: at {time}");
        ensure!(restored.snapshot() == self.state.snapshot(), "a restored root's state differs: at {time}");
        ensure!(restored.digest()() == self.state.digest()(), "a restored root's digest differs: at {time}");
        self.state = restored;
        self.shift.check(&self.state)
    }

    /// What a restored root finds beside its keys.
    pub fn file(&mut self) -> History {
        self.next_file.take().unwrap_or_else(|| self.state.history().clone())
    }

    /// Call while no root is running. With a `restore_id` it begins an epoch. A state that has just been founded needs none.
    pub fn restore(&mut self, at: Instant, backup: &[u8], restore_id: Option<u64>) -> Result<()> {
        let (file, time) = (self.file(), super::clock::EPOCH + at);
        (self.state, self.reader) = (State::restore(backup)?, Reader::default());
        restore_id.into_iter().for_each(|id| self.state.branch(id));
        if self.state.roll_forward(&file) || restore_id.is_some() {
            self.state.declare_epoch(time, "the roots have been restored");
        }
        (self.snapshot, self.journal, self.proposed) = (self.state.snapshot(), Vec::new(), VecDeque::new());
        self.shift.restored(&self.state)
    }

    /// The time that answers are given at.
    pub fn time(&mut self, at: Instant) -> Time {
        let recorded = self.state.recorded_time().filter(|_| self.leader.is_none());
        let root = self.answering_root();
        // Rebooted roots that have no leader know only when they last ran.
        recorded.filter(|_| root.keeper.kept().is_none()).unwrap_or_else(|| root.time(at))
    }

    /// The leader, or else a root that has kept the time.
    fn answering_root(&mut self) -> &mut Root {
        let keeper = || self.roots.iter().position(|root| root.keeper.kept().is_some());
        let number = self.leader.or_else(keeper).unwrap_or(0);
        &mut self.roots[number]
    }

    #[cfg(test)]
    pub fn leader_clock(&mut self, at: Instant) -> LeaderClock {
        let now = self.roots[self.leader.expect("there is a leader")].now(at);
        self.sequencer.as_ref().expect("a leader has one").clock(now)
    }

    /// Upper bounds on the clocks of the leaders that the answering root has known.
    fn leader_clocks(&mut self, at: Instant) -> Vec<LeaderClock> {
        let now = self.answering_root().now(at);
        let present = self.sequencer.as_ref().map(|leader| leader.clock(now));
        let earlier =
            self.answering_root().leaders.values().filter(|it| present.is_none_or(|own| own.epoch != it.0.epoch));
        let counted_on = |&(clock, heard_at): &(LeaderClock, Instant)| {
            let elapsed = Duration::from_millis(at - heard_at + 1);
            LeaderClock { mono: clock.mono + elapsed + elapsed / DRIFT, ..clock }
        };
        earlier.map(counted_on).chain(present).collect()
    }

    pub fn can_judge(&mut self, at: Instant) -> bool {
        let Some(root) = self.leader.map(|leader| &mut self.roots[leader]) else { return false };
        let (time, has_time) = (root.time(at), root.keeper.check().is_ok());
        let clocks = self.leader_clocks(at);
        has_time && self.reader.can_judge(&self.state, time, &clocks)
    }

    /// With no leader, or just after a restore, there would be a 503, but what the state would show must be true all the same.
    pub fn answers(&mut self, at: Instant, from: Option<Time>) -> Result<Answers> {
        let (clocks, time) = (self.leader_clocks(at), self.time(at));
        Ok(self.reader.snapshot(&self.state, &Selection { from, ..Selection::default() }, time, &clocks)?.answers())
    }
}
