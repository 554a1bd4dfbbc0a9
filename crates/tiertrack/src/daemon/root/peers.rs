//! The streams between roots: mutual TLS, counted, and cut in both directions once a certificate is revoked.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures_util::future::BoxFuture;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tiertrack_group::Transport;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinSet;

use super::Root;
use crate::link::{Dialer, Listener, Remote, Stream};
use crate::pki::Role;

/// Four other roots need a handful each. The rest is for streams whose other end died unseen, until they time out.
const MOST_STREAMS: usize = 512;
const REVOCATION_CHECK: Duration = Duration::from_secs(1);

pub(super) struct Peers {
    dialer: Dialer,
    /// See [`crate::pki::Identity::removals`].
    removals: Arc<AtomicU64>,
    revoked: Arc<ArcSwap<BTreeSet<u64>>>,
    sent: Counter,
}

impl Peers {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, removals: Arc::default(), revoked: Arc::default(), sent: Counter::default() }
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register("root_peer_sent_bytes", "Payload sent to other roots, before TLS and TCP", self.sent.clone());
    }

    pub async fn serve(self: Arc<Self>, mut port: Listener, root: Root) {
        let follow_revocations = async {
            loop {
                self.revoked.store(Arc::new(root.read(|state| state.revoked().collect()).await));
                self.removals.store(self.dialer.identity.removals(), Ordering::Relaxed);
                tokio::time::sleep(REVOCATION_CHECK).await;
            }
        };
        let accept = async {
            let mut streams = JoinSet::new();
            loop {
                let (stream, peer) = port.accept().await;
                while streams.try_join_next().is_some() {}
                if streams.len() < MOST_STREAMS {
                    let (group, stream) = (root.group.clone(), self.guard(stream, peer.serial));
                    streams.spawn(async move {
                        match group.serve(&peer.name, stream).await {
                            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                                tracing::error!("cannot understand {}: {error}", peer.name);
                            }
                            _ => {}
                        }
                    });
                }
            }
        };
        tokio::join!(follow_revocations, accept);
    }

    fn guard(&self, stream: Stream, serial: u64) -> Guarded {
        let removals = (self.removals.clone(), self.removals.load(Ordering::Relaxed));
        Guarded { stream, serial, removals, revoked: self.revoked.clone(), sent: self.sent.clone() }
    }
}

impl Transport for Peers {
    fn connect<'a>(
        &'a self,
        name: &'a str,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn tiertrack_group::Stream>>> {
        Box::pin(async move {
            let remote = Remote { name: name.into(), address: address.into() };
            let (stream, peer) = self.dialer.dial(Role::Root, &remote).await?;
            Ok(Box::new(self.guard(stream, peer.serial)) as _)
        })
    }
}

/// A stream that fails from the moment that the certificate at its other end is revoked, or an authority is removed.
struct Guarded {
    stream: Stream,
    serial: u64,
    /// How many authorities have been removed, and how many had been when it was opened.
    removals: (Arc<AtomicU64>, u64),
    revoked: Arc<ArcSwap<BTreeSet<u64>>>,
    sent: Counter,
}

impl Guarded {
    fn open(&mut self) -> io::Result<Pin<&mut Stream>> {
        if self.revoked.load().contains(&self.serial) {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "its certificate is revoked"));
        }
        if self.removals.0.load(Ordering::Relaxed) != self.removals.1 {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "an authority has been removed"));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Guarded {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.open()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Guarded {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(self.open()?.poll_write(cx, bytes))?;
        self.sent.inc_by(written as u64);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
