//! Reads what nodes send, to learn when a depot really reported, and for traces.

use std::collections::BTreeMap;
use std::fmt::Debug;

use tiertrack_protocol::message::{DepotToHub, HubToDepot, HubToRoot, RootToHub};
use tiertrack_protocol::wire::{Decoder, Message};
use tiertrack_protocol::{Conn, Effect};

use super::net::Arrival;
use super::roster::Node;

/// The decoders for one kind of stream, by sender.
pub struct Tap<M: Message>(BTreeMap<(Node, Conn), Decoder<M>>);

impl<M: Message> Default for Tap<M> {
    fn default() -> Self {
        Tap(BTreeMap::new())
    }
}

impl<M: Message> Tap<M>
where
    Decoder<M>: Default,
{
    pub fn read(&mut self, node: Node, effect: &Effect) -> Vec<M> {
        match effect {
            // What hubs that watch each other send begins with a zero, and has no version.
            Effect::Send(conn, bytes) if bytes.first() == Some(&0) && !self.0.contains_key(&(node, *conn)) => {
                Vec::new()
            }
            Effect::Send(conn, bytes) => {
                let messages =
                    self.0.entry((node, *conn)).or_default().decode(bytes).expect("what is sent can be read");
                messages.into_iter().map(|(message, _)| message).collect()
            }
            // A restarted node counts its connections afresh.
            Effect::Dial(conn, _) | Effect::Close(conn) => {
                self.0.remove(&(node, *conn));
                Vec::new()
            }
        }
    }
}

/// The messages in one effect.
pub enum Sent {
    Depot(Vec<DepotToHub>),
    HubDown(Vec<HubToDepot>),
    HubUp(Vec<HubToRoot>),
    Root(Vec<RootToHub>),
}

/// Taps on every kind of stream.
#[derive(Default)]
pub struct Tracer {
    depots: Tap<DepotToHub>,
    hubs_down: Tap<HubToDepot>,
    hubs_up: Tap<HubToRoot>,
    roots: Tap<RootToHub>,
    /// The same stream as it reaches a hub, whose reports are coded against the syncs in it.
    arrivals: Tap<RootToHub>,
    #[cfg(test)]
    pub recorder: super::conversations::Recorder,
}

impl Tracer {
    pub fn hear(&mut self, node: Node, arrival: &Arrival) {
        let (Node::Hub(_), Arrival::Received(conn, bytes)) = (node, arrival) else { return };
        let Some(reports) = self.hubs_up.0.get_mut(&(node, *conn)) else { return };
        for message in self.arrivals.read(node, &Effect::Send(*conn, bytes.clone())) {
            if let RootToHub::Sync(sync) = message {
                reports.note(&sync);
                #[cfg(test)]
                self.recorder.heard(node, *conn, &sync);
            }
        }
    }

    pub fn read(&mut self, node: Node, effect: &Effect) -> Sent {
        let (Effect::Dial(conn, _) | Effect::Send(conn, _) | Effect::Close(conn)) = *effect;
        if !matches!(effect, Effect::Send(..)) {
            self.arrivals.read(node, effect);
        }
        match node {
            Node::Depot(_) | Node::Copy(_) => Sent::Depot(self.depots.read(node, effect)),
            Node::Hub(_) if conn % 2 == 0 => Sent::HubDown(self.hubs_down.read(node, effect)),
            Node::Hub(_) => Sent::HubUp(self.hubs_up.read(node, effect)),
            Node::Root(_) => Sent::Root(self.roots.read(node, effect)),
        }
    }

    pub fn describe(&mut self, node: Node, effect: &Effect) -> Vec<String> {
        fn lines(conn: Conn, messages: Vec<impl Debug>) -> Vec<String> {
            messages.iter().map(|message| format!("#{conn} sends {message:?}")).collect()
        }
        let (Effect::Dial(conn, _) | Effect::Send(conn, _) | Effect::Close(conn)) = *effect;
        let sent = self.read(node, effect);
        #[cfg(test)]
        match effect {
            Effect::Send(..) => self.recorder.sent(node, conn, &sent),
            _ => self.recorder.close(node, conn),
        }
        let sent = match sent {
            Sent::Depot(messages) => lines(conn, messages),
            Sent::HubDown(messages) => lines(conn, messages),
            Sent::HubUp(messages) => lines(conn, messages),
            Sent::Root(messages) => lines(conn, messages),
        };
        match effect {
            Effect::Dial(_, route) => vec![format!("#{conn} dials {}", route.name)],
            Effect::Close(_) => vec![format!("#{conn} closes")],
            Effect::Send(..) => sent,
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::plan::Plan;
    use crate::trial;

    #[test]
    fn a_trace_can_read_all_that_is_sent() {
        assert!((1..=8).all(|seed| trial::run(&Plan::random(seed), true).is_ok()));
    }
}
