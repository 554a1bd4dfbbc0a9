//! A root's part in joins and renewals: it decides, and signs with the issuer.
//!
//! Any root does this, after a read barrier, so none renews a certificate whose revocation has been confirmed. A renewal
//! changes nothing in the state. A join uses up its invitation there before anything is signed.
//!
//! Only another root whose certificate has ended is renewed with no barrier, since the majority may need it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tiertrack_protocol::Route;
use tiertrack_protocol::enrolment::{Issued, Join, PublicKey, Reply, Request, RequestId};
use tiertrack_query::{DepotId, HubId, Time};
use tiertrack_root::{Command, RegistryChange, State};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::Root;
use super::handle::blocking;
use crate::enrolment::{self, Ask, Visit, is_signed, renewal, serial_for, vouching};
use crate::http::ApiError;
use crate::link::protocols::RELEASE;
use crate::link::{Dialer, Remote};
use crate::pki::{Identity, Peer, Role, public_key};

/// Hubs and roots whose certificates have ended, being served at once.
const MOST_VISITORS: usize = 64;
/// As many as `deploy` gives a depot.
const MOST_HUBS: usize = 48;
/// A certificate raises an alarm with a sixth of its life left, which is long after it was due, or with this much.
const LONGEST_WARNING: Duration = Duration::from_secs(30 * 86_400);

/// What a root needs in order to sign.
pub(super) struct Registrar {
    pub identity: Identity,
    /// Its `--archive`.
    pub archive: Option<String>,
    /// The names of the other roots.
    pub peers: Vec<String>,
    /// How long the certificates that it signs last.
    pub life: Duration,
}

impl Registrar {
    /// How long before a certificate's end an alarm is raised.
    pub fn warning(&self) -> Duration {
        (self.life / 6).min(LONGEST_WARNING)
    }

    fn sign(&self, node: &Peer, key: PublicKey, time: Time, least_life: Duration) -> Result<Issued, ApiError> {
        // A root whose clock is behind must not shorten a certificate.
        let expires = node.expires.max(time / 1000 + self.life.max(least_life).as_secs() as i64);
        let chain = self.identity.issuer().and_then(|issuer| issuer.sign(&Peer { expires, ..node.clone() }, key));
        Ok(Issued { chain: chain.map_err(cannot_sign)?, time, authorities: String::new(), hubs: Vec::new() })
    }

    /// The authorities in PEM, if this root is able to sign for them.
    pub fn authorities(&self) -> Result<String, ApiError> {
        self.identity.issuer().and_then(|_| self.identity.authorities()).map_err(cannot_sign)
    }
}

fn least_life(state: &State) -> Duration {
    let catalog = state.catalog();
    let depots = catalog.depots.iter().filter(|depot| depot.retired_at.is_none()).count();
    tiertrack_hub::least_certificate_life(depots, catalog.hubs.iter().filter(|hub| !hub.retired).count())
}

fn cannot_sign(error: crate::pki::Error) -> ApiError {
    ApiError::unavailable(format!("this root has no issuer ({error}); give it one with `tiertrack cert renew`"))
}

/// The hubs that a depot may dial and whose addresses are known: its home, and then its fallbacks.
pub(super) fn hubs_for(state: &State, depot: DepotId) -> Result<Vec<Route>, ApiError> {
    let (hubs, home) = (&state.catalog().hubs, state.catalog().depots[depot as usize].home as usize);
    let route = |id: usize| {
        let hub = Some(&hubs[id]).filter(|hub| !hub.retired)?;
        let address = hub.address.clone().or_else(|| state.hub_facts(id as HubId)?.address.clone())?;
        Some(Route { name: hub.name.clone(), address })
    };
    route(home).ok_or_else(|| {
        let name = &hubs[home].name;
        ApiError::unavailable(format!("the address of {name} is not known yet; start it, or give one in hubs.csv"))
    })?;
    let depots = &state.catalog().depots;
    let siblings = depots.iter().filter(|it| it.home as usize == home && it.retired_at.is_none()).count();
    let order = tiertrack_hub::hubs_in_order(&depots[depot as usize].name, home, siblings, hubs.len());
    Ok(order.filter_map(route).take(MOST_HUBS).collect())
}

impl Root {
    /// Answers a batch that a hub has relayed.
    pub(super) async fn enrol_all(self, requests: Vec<(RequestId, Request)>) -> Vec<(RequestId, Reply)> {
        join_all(requests.into_iter().map(async |(id, request)| (id, self.enrol(request).await))).await
    }

    async fn enrol(&self, request: Request) -> Reply {
        let issued = async {
            match (self.be_sure().await, &request) {
                (Err(unsure), Request::Renew(certificate)) => {
                    return self.let_a_root_back(certificate).await.unwrap_or(Err(unsure));
                }
                (sure, _) => sure?,
            };
            match request {
                Request::Join(join) => self.join(join).await,
                Request::Renew(certificate) => self.renew(certificate).await,
                Request::Vouch { serial, nonce, .. } => self.vouch(serial, nonce).await,
            }
        };
        match issued.await {
            Ok(issued) => Reply::Issued(Box::new(issued)),
            Err(error) if error.status.is_client_error() => Reply::Refused(error.message),
            Err(error) => Reply::Unavailable(error.message),
        }
    }

    async fn join(&self, join: Join) -> Result<Issued, ApiError> {
        let (registrar, time, serial) = (self.registrar.clone(), self.time(), serial_for(&join));
        let authorities = registrar.authorities()?;
        if !is_signed(&join, &authorities) {
            return Err(ApiError::forbidden("the invitation is for another network, or the request was altered"));
        }
        if self.glance(|state| state.is_resuming() || state.doubts_its_disk()).await {
            return Err(ApiError::unavailable("the roots have yet to learn whether that invitation has been used"));
        }
        let Join { depot, key, invitation, .. } = join;
        let name = depot.clone();
        let hubs = self.read(move |state| {
            hubs_for(state, state.check_invitation(time, &name, invitation, serial).map_err(ApiError::forbidden)?)
        });
        let hubs = hubs.await?;
        let redeem = RegistryChange::Redeem { time, depot: depot.clone(), key: invitation, serial };
        self.commit(Command::Registry(redeem)).await?;
        self.save_history().await;
        let node = Peer { name: depot, role: Role::Depot, serial, expires: 0 };
        let least_life = self.glance(least_life).await;
        Ok(Issued { authorities, hubs, ..blocking(move || registrar.sign(&node, key, time, least_life)).await? })
    }

    async fn renew(&self, certificate: Vec<u8>) -> Result<Issued, ApiError> {
        let (registrar, time, certificate) = (self.registrar.clone(), self.time(), certificate.into());
        let known = registrar.identity.recognise(std::slice::from_ref(&certificate)).ok().zip(public_key(&certificate));
        let (node, key) = known.ok_or_else(|| ApiError::forbidden("this network did not issue that certificate"))?;
        let is_root = self.group.status().members.iter().any(|member| member.name == node.name);
        let Peer { name, role, serial, .. } = node.clone();
        let (is_revoked, is_member) = self
            .read(move |state| {
                let is_member = match role {
                    Role::Depot => state.working_depot(&name).is_some(),
                    Role::Hub => state.catalog().hubs.iter().any(|hub| hub.name == name && !hub.retired),
                    Role::Root => is_root,
                };
                (state.is_revoked(serial), is_member)
            })
            .await;
        let least_life = self.glance(least_life).await;
        match (is_revoked, is_member) {
            (true, _) => Err(ApiError::forbidden("it has been revoked")),
            (_, false) => Err(ApiError::forbidden(format!("{role} {} is not in the fleet", node.name))),
            _ => blocking(move || registrar.sign(&node, key, time, least_life)).await,
        }
    }

    /// `None` unless it is another root's, has ended by this root's clock, and is not known here to be revoked. Should it be so after all,
    /// it gains only what it had before its end: its serial stays, and is shut out wherever that is known.
    async fn let_a_root_back(&self, certificate: &[u8]) -> Option<Result<Issued, ApiError>> {
        let (registrar, time, certificate) = (self.registrar.clone(), self.time(), certificate.to_vec().into());
        let node = registrar.identity.recognise(std::slice::from_ref(&certificate)).ok()?;
        let (key, serial, ended_at) = (public_key(&certificate)?, node.serial, node.expires * 1000);
        let is_shut_out = node.role == Role::Root && registrar.peers.contains(&node.name) && ended_at <= time;
        if !is_shut_out
            || self.glance(move |state| state.is_revoked(serial)).await
            || self.history.read().await.ok()?.revocations().certificates.contains(&serial)
        {
            return None;
        }
        // Its holder takes the time for one that has certainly come, and no majority vouches for this root's.
        Some(
            blocking(move || registrar.sign(&node, key, time, Duration::ZERO))
                .await
                .map(|it| Issued { time: ended_at, ..it }),
        )
    }

    /// Says that a certificate is not revoked. See [`vouching`].
    async fn vouch(&self, serial: u64, nonce: u128) -> Result<Issued, ApiError> {
        self.history.be_shown().await?;
        if self.read(move |state| state.is_revoked(serial)).await {
            return Err(ApiError::forbidden("it has been revoked"));
        }
        let (registrar, time) = (self.registrar.clone(), self.time());
        let word = Peer { name: vouching::name_for(serial, nonce), role: Role::Depot, serial, expires: 0 };
        blocking(move || registrar.sign(&word, rand::random(), time, Duration::ZERO)).await
    }

    /// Serves the hubs and roots that come to this root's ports because their certificates have ended.
    pub(super) async fn serve_visits(self, mut visits: mpsc::Receiver<Visit>) {
        let mut serving = JoinSet::new();
        while let Some(visit) = visits.recv().await {
            while serving.try_join_next().is_some() {}
            if let Visit::Request(request, asker) = visit
                && serving.len() < MOST_VISITORS
            {
                let root = self.clone();
                serving.spawn(async move { asker.send(root.enrol(request).await).ok() });
            }
        }
    }

    /// A root signs its own renewals. If it has expired, and so is shut out of the group, it asks the others.
    pub(super) async fn renew_own(self, dialer: Dialer, peers: Vec<Remote>) {
        let shared = Arc::new((self, dialer.clone(), peers));
        let ask = |ask: Ask, has_expired: bool| {
            let shared = shared.clone();
            async move {
                let (root, dialer, peers) = &*shared;
                if let Ask::Present = ask {
                    return root.present().await.err().map(|error| Reply::Unavailable(error.message));
                }
                match root.enrol(Request::Renew(dialer.identity.certificate())).await {
                    Reply::Unavailable(_) if has_expired && !peers.is_empty() => {
                        let asks = peers.iter().map(|peer| enrolment::ask(dialer, Role::Root, peer, &ask));
                        let (mut replies, mut reply) = (FuturesUnordered::from_iter(asks), None);
                        while !matches!(reply, Some(Reply::Issued(_)))
                            && let Some(next) = replies.next().await
                        {
                            reply = next;
                        }
                        reply
                    }
                    reply => Some(reply),
                }
            }
        };
        renewal::keep_current(dialer.identity, false, ask).await;
    }

    async fn present(&self) -> Result<(), ApiError> {
        self.be_sure().await?;
        if let Some(url) = self.registrar.archive.clone() {
            self.commit(Command::Registry(RegistryChange::NameArchive(url))).await?;
        }
        let facts = enrolment::facts(&self.registrar.identity.holder(), RELEASE.into(), None);
        self.commit(Command::Registry(RegistryChange::RootFacts { root: self.name.to_string(), facts })).await.map(drop)
    }
}
