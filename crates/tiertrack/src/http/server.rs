//! Serves a router so that a slow, idle or oversized client costs a bounded amount and delays nobody else.
//!
//! At worst, strangers hold `MAX_CONNECTIONS` connections of `MAX_HEAD` bytes each, 32 MiB in all. Bodies are limited by the
//! router (2 MiB unless a route says otherwise), and handlers read them only after checking the token.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;
use tower_http::timeout::TimeoutBody;

use super::bearer::TokenSeen;
use super::error;
use crate::capped_listener::{AuthFlag, CappedListener};
use crate::pki::{provider, read_certificates, read_pem};

const MAX_CONNECTIONS: usize = 1024;
const MAX_HEAD: usize = 32 << 10;
/// The time allowed for a TLS handshake, and then for the head of the first request.
const GREETING: Duration = Duration::from_secs(10);
/// How long a connection may rest between requests. Longer than clients keep theirs, so that they close first.
const IDLE: Duration = Duration::from_secs(300);
/// How long a client may stall while sending a body, or while we send it one.
const STALL: Duration = Duration::from_secs(30);

/// Where and how a node serves its API.
#[derive(clap::Args, Clone, Debug)]
pub struct HttpArgs {
    /// The address of the HTTP API.
    #[arg(long = "http", value_name = "IP:PORT", default_value = "127.0.0.1:8470")]
    pub address: SocketAddr,
    /// Serve the API over TLS, with this PEM certificate chain.
    #[arg(long = "http-cert", value_name = "FILE", requires = "key")]
    pub cert: Option<PathBuf>,
    /// The PEM private key of --http-cert.
    #[arg(long = "http-key", value_name = "FILE", requires = "cert")]
    pub key: Option<PathBuf>,
}

/// A bound API port.
pub struct Server {
    listener: CappedListener,
    tls: Option<TlsAcceptor>,
}

impl Server {
    /// Binds the port and loads its certificate, if it has one.
    pub fn bind(args: &HttpArgs) -> anyhow::Result<Self> {
        let tls = match args.cert.as_ref().zip(args.key.as_ref()) {
            Some((cert, key)) => {
                let config = ServerConfig::builder_with_provider(Arc::new(provider()))
                    .with_safe_default_protocol_versions()?
                    .with_no_client_auth()
                    .with_single_cert(read_certificates(cert)?, read_pem(key)?)?;
                Some(TlsAcceptor::from(Arc::new(config)))
            }
            None => None,
        };
        if tls.is_none() && !args.address.ip().is_loopback() {
            tracing::warn!("tokens sent to {} cross the network in the clear; consider --http-cert", args.address);
        }
        Ok(Self { listener: CappedListener::bind(args.address)?, tls })
    }

    /// Makes room for so many more connections of clients that have shown a token.
    pub fn with_room_for(mut self, clients: usize) -> Self {
        self.listener.uncounted = clients;
        self
    }

    /// The address, with the port that the kernel chose if it was zero.
    pub fn address(&self) -> SocketAddr {
        self.listener.address()
    }

    /// Serves until dropped.
    pub async fn serve(self, router: Router) {
        // Builds the routes once, instead of on every request.
        let router = router.with_state(());
        self.listener
            .serve(MAX_CONNECTIONS, move |stream, _, authenticated| {
                attend(stream, self.tls.clone(), router.clone(), authenticated)
            })
            .await;
    }
}

async fn attend(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router, authenticated: AuthFlag) {
    if stream.set_nodelay(true).and_then(|()| SockRef::from(&stream).set_tcp_user_timeout(Some(STALL))).is_err() {
        return;
    }
    match tls {
        None => converse(stream, router, authenticated).await,
        Some(tls) => {
            // Boxed, so that plain connections do not pay for the room that TLS needs.
            if let Ok(Ok(stream)) = Box::pin(timeout(GREETING, tls.accept(stream))).await {
                converse(Box::new(stream), router, authenticated).await;
            }
        }
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    authenticated: AuthFlag,
) {
    let spoke = AuthFlag::default();
    let service = service_fn(|request| {
        spoke.set();
        respond(request, router.clone(), authenticated.clone())
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE)
        .max_buf_size(MAX_HEAD)
        .serve_connection(TokioIo::new(stream), service);
    let mute = async {
        sleep(GREETING).await;
        if spoke.is_set() {
            std::future::pending::<()>().await;
        }
    };
    tokio::select! {
        // First, so that a request which arrived while this process was paused is not taken for silence.
        biased;
        _ = connection => {}
        () = mute => {}
    }
}

async fn respond(
    request: Request<Incoming>,
    router: Router,
    authenticated: AuthFlag,
) -> Result<axum::response::Response, Infallible> {
    let seen = TokenSeen::default();
    let mut request = request.map(|body| TimeoutBody::new(STALL, body));
    request.extensions_mut().insert(seen.clone());
    let response = router.oneshot(request).await?;
    if seen.0.is_set() && response.status().is_success() {
        authenticated.set();
    }
    Ok(error::as_json(response).await)
}
