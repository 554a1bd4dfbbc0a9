//! Several roots around one state, whose commands commit at once while most of them are in touch.

use tiertrack_protocol::answers::Answers;
use tiertrack_protocol::signing::PretendKey;
use tiertrack_protocol::timing::{ROOT_SILENCE, ROOT_TO_LEADER_HEARTBEAT};
use tiertrack_protocol::{Conn, Effects, Event};
use tiertrack_query::Millis;
use tiertrack_root::{Applied, Command, Forward, Selection, Sequencer, Sessions, State};

use super::node::{START, now};

/// A root learns of the others' commands when it next wakes.
const POLL: Millis = 25;

struct Root {
    sessions: Sessions,
    unapplied: Vec<Applied>,
    away_until: Millis,
    heartbeat_at: Millis,
}

pub struct ControlRoom {
    pub state: State,
    /// Those that have been applied since they were last taken, each with its time.
    pub commands: Vec<(Millis, Command)>,
    roots: Vec<Root>,
    /// The root that leads, or last did.
    pub leader: usize,
    sequencer: Option<Sequencer>,
    election_at: Millis,
    serial: u64,
}

impl ControlRoom {
    pub fn new(state: State, roots: usize) -> ControlRoom {
        let (commands, sequencer) = (Vec::new(), None);
        let mut room =
            ControlRoom { state, commands, roots: Vec::new(), leader: 0, sequencer, election_at: 0, serial: 0 };
        room.roots = (0..roots).map(|_| room.new_root(0)).collect();
        room
    }

    fn new_root(&mut self, at: Millis) -> Root {
        self.serial += 1;
        Root {
            sessions: Sessions::new(self.serial, now(at)).with_notary(PretendKey::root()),
            unapplied: Vec::new(),
            away_until: at,
            heartbeat_at: at,
        }
    }

    pub fn restart(&mut self, number: usize, at: Millis) {
        self.roots[number] = self.new_root(at);
    }

    pub fn take_away(&mut self, number: usize, at: Millis, until: Millis) {
        self.roots[number].away_until = until;
        if number == self.leader || self.majority(at).is_none() {
            (self.sequencer, self.election_at) = (None, at + ROOT_SILENCE);
        }
    }

    /// One of the roots that are in touch, if they are a majority.
    fn majority(&self, at: Millis) -> Option<usize> {
        let in_touch = Vec::from_iter((0..self.roots.len()).filter(|&it| self.roots[it].away_until <= at));
        (2 * in_touch.len() > self.roots.len()).then(|| in_touch[self.serial as usize % in_touch.len()])
    }

    pub fn measured(&mut self, number: usize, conn: Conn, total: u64) {
        self.roots[number].sessions.measured(conn, total);
    }

    pub fn has_leader(&self) -> bool {
        self.sequencer.is_some()
    }

    /// The sources, without any rows.
    pub fn answers(&self, at: Millis) -> Option<Answers> {
        let (clocks, none) = ([self.sequencer.as_ref()?.clock(now(at))], Some(Vec::new()));
        tiertrack_root::Reader::default().can_judge(&self.state, START + at, &clocks).then_some(())?;
        let snapshot =
            self.state.read_snapshot(&Selection { queries: none, ..Selection::default() }, START + at, &clocks);
        Some(snapshot.ok()?.answers())
    }

    pub fn step(&mut self, number: usize, at: Millis, event: Event) -> Effects {
        self.elect(at);
        let root = &mut self.roots[number];
        let mut effects = root.sessions.step(now(at), &self.state, event);
        let mut next = (root.heartbeat_at <= at).then(|| Forward::heartbeat(root.sessions.id()));
        root.heartbeat_at = if next.is_some() { at + ROOT_TO_LEADER_HEARTBEAT } else { root.heartbeat_at };
        let is_in_touch = root.away_until <= at;
        loop {
            let Root { sessions, unapplied, .. } = &mut self.roots[number];
            for applied in unapplied.extract_if(.., |_| is_in_touch) {
                effects.actions.extend(sessions.applied(now(at), &self.state, applied).actions);
            }
            let Some(forward) = next.take().or_else(|| sessions.forward(now(at))) else { break };
            let Some(sequencer) = self.sequencer.as_mut().filter(|_| is_in_touch) else {
                sessions.forwarded(now(at), None);
                break;
            };
            let (mut commands, receipt) = sequencer.take(now(at), forward);
            sessions.forwarded(now(at), Some(receipt));
            if sequencer.due_at() <= now(at).mono {
                commands.extend(sequencer.tick(now(at)));
            }
            commands.into_iter().for_each(|command| self.commit(at, command));
        }
        Effects { wake_at: now(at + POLL).mono, ..effects }
    }

    pub fn commit(&mut self, at: Millis, command: Command) {
        self.commands.push((at, command.clone()));
        let applied = self.state.apply(command);
        self.sequencer.iter_mut().for_each(|sequencer| sequencer.applied(&applied));
        self.roots.iter_mut().for_each(|root| root.unapplied.push(applied.clone()));
    }

    fn elect(&mut self, at: Millis) {
        match self.majority(at) {
            None => self.election_at = at + ROOT_SILENCE,
            Some(leader) if self.sequencer.is_none() && at >= self.election_at => {
                (self.leader, self.serial) = (leader, self.serial + 1);
                self.sequencer =
                    Some(Sequencer::new(self.serial, self.roots[leader].sessions.id(), now(at), &self.state));
            }
            Some(_) => {}
        }
    }
}
