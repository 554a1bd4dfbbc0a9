//! `tiertrack hub`: the protocol's [`Hub`] on one thread, between its depots and the roots. Handshakes and TLS run on others.
//!
//! It keeps a copy of its depots' records, as its watchers do. No answer rests on its disk, and it holds no tokens of its own.

mod archiver;
mod beside_keys;
mod dial_debt;
mod driver;
mod keeper;
mod minute;
mod readiness;
mod relay;
mod watchdog;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytesize::ByteSize;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tiertrack_archive::Location;
use tiertrack_hub::{Config, Hub, SessionCounts, Status};
use tiertrack_protocol::Traffic;
use tiertrack_query::Time;
use tiertrack_store::Limits;
use tokio::sync::mpsc;
use tokio_util::either::Either::{Left, Right};

use self::beside_keys::BesideKeys;
use self::dial_debt::DebtFile;
pub use self::driver::{Driver, Finished, Storage};
use self::minute::MinuteFile;
use self::relay::Relay;
use self::watchdog::Watchdog;
use super::supervisor::{self, Pulse, Supervisor};
use crate::clock;
use crate::enrolment::{Desk, Visit};
use crate::http::{self, Server};
use crate::link::{Links, Listener, Remote};
use crate::node::{self, NodeArgs};
use crate::pki::Role;

/// Options of `tiertrack hub`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// The address that depots dial.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where depots can reach --listen, for those that join by invitation. By default it is --listen, if that names an IP.
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// A root. Give each one in the group.
    #[arg(long = "root", value_name = "NAME=HOST:PORT", required = true)]
    roots: Vec<Remote>,
    /// Another hub to watch, at the address that its depots dial. If it falls silent the root is told, and moves its
    /// depots sooner. May be repeated. `up` and `deploy` give each hub up to two.
    #[arg(long = "watch", value_name = "NAME=HOST:PORT")]
    watched: Vec<Remote>,
    /// A hub that watches this one, and is to keep a copy of its depots' readings. No other gets them, except those that this hub
    /// itself watches. May be repeated.
    #[arg(long = "watcher", value_name = "NAME")]
    watchers: Vec<String>,
    /// Where to keep a second copy of every reading: file:///PATH or s3://BUCKET/PREFIX, the same for every hub. S3's
    /// address and keys are taken from the usual AWS_ variables.
    #[arg(long, value_name = "URL")]
    archive: Option<Location>,
    // Needs no store, and lets depots trim without one. In `bench calm` the share went from 0.287-0.291% to
    // 0.284-0.289% (journal/runs/release-0.2.0.md). Off because a lost disk then takes its history with it, and a
    // forgotten `--archive` must not do that. Turn it on at every hub to give up the archive on purpose. See
    // journal/bugs/archive-identity.md.
    /// Keep no archive, even if the network has had one. Without this, a missing --archive is then an outage of it.
    #[arg(long)]
    no_archive: bool,
    /// The most that its copy of the last 7 days of depots' records may take in --data. On a smaller disk it makes do with what
    /// there is. When room is short, the depots that take most lose their oldest records.
    #[arg(long, value_name = "SIZE", default_value = "64GiB", value_parser = parse_store_limit)]
    store_limit: ByteSize,
}

fn parse_store_limit(text: &str) -> anyhow::Result<ByteSize> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    anyhow::ensure!(size >= ByteSize::mb(64), "it must be at least 64MB");
    Ok(size)
}

/// Runs `tiertrack hub`.
pub fn run(args: Args) -> anyhow::Result<()> {
    crate::heap::keep_small(4);
    crate::heap::allow_to_grow();
    supervisor::run(|supervisor| serve(args, supervisor))
}

fn serve(
    Args { node, listen, advertise, roots, watched, watchers, archive, no_archive, store_limit }: Args,
    supervisor: &Supervisor,
) -> anyhow::Result<()> {
    node::block_on_with_workers(async {
        let stop = node::stop_signal()?;
        let dialer = node.dialer(Role::Hub)?;
        let (mut registry, identity) = (http::node_registry(&dialer.identity), dialer.identity.clone());
        let root_time = Arc::<Mutex<Option<Time>>>::default();
        let heard = root_time.clone();
        dialer.identity.set_network_time(move || *heard.lock());
        let (desk, visits) = Desk::new();
        let relay =
            Relay::new(node.name.clone(), advertise.or((!listen.ip().is_unspecified()).then(|| listen.to_string())));
        let renewing = relay::renew_own(dialer.clone(), desk.clone(), roots.clone());
        let depots = Listener::bind_for_any(listen, dialer.identity.clone(), vec![Role::Depot, Role::Hub], Some(desk))?;
        let watched: Vec<_> = watched.into_iter().map(Into::into).collect();
        let links = Links::new(Some((dialer, Role::Root)), Some(depots)).watching(watched.clone());
        links.register(&mut registry);
        let meters = Meters::register(&mut registry);

        let roots = roots.into_iter().map(Into::into).collect();
        let config = Config { roots, watched, run: rand::random(), has_archive: archive.is_some() };
        let (debt_file, debt) = DebtFile::open(&node.data, clock::now())?;
        let (minute_file, minute) = MinuteFile::open(&node.data, clock::now())?;
        let hub =
            Hub::new(config, clock::now()).with_notary(identity.clone()).with_minute(minute).with_watchers(watchers);
        let hub = match debt {
            Some((bytes, age)) => hub.with_dial_debt(bytes, age),
            None => hub.with_unknown_debt(),
        };
        let (beside_keys, mut hub) = BesideKeys::open(&node.tls, hub)?;
        archive.iter().for_each(|url| hub.set_archive_url(url.to_string()));
        if !no_archive {
            hub.expect_archive();
        }
        let limits = Limits { bytes: store_limit.as_u64(), ..Limits::DEFAULT };
        let storage = Storage { folder: node.data.join("store"), limits, archive };
        let driver = Driver::start(hub, &node.name, &storage, &mut registry)?;

        let server = Server::bind(&node.http)?;
        tracing::info!("hub {} takes depots on {listen} and serves its API on {}", node.name, server.address());
        let routes = http::operations(registry, readiness::watch(meters.rooted.clone()));
        tokio::spawn(supervisor.duty("the API", server.serve(supervisor.vouch_for(routes, identity))));

        let (pulse, files) = (supervisor.pulse("the hub's main loop"), (debt_file, minute_file, beside_keys));
        tokio::select! {
            () = stop => Ok(()),
            restart = supervisor.death() => Err(restart.into()),
            () = pulse.clone().keep_beating() => Ok(()),
            () = drive((driver, &pulse), files, links, (relay, visits), meters, &root_time) => Ok(()),
            () = renewing => Ok(()),
        }
    })
}

async fn drive(
    (mut driver, pulse): (Driver, &Pulse),
    (mut debt_file, mut minute_file, mut beside_keys): (DebtFile, MinuteFile, BesideKeys),
    mut links: Links,
    (mut relay, mut visits): (Relay, mpsc::Receiver<Visit>),
    meters: Meters,
    root_time: &Mutex<Option<Time>>,
) {
    let (mut root, watchdog) = (None, Watchdog::start());
    loop {
        let next = tokio::select! {
            arrival = links.next() => Left(arrival),
            finished = driver.next_finished() => Right(finished),
            Some(visit) = visits.recv() => {
                relay.receive(&mut driver.hub, visit);
                continue;
            }
        };
        pulse.enter(if matches!(next, Left(_)) { "hearing its links" } else { "taking another thread's work" });
        let (began, sign) = (Instant::now(), driver.hub.sign_of_life());
        let (most, say) = (sign.as_ref().map_or(0, |it| it.most), sign.and_then(|it| links.sender(it.conn, it.bytes)));
        let step = || match next {
            Left(arrival) => driver.hear(arrival, || links.try_next()),
            Right(finished) => driver.finish(finished),
        };
        let (effects, signs) = watchdog.watch(most, move || say.iter().for_each(|say| say()), step);
        let hub = &mut driver.hub;
        hub.worked_for(began.elapsed(), signs);
        debt_file.save(hub.dial_debt(), clock::now());
        minute_file.save(hub.minute(), clock::now());
        beside_keys.save(hub);
        links.apply(effects);
        links.shun(hub.revoked());
        relay.deliver(hub);
        *root_time.lock() = hub.root_time();
        let status = hub.status();
        meters.show(&status, hub.traffic(), hub.session_counts());
        if status.root != root {
            root = status.root;
            match &root {
                Some(root) => tracing::info!("reporting to {root}"),
                None => tracing::warn!("looking for a root"),
            }
        }
    }
}

struct Meters {
    rooted: Gauge,
    members: Gauge,
    connected: Gauge,
    throttled: Gauge,
    /// Reports, rebalancing and the rest.
    traffic: [Counter; 3],
    welcomes: Counter,
    amendments: Counter,
}

impl Meters {
    fn register(registry: &mut Registry) -> Self {
        let mut gauge = |name: &str, help: &str| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        let traffic = Family::<[(&str, &str); 1], Counter>::default();
        let meters = Self {
            rooted: gauge("hub_has_root", "Whether this hub is in touch with the leading root"),
            members: gauge("hub_members", "Depots that this hub speaks for"),
            connected: gauge("hub_depots_connected", "Depots with a link to this hub"),
            throttled: gauge("hub_throttled", "Whether reports are being slowed to stay under the traffic limit"),
            traffic: ["report", "rebalance", "other"].map(|kind| traffic.get_or_create_owned(&[("kind", kind)])),
            welcomes: Counter::default(),
            amendments: Counter::default(),
        };
        registry.register("hub_welcomes", "Sessions that this hub has begun with depots", meters.welcomes.clone());
        registry.register(
            "hub_amendments",
            "Changes that it has passed on within a session",
            meters.amendments.clone(),
        );
        registry.register("link_bytes", "Payload on the links to depots, both ways", traffic);
        meters
    }

    fn show(&self, status: &Status, Traffic { report, rebalance, other }: Traffic, sessions: SessionCounts) {
        self.rooted.set(status.root.is_some().into());
        self.members.set(status.members as i64);
        self.connected.set(status.links as i64);
        self.throttled.set(status.throttled.into());
        let counters = self.traffic.iter().chain([&self.welcomes, &self.amendments]);
        for (counter, total) in counters.zip([report, rebalance, other, sessions.welcomes, sessions.amendments]) {
            counter.inc_by(total - counter.get());
        }
    }
}
