//! What nodes say about certificates and releases, on their way to the roots and back.
//!
//! The state machines only carry these, within the traffic limit. Keys and signatures are the daemons' business. A hub
//! that relays a request can drop it but cannot change it: a join is signed with the invitation's key, and a renewal
//! only extends a certificate that the authority has already signed.

use serde::{Deserialize, Serialize};
use tiertrack_query::Time;

use crate::Route;

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

/// Names a request among those that one hub has in flight.
pub type RequestId = u16;

/// The most requests in one message.
pub const MOST_REQUESTS: usize = 16;
/// The longest certificate, name, release or address in a request.
pub const LONGEST_FIELD: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Join(Join),
    /// Extend this certificate, which is in DER.
    Renew(Vec<u8>),
    /// Show that the certificate with this `serial` is not revoked, to the depot whose own is `asker`.
    Vouch {
        asker: u64,
        serial: u64,
        nonce: u128,
    },
}

/// A new machine asks for a depot's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub depot: String,
    /// The key to certify.
    pub key: PublicKey,
    /// The public half of the invitation's secret, and its signature of the name and the key.
    pub invitation: PublicKey,
    pub signature: [[u8; 32]; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Issued(Box<Issued>),
    /// Asking again will not help, until a person has done something.
    Refused(String),
    /// Ask again later.
    Unavailable(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    /// The node's certificate and its issuer's, in PEM.
    pub chain: String,
    /// The root's time.
    pub time: Time,
    /// For a join only: the authorities in PEM, and the depot's hubs with its home first.
    pub authorities: String,
    pub hubs: Vec<Route>,
}

/// What a node runs, and when its certificate ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeFacts {
    pub release: String,
    /// The certificate's serial number, or its last 16 bits if a release up to 0.4.0 heard it.
    pub serial_tag: u64,
    /// In Unix seconds.
    pub expires: i64,
    /// Where a hub says that depots can dial it.
    pub address: Option<String>,
    /// What a hub says is wrong with the disk that has its copy of its depots' logs.
    pub disk: Option<DiskFault>,
    /// The hubs that a hub watches, and so keeps copies for.
    #[serde(default)]
    pub watches: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// It is full, or gives errors.
    Failing,
    Hung,
    Damaged,
    /// Records have been turned away, or dropped before their time.
    ShortOfRoom,
}

impl Request {
    pub fn is_bounded(&self) -> bool {
        match self {
            Request::Join(join) => join.depot.len() <= LONGEST_FIELD,
            Request::Renew(certificate) => certificate.len() <= LONGEST_FIELD,
            Request::Vouch { .. } => true,
        }
    }
}

impl NodeFacts {
    pub const MOST_WATCHED: usize = 16;

    pub fn is_bounded(&self) -> bool {
        let is_plain = |text: &String| text.len() <= LONGEST_FIELD && text.bytes().all(|byte| byte.is_ascii_graphic());
        [&self.release].into_iter().chain(&self.address).all(is_plain)
            && (0..1 << 40).contains(&self.expires)
            && self.watches.len() <= NodeFacts::MOST_WATCHED
            && self.watches.iter().all(|name| name.len() <= crate::validate::LONGEST_NAME)
    }
}
