//! Hubs watch each other, because their links to one another cost neither ingress nor uplink.
//!
//! The root hears from a hub only once a beat, so it cannot call one silent in much under 3 s. A watcher sends a byte
//! several times a second, which the other hub echoes. When the echoes stop it tells the root, once. That is only a hint:
//! the root then probes the hub itself, and decides.
//!
//! The same link carries the [copy](crate::copy) of the watched hub's depots' records, if its operator has named the watcher.
//! Each message, either way, is postcard in a frame that has no zero in it but its last byte. The byte that is echoed is an empty frame.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::copy::{Ack, Push};
use crate::fetch::Between;
use tiertrack_protocol::io::Outbox;
use tiertrack_protocol::time::{Duration, Mono};
use tiertrack_protocol::timing::{GIVE_UP, REDIAL_EVERY, WATCH_EVERY, WATCH_SILENCE, WIRED_LOSS};
use tiertrack_protocol::{Conn, Event, Route};

/// Links from watchers. A hub has two, and they may be redialling.
const MOST_WATCHERS: usize = 16;
/// It holds the largest extract, at 100 bytes a record, or the largest totals.
const LONGEST_FRAME: usize = tiertrack_records::fetch::Totals::MOST_BYTES + 1024;
/// How often a hub that is not listening is dialled. Its reports wait only for watchers that have a link, so they must come before its depots do.
const KNOCK_EVERY: Duration = Duration::from_millis(100);

/// A watched hub's `T` is a [`Push`], and a watcher's an [`Ack`].
#[derive(Serialize, Deserialize)]
enum Message<T> {
    Copy(T),
    Fetch(Between),
}

impl<T: Serialize> Message<T> {
    fn frame(&self) -> Vec<u8> {
        postcard::to_stdvec_cobs(self).expect("what hubs say to each other can be serialised")
    }
}

impl Push {
    pub fn frame(self) -> Vec<u8> {
        Message::Copy(self).frame()
    }
}

impl Ack {
    pub fn frame(self) -> Vec<u8> {
        Message::Copy(self).frame()
    }
}

impl Between {
    pub fn frame(self) -> Vec<u8> {
        Message::<()>::Fetch(self).frame()
    }
}

/// What the copy needs to know of the links between hubs.
pub(crate) enum Heard {
    WatcherCame(Conn),
    /// This hub has reached the named one.
    Watching(Conn, String),
    /// A link of either kind has ended.
    Gone(Conn),
    /// From the named hub.
    Push(Conn, String, Push),
    Ack(Conn, Ack),
    Fetch(Conn, Between),
}

/// The start of a frame.
#[derive(Default)]
struct Partial(Vec<u8>);

impl Partial {
    /// The messages that these bytes complete. A frame that is too long or makes no sense is passed over.
    fn read<T: DeserializeOwned>(&mut self, conn: Conn, bytes: &[u8], of_copy: impl Fn(T) -> Heard) -> Vec<Heard> {
        let mut heard = Vec::new();
        for part in bytes.split_inclusive(|&byte| byte == 0) {
            self.0.extend(&part[..part.len().min(LONGEST_FRAME - self.0.len())]);
            if part.ends_with(&[0]) {
                match postcard::from_bytes_cobs(&mut std::mem::take(&mut self.0)) {
                    Ok(Message::Copy(message)) => heard.push(of_copy(message)),
                    Ok(Message::Fetch(message)) => heard.push(Heard::Fetch(conn, message)),
                    Err(_) => {}
                }
            }
        }
        heard
    }
}

#[cfg(test)]
pub(crate) fn read_push(frame: &[u8]) -> Push {
    match postcard::from_bytes_cobs(&mut frame.to_vec()) {
        Ok(Message::Copy(push)) => push,
        _ => panic!("it is no push"),
    }
}

struct Watcher {
    /// Of its certificate.
    serial: u64,
    heard_at: Mono,
    partial: Partial,
}

struct Target {
    route: Route,
    conn: Option<Conn>,
    state: State,
    /// Something has answered this dial, and has yet to echo. If it closes the link now, it is turning this hub away.
    is_on_trial: bool,
    partial: Partial,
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
    /// The hubs that may read what this one keeps.
    trusted: BTreeSet<String>,
    watchers: BTreeMap<Conn, Watcher>,
    heard: Vec<Heard>,
    due_at: Mono,
}

impl Watch {
    pub fn new(routes: Vec<Route>, clock: Mono) -> Watch {
        let target = |route| Target {
            route,
            conn: None,
            state: State::Unheard { until: clock },
            is_on_trial: false,
            partial: Partial::default(),
        };
        let (watchers, heard) = Default::default();
        let trusted = routes.iter().map(|route| route.name.clone()).collect();
        Watch { trusted, targets: routes.into_iter().map(target).collect(), watchers, heard, due_at: clock }
    }

    pub fn trust(&mut self, names: impl IntoIterator<Item = String>) {
        self.trusted.extend(names);
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.targets.iter().map(|target| &*target.route.name)
    }

    pub fn targets(&self) -> usize {
        self.targets.len()
    }

    pub fn has(&self, conn: Conn) -> bool {
        self.watchers.contains_key(&conn) || self.targets.iter().any(|target| target.conn == Some(conn))
    }

    /// When a watcher will be out of reach, unless it is heard again. It would give this hub as long.
    pub fn silent_at(&self, conn: Conn) -> Mono {
        self.watchers.get(&conn).map_or(Mono::LONG_AGO, |watcher| watcher.heard_at + WATCH_EVERY + WATCH_SILENCE)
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

    /// Returns whether the event was on a link between hubs.
    pub fn hear(&mut self, clock: Mono, event: &Event, out: &mut Outbox) -> bool {
        let conn = match *event {
            Event::Accepted(conn, ref peer) if peer.is_hub => {
                self.watchers
                    .insert(conn, Watcher { serial: peer.serial, heard_at: clock, partial: Partial::default() });
                if self.trusted.contains(&peer.name) {
                    self.heard.push(Heard::WatcherCame(conn));
                } else {
                    tracing::warn!(hub = peer.name, "this watcher gets no copy, since no --watcher names it");
                }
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
            (Some(target), Event::Reached(_)) => target.is_on_trial = true,
            (Some(target), Event::Connected(_)) => {
                target.is_on_trial = true;
                out.send(conn, vec![0]);
                target.partial = Partial::default();
                self.heard.push(Heard::Watching(conn, target.route.name.clone()));
                target.state = State::Unheard { until: clock + GIVE_UP };
            }
            (Some(target), Event::Received(_, bytes)) => {
                // It asks even while it is being sent records, since that is how the other hub knows that it is in reach.
                let ask_at = if let State::Well { ask_at } = target.state { ask_at } else { clock + WATCH_EVERY };
                (target.state, target.is_on_trial) = (State::Well { ask_at }, false);
                self.heard.extend(
                    target.partial.read(conn, bytes, |push| Heard::Push(conn, target.route.name.clone(), push)),
                );
            }
            // If the hub has died, the root has seen its own links close.
            (Some(target), Event::Closed(_)) => {
                let pause = if std::mem::take(&mut target.is_on_trial) { REDIAL_EVERY / 2 } else { KNOCK_EVERY };
                (target.conn, target.state) = (None, State::Unheard { until: clock + pause });
            }
            (None, Event::Received(_, bytes)) => {
                if let Some(Watcher { partial, heard_at, .. }) = self.watchers.get_mut(&conn) {
                    *heard_at = clock;
                    self.heard.extend(partial.read(conn, bytes, |ack| Heard::Ack(conn, ack)));
                    out.send(conn, vec![0]);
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

impl Target {
    fn due_at(&self) -> Mono {
        let (State::Unheard { until: at } | State::Well { ask_at: at } | State::Asked { suspect_at: at }) = self.state;
        at
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_protocol::{Effect, Now, Peer};
    use tiertrack_query::Mark;
    use tiertrack_records::fetch::Ask;
    use tiertrack_store::{Health, Reply};

    use super::*;
    use crate::copy::Want;
    use crate::{Config, Hub};

    /// How many bytes a hub with this name is sent when it asks for a depot's records, and how often the store is read for it.
    fn given_to(name: &str) -> (usize, usize) {
        let (now, route) = (Now::from_millis(0, 0), |name: &str| Route { name: name.into(), address: String::new() });
        let config = Config { roots: vec![route("r1")], watched: vec![route("watched")], run: 1, has_archive: false };
        let mut hub = Hub::new(config, now).with_watchers(["named".to_owned()]).with_store("own");
        let (end, depot) = (Mark { count: 1, boot: 1 }, || "d1".to_owned());
        let tips = (hub.store_requests()[0].0, Reply::Tips(vec![(depot(), end, 1)]));
        drop(hub.store_replied(now, vec![tips], &Health::default()));

        let ask = Between::Ask { id: 1, depot: depot(), ask: Ask::Ends { archived_after: None } };
        let asks = [Ack::Want(Want { depot: depot(), end, after: -1, to: 1 }).frame(), ask.frame()].concat();
        let events =
            [Event::Accepted(2, Peer { name: name.into(), serial: 1, is_hub: true }), Event::Received(2, &asks)];
        let actions = events.into_iter().flat_map(|event| hub.step(now, event).actions);
        let sent = actions.map(|action| if let Effect::Send(2, bytes) = action { bytes.len() } else { 0 }).sum();
        (sent, hub.store_requests().len())
    }

    #[test]
    fn a_hub_that_is_not_meant_to_watch_gets_an_echo_and_no_records() {
        assert_eq!(given_to("thief"), (1, 0));
        assert!(matches!(["named", "watched"].map(given_to), [(2.., 2), (2.., 2)]));
    }
}
