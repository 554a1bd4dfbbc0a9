//! The control room: one replicated log, as Raft would keep it, and the root processes in front of it.
//!
//! Commands commit in order, some time after they are proposed. When the leader is lost, those in flight commit up to
//! some point and the rest never do. Its successor starts from a snapshot and the commands since.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::root::{Applied, Command, Gate, Lobby, Selection, State};
use tiertrack_protocol::{Effects, Now, SteadyClock, Voter};
use tiertrack_query::{Millis, Time};

use super::clock::{Clock, Instant, NEVER};
use super::net::Arrival;
use super::oracle::Edit;

pub struct Root {
    pub clock: Clock,
    steady: SteadyClock,
    /// A leader that has lost its majority keeps its gate for a while, though nothing that it proposes commits.
    pub gate: Option<Gate>,
    pub wake_at: Instant,
    lobby: Lobby,
}

impl Root {
    pub fn start(clock: Clock, at: Instant) -> Root {
        Root { clock, steady: SteadyClock::new(clock.now(at)), gate: None, wake_at: NEVER, lobby: Lobby::default() }
    }

    fn now(&mut self, at: Instant) -> Now {
        self.steady.read(self.clock.now(at))
    }

    fn time(&mut self, at: Instant) -> Time {
        self.steady.shown(self.clock.now(at))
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
    pub roots: Vec<Root>,
    pub leader: Option<usize>,
    /// The longest that a command takes to commit.
    pub commit_delay: Millis,
    /// In bytes, of all that have been committed.
    pub largest_command: usize,
    proposed: VecDeque<Proposal>,
    snapshot: Vec<u8>,
    /// The commands since, as they would be on disk.
    journal: Vec<Vec<u8>>,
}

impl ControlRoom {
    /// One command in this many is followed by a snapshot.
    const SNAPSHOT_ODDS: u32 = 40;

    pub fn new(rng: Rng, roots: Vec<Root>, founding: Command, commit_delay: Millis) -> ControlRoom {
        let mut state = State::default();
        state.apply(founding);
        let (snapshot, proposed, journal) = (state.snapshot(), VecDeque::new(), Vec::new());
        ControlRoom { rng, state, roots, leader: None, commit_delay, largest_command: 0, proposed, snapshot, journal }
    }

    pub fn step(&mut self, at: Instant, number: usize, arrival: &Arrival) -> Effects {
        let root = &mut self.roots[number];
        let now = root.now(at);
        let Some(gate) = &mut root.gate else {
            return root.lobby.step(arrival.event(), |hub| self.state.credentials(hub));
        };
        let (commands, effects) = gate.step(now, &self.state, arrival.event());
        gate.consult(now, &mut root.steady);
        if self.leader == Some(number) {
            commands.into_iter().for_each(|command| self.propose(at, command, None));
        }
        effects
    }

    pub fn propose(&mut self, at: Instant, command: Command, edit: Option<Edit>) {
        let commits_at = at + self.rng.i64(self.commit_delay / 4..=self.commit_delay);
        self.proposed.push_back(Proposal { commits_at, command, edit });
    }

    pub fn takes_changes(&mut self, at: Instant) -> bool {
        let is_busy = self.proposed.iter().any(|proposal| matches!(proposal.command, Command::Admin { .. }));
        let Some(root) = self.leader.map(|leader| &mut self.roots[leader]) else { return false };
        let now = root.now(at);
        !is_busy
            && root.steady.can_answer(root.clock.now(at))
            && root.gate.as_ref().is_some_and(|gate| gate.takes_changes(now))
    }

    pub fn next_commit(&self) -> Instant {
        self.proposed.front().map_or(NEVER, |proposal| proposal.commits_at)
    }

    pub fn take_committed(&mut self) -> Option<Proposal> {
        self.proposed.pop_front()
    }

    pub fn apply(&mut self, command: Command) -> Applied {
        self.journal.push(postcard::to_stdvec(&command).expect("a command can be serialised"));
        self.largest_command = self.largest_command.max(self.journal.last().map_or(0, Vec::len));
        let applied = self.state.apply(command);
        if self.rng.u32(0..Self::SNAPSHOT_ODDS) == 0 {
            (self.snapshot, self.journal) = (self.state.capture()(), Vec::new());
        }
        applied
    }

    /// Hands a result to the leader's gate.
    pub fn announce(&mut self, at: Instant, applied: Applied) -> Option<(usize, Effects)> {
        self.pass_barriers(at);
        let root = &mut self.roots[self.leader?];
        let now = root.now(at);
        Some((self.leader?, root.gate.as_mut()?.applied(now, &self.state, applied)))
    }

    /// Followers learn the leader's time from their read barriers.
    fn pass_barriers(&mut self, at: Instant) {
        let Some(leader) = self.leader else { return };
        let Root { clock, steady, .. } = &mut self.roots[leader];
        let time = steady.known(clock.now(at));
        for (_, Root { clock, steady, .. }) in self.roots.iter_mut().enumerate().filter(|(number, _)| *number != leader)
        {
            steady.check(clock.now(at), self.state.recorded_time());
            time.into_iter().for_each(|time| steady.hear(clock.now(at), Voter::Leader, time));
        }
    }

    /// Has a root that has just started compare its clock with the state.
    pub fn doubts_its_clock(&mut self, at: Instant, number: usize) -> bool {
        let Root { clock, steady, .. } = &mut self.roots[number];
        steady.check(clock.now(at), self.state.recorded_time());
        steady.is_asking()
    }

    pub fn lose_leader(&mut self) {
        if self.leader.take().is_some() {
            self.proposed.truncate(self.rng.usize(0..=self.proposed.len()));
        }
    }

    /// Call once every earlier command has been applied.
    pub fn elect(&mut self, at: Instant, number: usize) -> Result<Effects> {
        self.doubts_its_clock(at, number);
        self.recover(at)?;
        let root = &mut self.roots[number];
        let now = root.now(at);
        let gate = root.gate.insert(Gate::new(self.rng.u64(1..), now));
        gate.consult(now, &mut root.steady);
        let (commands, effects) = root.lobby.admit(now, &self.state, gate);
        self.leader = Some(number);
        commands.into_iter().for_each(|command| self.propose(at, command, None));
        Ok(effects)
    }

    /// Carries on with the state that a restart would find, which must be the same in every way.
    pub fn recover(&mut self, at: Instant) -> Result<()> {
        let mut restored = State::restore(&self.snapshot)?;
        for command in &self.journal {
            restored.apply(postcard::from_bytes(command)?);
        }
        let (all, time) = (Selection { from: Some(0), ..Selection::default() }, self.time(at));
        let answers = |state: &State| state.sight(&all, time, &[]).map(|sight| sight.answers());
        ensure!(answers(&restored) == answers(&self.state), "a restored root answers differently: at {time}");
        ensure!(restored.snapshot() == self.state.snapshot(), "a restored root's state differs: at {time}");
        ensure!(restored.digest()() == self.state.digest()(), "a restored root's digest differs: at {time}");
        self.state = restored;
        Ok(())
    }

    /// Call while no root is running.
    pub fn restore(&mut self, backup: &[u8], lineage: u64) -> Result<()> {
        self.state = State::restore(backup)?;
        self.state.branch(lineage);
        (self.snapshot, self.journal, self.proposed) = (self.state.snapshot(), Vec::new(), VecDeque::new());
        Ok(())
    }

    /// The time that answers are given at.
    pub fn time(&mut self, at: Instant) -> Time {
        self.roots[self.leader.unwrap_or(0)].time(at)
    }

    pub fn can_judge(&mut self, at: Instant) -> bool {
        let Some(root) = self.leader.map(|leader| &mut self.roots[leader]) else { return false };
        let (now, time) = (root.now(at), root.time(at));
        root.steady.can_answer(root.clock.now(at))
            && root.gate.as_ref().is_some_and(|gate| self.state.can_judge(time, &[gate.clock(now)]))
    }

    /// With no leader there would be a 503, but what the state would show must be true all the same.
    pub fn answers(&mut self, at: Instant, from: Option<Time>) -> Result<Answers> {
        let root = &mut self.roots[self.leader.unwrap_or(0)];
        let (now, time) = (root.now(at), root.time(at));
        let gate = root.gate.as_ref().filter(|_| self.leader.is_some());
        let clock = gate.map(|gate| gate.clock(now)).unwrap_or_default();
        Ok(self.state.sight(&Selection { from, ..Selection::default() }, time, &[clock])?.answers())
    }
}
