//! Stands between one real node and the network, and rewrites what that node says.

use std::collections::BTreeMap;
use std::sync::Arc;

use tiertrack_mutation::{Choices, mutate};
use tiertrack_protocol::message::{DepotToHub, HubToDepot, HubToRoot};
use tiertrack_protocol::wire::{Encoder, Message};
use tiertrack_protocol::{Conn, DepotConfig, Effect};

use crate::net::Arrival;
use crate::roster::Node;
use crate::tap::{Sent, Tracer};

/// What to do to each kind of message.
pub trait Lies {
    fn to_hub(&mut self, _: &mut DepotToHub) {}
    fn to_depot(&mut self, _: &mut HubToDepot) {}
    fn to_root(&mut self, _: &mut HubToRoot) {}

    /// One more message, to follow this honest one.
    fn after_to_hub(&mut self, _: &DepotToHub) -> Option<DepotToHub> {
        None
    }
    fn after_to_depot(&mut self, _: &HubToDepot) -> Option<HubToDepot> {
        None
    }
    fn after_to_root(&mut self, _: &HubToRoot) -> Option<HubToRoot> {
        None
    }
}

/// A link uses whichever one its direction needs.
type Encoders = (Encoder<DepotToHub>, Encoder<HubToDepot>, Encoder<HubToRoot>);

pub struct Forger {
    pub node: Node,
    /// `None` while it passes everything on as it is.
    pub lies: Option<Box<dyn Lies>>,
    /// How many messages it has changed.
    pub forged: u64,
    reader: Tracer,
    encoders: BTreeMap<Conn, Encoders>,
}

impl Forger {
    /// It must be in place before the node opens any link.
    pub fn new(node: Node) -> Forger {
        Forger { node, lies: None, forged: 0, reader: Tracer::default(), encoders: BTreeMap::new() }
    }

    pub fn hear(&mut self, arrival: &Arrival) {
        self.reader.hear(self.node, arrival);
    }

    pub fn rewrite(&mut self, effect: Effect) -> Effect {
        let sent = self.reader.read(self.node, &effect);
        let conn = match effect {
            Effect::Send(conn, _) => conn,
            Effect::Dial(conn, _) | Effect::Close(conn) => {
                self.encoders.remove(&conn);
                return effect;
            }
        };
        let mut encoders = self.encoders.remove(&conn).unwrap_or_default();
        let bytes = match sent {
            Sent::Depot(messages) => {
                self.forge(messages, &mut encoders.0, |lies, it| lies.to_hub(it), |lies, it| lies.after_to_hub(it))
            }
            Sent::HubDown(messages) => {
                self.forge(messages, &mut encoders.1, |lies, it| lies.to_depot(it), |lies, it| lies.after_to_depot(it))
            }
            Sent::HubUp(messages) => {
                self.forge(messages, &mut encoders.2, |lies, it| lies.to_root(it), |lies, it| lies.after_to_root(it))
            }
            Sent::Root(_) => unreachable!("roots are trusted"),
        };
        self.encoders.insert(conn, encoders);
        Effect::Send(conn, bytes)
    }

    fn forge<M: Message + PartialEq>(
        &mut self,
        messages: Vec<M>,
        encoder: &mut Encoder<M>,
        lie: impl Fn(&mut dyn Lies, &mut M),
        follow: impl Fn(&mut dyn Lies, &M) -> Option<M>,
    ) -> Vec<u8> {
        let forge = |honest: M| {
            let mut message = honest.clone();
            self.lies.iter_mut().for_each(|lies| lie(&mut **lies, &mut message));
            let extra = self.lies.as_mut().and_then(|lies| follow(&mut **lies, &honest));
            self.forged += u64::from(message != honest) + u64::from(extra.is_some());
            Vec::from_iter([message].into_iter().chain(extra).flat_map(|message| encoder.encode(&message)))
        };
        messages.into_iter().flat_map(forge).collect()
    }
}

/// Mutates one message in so many, on the way up and on the way down. Zero is none.
pub struct RandomLies {
    pub choices: Choices,
    pub up: usize,
    pub down: usize,
}

impl RandomLies {
    fn maybe<M: Message>(&mut self, odds: usize, message: &mut M) {
        if odds > 0
            && self.choices.below(odds) == 0
            && let Some(hostile) = mutate(message, &mut self.choices)
        {
            *message = hostile;
        }
    }
}

impl Lies for RandomLies {
    fn to_hub(&mut self, message: &mut DepotToHub) {
        self.maybe(self.up, message);
    }

    fn to_root(&mut self, message: &mut HubToRoot) {
        self.maybe(self.up, message);
    }

    fn to_depot(&mut self, message: &mut HubToDepot) {
        // These are rare, and are what a depot saves.
        self.maybe(
            if matches!(message, HubToDepot::Welcome(_) | HubToDepot::Amend(_)) { self.down.min(2) } else { self.down },
            message,
        );
        if let HubToDepot::Welcome(welcome) = message
            && let Some(config) = &mut welcome.config
        {
            *config = Arc::new(DepotConfig::new(config.layout.clone(), config.tokens.clone(), config.revoked.clone()));
            welcome.digest = config.digest;
        }
    }
}
