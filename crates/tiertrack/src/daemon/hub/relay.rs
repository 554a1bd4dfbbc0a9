//! Passes depots' joins and renewals to the protocol's [`Hub`], and the root's replies back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use tiertrack_hub::Hub;
use tiertrack_protocol::enrolment::{NodeFacts, Reply, Request, RequestId};
use tokio::sync::oneshot;

use crate::enrolment::{self, Ask, Desk, Visit, renewal};
use crate::link::protocols::RELEASE;
use crate::link::{Dialer, Remote};
use crate::pki::{Peer, Role};

pub(super) struct Relay {
    name: String,
    /// Where depots can dial this hub, if it knows.
    address: Option<String>,
    /// What the root is to know of this hub.
    facts: Option<NodeFacts>,
    askers: BTreeMap<RequestId, oneshot::Sender<Reply>>,
    last_id: RequestId,
}

impl Relay {
    pub fn new(name: String, address: Option<String>) -> Self {
        Self { name, address, facts: None, askers: BTreeMap::new(), last_id: 0 }
    }

    pub fn receive(&mut self, hub: &mut Hub, visit: Visit) {
        match visit {
            Visit::Seen(peer, _) if hub.revoked().contains(&peer.serial) => {}
            Visit::Seen(peer, release) if peer.role == Role::Depot => {
                hub.note_facts(&peer.name, enrolment::facts(&peer, release, None));
            }
            Visit::Seen(peer, release) if peer.name == self.name => {
                let facts =
                    NodeFacts { disk: hub.disk_fault(), ..enrolment::facts(&peer, release, self.address.clone()) };
                hub.note_facts(&peer.name, self.facts.insert(facts).clone());
            }
            Visit::Seen(..) => {}
            Visit::Request(request, asker) => {
                self.askers.retain(|_, asker| !asker.is_closed());
                self.last_id = self.last_id.wrapping_add(1);
                let holder = match &request {
                    Request::Renew(certificate) => Peer::from_certificate(&certificate[..].into()),
                    Request::Join(_) | Request::Vouch { .. } => None,
                };
                let serial = match request {
                    Request::Vouch { asker, .. } => Some(asker),
                    _ => holder.as_ref().map(|it| it.serial),
                };
                let is_own = holder.as_ref().is_some_and(|it| it.role == Role::Hub && it.name == self.name);
                let reply = match serial {
                    Some(it) if hub.revoked().contains(&it) => Reply::Refused("it has been revoked".into()),
                    _ if hub.status().root.is_none() => Reply::Unavailable("the hub has no root".into()),
                    Some(it) if !is_own && !hub.admits_renewal(it) => {
                        Reply::Unavailable("this certificate has asked too often".into())
                    }
                    _ if hub.relay(self.last_id, request, is_own) => {
                        return drop(self.askers.insert(self.last_id, asker));
                    }
                    _ => Reply::Unavailable("the hub has too many requests".into()),
                };
                asker.send(reply).ok();
            }
        }
    }

    pub fn deliver(&mut self, hub: &mut Hub) {
        if let Some(facts) = self.facts.as_mut().filter(|facts| facts.disk != hub.disk_fault()) {
            facts.disk = hub.disk_fault();
            hub.note_facts(&self.name, facts.clone());
        }
        for (id, reply) in hub.take_replies() {
            self.askers.remove(&id).map(|asker| asker.send(reply));
        }
    }
}

/// A hub's own renewals go over its link like its depots'. If it has expired and so has no link, it asks a root directly.
pub(super) async fn renew_own(dialer: Dialer, desk: Desk, roots: Vec<Remote>) {
    let (identity, turn) = (&dialer.identity, AtomicUsize::new(0));
    let ask = async |ask: Ask, has_expired: bool| {
        if let Ask::Present = ask {
            desk.seen(identity.holder(), RELEASE.into());
            return None;
        }
        match desk.request(Request::Renew(identity.certificate())).await {
            Reply::Unavailable(_) if has_expired => {
                let root = &roots[turn.fetch_add(1, Ordering::Relaxed) % roots.len()];
                enrolment::ask(&dialer, Role::Root, root, &ask).await
            }
            reply => Some(reply),
        }
    };
    desk.seen(identity.holder(), RELEASE.into());
    renewal::keep_current(identity.clone(), true, ask).await;
}
