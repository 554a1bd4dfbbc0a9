//! Whose signatures to expect in the archive. None of this may come from the archive itself, which every hub can write.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use serde_json::Value;
use tiertrack_archive::{Archive, Signers};
use tiertrack_protocol::authorship::Authorship;
use tiertrack_query::Time;
use tiertrack_records::proof::Run;

use crate::pki::Auditor;
use crate::utc;

#[derive(clap::Args, Default)]
pub struct SignerArgs {
    /// The ca.pem of an authority whose depots have signed the archive. A root gives those that it has had. With neither, no signature is checked.
    #[arg(long = "ca", value_name = "FILE")]
    authorities: Vec<PathBuf>,
    /// Ask for no signature on what was logged by this time. A root gives that of its upgrade from 0.4.0.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    believe_unsigned_to: Option<Time>,
}

struct Network {
    auditor: Arc<Auditor>,
    unsigned_to: Time,
    /// Later times for some depots, by name.
    unsigned_ahead: Value,
}

impl SignerArgs {
    pub fn names_an_authority(&self) -> bool {
        !self.authorities.is_empty()
    }

    /// Has the archive check what is read from it, given a root's `status` or an authority.
    pub fn guard(&self, archive: Archive, status: Option<Value>) -> anyhow::Result<Archive> {
        let Some(status) = status.or(self.names_an_authority().then_some(Value::Null)) else { return Ok(archive) };
        let mut pems = vec![status["authorities"].as_str().unwrap_or_default().to_owned()];
        for path in &self.authorities {
            pems.push(std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?);
        }
        let auditor = Auditor::new(&pems.join("\n")).context("cannot use the authorities")?.into();
        let unsigned_to = status["unsigned_to"].as_i64().max(self.believe_unsigned_to).unwrap_or(-1);
        Ok(archive.checked_by(Network { auditor, unsigned_to, unsigned_ahead: status["unsigned_ahead"].clone() }))
    }
}

impl Network {
    fn authorship(&self, depot: &str) -> Authorship {
        Authorship { notary: self.auditor.clone(), depot: depot.to_owned(), unsigned_to: self.unsigned_to(depot) }
    }
}

impl Signers for Network {
    fn unsigned_to(&self, depot: &str) -> Time {
        self.unsigned_ahead[depot].as_i64().unwrap_or(-1).max(self.unsigned_to)
    }

    fn needs_no_signature(&self, depot: &str, run: &Run) -> bool {
        self.authorship(depot).needs_no_signature(run)
    }

    fn has_signed(&self, depot: &str, run: &Run) -> bool {
        self.authorship(depot).has_signed_run(run)
    }
}
