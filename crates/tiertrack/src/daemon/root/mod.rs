//! The root daemon: the protocol's `State`, replicated over the root group and served over HTTP.
//!
//! ```text
//! hubs -> hubs (any root) -> leader -> group: commit, apply -> Root::read -> feed -> api -> operators
//!                       ^------------------- Root::change <----------------------- api
//! ```
//!
//! The three kinds of work cannot starve one another. Consensus has a runtime of its own, so a flood
//! of requests causes no election; the hubs' links are driven from the main thread; and operators'
//! requests share another runtime, with their heavy work on its blocking threads. The vault
//! may hang, and so has a runtime that nothing else needs.

mod acknowledging;
mod alarms;
mod alertmanagers;
pub mod api;
pub mod backup;
mod change;
pub mod earlier;
mod effort;
mod events;
mod feed;
mod frame;
mod handle;
mod history;
mod hubs;
mod kept_history;
pub mod kept_time;
mod leader;
mod leaders;
mod memory;
mod metrics;
mod peers;
mod registrar;
mod scans;
mod succession;
mod trends;
pub mod vault;
mod vetting;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::OptionFuture;
use tiertrack_group::{Config, Group};
use tiertrack_protocol::Tuning;
use tiertrack_root::Timekeeper;
use tiertrack_root::vault::{Object, Standing};
use tokio::runtime::{Builder, Runtime};
use tokio::spawn;
use tokio::sync::{mpsc, oneshot, watch};

pub(crate) use self::api::preconditions::revision;
pub use self::handle::{Root, Sure};
use self::hubs::Hubs;
use self::leader::{Leadership, SharedStatus};
use self::peers::Peers;
use self::registrar::Registrar;
use self::succession::{Founding, Succession};
use self::vault::Vault;
use super::page::Host;
use super::supervisor::{self, Restart, Supervisor};
use crate::enrolment::Desk;
use crate::http::{self, Server};
use crate::link::{Links, Listener, Remote};
use crate::node::{self, NodeArgs};
use crate::pki::{self, Role};

/// Two or three minutes at Coldway. A snapshot comes sooner if they would be slow to replay.
const SNAPSHOT_EVERY: u64 = 4000;
/// How long a root whose state has gone wrong may go on answering, unless the state is too large to compare so often.
const COMPARE_EVERY: Duration = Duration::from_secs(2);
const MOST_API_THREADS: usize = 8;
/// Each holds the state's lock only briefly, or is one of the few that `feed` lets work at once.
const BLOCKING_THREADS: usize = 32;

#[derive(clap::Args, Debug)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// The address that hubs dial.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address that the other roots dial.
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: SocketAddr,
    /// Another root of the group. Give each of them: none, two or four.
    #[arg(long = "peer", value_name = "NAME=HOST:PORT")]
    peers: Vec<Remote>,
    /// When replacing a root at a new address: where the others can now reach --peer-listen.
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The fleet folder to found the network with. Ignored once it is founded.
    #[arg(long, value_name = "DIR", requires = "token_file")]
    fleet: Option<PathBuf>,
    /// A file that holds the first administrator's token. Ignored once the network is founded.
    #[arg(long, value_name = "FILE", requires = "fleet")]
    token_file: Option<PathBuf>,
    /// The hubs' --archive. A root never reads it. Without this, a new network archives nothing until most hubs have named the same one.
    #[arg(long, value_name = "URL")]
    archive: Option<tiertrack_archive::Location>,
    /// Where the leader keeps a copy of the roots' log, so that losing every root loses nothing: file:///PATH or
    /// s3://BUCKET/PREFIX. Give the same to every root. Hubs must not be able to write there.
    #[arg(long, value_name = "URL")]
    vault: Option<tiertrack_archive::Location>,
    /// A protocol setting to found the network with.
    #[arg(long, value_name = "KEY=VALUE")]
    tune: Vec<String>,
    #[command(flatten)]
    alertmanagers: alertmanagers::AlertmanagerArgs,
    /// How long the certificates that this root signs last. Give the same to every root.
    #[arg(long, value_name = "DURATION", default_value = pki::DEFAULT_LIFE, value_parser = pki::parse_life)]
    certificate_life: Duration,
    /// Where operators reach the page, for the links in alerts. [default: this root's --http address]
    #[arg(long, value_name = "URL", value_parser = alarms::parse_page_url)]
    page_url: Option<String>,
    /// Where browsers reach a `tiertrack reader`, for the page's reports and records.
    #[arg(long, value_name = "URL", value_parser = crate::client::parse_url)]
    reader: Option<reqwest::Url>,
    // Gets a group going again when too few roots can prove that their disks are current. The time saved was not
    // measured. Off because an old disk that votes can undo committed changes. Turn it on for one start, when you know
    // that the disk was not put back. See journal/old-disks.md and journal/pledges.md.
    /// Carry on from --data even if it is empty, old or unproven. For one start only: it can lose data.
    #[arg(long)]
    trust_disk: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::heap::keep_small(8);
    crate::heap::allow_to_grow();
    supervisor::run(|supervisor| run_on_runtimes(args, supervisor))
}

fn run_on_runtimes(args: Args, supervisor: &Supervisor) -> anyhow::Result<()> {
    let consensus = runtime("consensus", 2)?;
    let general = runtime("api", std::thread::available_parallelism()?.get().min(MOST_API_THREADS))?;
    let data = args.node.data.clone();
    let for_vault = Builder::new_multi_thread().thread_name("vault").worker_threads(2).enable_all().build()?;
    let outcome = general.block_on(serve(args, supervisor, &consensus, &for_vault));
    [general, consensus, for_vault].into_iter().for_each(Runtime::shutdown_background);
    match outcome {
        Err(error) if matches!(error.downcast_ref(), Some(tiertrack_group::Error::Restart(_))) => {
            bail!(Restart(error.to_string()))
        }
        Err(error) if matches!(error.downcast_ref(), Some(tiertrack_group::Error::Unconvertible { .. })) => {
            earlier::convert(&data, &super::kept_program().filter(|it| earlier::can_help(it)).ok_or(error)?)?;
            bail!(Restart("the earlier release has converted the data; starting again".into()))
        }
        outcome => outcome,
    }
}

/// Converts a stopped root's data folder if an earlier release wrote it, and says whether one had.
pub fn convert(data: &Path, as_restore: bool) -> anyhow::Result<bool> {
    Ok(tiertrack_group::convert(data, |older| converted(older, as_restore.then(rand::random)))?)
}

fn converted(older: tiertrack_group::Older, restore_id: Option<u64>) -> std::io::Result<Vec<u8>> {
    let (version, snapshot) = (older.version, older.snapshot.as_deref());
    Ok(tiertrack_migrate::root::state_of_folder(version, snapshot, &older.entries, restore_id)?.snapshot())
}

fn runtime(name: &str, threads: usize) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).max_blocking_threads(BLOCKING_THREADS).enable_all().build()
}

/// Where a root notes how far its data had got. It is with the certificate because that outlives the data.
fn rollback_marker(tls: &Path) -> PathBuf {
    tls.join("witness")
}

async fn serve(args: Args, supervisor: &Supervisor, consensus: &Runtime, for_vault: &Runtime) -> anyhow::Result<()> {
    let stop = node::stop_signal()?;
    let mut tuning = Tuning::default();
    args.tune.iter().try_for_each(|setting| tuning.set(setting))?;
    let founding = args.fleet.zip(args.token_file).map(|(fleet, token_file)| Founding { fleet, token_file, tuning });
    let others: std::collections::BTreeMap<_, _> =
        args.peers.iter().map(|peer| (peer.name.clone(), peer.address.clone())).collect();
    ensure!(
        others.len() == args.peers.len() && !others.contains_key(&args.node.name),
        "give each of the other roots once with --peer, and leave this one out"
    );

    vault::keep_apart(args.vault.as_ref(), args.archive.as_ref())?;
    let dialer = args.node.dialer(Role::Root)?;
    let vault = args.vault.clone().map(|location| Vault::open(location, for_vault.handle().clone()));
    let vault = OptionFuture::from(vault).await.transpose()?;
    let (desk, visits) = Desk::new();
    let identity = dialer.identity.clone();
    let listen = |address, role| {
        Listener::bind_for_any(address, identity.clone(), vec![role], Some(desk.clone()))
            .with_context(|| format!("cannot listen on {address}"))
    };
    // The hubs' port is opened later, but an address that cannot be had is better known at once.
    drop(listen(args.listen, Role::Hub)?);
    let links = Links::new(None, None);
    let peer_port = {
        let _inside = consensus.enter();
        listen(args.peer_listen, Role::Root)?
    };
    let server = Server::bind(&args.node.http)?.with_room_for(feed::MOST_SCREENS);

    let (peers, shared_status) =
        (Arc::new(Peers::new(dialer.clone())), Arc::new(SharedStatus::new(args.vault.as_ref())));
    let keeper =
        Timekeeper::new(&args.node.name, others.len() + 1, crate::clock::now(), kept_time::load(&args.node.tls));
    let clock = Arc::new(parking_lot::Mutex::new(keeper));
    let (stamper, wall) = (shared_status.clone(), clock.clone());
    let (group, questions, member) = Group::new(Config {
        name: args.node.name.clone(),
        peers: others,
        advertise: args.advertise,
        data: args.node.data,
        rollback_marker: rollback_marker(&args.node.tls),
        trust_disk: args.trust_disk,
        snapshot_every: SNAPSHOT_EVERY,
        compare_every: COMPARE_EVERY,
        transport: peers.clone(),
        witness: vault.clone().map(|vault| Arc::new(vault) as _),
        stamp: Arc::new(move || stamper.stamp(&wall)),
    });
    let ((inquire, inquirers), (receive, receipts)) = (mpsc::channel(1), watch::channel(None));
    let registrar = Registrar {
        identity: dialer.identity.clone(),
        peers: args.peers.iter().map(|peer| peer.name.clone()).collect(),
        life: args.certificate_life,
        archive: args.archive.as_ref().map(ToString::to_string),
    };
    let history = kept_history::KeptHistory::open(&args.node.tls, 1 + args.peers.len())?;
    let (root, outputs) = (
        Root::new(args.node.name, group.clone(), clock, shared_status.leaders.clone(), inquire, registrar, history),
        group.outputs(),
    );
    // A root that has opened its data and found no time there has nothing to protect yet, and must let its leader in.
    let state = group.clone();
    let recorded = move || state.is_open().then(|| state.try_read(|state| state.0.recorded_time().unwrap_or(0)))?;
    dialer.identity.set_network_time(recorded);

    let mut registry = http::node_registry(&dialer.identity);
    links.register(&mut registry);
    peers.register(&mut registry);
    metrics::register(&mut registry, root.clone(), shared_status.clone());
    let mut member = consensus.spawn(member);
    consensus.spawn(supervisor.duty("the other roots", peers.serve(peer_port, root.clone())));
    consensus.spawn(supervisor.duty("heartbeats", hubs::send_heartbeats(root.clone(), shared_status.clone(), receive)));
    let succession = Succession {
        founding,
        vault: vault.clone(),
        trusts_disk: args.trust_disk,
        has_used_trust: Arc::default(),
        has_word: Arc::default(),
    };
    let leadership = consensus
        .spawn(Leadership { root: root.clone(), questions, shared_status: shared_status.clone(), succession }.run());
    let routes = api::router(root.clone(), registry).merge(super::page::router(Host::Root { reader: args.reader }));
    spawn(supervisor.duty("the API", server.serve(supervisor.vouch_for(routes, dialer.identity.clone()))));
    spawn(supervisor.pulse("the runtime of the API and the alarms").keep_beating());
    spawn(supervisor.duty("logging trouble", root.clone().log_trouble()));
    spawn(supervisor.duty("trying changes", root.clone().try_others_changes(group.consultations())));
    spawn(supervisor.duty("saving the time", kept_time::keep_saved(&args.node.tls, root.kept_time.subscribe())?));
    spawn(supervisor.duty("saving the history", root.clone().keep_history()));
    spawn(supervisor.duty("enrolment", root.clone().serve_visits(visits)));
    spawn(supervisor.duty("renewal", root.clone().renew_own(dialer, args.peers)));
    spawn(supervisor.duty("trends", trends::sample(root.clone())));
    spawn(supervisor.duty("judging alarms", alarms::watch(root.clone())));
    let scheme = if args.node.http.cert.is_some() { "https" } else { "http" };
    let page = args.page_url.unwrap_or_else(|| format!("{scheme}://{}", args.node.http.address));
    for alertmanager in args.alertmanagers.open()? {
        let pager = alarms::Pager::new(alertmanager.clone(), &page, args.alertmanagers.escalate_after);
        spawn(supervisor.duty("paging", pager.run(root.clone())));
        spawn(supervisor.duty("delivering alarms", alertmanager.deliver(root.clone(), page.clone())));
    }

    let hubs = Hubs { root: root.clone(), links, shared_status: shared_status.clone(), outputs, inquirers, receipts };
    let pulse = supervisor.pulse("the root's main loop");
    tokio::select! {
        () = pulse.clone().keep_beating() => {}
        outcome = hubs.run(pulse, || listen(args.listen, Role::Hub)) => outcome?,
        outcome = leadership => return outcome.map_err(|panic| tiertrack_group::Error::Restart(panic.to_string()))?,
        outcome = &mut member => return Ok(outcome??),
        restart = supervisor.death() => bail!(restart),
        () = stop => {}
    }
    let (vault, (keep, mut last)) = (vault.filter(|_| shared_status.is_leading()), oneshot::channel());
    group.stop_and_look(|state| {
        keep.send((state.0.vault() == Standing::Whole).then(|| Object::of_state(&state.0))).ok();
    });
    member.await??;
    if let Some((vault, state)) = vault.zip(last.try_recv().ok().flatten()) {
        vault.write_last_state(state).await;
    }
    Ok(())
}
