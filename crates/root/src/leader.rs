//! What only the leader does: it puts every root's events into one order, keeps time, and notices a root that is silent.
//!
//! It never looks at the state after it is made, so a slow command cannot hold it up, or make another root seem silent.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use super::command::{Forwarded, RootId};
use super::{Applied, Command, State};
use crate::SteadyClock;
use crate::Voter;
use tiertrack_protocol::Now;
use tiertrack_protocol::time::{ClockOffset, Mono, Wall};
use tiertrack_protocol::timing::{ANSWER, ROOT_SILENCE, ROOT_TO_LEADER_HEARTBEAT, TICK};

/// The clock that confirmations are judged by. Another root may add its own elapsed time to `mono`, counted from before
/// it asked, and so err towards stale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderClock {
    /// Random, and new with each [`Sequencer`].
    pub epoch: u64,
    pub mono: Mono,
}

/// What a root sends to the leader. With no events, it is a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forward {
    pub root: RootId,
    /// Each with a lower bound on the leader's clock when it happened. Those meant for another leader are dropped.
    pub(super) events: Vec<(LeaderClock, Forwarded)>,
    /// In a heartbeat, its machine's wall clock.
    pub(super) wall: Option<Wall>,
}

impl Forward {
    pub fn heartbeat(root: RootId) -> Forward {
        Forward { root, events: Vec::new(), wall: None }
    }

    /// Adds the sender's own clock, as a second opinion for a leader that doubts the time.
    pub fn with_wall_clock(self, wall: Wall) -> Forward {
        Forward { wall: Some(wall), ..self }
    }
}

/// The leader's answer to a [`Forward`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub(super) clock: LeaderClock,
    /// The leader's clock in the last tick that it has applied.
    pub(super) applied: Mono,
    /// Its wall time, unless it doubts that and wants the hubs asked.
    pub(super) wall: Option<Time>,
}

/// Make one on becoming leader, once the state is founded and has every earlier entry applied. Drop it on ceasing to lead,
/// or if any proposal fails. Its commands must be proposed in order, with none left out. Give it [`crate::SteadyClock`]
/// time.
pub struct Sequencer {
    epoch: u64,
    own: RootId,
    /// When each root will be taken for silent.
    deadlines: BTreeMap<RootId, Mono>,
    tick_at: Mono,
    applied: Mono,
    /// Other machines' clocks that the leader's has yet to be given, and whether that wants the hubs asked.
    wall_clocks: BTreeMap<Voter, Wall>,
    is_asking: bool,
    /// The slowest depot's log clock, at the last tick.
    slowest_log: Option<ClockOffset>,
    fastest_log: Option<ClockOffset>,
}

impl Sequencer {
    /// `epoch` is random and not zero, and `own` is this root's [`super::Sessions::id`].
    pub fn new(epoch: u64, own: RootId, now: Now, state: &State) -> Sequencer {
        // The last leader has been silent for a whole election already.
        let patience = |root| if root == state.leader.root { 2 * ROOT_TO_LEADER_HEARTBEAT } else { ROOT_SILENCE };
        let deadlines = state.forwarding_roots().map(|root| (root, now.mono + patience(root))).collect();
        Sequencer {
            epoch,
            own,
            deadlines,
            tick_at: now.mono,
            applied: now.mono,
            wall_clocks: BTreeMap::new(),
            is_asking: false,
            slowest_log: None,
            fastest_log: None,
        }
    }

    pub fn clock(&self, now: Now) -> LeaderClock {
        LeaderClock { epoch: self.epoch, mono: now.mono }
    }

    pub fn take(&mut self, now: Now, Forward { root, events, wall }: Forward) -> (Vec<Command>, Receipt) {
        self.wall_clocks.extend(wall.filter(|_| root != self.own).map(|wall| (Voter::Root(root), wall)));
        self.deadlines.insert(root, now.mono + ROOT_SILENCE);
        let ours = events.into_iter().filter(|(clock, _)| clock.epoch == self.epoch);
        let commands = ours.map(|(clock, event)| Command::Link { root, clock, event }).collect();
        (
            commands,
            Receipt {
                clock: self.clock(now),
                applied: self.applied,
                wall: (!self.is_asking).then_some(now.wall.to_time()),
            },
        )
    }

    /// Asks the hubs for the time for as long as `clock` wants it. Call before anything else, and after each command.
    pub fn consult(&mut self, now: Now, clock: &mut SteadyClock) {
        clock.note_slowest_log(now, self.slowest_log);
        clock.note_fastest_log(self.fastest_log);
        clock.lead(now);
        for (voter, wall) in std::mem::take(&mut self.wall_clocks) {
            clock.hear(now, voter, wall);
        }
        self.is_asking = clock.is_asking();
    }

    pub fn due_at(&self) -> Mono {
        self.deadlines.values().copied().fold(self.tick_at, Mono::min)
    }

    /// Call at [`Sequencer::due_at`], once every waiting [`Forward`] has been taken.
    pub fn tick(&mut self, now: Now) -> Vec<Command> {
        // If this root was paused or starved, the others' heartbeats may be waiting unread.
        if now.mono - self.due_at() > ROOT_TO_LEADER_HEARTBEAT {
            self.deadlines.values_mut().for_each(|at| *at = now.mono + ROOT_SILENCE);
        }
        let mut commands = Vec::new();
        if now.mono >= self.tick_at {
            self.tick_at = now.mono + TICK;
            let is_behind = now.mono - self.applied > TICK + ANSWER;
            commands.push(Command::Tick {
                clock: self.clock(now),
                root: self.own,
                time: now.wall.to_time(),
                is_behind,
            });
        }
        let silent = self.deadlines.extract_if(.., |_, at| *at <= now.mono);
        commands.extend(silent.map(|(root, _)| Command::RootLost(root)));
        commands
    }

    /// Call with the result of each of its commands.
    pub fn applied(&mut self, applied: &Applied) {
        self.applied = applied.ticked.map_or(self.applied, |clock| clock.mono);
        if let Some(clock) = applied.ticked {
            self.slowest_log = applied.slowest_log.map(|time| ClockOffset::new(time, clock.mono));
            self.fastest_log = applied.fastest_log.map(|time| ClockOffset::new(time, clock.mono));
        }
        self.wall_clocks.extend(applied.wall_clock.map(|(hub, wall)| (Voter::Hub(hub), wall)));
    }
}
