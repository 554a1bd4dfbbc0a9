//! What every daemon shares: its common options, its runtime, logging and the signals that stop it.

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::config_file::ConfigArgs;
use crate::http::HttpArgs;
use crate::link::Dialer;
use crate::pki::{self, Identity, Role};

/// Options that roots, hubs and depots have in common.
#[derive(clap::Args, Clone, Debug)]
pub struct NodeArgs {
    #[command(flatten)]
    files: ConfigArgs,
    /// This node's name. It must be the name in its certificate.
    #[arg(long)]
    pub name: String,
    /// The folder for this node's state.
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// The folder with ca.pem, cert.pem and key.pem. Keep it outside --data.
    #[arg(long, value_name = "DIR")]
    pub tls: PathBuf,
    /// The local address to dial other nodes from, such as that of one network interface.
    #[arg(long, value_name = "IP")]
    pub dial_from: Option<IpAddr>,
    #[command(flatten)]
    pub http: HttpArgs,
}

impl NodeArgs {
    /// Loads this node's certificate, which must be for this role.
    pub fn dialer(&self, role: Role) -> Result<Dialer, pki::Error> {
        Ok(Dialer { identity: Identity::load_even_if_damaged(&self.tls, role, &self.name)?, from: self.dial_from })
    }
}

/// Logs to standard error. `TIERTRACK_LOG` sets the levels, such as `debug` or `info,tiertrack::link=trace`.
pub fn init_logging() {
    let chosen = std::env::var("TIERTRACK_LOG").ok().and_then(|levels| levels.parse::<Targets>().ok());
    // openraft warns twenty times a second while a peer is down. The root says what matters in its own words.
    let levels = chosen
        .unwrap_or_else(|| Targets::new().with_default(LevelFilter::INFO).with_target("openraft", LevelFilter::ERROR));
    // A full disk under the log file must not take the node down with it.
    let lines = tracing_subscriber::fmt::layer().with_writer(|| &crate::log_lines::LOG).log_internal_errors(false);
    tracing_subscriber::registry().with(lines).with(levels).init();
}

/// A path that starts this very program again, even if its file has been replaced since.
pub fn own_program() -> PathBuf {
    std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into())
}

/// Lifts the limit on open files as far as allowed. The usual 1,024 is below our own caps on connections.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the limit on open files: {error}");
    }
}

/// Runs `main` on this thread alone, which is all that a hub or a depot needs.
pub fn block_on<T>(main: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    block_on_runtime(&mut tokio::runtime::Builder::new_current_thread(), main)
}

/// The same, but the tasks that it spawns run on the machine's other cores, up to eight.
pub fn block_on_with_workers<T>(main: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let workers = (std::thread::available_parallelism()?.get() - 1).clamp(1, 8);
    block_on_runtime(tokio::runtime::Builder::new_multi_thread().worker_threads(workers).thread_name("links"), main)
}

fn block_on_runtime<T>(
    runtime: &mut tokio::runtime::Builder,
    main: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = runtime.max_blocking_threads(8).enable_all().build()?;
    let outcome = runtime.block_on(main);
    // A name look-up that hangs must not hold up the exit.
    runtime.shutdown_background();
    outcome
}

/// Catches SIGINT and SIGTERM from now on, and returns a future that ends on the first of them.
///
/// It catches SIGXFSZ too: a limit on file size should fail the write, as a full disk does, and not end the process.
pub fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
