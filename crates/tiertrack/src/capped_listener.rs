//! A listening port whose connections are capped in a way that strangers cannot use to lock others out.
//!
//! Refusing newcomers at the cap would hand the port to whoever opens connections and sits on them. So a newcomer is
//! always let in, and someone else is disconnected: one who has not proved who they are if there is any, from the address
//! that holds the most connections, the oldest first. To displace an honest client, a stranger must share its address
//! and open a whole cap of connections in the time that it takes to authenticate.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};

/// Room for every depot of a large fleet to dial one hub at once. The kernel may allow less.
const BACKLOG: u32 = 4096;
/// The pause after a failed accept, which most often means that descriptors have run out.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Lets a connection say that its client has authenticated.
#[derive(Clone, Default)]
pub struct AuthFlag(Arc<AtomicBool>);

impl AuthFlag {
    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// A bound port.
pub struct CappedListener {
    port: TcpListener,
    /// So many connections whose clients have authenticated do not count towards the cap.
    pub uncounted: usize,
}

struct Slot {
    from: IpAddr,
    authenticated: AuthFlag,
    task: AbortHandle,
}

impl CappedListener {
    /// Listens on `address`, even if a process that has just died left connections on it. Blocks while it is in use.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let listen = || {
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        crate::predecessor::outwait(listen)
            .map(|port| Self { port, uncounted: 0 })
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
    }

    /// Has every connection start with its acknowledgements riding on replies, even before it is accepted.
    pub fn delay_acks(&self) -> io::Result<()> {
        socket2::SockRef::from(&self.port).set_tcp_quickack(false)
    }

    /// The address, with the port that the kernel chose if it was zero.
    pub fn address(&self) -> SocketAddr {
        self.port.local_addr().expect("a bound socket has an address")
    }

    /// Runs `attend` as a task for each connection, `limit` at most. Dropping the future ends them all.
    pub async fn serve<F>(self, limit: usize, mut attend: impl FnMut(TcpStream, SocketAddr, AuthFlag) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut tasks = JoinSet::new();
        let mut slots = BTreeMap::<u64, Slot>::new();
        let mut arrivals = HashMap::<Id, u64>::new();
        for arrival in 0.. {
            tokio::select! {
                biased;
                Some(ended) = tasks.join_next_with_id() => {
                    let id = ended.map_or_else(|error| error.id(), |(id, ())| id);
                    arrivals.remove(&id).and_then(|arrival| slots.remove(&arrival));
                }
                accepted = self.port.accept() => match accepted {
                    Ok((stream, from)) => {
                        let known = slots.values().filter(|slot| slot.authenticated.is_set()).take(self.uncounted);
                        if slots.len() >= limit && slots.len() - known.count() >= limit {
                            evict_one(&mut slots);
                        }
                        let authenticated = AuthFlag::default();
                        let task = tasks.spawn(attend(stream, from, authenticated.clone()));
                        arrivals.insert(task.id(), arrival);
                        slots.insert(arrival, Slot { from: from.ip(), authenticated, task });
                        // Let those already connected be served between arrivals, however fast they come.
                        tokio::task::yield_now().await;
                    }
                    Err(error) => {
                        tracing::debug!("cannot accept a connection: {error}");
                        tokio::time::sleep(ACCEPT_RETRY).await;
                    }
                },
            }
        }
    }
}

fn evict_one(slots: &mut BTreeMap<u64, Slot>) {
    let mut held = HashMap::<IpAddr, usize>::new();
    for slot in slots.values() {
        *held.entry(slot.from).or_default() += 1;
    }
    let chosen = slots.iter().min_by_key(|(_, slot)| (slot.authenticated.is_set(), Reverse(held[&slot.from])));
    if let Some(slot) = chosen.map(|(&arrival, _)| arrival).and_then(|arrival| slots.remove(&arrival)) {
        slot.task.abort();
    }
}

/// A socket of the same family as `address`.
pub(crate) fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
