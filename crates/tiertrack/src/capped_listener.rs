//! A listening port whose connections are capped in a way that strangers cannot use to lock others out.
//!
//! Refusing newcomers at the cap would hand the port to whoever opens connections and sits on them. So a newcomer is
//! always let in, and someone else is shown out: one who has not proved who they are if there is any, from the address
//! that holds the most seats, the longest seated first. To displace an honest client, a stranger must share its address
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
pub struct Pass(Arc<AtomicBool>);

impl Pass {
    pub fn grant(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn granted(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// A bound port.
pub struct Door(TcpListener);

struct Seat {
    from: IpAddr,
    pass: Pass,
    task: AbortHandle,
}

impl Door {
    /// Listens on `address`, even if a process that has just died left connections on it. Blocks while it is in use.
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let listen = || {
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        crate::predecessor::outwait(listen)
            .map(Self)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
    }

    /// Has every connection start with its acknowledgements riding on replies, even before it is accepted.
    pub fn delay_acks(&self) -> io::Result<()> {
        socket2::SockRef::from(&self.0).set_tcp_quickack(false)
    }

    /// The address, with the port that the kernel chose if it was zero.
    pub fn address(&self) -> SocketAddr {
        self.0.local_addr().expect("a bound socket has an address")
    }

    /// Runs `attend` as a task for each connection, `seats` at most. Dropping the future ends them all.
    pub async fn serve<F>(self, seats: usize, mut attend: impl FnMut(TcpStream, SocketAddr, Pass) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut tasks = JoinSet::new();
        let mut seated = BTreeMap::<u64, Seat>::new();
        let mut arrivals = HashMap::<Id, u64>::new();
        for arrival in 0.. {
            tokio::select! {
                biased;
                Some(ended) = tasks.join_next_with_id() => {
                    let id = ended.map_or_else(|error| error.id(), |(id, ())| id);
                    arrivals.remove(&id).and_then(|arrival| seated.remove(&arrival));
                }
                accepted = self.0.accept() => match accepted {
                    Ok((stream, from)) => {
                        if seated.len() >= seats {
                            show_one_out(&mut seated);
                        }
                        let pass = Pass::default();
                        let task = tasks.spawn(attend(stream, from, pass.clone()));
                        arrivals.insert(task.id(), arrival);
                        seated.insert(arrival, Seat { from: from.ip(), pass, task });
                        // Let those already seated be served between arrivals, however fast they come.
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

fn show_one_out(seated: &mut BTreeMap<u64, Seat>) {
    let mut held = HashMap::<IpAddr, usize>::new();
    for seat in seated.values() {
        *held.entry(seat.from).or_default() += 1;
    }
    let chosen = seated.iter().min_by_key(|(_, seat)| (seat.pass.granted(), Reverse(held[&seat.from])));
    if let Some(seat) = chosen.map(|(&arrival, _)| arrival).and_then(|arrival| seated.remove(&arrival)) {
        seat.task.abort();
    }
}

/// A socket of the same family as `address`.
pub(crate) fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}
