//! Undoes a revocation that no root made.
//!
//! A stolen root can have a depot shun all the honest hubs, and so could a stolen hub while lists of revocations were unsigned. So
//! when a hub that it shuns answers a dial, the depot asks a root about it, through that same hub. If the hub is not revoked,
//! the root says so with the issuer's signature, over a number that the depot has just drawn. The depot then heeds that hub
//! for long enough to be welcomed there, and given the true list.
//!
//! The word is a certificate for a name that no node can have, and a key that nobody has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tiertrack_protocol::enrolment::Reply;

use super::Ask;
use crate::link::{Dialer, Remote};
use crate::pki::Role;

/// How long a root's word holds, from when it was asked for. A move to a hub that has just been linked takes up to 15 s.
const HOLDS_FOR: Duration = Duration::from_secs(30);
/// A hub is asked about again after this long at first, and ever less often up to the longest. Each time costs a handshake.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// The name in a root's word.
pub fn name_for(serial: u64, nonce: u128) -> String {
    format!("not revoked: {serial} {nonce:x}")
}

/// By the serial numbers of hubs that have answered a dial, and so are of this network.
#[derive(Clone)]
pub struct Vouchers {
    dialer: Dialer,
    hubs: Arc<Mutex<BTreeMap<u64, Standing>>>,
}

struct Standing {
    heeded_until: Instant,
    ask_at: Instant,
    pause: Duration,
}

impl Vouchers {
    pub fn new(dialer: Dialer) -> Vouchers {
        Vouchers { dialer, hubs: Arc::default() }
    }

    /// Those of `revoked` that no root has lately vouched for.
    pub fn still_revoked(&self, revoked: &[u64]) -> Vec<u64> {
        let (hubs, now) = (self.hubs.lock(), Instant::now());
        revoked.iter().copied().filter(|serial| hubs.get(serial).is_none_or(|it| it.heeded_until <= now)).collect()
    }

    /// Call when a hub has been shunned.
    pub fn ask_about(&self, hub: Remote, serial: u64) {
        let (now, mut hubs) = (Instant::now(), self.hubs.lock());
        let standing = hubs.entry(serial).or_insert(Standing { heeded_until: now, ask_at: now, pause: FIRST_PAUSE });
        if now < standing.ask_at {
            return;
        }
        (standing.ask_at, standing.pause) = (now + standing.pause, (2 * standing.pause).min(LONGEST_PAUSE));
        let (Vouchers { dialer, hubs }, nonce) = (self.clone(), rand::random());
        tokio::spawn(async move {
            let reply = super::ask(&dialer, Role::Hub, &hub, &Ask::Vouch { serial, nonce }).await;
            if let Some(Reply::Issued(word)) = reply
                && dialer.identity.is_issued_to(&word.chain, Role::Depot, &name_for(serial, nonce))
            {
                tracing::warn!("a hub has said that {hub} is revoked, and a root says that it is not");
                let standing = Standing { heeded_until: now + HOLDS_FOR, ask_at: now, pause: FIRST_PAUSE };
                hubs.lock().insert(serial, standing);
            }
        });
    }
}
