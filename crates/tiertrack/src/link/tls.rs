//! Opening a mutually authenticated stream, from either end.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use socket2::SockRef;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};
use tokio_util::task::AbortOnDropHandle;

use super::{Remote, protocols};
use crate::capped_listener::{CappedListener, socket_for};
use crate::enrolment::Desk;
use crate::pki::{Identity, Peer, Role};

/// An open, authenticated stream.
pub type Stream = tokio_rustls::TlsStream<TcpStream>;

/// Three round trips on a poor cellular link, with room for a few lost packets.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Handshakes in progress on one port. Each holds under 64 KiB; beyond this, see [`CappedListener`].
const HANDSHAKES: usize = 512;
/// The same at a hub. After an outage 3,000 depots dial within 0.6 s, and each takes two round trips of 150 ms.
const HANDSHAKES_OF_DEPOTS: usize = 2048;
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
        let config = || {
            reached();
            self.identity.client(role, &remote.name)
        };
        let stream = connect(&remote.address, self.from, config).await?;
        self.identity.check_if_resumed(stream.get_ref().1, &[role], Some(&remote.name)).map_err(io::Error::other)?;
        established(stream)
    }

    /// Connects for a short exchange about this node's certificate, which the other end accepts even if it has ended.
    pub async fn dial_to_enrol(&self, role: Role, remote: &Remote) -> io::Result<Stream> {
        let config = || self.identity.client_speaking(role, &remote.name, vec![protocols::ENROLMENT.into()]);
        connect(&remote.address, self.from, config).await
    }
}

/// Makes a TLS connection. Its settings are made only once the other machine has answered, since in an outage most dials come to nothing.
pub async fn connect(
    address: &str,
    from: Option<IpAddr>,
    config: impl FnOnce() -> Arc<ClientConfig>,
) -> io::Result<Stream> {
    let handshake = async {
        let tcp = connect_tcp(address, from).await?;
        // The verifier checks the node's name. This one is neither checked nor sent.
        let unused = ServerName::from(tcp.peer_addr()?.ip());
        TlsConnector::from(config()).connect(unused, tcp).await.map_err(protocols::explain)
    };
    Ok(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into())
}

async fn connect_tcp(address: &str, from: Option<IpAddr>) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for address in lookup_host(address).await? {
        let socket = socket_for(address)?;
        socket.set_nodelay(true)?;
        // Each acknowledgement of the handshake can ride on the next flight. Connecting undoes this.
        SockRef::from(&socket).set_tcp_quickack(false)?;
        if let Some(from) = from.filter(|from| from.is_ipv4() == address.is_ipv4()) {
            socket.bind(SocketAddr::new(from, 0))?;
        }
        match socket.connect(address).await {
            Ok(stream) => return SockRef::from(&stream).set_tcp_quickack(false).map(|()| stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// A port that admits nodes of certain roles. Handshakes run in the background, so a slow one delays no other.
pub struct Listener {
    address: SocketAddr,
    pub(super) identity: Identity,
    admitted: mpsc::Receiver<(Stream, Peer)>,
    _door: AbortOnDropHandle<()>,
}

impl Listener {
    /// Listens on `address` for nodes of this role.
    pub fn bind(address: SocketAddr, identity: Identity, role: Role) -> io::Result<Self> {
        Self::bind_for_any(address, identity, vec![role], None)
    }

    /// Listens on `address` for nodes with any of these roles. With a desk, it also takes joins and renewals.
    pub fn bind_for_any(
        address: SocketAddr,
        identity: Identity,
        roles: Vec<Role>,
        desk: Option<Desk>,
    ) -> io::Result<Self> {
        let listener = CappedListener::bind(address)?;
        listener.delay_acks()?;
        let address = listener.address();
        let ((admit, admitted), own) = (mpsc::channel(1), identity.clone());
        let most = if roles.contains(&Role::Depot) { HANDSHAKES_OF_DEPOTS } else { HANDSHAKES };
        let serve = listener.serve(most, move |tcp, from, authenticated| {
            let (identity, admit, roles, desk) = (identity.clone(), admit.clone(), roles.clone(), desk.clone());
            async move {
                match greet(tcp, &identity, &roles, desk.as_ref()).await {
                    Ok(None) => {}
                    Ok(Some(link)) => {
                        authenticated.set();
                        admit.send(link).await.ok();
                    }
                    // Anyone can cause this, so it must not fill the log unasked. The dialler logs its side.
                    Err(error) => tracing::debug!(%from, "refused a connection: {error}"),
                }
            }
        });
        Ok(Self { address, identity: own, admitted, _door: AbortOnDropHandle::new(tokio::spawn(serve)) })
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

/// Returns a link, or nothing if the connection was for enrolment and has been served.
async fn greet(
    tcp: TcpStream,
    identity: &Identity,
    roles: &[Role],
    desk: Option<&Desk>,
) -> io::Result<Option<(Stream, Peer)>> {
    tcp.set_nodelay(true)?;
    let handshake = async {
        let start = LazyConfigAcceptor::new(Acceptor::default(), tcp).await?;
        let offered: Vec<_> = start.client_hello().alpn().into_iter().flatten().map(<[u8]>::to_vec).collect();
        let is_enrolment = desk.is_some() && offered.iter().any(|name| name == protocols::ENROLMENT);
        let stream = Stream::from(start.into_stream(identity.server(roles, is_enrolment)).await?);
        io::Result::Ok((stream, is_enrolment, protocols::release_in(&offered)))
    };
    let (stream, is_enrolment, release) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    identity.check_if_resumed(stream.get_ref().1, roles, None).map_err(io::Error::other)?;
    if let Some(((desk, peer), release)) = desk.zip(peer_of(&stream)).zip(release) {
        desk.seen(peer, release);
    }
    match desk.filter(|_| is_enrolment) {
        Some(desk) => desk.serve(stream).await.map(|()| None),
        None => established(stream).map(Some),
    }
}

fn peer_of(stream: &Stream) -> Option<Peer> {
    Peer::from_certificate(stream.get_ref().1.peer_certificates()?.first()?)
}

fn established(stream: Stream) -> io::Result<(Stream, Peer)> {
    SockRef::from(stream.get_ref().0).set_tcp_user_timeout(Some(SILENCE))?;
    let peer = peer_of(&stream);
    Ok((stream, peer.ok_or_else(|| io::Error::other("the peer has no certificate"))?))
}
