//! What only the leader does: it puts every root's events into one order, keeps time, and notices a root that is silent.
//!
//! It never looks at the state after it is made, so a slow command cannot hold it up, or make another root seem silent.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiertrack_query::{HubId, Time};

use super::command::{Forwarded, RootId};
use super::{Applied, Command, State};
use crate::{ClockReading, TimeSet, Timekeeper};
use tiertrack_protocol::Now;
use tiertrack_protocol::time::{Mono, Wall};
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
    /// It has hubs' active links, and is over a second behind the leader in applying.
    pub(super) is_lagging: bool,
    /// In a heartbeat, its clocks.
    pub(super) clocks: Option<ClockReading>,
}

impl Forward {
    pub fn heartbeat(root: RootId) -> Forward {
        Forward { root, events: Vec::new(), is_lagging: false, clocks: None }
    }

    pub fn with_clocks(self, reading: ClockReading) -> Forward {
        Forward { clocks: Some(reading), ..self }
    }
}

/// The leader's answer to a [`Forward`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub(super) clock: LeaderClock,
    /// The leader's clock in the last tick that it has applied.
    pub(super) applied: Mono,
    /// The network's time, if the roots have one.
    pub(super) wall: Option<Time>,
}

/// Make one on becoming leader, once the state is founded and has every earlier entry applied. Drop it on ceasing to lead,
/// or if any proposal fails. Its commands must be proposed in order, with none left out. Give it the time that
/// [`Timekeeper::read`] gives.
pub struct Sequencer {
    epoch: u64,
    own: RootId,
    /// When each root will be taken for silent.
    deadlines: BTreeMap<RootId, Mono>,
    tick_at: Mono,
    /// When another root last said that it was lagging. Work that can wait then does, until it catches up or its hubs leave it.
    lagged_at: Option<Mono>,
    applied: Mono,
    /// What the timekeeper has yet to be told: roots' and hubs' clocks, each with when it arrived, and a time that has been set.
    root_clocks: BTreeMap<RootId, (ClockReading, Mono)>,
    hub_clocks: Vec<(HubId, Option<Wall>, Mono)>,
    times_set: Vec<TimeSet>,
    /// How many hubs the fleet has.
    hubs: usize,
    has_time: bool,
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
            lagged_at: None,
            applied: now.mono,
            root_clocks: BTreeMap::new(),
            hub_clocks: Vec::new(),
            times_set: Vec::new(),
            hubs: state.index.working_hubs as usize,
            has_time: true,
        }
    }

    /// The same for a root whose time is kept by `keeper`, which [`Sequencer::consult`] must then be given. `now` is the machine's own.
    pub fn with_timekeeper(epoch: u64, own: RootId, now: Now, state: &State, keeper: &mut Timekeeper) -> Sequencer {
        keeper.take_over(now, state.clock, state.recorded_time());
        Sequencer { has_time: keeper.check().is_ok(), ..Sequencer::new(epoch, own, now, state) }
    }

    pub fn clock(&self, now: Now) -> LeaderClock {
        LeaderClock { epoch: self.epoch, mono: now.mono }
    }

    pub fn take(&mut self, now: Now, Forward { root, events, is_lagging, clocks }: Forward) -> (Vec<Command>, Receipt) {
        if is_lagging && root != self.own {
            self.lagged_at = Some(now.mono);
        }
        self.root_clocks.extend(clocks.map(|reading| (root, (reading, now.mono))));
        self.deadlines.insert(root, now.mono + ROOT_SILENCE);
        let ours = events.into_iter().filter(|(clock, _)| clock.epoch == self.epoch);
        let commands = ours.map(|(clock, event)| Command::Link { root, clock, event }).collect();
        (
            commands,
            Receipt {
                clock: self.clock(now),
                applied: self.applied,
                wall: self.has_time.then_some(now.wall.to_time()),
            },
        )
    }

    /// Tells `keeper` what has been heard, and returns its step, if it has one to propose. Call before each tick, and after each
    /// command. `now` is the machine's own.
    pub fn consult(&mut self, now: Now, keeper: &mut Timekeeper) -> Option<Command> {
        for (root, (reading, at)) in std::mem::take(&mut self.root_clocks) {
            keeper.hear_root(at, root, reading);
        }
        self.hub_clocks.drain(..).for_each(|(hub, wall, at)| keeper.hear_hub(at, hub, wall));
        self.times_set.drain(..).for_each(|time| keeper.set(now, time));
        self.has_time = keeper.check().is_ok();
        keeper.lead(now, self.hubs)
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
            let is_behind =
                now.mono - self.applied > TICK + ANSWER || self.lagged_at.is_some_and(|at| now.mono - at <= ANSWER);
            commands.push(Command::Tick {
                clock: self.clock(now),
                root: self.own,
                time: now.wall.to_time(),
                is_behind,
                lacks_time: !self.has_time,
            });
        }
        let silent = self.deadlines.extract_if(.., |_, at| *at <= now.mono);
        commands.extend(silent.map(|(root, _)| Command::RootLost(root)));
        commands
    }

    /// Call with the result of each of its commands.
    pub fn applied(&mut self, applied: &Applied) {
        if let Some(clock) = applied.ticked {
            (self.applied, self.hubs) = (clock.mono, applied.hubs);
        }
        self.hub_clocks.extend(applied.wall_clock);
        self.times_set.extend(applied.time_set.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leader_counts_itself_behind_while_a_root_that_has_hubs_is() {
        let mut sequencer = Sequencer::new(1, 1, Now::from_millis(0, 0), &State::default());
        let mut tick = |no: i64| {
            let now = Now::from_millis(500 * no, 500 * no);
            sequencer.take(now, Forward { is_lagging: no == 1, ..Forward::heartbeat(2) });
            let [Command::Tick { clock, is_behind, .. }] = sequencer.tick(now)[..] else { panic!("no tick") };
            sequencer.applied(&Applied { ticked: Some(clock), ..Applied::default() });
            is_behind
        };
        assert_eq!([0, 1, 2, 3, 4].map(&mut tick), [false, true, true, true, false]);
    }
}
