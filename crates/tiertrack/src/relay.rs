//! A TCP relay that can be cut, for staging outages without privileges.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::capped_listener::CappedListener;

const MAX_CONNECTIONS: usize = 4096;

/// What a relay does with its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    Open,
    /// Connections are closed, and so are new ones.
    Cut,
    /// Connections stay open, but nothing gets through until the flow changes.
    Stalled,
}

/// Forwards a loopback port to one address, until dropped.
pub struct Relay {
    address: SocketAddr,
    flow: watch::Sender<Flow>,
    carried: Arc<[AtomicU64; 2]>,
    _door: AbortOnDropHandle<()>,
}

impl Relay {
    /// Starts relaying to `target`, on the current runtime.
    pub fn open(target: String) -> io::Result<Self> {
        let listener = CappedListener::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = listener.address();
        let (flow, watched) = watch::channel(Flow::Open);
        let carried = Arc::new([AtomicU64::new(0), AtomicU64::new(0)]);
        let counters = carried.clone();
        let serve = listener.serve(MAX_CONNECTIONS, move |client, _, _| {
            let (target, flow, counters) = (target.clone(), watched.clone(), counters.clone());
            async move { drop(join(client, &target, flow, &counters).await) }
        });
        Ok(Self { address, flow, carried, _door: AbortOnDropHandle::new(tokio::spawn(serve)) })
    }

    /// What to dial in place of the target.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn set(&self, flow: Flow) {
        self.flow.send_replace(flow);
    }

    /// TCP payload bytes so far: towards the target, and back from it.
    pub fn carried(&self) -> [u64; 2] {
        self.carried.each_ref().map(|bytes| bytes.load(Ordering::Relaxed))
    }
}

async fn join(
    mut client: TcpStream,
    target: &str,
    flow: watch::Receiver<Flow>,
    [up, down]: &[AtomicU64; 2],
) -> io::Result<()> {
    let mut cut = flow.clone();
    let carry = async {
        let mut server = TcpStream::connect(target).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
        tokio::select! {
            ended = pump(from_client, to_server, flow.clone(), up) => ended,
            ended = pump(from_server, to_client, flow, down) => ended,
        }
    };
    tokio::select! {
        biased;
        _ = cut.wait_for(|flow| *flow == Flow::Cut) => Ok(()),
        ended = carry => ended,
    }
}

async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut flow: watch::Receiver<Flow>,
    carried: &AtomicU64,
) -> io::Result<()> {
    let mut buffer = [0; 4096];
    loop {
        let read = from.read(&mut buffer).await?;
        if flow.wait_for(|flow| *flow == Flow::Open).await.is_err() || read == 0 {
            return Ok(());
        }
        carried.fetch_add(read as u64, Ordering::Relaxed);
        to.write_all(&buffer[..read]).await?;
    }
}
