//! One depot, hub or root, with the events that it is waiting for.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tiertrack::workload::sensors::DepotTrace;
use tiertrack_depot::{Depot, Incoming};
use tiertrack_hub::Hub;
use tiertrack_protocol::timing::{LONG_STEP, SIGN_OF_LIFE_EVERY};
use tiertrack_protocol::{Conn, Effect, Effects, Event, Now, Peer, Route, Traffic};
use tiertrack_query::{Log, MemoryLog, Millis, Time};
use tiertrack_root::{Change, Command, Solo, State};

use super::control_room::ControlRoom;
use super::effort::Effort;
use super::parts::Taps;
use super::tape::Tape;

/// When every run starts: on the hour.
pub const START: Time = 1_800_000_000_000;
/// Logs are cut to this much before what the root has confirmed, to fit in memory. A depot then restarts from the
/// states that it keeps, and has no need of older readings.
const KEPT: Millis = 20_000;

pub fn now(mono: Millis) -> Now {
    Now::from_millis(mono, START + mono)
}

pub fn route(name: &str) -> Route {
    Route { name: name.to_owned(), address: String::new() }
}

/// With its `hubs` in the order that it tries them.
pub fn depot_config<'a>(hubs: impl Iterator<Item = &'a String>, boot: u64) -> tiertrack_depot::Config {
    let hubs = hubs.map(|hub| route(hub)).collect();
    tiertrack_depot::Config { hubs, boot, retention: Millis::MAX, longest_for: 0, look_back: Default::default() }
}

/// Sends a depot its readings. It is called each second, with the time.
pub type Feed = Box<dyn FnMut(&mut Depot<MemoryLog>, Millis) + Send>;

pub fn feed_from(mut trace: DepotTrace, trims_log: bool) -> Feed {
    Box::new(move |depot, at| {
        let samples = trace.step(START + at);
        let batch = samples.iter().map(|sample| {
            Ok(Incoming { sensor: &sample.sensor, time: sample.time, value: (sample.value * 1000.0).round() as i64 })
        });
        // It refuses readings until it has reached the root.
        if depot.ingest(now(at), batch).is_ok()
            && let Some(confirmed) = depot.status(now(at)).confirmed.filter(|_| trims_log)
        {
            depot.log_mut().trim(confirmed - KEPT).expect("memory does not fail");
        }
    })
}

/// An [`Event`] that owns its bytes.
pub enum Arrival {
    Accepted(Conn, Peer),
    Connected(Conn),
    Received(Conn, Vec<u8>),
    Closed(Conn),
    /// The kernel's count of the IP bytes that have come to a root on this link.
    Counted(Conn, u64),
}

pub enum Machine {
    /// With its sensors, and when they next read.
    Depot(Box<Depot<MemoryLog>>, Feed, Millis),
    Hub(Box<Hub>),
    Root(Box<Solo>, Box<State>, Option<Tape>),
    OneOfRoots(usize, Arc<Mutex<ControlRoom>>),
}

/// The bytes that a node has coded and decoded. Unlike its processor time, a busy host cannot change them.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub bytes: u64,
    pub most_in_a_step: u64,
}

impl Work {
    pub fn plus(self, other: Work) -> Work {
        Work { bytes: self.bytes + other.bytes, most_in_a_step: self.most_in_a_step.max(other.most_in_a_step) }
    }
}

pub struct Node {
    pub name: String,
    pub machine: Machine,
    pub is_dead: bool,
    pub paused_until: Millis,
    pub effects: Vec<(Millis, Effect)>,
    pub taps: Option<Taps>,
    pub work: Work,
    /// Without it, work takes no time.
    pub effort: Option<Effort>,
    /// In order of time.
    inbox: VecDeque<(Millis, Arrival)>,
    wake_at: Millis,
    busy_until: Millis,
}

impl Node {
    pub fn new(name: &str, machine: Machine, is_tapped: bool) -> Node {
        let (name, taps) = (name.to_owned(), is_tapped.then(Taps::default));
        Node {
            name,
            machine,
            is_dead: false,
            paused_until: 0,
            effects: Vec::new(),
            taps,
            work: Work::default(),
            effort: None,
            inbox: VecDeque::new(),
            wake_at: 0,
            busy_until: 0,
        }
    }

    pub fn expect(&mut self, at: Millis, arrival: Arrival) {
        self.inbox.insert(self.inbox.partition_point(|other| other.0 <= at), (at, arrival));
    }

    /// Call once its machine has been made anew.
    pub fn revive(&mut self, at: Millis) {
        (self.is_dead, self.wake_at) = (false, at);
        self.inbox.clear();
    }

    pub fn traffic(&self) -> Traffic {
        match &self.machine {
            Machine::Depot(..) | Machine::OneOfRoots(..) => Traffic::default(),
            Machine::Hub(hub) => hub.traffic(),
            Machine::Root(root, ..) => root.traffic(),
        }
    }

    pub fn welcomes(&self) -> u64 {
        if let Machine::Hub(hub) = &self.machine { hub.session_counts().welcomes } else { 0 }
    }

    /// The hub that a depot reports to.
    pub fn hub(&self, at: Millis) -> Option<String> {
        if let Machine::Depot(depot, ..) = &self.machine { depot.status(now(at)).hub } else { None }
    }

    /// When it next has anything to do.
    pub fn due_at(&self) -> Millis {
        let read_at = if let Machine::Depot(_, _, at) = self.machine { at } else { Millis::MAX };
        let arrival = self.inbox.front().map_or(Millis::MAX, |first| first.0);
        let free_at = self.paused_until.max(self.busy_until);
        if self.is_dead { Millis::MAX } else { read_at.min(arrival).min(self.wake_at).max(free_at) }
    }

    pub fn run_until(&mut self, end: Millis) {
        while self.due_at() < end {
            let at = self.due_at();
            match self.next_arrival(at) {
                Some(Arrival::Accepted(conn, peer)) => self.step(at, Event::Accepted(conn, peer)),
                Some(Arrival::Counted(conn, total)) => {
                    if let Machine::OneOfRoots(number, room) = &self.machine {
                        room.lock().expect("no root has panicked").measured(*number, conn, total);
                    }
                }
                Some(Arrival::Connected(conn)) => self.step(at, Event::Connected(conn)),
                Some(Arrival::Closed(conn)) => self.step(at, Event::Closed(conn)),
                Some(Arrival::Received(conn, bytes)) => {
                    self.taps.iter_mut().for_each(|taps| taps.hear(&self.machine, conn, &bytes));
                    self.step(at, Event::Received(conn, &bytes));
                }
                None if self.wake_at <= at => self.step(at, Event::Tick),
                None => self.read_sensors(at),
            }
        }
    }

    /// As in the daemon, a hub that is behind hears the roots first.
    fn next_arrival(&mut self, at: Millis) -> Option<Arrival> {
        let is_from_root = |it: &(Millis, Arrival)| matches!(it.1, Arrival::Connected(conn) | Arrival::Received(conn, _) if conn % 2 == 1);
        let waiting = self.inbox.partition_point(|it| it.0 <= at);
        let first = self.effort.as_ref().and_then(|_| self.inbox.range(..waiting).position(is_from_root));
        self.inbox.remove(first.or((waiting > 0).then_some(0))?).map(|it| it.1)
    }

    /// For the root.
    pub fn administer(&mut self, at: Millis, change: Change) {
        let Machine::Root(root, state, tape) = &mut self.machine else { return };
        let command = Command::Admin { who: "lab".to_owned(), time: START + at, change };
        let effects = root.administer(now(at), state, command, |it| tape.iter_mut().for_each(|tape| tape.note(at, it)));
        self.carry_out(at, effects);
    }

    fn step(&mut self, at: Millis, event: Event) {
        let heard = if let Event::Received(_, bytes) = &event { bytes.len() } else { 0 };
        let sums_done = self.sums_done();
        let sign = if let Machine::Hub(hub) = &self.machine { hub.sign_of_life() } else { None };
        let effects = match &mut self.machine {
            Machine::Depot(depot, ..) => depot.step(now(at), event),
            Machine::Hub(hub) => hub.step(now(at), event),
            Machine::OneOfRoots(number, room) => room.lock().expect("no root has panicked").step(*number, at, event),
            Machine::Root(root, state, tape) => {
                root.step(now(at), state, event, |command| tape.iter_mut().for_each(|tape| tape.note(at, command)))
            }
        };
        let sent = effects.actions.iter().map(|it| if let Effect::Send(_, bytes) = it { bytes.len() } else { 0 });
        let bytes = (heard + sent.sum::<usize>()) as u64;
        self.work = self.work.plus(Work { bytes, most_in_a_step: bytes });
        let has_reported = self.sums_done() != sums_done;
        let mut done_at = at;
        if let (Machine::Hub(hub), Some(effort)) = (&mut self.machine, &mut self.effort) {
            done_at += effort.takes(at, bytes, if has_reported { hub.status().members } else { 0 });
            let times = (at + 2 * LONG_STEP.as_millis()..done_at).step_by(SIGN_OF_LIFE_EVERY.as_millis() as usize);
            let signs = Vec::from_iter(sign.iter().flat_map(|sign| {
                times.clone().take(sign.most as usize).map(|at| (at, Effect::Send(sign.conn, sign.bytes.clone())))
            }));
            hub.worked_for(std::time::Duration::from_millis((done_at - at) as u64), signs.len() as u64);
            self.effects.extend(signs);
            self.busy_until = done_at;
        }
        self.carry_out(done_at, effects);
    }

    fn sums_done(&self) -> u64 {
        if let Machine::Hub(hub) = &self.machine { hub.members_added_up() } else { 0 }
    }

    fn carry_out(&mut self, at: Millis, Effects { actions, wake_at }: Effects) {
        if let Some(taps) = &mut self.taps {
            actions.iter().for_each(|effect| taps.overhear(&self.machine, effect));
        }
        self.wake_at = wake_at.as_millis();
        self.effects.extend(actions.into_iter().map(|effect| (at, effect)));
    }

    fn read_sensors(&mut self, at: Millis) {
        let Machine::Depot(depot, feed, read_at) = &mut self.machine else { return };
        *read_at += 1000;
        feed(depot, at);
    }
}
