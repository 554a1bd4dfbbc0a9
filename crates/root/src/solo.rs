//! A lone root whose commands commit at once, for measurements and tests that need no replication.

use super::{Command, Forward, Sequencer, Sessions, State};
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::timing::ROOT_TO_LEADER_HEARTBEAT;
use tiertrack_protocol::{Effects, Event, Now, Traffic};

pub struct Solo {
    sessions: Sessions,
    sequencer: Sequencer,
}

impl Solo {
    /// `id` is random, and not zero. It signs with a [`PretendKey`].
    pub fn new(id: u64, now: Now, state: &State) -> Solo {
        Solo {
            sessions: Sessions::new(id, now).with_notary(PretendKey::root()),
            sequencer: Sequencer::new(id, id, now, state),
        }
    }

    pub fn traffic(&self) -> Traffic {
        self.sessions.traffic()
    }

    /// `watch` sees each command before it is applied.
    pub fn step(&mut self, now: Now, state: &mut State, event: Event, watch: impl FnMut(&Command)) -> Effects {
        let effects = self.sessions.step(now, state, event);
        self.commit(now, state, Vec::new(), effects, watch)
    }

    /// Makes an operator's change.
    pub fn administer(&mut self, now: Now, state: &mut State, change: Command, watch: impl FnMut(&Command)) -> Effects {
        self.commit(now, state, vec![change], Effects::default(), watch)
    }

    fn commit(
        &mut self,
        now: Now,
        state: &mut State,
        mut commands: Vec<Command>,
        mut effects: Effects,
        mut watch: impl FnMut(&Command),
    ) -> Effects {
        let mut next = Some(Forward::heartbeat(self.sessions.id()));
        while let Some(forward) = next.take().or_else(|| self.sessions.forward(now)) {
            let (more, receipt) = self.sequencer.take(now, forward);
            self.sessions.forwarded(now, Some(receipt));
            let due = if self.sequencer.due_at() <= now.mono { self.sequencer.tick(now) } else { Vec::new() };
            for command in commands.drain(..).chain(more).chain(due) {
                watch(&command);
                let applied = state.apply(command);
                self.sequencer.applied(&applied);
                effects.actions.extend(self.sessions.applied(now, state, applied).actions);
            }
        }
        effects.wake_at =
            self.sessions.effects().wake_at.min(self.sequencer.due_at()).min(now.mono + ROOT_TO_LEADER_HEARTBEAT);
        effects
    }
}
