//! `tiertrack join`: makes this machine's key, and has it certified on the strength of an invitation.
//!
//! The key is saved before anything is sent, and `node.toml` is written last. So the command can be cut short at any point
//! and run again, and a depot never starts on half of its files.

use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use tiertrack_protocol::Route;
use tiertrack_protocol::enrolment::{Issued, Reply};

use crate::enrolment::{self, Ask, Invitation, authorities_digest};
use crate::files::{self, Readers};
use crate::pki::{Applicant, Peer};
use crate::{link, node};

const SETTINGS_FILE: &str = "node.toml";
const RETRY_GAP: Duration = Duration::from_secs(1);

/// Options of `tiertrack join`.
#[derive(clap::Args)]
pub struct Args {
    /// What `tiertrack invite` printed, or - to read it from standard input.
    invitation: String,
    /// Where to keep the depot's key, its settings and its log.
    #[arg(long, value_name = "DIR", default_value = "/var/lib/tiertrack/depot")]
    dir: PathBuf,
    /// How long to keep trying if the network does not answer.
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = tiertrack_query::typed_duration)]
    timeout: Duration,
}

/// Runs `tiertrack join`.
pub fn run(Args { mut invitation, dir, timeout }: Args) -> anyhow::Result<()> {
    let dir = std::path::absolute(dir)?;
    become_the_owner(&dir)?;
    if invitation == "-" {
        invitation.clear();
        io::stdin().read_to_string(&mut invitation)?;
    }
    let invitation: Invitation = invitation.parse().map_err(|why| anyhow!("{why}"))?;
    let (tls, settings) = (dir.join("tls"), dir.join(SETTINGS_FILE));
    if let Some(joined) = Peer::from_folder(&tls).ok().filter(|_| settings.exists()) {
        bail!(
            "this machine has already joined as {}; to give it a new key, remove {} first",
            joined.name,
            tls.display()
        );
    }
    if let Ok(old) = std::fs::read_to_string(&settings) {
        let is_same = old.parse::<toml::Table>()?.get("name").and_then(|it| it.as_str()) == Some(&invitation.depot);
        ensure!(is_same, "{} holds the log of another depot; move it away first", dir.display());
    }

    let applicant = Applicant::open(&tls)?;
    let issued = node::block_on(apply(&invitation, &applicant, Instant::now() + timeout))?;
    let joined = applicant.install(&issued)?;
    files::replace(&settings, describe(&invitation.depot, &dir, &issued.hubs), Readers::Everyone)?;
    println!("joined as depot {}, with certificate {}", joined.name, joined.serial);
    eprintln!("The Debian package starts it now. Elsewhere, run: tiertrack depot --config {}", settings.display());
    Ok(())
}

/// Run by root in the package's folder, this starts again as the user that the depot runs as, who must own the files.
fn become_the_owner(dir: &Path) -> anyhow::Result<()> {
    let owner = dir.ancestors().find_map(|folder| folder.metadata().ok());
    let Some(owner) = owner.filter(|owner| rustix::process::geteuid().is_root() && owner.uid() != 0) else {
        return Ok(());
    };
    let mut again = std::process::Command::new(std::env::current_exe()?);
    let failure = again.args(std::env::args_os().skip(1)).uid(owner.uid()).gid(owner.gid()).exec();
    Err(failure).with_context(|| format!("cannot run as the owner of {}", dir.display()))
}

/// Asks the invitation's hubs in turn, until one brings the root's reply.
async fn apply(invitation: &Invitation, applicant: &Applicant, deadline: Instant) -> anyhow::Result<Issued> {
    let ask = Ask::Join(invitation.sign(applicant.public_key()));
    let mut refusals = Vec::new();
    for (attempt, hub) in invitation.hubs.iter().cycle().enumerate() {
        let why = match ask_hub(hub, &ask, invitation, applicant).await {
            Ok(Reply::Issued(issued)) => return Ok(*issued),
            // One hub's word is not final, since a hub could make it up.
            Ok(Reply::Refused(why)) => refusals.push_mut(why).clone(),
            Ok(Reply::Unavailable(why)) => why,
            Err(error) => format!("{error:#}"),
        };
        let why = format!("{} at {}: {why}", hub.name, hub.address).replace(char::is_control, " ");
        if (attempt + 1) % invitation.hubs.len() == 0 {
            if let Some(why) = refusals.first() {
                bail!("refused: {}", why.replace(char::is_control, " "));
            }
            ensure!(Instant::now() < deadline, "no answer; it is safe to try again with the same invitation ({why})");
            tokio::time::sleep(RETRY_GAP).await;
        }
        tracing::debug!("{why}");
    }
    unreachable!("an invitation names at least one hub")
}

async fn ask_hub(hub: &Route, ask: &Ask, invitation: &Invitation, applicant: &Applicant) -> anyhow::Result<Reply> {
    let mut stream = link::connect(&hub.address, None, || applicant.client()).await?;
    let reply = enrolment::exchange(&mut stream, ask).await?.context("it gave no reply")?;
    if let Reply::Issued(issued) = &reply {
        // Only now are the authorities known, and so only now can the hub's own certificate be judged.
        ensure!(authorities_digest(&issued.authorities) == invitation.authorities, "it belongs to another network");
        let shown = stream.get_ref().1.peer_certificates().unwrap_or_default();
        applicant.check(issued, &invitation.depot, &hub.name, shown)?;
        ensure!(!issued.hubs.is_empty(), "it named no hubs");
    }
    Ok(reply)
}

fn describe(name: &str, dir: &Path, hubs: &[Route]) -> String {
    let (data, tls) = (dir.join("data").display().to_string(), dir.join("tls").display().to_string());
    let hubs: Vec<_> = hubs.iter().map(|hub| format!("{}={}", hub.name, hub.address)).collect();
    let settings = toml::toml! { name = name data = data tls = tls hub = hubs };
    format!("# Written by `tiertrack join`. Your own settings belong in /etc/tiertrack/depot.toml.\n{settings}")
}
