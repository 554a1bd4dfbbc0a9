//! The commands that read the archive. They need no running node, though they can say more when given a root.

pub mod asker;
mod lacks;
pub mod questions;
pub mod record;
pub mod report;
pub mod signers;
mod unarchived;
mod verify;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::ensure;
use tiertrack_archive::{Archive, Location};
use tiertrack_query::{Time, Zone};

use self::asker::{Asker, Manner, Refusal};
use self::signers::SignerArgs;
use super::{ClientArgs, escape};
use crate::client::{self, Client};
use crate::utc::{self, rfc3339};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Read every object, and report any that is damaged or missing. Given a root, also find a missing tail, and forged readings.
    Verify(verify::Args),
}

pub fn run(Command::Verify(args): Command) -> anyhow::Result<()> {
    verify::run(args)
}

#[derive(clap::Args)]
struct ArchiveArgs {
    /// file:///PATH or s3://BUCKET/PREFIX. S3's address and keys are taken from the usual AWS_ variables.
    #[arg(long, value_name = "URL", env = "TIERTRACK_ARCHIVE")]
    archive: Location,
    #[command(flatten)]
    signers: SignerArgs,
}

pub const STATUS: &str = "/api/v1/status";

impl ArchiveArgs {
    /// The archive must stay readable while the roots are down, so a root that fails is only remarked on.
    fn open(&self, root: Option<&Client>) -> anyhow::Result<Archive> {
        let remark = |error: &_| eprintln!("The root cannot say whose signatures to check: {error}.");
        let status = root.and_then(|root| root.get(STATUS).inspect_err(remark).ok());
        self.signers.guard(Archive::open(&self.archive)?, status.filter(|it| it["authorities"].is_string()))
    }

    fn asker(&self, root: Option<Client>) -> anyhow::Result<Asker> {
        Ok(Asker {
            location: self.archive.clone(),
            archive: self.open(root.as_ref())?,
            root,
            manner: Manner::AtTerminal,
        })
    }
}

/// For a command that can do without.
fn any_root(client: &ClientArgs) -> Option<Client> {
    client.connect_if_named().inspect_err(|error| eprintln!("No root is asked: {error:#}.")).ok().flatten()
}

/// By the readings' own times, so that a late upload counts where it belongs.
#[derive(clap::Args)]
pub(super) struct Period {
    /// The earliest time of a reading: 2027-01-04, 2027-01-04T09:30:00.000Z, or Unix milliseconds.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    pub from: Option<Time>,
    /// The latest time of a reading. A date alone means the midnight with which it starts.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    pub to: Option<Time>,
}

impl Period {
    pub fn range(&self) -> anyhow::Result<Range<Time>> {
        let range = self.from.unwrap_or(0)..self.to.map_or(Time::MAX, |to| to + 1);
        ensure!(!range.is_empty(), Refusal::Mistaken("--from is later than --to".into()));
        Ok(range)
    }
}

/// The same in a time zone.
#[derive(clap::Args)]
struct LocalPeriod {
    /// The earliest time of a reading: 2027-01-04, 2027-01-04T09:30:00.000Z, or Unix milliseconds.
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// The latest time of a reading. A date alone means the midnight with which it starts.
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    /// The time zone of the times that are written, and of a --from or --to that has no offset.
    #[arg(long, default_value = "UTC", value_parser = NamedZone::parse)]
    zone: NamedZone,
}

#[derive(Clone)]
struct NamedZone {
    name: String,
    zone: Zone,
}

impl NamedZone {
    fn parse(name: &str) -> Result<NamedZone, String> {
        Ok(NamedZone { name: name.trim().into(), zone: Zone::named(name)? })
    }
}

impl LocalPeriod {
    fn read(&self) -> Result<Period, Refusal> {
        let read =
            |option, text: &Option<String>| text.as_ref().map(|it| time_in(self.zone.zone, option, it)).transpose();
        Ok(Period { from: read("--from", &self.from)?, to: read("--to", &self.to)? })
    }
}

fn time_in(zone: Zone, option: &str, text: &str) -> Result<Time, Refusal> {
    utc::parse_in(zone, text).map_err(|fix| Refusal::Mistaken(format!("{option} is {text:?}; {fix}")))
}

/// The depots that the roots have these sensors at. The archive knows of a move only once the new depot has stored a reading.
/// It also gives any failure to ask, after which a sensor that the archive lacks may yet exist.
fn homes(asker: &Asker, sensors: &[String]) -> (BTreeMap<String, String>, Option<client::Error>) {
    let (mut homes, mut failure) = (BTreeMap::new(), None);
    for (root, sensor) in asker.root.iter().cycle().zip(sensors) {
        match root.get(&format!("/api/v1/history?sensor={}&from=0&to=0&points=1", escape(sensor))) {
            Ok(history) => homes.extend(history["depot"].as_str().map(|depot| (sensor.clone(), depot.to_owned()))),
            Err(client::Error::Refused { status: 404, .. }) => {}
            Err(error) => {
                asker.lack(format!("The root cannot say whether {sensor} has moved to another depot: {error}."));
                failure = Some(error);
            }
        }
    }
    (homes, failure)
}

/// The log times that are later than `after`, up to and including `to`, in words.
fn stretch((after, to): (Time, Time)) -> String {
    match after {
        ..0 => format!("up to {}", rfc3339(to)),
        _ => format!("from {} to {}", rfc3339(after + 1), rfc3339(to)),
    }
}

/// Decoding is most of the work, so unlike a node these commands use every core.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(work)
}
