//! The files of a network.
//!
//! ```text
//! plan.json    where each node listens          tls/ROLE-NAME/      a node's --tls
//! nodes.json   the token, and each command      data/ROLE-NAME/     a node's --data
//! token        the first administrator's token  logs/ROLE-NAME.log  a node's log
//! ca/          the authority                    fleet/              a copy of the fleet, for founding the roots
//! reader.token the reader's own `view` token
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow};
use ring::digest::{SHA256, digest};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Network, Plan, Site};
use crate::daemon::root::earlier;
use crate::files::{self, Readers};
use crate::pki::{self, Authority, DEFAULT_DAYS, Peer, Role};

/// In bytes, on every usual file system and for systemd.
const LONGEST_FILE_NAME: usize = 255;
const KEPT_OF_A_LONG_NAME: usize = 120;
const FLEET_FILES: [&str; 6] = ["depots.csv", "sensors.csv", "queries.toml", "rules.toml", "hubs.csv", "mappings.toml"];
/// Issuing a certificate is mostly waiting for the disk, which can sync many files at once.
const ISSUERS: usize = 32;

/// An absolute path to a network's files.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: &Path) -> io::Result<Self> {
        std::path::absolute(path).map(Self)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn authority(&self) -> PathBuf {
        self.0.join("ca")
    }

    pub fn fleet(&self) -> PathBuf {
        self.0.join("fleet")
    }

    pub fn token_file(&self) -> PathBuf {
        self.0.join("token")
    }

    pub fn reader_token_file(&self) -> PathBuf {
        self.0.join("reader.token")
    }

    pub fn plan_file(&self) -> PathBuf {
        self.0.join("plan.json")
    }

    pub fn network_file(&self) -> PathBuf {
        self.0.join("nodes.json")
    }

    pub(super) fn tls(&self, site: &Site) -> PathBuf {
        self.0.join("tls").join(folder_name(site))
    }

    /// A node's configuration file, which only people write.
    pub(super) fn settings(&self, site: &Site) -> PathBuf {
        self.0.join(file_name("", site, ".toml"))
    }

    pub(super) fn data(&self, site: &Site) -> PathBuf {
        self.0.join("data").join(folder_name(site))
    }

    pub(super) fn log(&self, site: &Site) -> PathBuf {
        self.0.join("logs").join(file_name("", site, ".log"))
    }

    pub(super) fn reader_log(&self) -> PathBuf {
        self.0.join("logs/reader.log")
    }

    /// Keeps any other launcher out of this folder for as long as the returned file is open.
    pub(crate) fn lock(&self) -> anyhow::Result<File> {
        fs::create_dir_all(&self.0).with_context(|| format!("cannot create {}", self.0.display()))?;
        let lock = File::create(self.0.join("lock"))?;
        lock.try_lock().map_err(|_| anyhow!("a network is already running in {}", self.0.display()))?;
        Ok(lock)
    }

    /// The plan that was last provisioned here, if any.
    pub fn plan(&self) -> anyhow::Result<Option<Plan>> {
        read_json(&self.plan_file())
    }

    /// The network that was last started or planned here, if any.
    pub fn network(&self) -> anyhow::Result<Option<Network>> {
        read_json(&self.network_file())
    }

    /// A program of 0.2.0 or 0.3.0: the one that last ran here, or that the package has kept. It is never one that came with this
    /// folder, or that another user has named.
    pub fn earlier_program(&self) -> Option<PathBuf> {
        let is_own = self.network_file().metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
        let network: Option<serde_json::Value> =
            fs::read(self.network_file()).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let last = network.filter(|_| is_own).and_then(|it| it["nodes"][0]["command"][0].as_str().map(PathBuf::from));
        let last = last
            .and_then(|it| it.canonicalize().ok())
            .filter(|it| self.0.canonicalize().is_ok_and(|own| !it.starts_with(own)));
        last.into_iter().chain(crate::daemon::kept_program()).find(|it| earlier::can_help(it))
    }

    pub(super) fn publish(&self, network: &Network) -> anyhow::Result<()> {
        write_json(&self.network_file(), network, Readers::Owner)
    }

    pub fn token(&self) -> anyhow::Result<String> {
        let path = self.token_file();
        Ok(fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?.trim().into())
    }

    /// Writes all that `plan` needs. An authority, token or certificate that is already there is kept.
    pub fn provision(&self, plan: &Plan, fleet: &Path) -> anyhow::Result<()> {
        for name in FLEET_FILES {
            match unless_missing(fs::read(fleet.join(name)))? {
                Some(contents) => files::replace(&self.fleet().join(name), contents, Readers::Everyone)?,
                None => drop(unless_missing(fs::remove_file(self.fleet().join(name)))?),
            }
        }
        if !self.token_file().exists() {
            let token = crate::http::new_token() + "\n";
            files::replace(&self.token_file(), token, Readers::Owner)?;
        }
        // A second authority would issue certificates that no node of the network accepts.
        let authority = match self.plan_file().exists() {
            true => Authority::open(&self.authority()).context("the authority is needed; put its folder back")?,
            false => Authority::open_or_create(&self.authority())?,
        };
        let is_replaced = |site: &Site| site.role == Role::Root && authority.is_distrusted_in(&self.tls(site));
        anyhow::ensure!(
            !plan.sites.iter().any(is_replaced),
            "the roots no longer trust the authority in {}; put the one that replaced it there",
            self.authority().display()
        );
        let life = plan.certificate_life.unwrap_or(Duration::from_secs(DEFAULT_DAYS as u64 * 86_400));
        let count = |role| plan.sites.iter().filter(|site| site.role == role).count();
        let life = life.max(tiertrack_hub::least_certificate_life(count(Role::Depot), count(Role::Hub)));
        let issue = |site: &Site| -> Result<(), pki::Error> {
            let (tls, end) = (self.tls(site), time::OffsetDateTime::now_utc() + life);
            Peer::from_folder(&tls).or_else(|_| authority.issue_until(site.role, &site.name, end, &tls))?;
            // A root that an earlier release planned has no issuer yet.
            if site.role == Role::Root { authority.equip_root_once(&tls) } else { Ok(()) }
        };
        thread::scope(|scope| {
            let shares = plan.sites.chunks(plan.sites.len().div_ceil(ISSUERS));
            let issuers: Vec<_> = shares.map(|share| scope.spawn(|| share.iter().try_for_each(issue))).collect();
            issuers.into_iter().try_for_each(|issuer| issuer.join().expect("issuing does not panic"))
        })?;
        write_json(&self.plan_file(), plan, Readers::Everyone)
    }
}

/// `ROLE-NAME`, with anything unsafe in a file name or a systemd unit's name written in hexadecimal. If that is too long, a hash
/// stands for its end.
pub(super) fn file_name(prefix: &str, site: &Site, suffix: &str) -> String {
    let safe = |byte: u8| match byte.is_ascii_alphanumeric() || b"-_.".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!(":{byte:02x}"),
    };
    let mut stem = format!("{prefix}{}-{}", site.role, site.name.bytes().map(safe).collect::<String>());
    if stem.len() + suffix.len() > LONGEST_FILE_NAME {
        let hash = digest(&SHA256, site.name.as_bytes());
        let hash = String::from_iter(hash.as_ref()[..8].iter().map(|byte| format!("{byte:02x}")));
        stem = format!("{}::{hash}", &stem[..prefix.len() + KEPT_OF_A_LONG_NAME]);
    }
    stem + suffix
}

/// It is shortened only if its log's name is, so a node that has ever run keeps its folders.
fn folder_name(site: &Site) -> String {
    file_name("", site, ".log").strip_suffix(".log").expect("it has just been added").into()
}

pub(super) fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let read = || anyhow::Ok(unless_missing(fs::read(path))?.map(|text| serde_json::from_slice(&text)).transpose()?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

fn write_json(path: &Path, value: &impl Serialize, readers: Readers) -> anyhow::Result<()> {
    files::replace(path, serde_json::to_vec_pretty(value)?, readers)
        .with_context(|| format!("cannot write {}", path.display()))
}
