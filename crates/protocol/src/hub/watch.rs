//! Hubs watch each other, because their links to one another cost neither ingress nor uplink.
//!
//! The root hears from a hub only once a beat, so it cannot call one silent in much under 3 s. A watcher sends a byte
//! several times a second, which the other hub echoes. When the echoes stop it tells the root, once. That is only a hint:
//! the root then probes the hub itself, and decides.

use std::collections::BTreeSet;

use crate::io::Outbox;
use crate::time::Mono;
use crate::timing::{GIVE_UP, REDIAL_EVERY, WATCH_EVERY, WATCH_SILENCE, WIRED_LOSS};
use crate::{Conn, Event, Route};

/// Links from watchers. A hub has two, and they may be redialling.
const MOST_WATCHERS: usize = 16;

/// The hubs that this one of `count` should watch: the one before it, to whose depots it is the first fallback, and one far
/// from it in the list, in case neighbours fail together.
pub fn to_watch(hub: usize, count: usize) -> impl Iterator<Item = usize> {
    BTreeSet::from([count - 1, count / 2]).into_iter().filter(|&step| step > 0).map(move |step| (hub + step) % count)
}

struct Target {
    route: Route,
    conn: Option<Conn>,
    state: State,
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
    watchers: BTreeSet<Conn>,
    due_at: Mono,
}

impl Watch {
    pub fn new(routes: Vec<Route>, clock: Mono) -> Watch {
        let target = |route| Target { route, conn: None, state: State::Unheard { until: clock } };
        Watch { targets: routes.into_iter().map(target).collect(), watchers: BTreeSet::new(), due_at: clock }
    }

    pub fn targets(&self) -> usize {
        self.targets.len()
    }

    pub fn has(&self, conn: Conn) -> bool {
        self.watchers.contains(&conn) || self.targets.iter().any(|target| target.conn == Some(conn))
    }

    /// Returns whether the event was on a link between hubs.
    pub fn hear(&mut self, clock: Mono, event: &Event, out: &mut Outbox) -> bool {
        let conn = match *event {
            Event::Accepted(conn, ref peer) if peer.is_hub => {
                self.watchers.insert(conn);
                if self.watchers.len() > MOST_WATCHERS {
                    self.watchers.pop_first().into_iter().for_each(|oldest| out.close(oldest));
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
                target.state = State::Unheard { until: clock + GIVE_UP };
            }
            (Some(target), Event::Received(..)) => target.state = State::Well { ask_at: clock + WATCH_EVERY },
            // If the hub has died, the root has seen its own links close.
            (Some(target), Event::Closed(_)) => {
                (target.conn, target.state) = (None, State::Unheard { until: clock + REDIAL_EVERY / 2 });
            }
            (None, Event::Received(..)) if is_ours => out.send(conn, vec![0]),
            (None, Event::Closed(_)) => drop(self.watchers.remove(&conn)),
            _ => {}
        }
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
                    target.conn.replace(out.dial(&target.route)).into_iter().for_each(|old| out.close(old));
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
