//! Joining and renewal, as a node and its parent see them.
//!
//! ```text
//! depot ── its own short connection ──▶ hub ── the hub's link, on credit ──▶ root, which signs with the issuer
//! ```
//!
//! The connection goes to the port that the node always dials, so it needs no new address and no inbound access. It is
//! apart from the node's link because it must work when that cannot: with no certificate yet, or one that has expired.
//! It carries one [`Ask`] and one [`Reply`], each as a 16-bit length and postcard, and nothing else.

mod invitation;
pub mod renewal;
pub mod vouching;

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::enrolment::{Join, NodeFacts, Reply, Request};
use tiertrack_protocol::timing::ENROLMENT_TIMEOUT;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

pub use self::invitation::{Invitation, authorities_digest, is_signed, serial_for};
use crate::link::{Dialer, Remote, Stream};
use crate::pki::{Peer, Role};

/// Visits that may wait for a daemon. A hub's depots all dial at once after an outage.
const MOST_VISITS: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Join(Join),
    /// Extend the certificate that was shown in the handshake.
    Renew,
    /// Only take note of that certificate. A node's link outlives a renewal, so its parent would not see it otherwise.
    Present,
    /// See [`vouching`].
    Vouch {
        serial: u64,
        nonce: u128,
    },
}

/// What a listener tells its daemon, besides handing it links.
pub enum Visit {
    /// A node has shown this certificate, and runs this release.
    Seen(Peer, String),
    Request(Request, oneshot::Sender<Reply>),
}

/// The way from a listener, or from a daemon's own renewals, to whatever answers requests.
#[derive(Clone)]
pub struct Desk(mpsc::Sender<Visit>);

impl Desk {
    pub fn new() -> (Self, mpsc::Receiver<Visit>) {
        let (sender, visits) = mpsc::channel(MOST_VISITS);
        (Self(sender), visits)
    }

    pub fn seen(&self, peer: Peer, release: String) {
        self.0.try_send(Visit::Seen(peer, release)).ok();
    }

    pub async fn request(&self, request: Request) -> Reply {
        let (asker, reply) = oneshot::channel();
        self.0.try_send(Visit::Request(request, asker)).ok();
        match timeout(ENROLMENT_TIMEOUT.to_std(), reply).await {
            Ok(Ok(reply)) => reply,
            _ => Reply::Unavailable("no root has answered".into()),
        }
    }

    /// Serves a connection whose dialler asked for enrolment. Its certificate, if it has one, may have expired.
    pub(crate) async fn serve(&self, mut stream: Stream) -> io::Result<()> {
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).map(|der| der.to_vec());
        let reply = match (timeout(ENROLMENT_TIMEOUT.to_std(), read(&mut stream)).await??, certificate) {
            (Ask::Join(join), _) => Some(self.request(Request::Join(join)).await),
            (Ask::Renew, Some(certificate)) => Some(self.request(Request::Renew(certificate)).await),
            (Ask::Renew, None) => Some(Reply::Refused("only a certificate's holder can renew it".into())),
            (Ask::Present, _) => None,
            (Ask::Vouch { serial, nonce }, certificate) => {
                Some(match certificate.and_then(|der| Peer::from_certificate(&der.into())) {
                    Some(asker) => self.request(Request::Vouch { asker: asker.serial, serial, nonce }).await,
                    None => Reply::Refused("only a node can ask that".into()),
                })
            }
        };
        timeout(ENROLMENT_TIMEOUT.to_std(), write(&mut stream, &reply)).await?
    }
}

pub fn facts(peer: &Peer, release: String, address: Option<String>) -> NodeFacts {
    NodeFacts { release, serial_tag: peer.serial, expires: peer.expires, address, ..NodeFacts::default() }
}

/// Asks another node, as this one. Only [`Ask::Present`] has no reply.
pub async fn ask(dialer: &Dialer, role: Role, remote: &Remote, ask: &Ask) -> Option<Reply> {
    let asked = async { exchange(&mut dialer.dial_to_enrol(role, remote).await?, ask).await };
    asked.await.unwrap_or_else(|error| Some(Reply::Unavailable(format!("cannot reach {remote}: {error}"))))
}

pub async fn exchange(stream: &mut Stream, ask: &Ask) -> io::Result<Option<Reply>> {
    let exchange = async {
        write(stream, ask).await?;
        read(stream).await
    };
    // The other end gives up on the root first, and says so.
    timeout(2 * ENROLMENT_TIMEOUT.to_std(), exchange).await?
}

async fn write(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    let body = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_be_bytes(), &body[..]].concat()).await?;
    stream.flush().await
}

async fn read<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let mut body = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
