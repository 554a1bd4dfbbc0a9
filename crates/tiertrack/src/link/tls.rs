//! Opening a mutually authenticated stream, from either end.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rustls::pki_types::ServerName;
use socket2::SockRef;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::task::AbortOnDropHandle;

use super::Remote;
use crate::capped_listener::{CappedListener, socket_for};
use crate::pki::{Identity, Peer, Role};

/// An open, authenticated stream.
pub type Stream = tokio_rustls::TlsStream<TcpStream>;

/// Three round trips on a poor cellular link, with room for a few lost packets.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Handshakes in progress on one port. Each holds under 64 KiB; beyond this, see [`CappedListener`].
const HANDSHAKES: usize = 512;
/// A link is dead once something sent on it has gone unacknowledged for this long. Children send every beat, so this
/// notices silent loss without a single extra packet.
const SILENCE: Duration = Duration::from_millis(2500);

/// Dials other nodes as this one.
#[derive(Clone)]
pub struct Dialer {
    pub identity: Identity,
    /// The local address to dial from, if it matters.
    pub from: Option<IpAddr>,
}

impl Dialer {
    /// Connects to `remote`, which must prove that it has this role and its name. Dropping the future cancels it.
    pub async fn dial(&self, role: Role, remote: &Remote) -> io::Result<(Stream, Peer)> {
        self.dial_and_tell(role, remote, || ()).await
    }

    /// The same, calling `reached` once the other machine has answered and the handshake begins.
    pub async fn dial_and_tell(
        &self,
        role: Role,
        remote: &Remote,
        reached: impl FnOnce(),
    ) -> io::Result<(Stream, Peer)> {
        let handshake = async {
            let tcp = self.connect(&remote.address).await?;
            reached();
            // The verifier checks the node's name. This one is neither checked nor sent.
            let unused = ServerName::from(tcp.peer_addr()?.ip());
            TlsConnector::from(self.identity.client(role, &remote.name)).connect(unused, tcp).await
        };
        established(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into())
    }

    async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let mut failure = io::Error::other("the name has no address");
        for address in lookup_host(address).await? {
            let socket = socket_for(address)?;
            socket.set_nodelay(true)?;
            // Each acknowledgement of the handshake can ride on the next flight. Connecting undoes this.
            SockRef::from(&socket).set_tcp_quickack(false)?;
            if let Some(from) = self.from.filter(|from| from.is_ipv4() == address.is_ipv4()) {
                socket.bind(SocketAddr::new(from, 0))?;
            }
            match socket.connect(address).await {
                Ok(stream) => return SockRef::from(&stream).set_tcp_quickack(false).map(|()| stream),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}

/// A port that admits nodes of certain roles. Handshakes run in the background, so a slow one delays no other.
pub struct Listener {
    address: SocketAddr,
    admitted: mpsc::Receiver<(Stream, Peer)>,
    _door: AbortOnDropHandle<()>,
}

impl Listener {
    /// Listens on `address` for nodes of this role.
    pub fn bind(address: SocketAddr, identity: Identity, role: Role) -> io::Result<Self> {
        Self::bind_for_any(address, identity, vec![role])
    }

    /// Listens on `address` for nodes with any of these roles.
    pub fn bind_for_any(address: SocketAddr, identity: Identity, roles: Vec<Role>) -> io::Result<Self> {
        let listener = CappedListener::bind(address)?;
        listener.delay_acks()?;
        let address = listener.address();
        let (admit, admitted) = mpsc::channel(1);
        let serve = listener.serve(HANDSHAKES, move |tcp, from, authenticated| {
            let (identity, admit, roles) = (identity.clone(), admit.clone(), roles.clone());
            async move {
                match greet(tcp, &identity, &roles).await {
                    Ok(link) => {
                        authenticated.set();
                        admit.send(link).await.ok();
                    }
                    // Anyone can cause this, so it must not fill the log unasked. The dialler logs its side.
                    Err(error) => tracing::debug!(%from, "refused a connection: {error}"),
                }
            }
        });
        Ok(Self { address, admitted, _door: AbortOnDropHandle::new(tokio::spawn(serve)) })
    }

    /// The address, with the port that the kernel chose if it was zero.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The next node to prove itself. Safe to cancel. Whether it has been revoked is for the caller to check.
    pub async fn accept(&mut self) -> (Stream, Peer) {
        self.admitted.recv().await.expect("the port is served for as long as the listener lives")
    }
}

async fn greet(tcp: TcpStream, identity: &Identity, roles: &[Role]) -> io::Result<(Stream, Peer)> {
    tcp.set_nodelay(true)?;
    established(timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(identity.server(roles)).accept(tcp)).await??.into())
}

fn established(stream: Stream) -> io::Result<(Stream, Peer)> {
    let (tcp, session) = stream.get_ref();
    SockRef::from(tcp).set_tcp_user_timeout(Some(SILENCE))?;
    let peer = session.peer_certificates().and_then(|chain| Peer::from_certificate(chain.first()?));
    Ok((stream, peer.ok_or_else(|| io::Error::other("the peer has no certificate"))?))
}
