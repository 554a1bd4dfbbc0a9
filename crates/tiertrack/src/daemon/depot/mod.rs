//! `tiertrack depot`: takes readings in, keeps them on disk, and reports to a hub.
//!
//! ```text
//!  HTTP, MQTT ──▶ front thread ── parsed messages──▶ depot thread ───▶ hub
//!                      │                                  │
//!                   background ── reads history ──────▶  log
//! ```
//!
//! Whatever clients do lands on the front thread and its background jobs, and so cannot hold up a report. A slow disk stops only
//! the depot's thread, and so cannot hold up `/metrics`.

mod api;
mod background;
mod csv;
mod earlier;
mod folder;
mod listing;
mod metrics;
mod mqtt;
pub mod offline;
mod sending;
mod siren;
mod task;
mod unreported;
mod witness;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, bail};
use tiertrack_depot::{Config, Depot};
use tiertrack_intake::{Files, Intake};
use tiertrack_protocol::Route;
use tiertrack_protocol::enrolment::Reply;
use tiertrack_query::Millis;

use self::folder::Folder;
use self::metrics::Metrics;
use self::mqtt::{Broker, DeadLetters};
use self::task::DepotTask;
use super::supervisor::{self, Supervisor};
use crate::enrolment::vouching::Vouchers;
use crate::enrolment::{self, Ask, renewal};
use crate::http::{self, Server};
use crate::link::{Dialer, Links, Remote};
use crate::node::{self, NodeArgs};
use crate::pki::Role;
use crate::{clock, predecessor, unreadable};

/// An empty file says whose folder it is. The name is in the file's name, where damaged bytes cannot change it.
const OWNER_SUFFIX: &str = ".depot";

#[derive(clap::Args, Clone, Debug)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// A hub to report to: the home hub first, then the fallbacks in order.
    #[arg(long = "hub", value_name = "NAME=HOST:PORT", required = true)]
    hubs: Vec<Remote>,
    /// How long to keep readings. Each sensor's last day of them is kept however old, as are those that the root has not confirmed
    /// and, unless the disk is full, those that are not yet archived.
    #[arg(long, value_name = "DURATION", default_value = "400d", value_parser = humantime::parse_duration)]
    retention: Duration,
    /// Believe copies of this depot's log up to this log time, though their signatures cannot be checked. It is for a rebuild from copies
    /// that were signed under an authority which has since been replaced.
    #[arg(long, value_name = "TIME", value_parser = crate::utc::parse)]
    believe_unsigned_to: Option<tiertrack_query::Time>,
    #[command(flatten)]
    mqtt: mqtt::Args,
    #[command(flatten)]
    siren: siren::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::heap::keep_small(4);
    supervisor::run(|supervisor| serve(args, supervisor))
}

fn serve(
    Args { node, hubs, retention, believe_unsigned_to, mqtt, siren }: Args,
    supervisor: &Supervisor,
) -> anyhow::Result<()> {
    if earlier::run_until_upgraded(&node, &hubs)? == earlier::Outcome::Stopped {
        return Ok(());
    }
    let dialer = node.dialer(Role::Depot)?;
    let broker = Broker::new(mqtt, &node.name, siren.alarm_topic.clone())?.map(Arc::new);
    let config = Config {
        hubs: hubs.iter().cloned().map(Route::from).collect(),
        boot: rand::random_range(1..=u64::MAX),
        retention: retention.as_millis().try_into().unwrap_or(Millis::MAX),
        longest_for: tiertrack_query::LONGEST_FOR,
        look_back: Default::default(),
    };
    refuse_anothers_folder(&node.data, &node.name)?;
    let log = unreadable::outwait(|| predecessor::outwait(|| tiertrack_migrate::depot::open(&node.data)));
    let depot = log.and_then(|(log, _)| Depot::new(config, log, clock::now()));
    let depot = depot.map(|depot| depot.converting_totals(tiertrack_migrate::depot::totals));
    let depot =
        depot.map(|depot| depot.with_notary(dialer.identity.clone()).believing_unsigned_to(believe_unsigned_to));
    let mut depot = depot.with_context(|| format!("cannot open the log in {}", node.data.display()))?;
    let files: Arc<dyn Files> = Arc::new(Folder(node.data.clone()));
    let intake = unreadable::outwait(|| Intake::open(files.clone(), &mut depot, clock::now()));
    let intake = intake.with_context(|| format!("cannot read the files in {}", node.data.display()))?;
    let witness = witness::Witness::consult(&node.tls, &node.data, &mut depot);
    if broker.is_some() {
        depot.note_queue_taken(0);
    }
    if let Err(error) = fs::write(node.data.join(format!("{}{OWNER_SUFFIX}", node.name)), "") {
        tracing::warn!("cannot put this depot's name in {}: {error}", node.data.display());
    }

    node::block_on(async {
        let stop = node::stop_signal()?;
        let links = Links::new(Some((dialer.clone(), Role::Hub)), None);
        let vouchers = Vouchers::new(dialer.clone());
        let mut registry = http::node_registry(&dialer.identity);
        links.register(&mut registry);
        let (task, handle) =
            DepotTask::new(depot, intake, witness, Metrics::register(&mut registry), (&node.name, &node.data))?;
        let log_time = handle.log_clock();
        dialer.identity.set_network_time(move || Some(log_time()));

        let in_front = supervisor.clone();
        let front = thread::Builder::new().name("front".into()).spawn(move || {
            node::block_on(async {
                let server = Server::bind(&node.http)?;
                tracing::info!("depot {} serves its API on {}", node.name, server.address());
                let identity = dialer.identity.clone();
                tokio::spawn(in_front.pulse("the thread of the API, MQTT and sirens").keep_beating());
                tokio::spawn(in_front.duty("renewal", renew_own(dialer, hubs)));
                let dead_letters = DeadLetters::new(&node.data);
                let routes = api::router(handle.clone(), dead_letters.clone())
                    .merge(super::page::router(super::page::Host::Depot));
                siren::start(siren, &handle, broker.as_ref(), &in_front)?;
                if let Some(broker) = broker {
                    tokio::spawn(
                        in_front.duty("MQTT", mqtt::subscribe(broker, handle.clone(), dead_letters, &node.data)?),
                    );
                }
                let operations = http::mark_as_depot(http::operations(registry, move || handle.is_working()));
                server.serve(routes.merge(in_front.vouch_for(operations, identity))).await;
                Ok(())
            })
        })?;

        let pulse = supervisor.pulse("the depot's main loop");
        // Every write is synced before it is acknowledged, so there is nothing to finish before stopping.
        tokio::select! {
            () = stop => Ok(()),
            restart = supervisor.death() => Err(restart.into()),
            () = pulse.clone().keep_beating() => Ok(()),
            () = task.run(links, vouchers, pulse) => match front.join() {
                Ok(outcome) => outcome,
                Err(_) => bail!("the API's thread panicked"),
            },
        }
    })
}

/// A depot would take another's log for an old copy of its own, and what the other had yet to report would never count.
fn refuse_anothers_folder(data: &Path, name: &str) -> anyhow::Result<()> {
    let entries = match fs::read_dir(data).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries.with_context(|| format!("cannot open the log in {}", data.display()))?,
    };
    for entry in entries {
        let file = entry.file_name();
        if let Some(owner) = file.to_str().and_then(|file| file.strip_suffix(OWNER_SUFFIX)).filter(|it| *it != name) {
            bail!("{} holds the log of depot {owner}; give {name} its own folder, or an empty one", data.display());
        }
    }
    Ok(())
}

/// Asks its home hub first, and the next one after each failure.
async fn renew_own(dialer: Dialer, hubs: Vec<Remote>) {
    let shared = Arc::new((dialer.clone(), hubs, AtomicUsize::new(0)));
    let ask = |ask: Ask, _| {
        let shared = shared.clone();
        async move {
            let (dialer, hubs, failures) = &*shared;
            let reply =
                enrolment::ask(dialer, Role::Hub, &hubs[failures.load(Ordering::Relaxed) % hubs.len()], &ask).await;
            failures
                .fetch_add(matches!(reply, Some(Reply::Refused(_) | Reply::Unavailable(_))).into(), Ordering::Relaxed);
            reply
        }
    };
    renewal::keep_current(dialer.identity, true, ask).await;
}
