//! Hubs watch each other, because their links to one another cost neither ingress nor uplink.
//!
//! The root hears from a hub only once a beat, so it cannot call one silent in much under 3 s. A watcher sends a byte
//! several times a second, which the other hub echoes. When the echoes stop it tells the root, once. That is only a hint:
//! the root then probes the hub itself, and decides.
//!
//! An echo also carries what depots have [reported](tiertrack_protocol::Memory) since the last, so that one hub is not all that knows.
//! As far as there is room, so it does the last steps of their [trails](tiertrack_protocol::Trail).
//!
//! The same link carries the [copy](crate::copy) of the watched hub's depots' records. Each message, either way, is postcard in
//! a frame that has no zero in it but its last byte. The byte that is echoed is an empty frame.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::copy::{Ack, Push};
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::message::ProcessId;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::timing::{GIVE_UP, REDIAL_EVERY, WATCH_EVERY, WATCH_SILENCE, WIRED_LOSS};
use tiertrack_protocol::trail::{LastStep, keep_at_most};
use tiertrack_protocol::{Conn, Event, Memory, ReportedMark, Route, Trail, validate};

/// Links from watchers. A hub has two, and they may be redialling.
const MOST_WATCHERS: usize = 16;
/// An echo takes no more news once it is this long, so that it is not late.
const LONGEST_ECHO: usize = 8192;
/// Frames from a watched hub and from a watcher. The first holds the largest extract, at 100 bytes a record.
const LONGEST_PUSH: usize = 16 << 20;
const LONGEST_ACK: usize = 2048;
/// Of the watched hubs' depots. They take 8 MB at most.
const MOST_TRAILS: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) enum FromWatched {
    Reported { depot: String, process: ProcessId, marks: Vec<ReportedMark> },
    Step { depot: String, step: LastStep },
    Copy(Push),
}

impl FromWatched {
    pub fn frame(&self) -> Vec<u8> {
        frame(self)
    }
}

pub(crate) fn frame(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec_cobs(message).expect("what hubs say to each other can be serialised")
}

/// What the copy needs to know of the links between hubs.
pub(crate) enum Heard {
    WatcherCame(Conn),
    /// A link of either kind has ended.
    Gone(Conn),
    /// From the named hub.
    Push(Conn, String, Push),
    Ack(Conn, Ack),
}

/// The start of a frame.
#[derive(Default)]
struct Partial(Vec<u8>);

impl Partial {
    /// The messages that these bytes complete. A frame that is too long or makes no sense is passed over.
    fn read<T: DeserializeOwned>(&mut self, bytes: &[u8], longest: usize) -> Vec<T> {
        let mut messages = Vec::new();
        for part in bytes.split_inclusive(|&byte| byte == 0) {
            self.0.extend(&part[..part.len().min(longest - self.0.len())]);
            if part.ends_with(&[0]) {
                messages.extend(postcard::from_bytes_cobs(&mut std::mem::take(&mut self.0)).ok());
            }
        }
        messages
    }
}

struct Watcher {
    /// Of its certificate.
    serial: u64,
    untold: Untold,
    partial: Partial,
}

/// The hubs that this one of `count` should watch: the one before it, to whose depots it is the first fallback, and one far
/// from it in the list, in case neighbours fail together.
pub fn to_watch(hub: usize, count: usize) -> impl Iterator<Item = usize> {
    BTreeSet::from([count - 1, count / 2]).into_iter().filter(|&step| step > 0).map(move |step| (hub + step) % count)
}

struct Target {
    route: Route,
    conn: Option<Conn>,
    state: State,
    partial: Partial,
}

/// The depots that a watcher has yet to be told of.
#[derive(Default)]
struct Untold {
    /// Each with whether it knows of their earlier boots.
    marks: BTreeMap<String, bool>,
    steps: BTreeSet<String>,
}

impl Untold {
    fn all_of(memory: &Memory) -> Untold {
        let marks = memory.own.keys().map(|depot| (depot.clone(), false)).collect();
        Untold { marks, steps: BTreeSet::new() }
    }
}

#[derive(Clone, Copy)]
enum State {
    /// It is dialled at this time if it has no link, and a dial that has no echo by then is given up.
    Unheard {
        until: Mono,
    },
    Well {
        ask_at: Mono,
    },
    Asked {
        suspect_at: Mono,
    },
}

pub(super) struct Watch {
    targets: Vec<Target>,
    watchers: BTreeMap<Conn, Watcher>,
    heard: Vec<Heard>,
    /// What the watched hubs have passed on, by the depots' names.
    trails: BTreeMap<String, Trail>,
    due_at: Mono,
}

impl Watch {
    pub fn new(routes: Vec<Route>, clock: Mono) -> Watch {
        let target =
            |route| Target { route, conn: None, state: State::Unheard { until: clock }, partial: Partial::default() };
        let (watchers, heard, trails) = Default::default();
        Watch { targets: routes.into_iter().map(target).collect(), watchers, heard, trails, due_at: clock }
    }

    pub fn trail_of(&self, depot: &str) -> Option<&Trail> {
        self.trails.get(depot)
    }

    pub fn targets(&self) -> usize {
        self.targets.len()
    }

    pub fn has(&self, conn: Conn) -> bool {
        self.watchers.contains_key(&conn) || self.targets.iter().any(|target| target.conn == Some(conn))
    }

    pub fn take_heard(&mut self) -> Vec<Heard> {
        std::mem::take(&mut self.heard)
    }

    /// A watcher is sent every reading, so one whose key is revoked must go. Call in each step.
    pub fn shun(&mut self, revoked: &BTreeSet<u64>, out: &mut Outbox) {
        for (conn, _) in self.watchers.extract_if(.., |_, watcher| revoked.contains(&watcher.serial)) {
            out.close(conn);
            self.heard.retain(|heard| !matches!(heard, Heard::WatcherCame(came) if *came == conn));
            self.heard.push(Heard::Gone(conn));
        }
    }

    /// Call when a depot has reported.
    pub fn pass_on(&mut self, depot: &str) {
        for Watcher { untold, .. } in self.watchers.values_mut() {
            untold.marks.entry(depot.to_owned()).or_insert(true);
            untold.steps.insert(depot.to_owned());
        }
    }

    /// Returns whether the event was on a link between hubs.
    pub fn hear(&mut self, clock: Mono, event: &Event, memory: &mut Memory, out: &mut Outbox) -> bool {
        let conn = match *event {
            Event::Accepted(conn, ref peer) if peer.is_hub => {
                let (untold, partial) = (Untold::all_of(memory), Partial::default());
                self.watchers.insert(conn, Watcher { serial: peer.serial, untold, partial });
                self.heard.push(Heard::WatcherCame(conn));
                if self.watchers.len() > MOST_WATCHERS
                    && let Some((oldest, _)) = self.watchers.pop_first()
                {
                    out.close(oldest);
                    self.heard.push(Heard::Gone(oldest));
                }
                return true;
            }
            Event::Tick | Event::Accepted(..) => return false,
            Event::Reached(conn) | Event::Connected(conn) | Event::Received(conn, _) | Event::Closed(conn) => conn,
        };
        let is_ours = self.has(conn);
        match (self.targets.iter_mut().find(|target| target.conn == Some(conn)), event) {
            (Some(target), Event::Connected(_)) => {
                out.send(conn, vec![0]);
                target.partial = Partial::default();
                target.state = State::Unheard { until: clock + GIVE_UP };
            }
            (Some(target), Event::Received(_, bytes)) => {
                target.state = State::Well { ask_at: clock + WATCH_EVERY };
                let pushes = target.read(bytes, memory, &mut self.trails);
                self.heard.extend(pushes.into_iter().map(|push| Heard::Push(conn, target.route.name.clone(), push)));
            }
            // If the hub has died, the root has seen its own links close.
            (Some(target), Event::Closed(_)) => {
                (target.conn, target.state) = (None, State::Unheard { until: clock + REDIAL_EVERY / 2 });
            }
            (None, Event::Received(_, bytes)) => {
                if let Some(Watcher { untold, partial, .. }) = self.watchers.get_mut(&conn) {
                    self.heard.extend(partial.read(bytes, LONGEST_ACK).into_iter().map(|ack| Heard::Ack(conn, ack)));
                    out.send(conn, echo(untold, memory));
                }
            }
            (None, Event::Closed(_)) => drop(self.watchers.remove(&conn)),
            _ => {}
        }
        self.heard.extend((is_ours && matches!(event, Event::Closed(_))).then_some(Heard::Gone(conn)));
        is_ours
    }

    /// Returns the hubs that have just fallen silent, and when to call again.
    pub fn tend(&mut self, clock: Mono, out: &mut Outbox) -> (Vec<String>, Mono) {
        // If this hub was paused or starved, an echo may be waiting unread.
        let was_held_up = clock.saturating_since(self.due_at) > WIRED_LOSS;
        let mut suspects = Vec::new();
        for target in self.targets.iter_mut().filter(|target| clock >= target.due_at()) {
            target.state = match (target.state, target.conn) {
                (State::Well { .. }, Some(conn)) => {
                    out.send(conn, vec![0]);
                    State::Asked { suspect_at: clock + WATCH_SILENCE }
                }
                (State::Asked { .. }, _) if was_held_up => State::Asked { suspect_at: clock + WATCH_SILENCE },
                (State::Asked { .. }, _) => {
                    suspects.push(target.route.name.clone());
                    State::Unheard { until: clock + GIVE_UP }
                }
                _ => {
                    if let Some(old) = target.conn.replace(out.dial(&target.route)) {
                        out.close(old);
                        self.heard.push(Heard::Gone(old));
                    }
                    State::Unheard { until: clock + GIVE_UP }
                }
            };
        }
        self.due_at = self.targets.iter().map(Target::due_at).min().unwrap_or(Mono::NEVER);
        (suspects, self.due_at)
    }
}

fn echo(untold: &mut Untold, memory: &Memory) -> Vec<u8> {
    let mut bytes = vec![0];
    while bytes.len() < LONGEST_ECHO
        && let Some((depot, knows_earlier)) = untold.marks.pop_first()
    {
        let (process, reported) = &memory.own[&depot];
        // A cursor has two marks at most.
        let marks = reported.0[if knows_earlier { reported.0.len().saturating_sub(2) } else { 0 }..].to_vec();
        bytes.extend(FromWatched::Reported { depot, process: *process, marks }.frame());
    }
    while bytes.len() < LONGEST_ECHO
        && let Some(depot) = untold.steps.pop_first()
    {
        let news = memory.trails.get(&depot).and_then(Trail::last_step).map(|step| FromWatched::Step { depot, step });
        let frame = news.map(|news| news.frame());
        bytes.extend(frame.filter(|frame| frame.len() <= LONGEST_ECHO).unwrap_or_default());
    }
    bytes
}

impl Target {
    /// Returns what is for the copy.
    fn read(&mut self, bytes: &[u8], memory: &mut Memory, trails: &mut BTreeMap<String, Trail>) -> Vec<Push> {
        let mut pushes = Vec::new();
        for message in self.partial.read(bytes, LONGEST_PUSH) {
            match message {
                FromWatched::Reported { depot, process, marks } if validate::is_fit_to_pass_on(&depot, &marks) => {
                    memory.hear(&self.route.name, depot, process, marks);
                }
                FromWatched::Step { depot, step } if validate::is_fit_to_pass_on(&depot, &[]) => {
                    trails.entry(depot).or_default().follow(step);
                    keep_at_most(trails, MOST_TRAILS);
                }
                FromWatched::Copy(push) => pushes.push(push),
                _ => {}
            }
        }
        pushes
    }

    fn due_at(&self) -> Mono {
        let (State::Unheard { until: at } | State::Well { ask_at: at } | State::Asked { suspect_at: at }) = self.state;
        at
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Mark, Time};

    use super::*;
    use tiertrack_protocol::Cursor;

    /// What a watcher would tell each of so many depots, if the echoes reach it in such pieces and after such rubbish.
    fn heard(depots: usize, time: Time, piece: usize, rubbish: &[u8]) -> Vec<usize> {
        let (mut own, mut watchers) = (Memory::default(), Memory::default());
        let names = Vec::from_iter((0..depots).map(|no| format!("d{no}")));
        for (name, boot) in names.iter().flat_map(|name| [0, 1, u64::MAX].map(|boot| (name, boot))) {
            own.note(name, 1, Cursor { time, mark: Some(Mark { count: 9, boot }), ..Cursor::START }, 0);
        }
        let mut watch = Watch::new(vec![Route { name: "h".into(), address: String::new() }], Mono::ZERO);
        let mut untold = Untold::all_of(&own);
        let mut read = |bytes: &[u8]| drop(watch.targets[0].read(bytes, &mut watchers, &mut watch.trails));
        read(rubbish);
        while !untold.marks.is_empty() {
            echo(&mut untold, &own).chunks(piece).for_each(&mut read);
        }
        names.iter().map(|name| watchers.for_process(name, 2).map_or(0, |it| it.0.len())).collect()
    }

    #[test]
    fn a_watcher_learns_every_mark_however_the_echoes_arrive() {
        for (piece, rubbish) in [(1, &[][..]), (1400, &[0, 0, 7, 0, 1, 1]), (usize::MAX, &[255; 3 * LONGEST_ECHO])] {
            assert_eq!(heard(500, 1000, piece, rubbish), [3; 500]);
        }
    }

    /// A depot would hang up on the watcher for it.
    #[test]
    fn a_watcher_keeps_no_mark_that_is_at_no_time() {
        assert_eq!([-2, Time::MAX].map(|time| heard(1, time, 1400, &[])), [[0], [0]]);
    }
}
