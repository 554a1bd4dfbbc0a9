//! Whose signatures to expect in the archive. None of this may come from the archive itself, which every hub can write.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tiertrack_archive::Signers;
use tiertrack_protocol::authorship::Authorship;
use tiertrack_query::{Stretch, Time};

use crate::client::Client;
use crate::pki::Auditor;
use crate::utc;

#[derive(clap::Args)]
pub struct SignerArgs {
    /// The ca.pem of an authority whose depots have signed the archive. A root gives the present one, so name any that it has replaced.
    #[arg(long = "ca", value_name = "FILE")]
    authorities: Vec<PathBuf>,
    /// Ask for no signature on what was logged by this time. A root gives that of its upgrade from 0.4.0.
    #[arg(long, value_name = "TIME", value_parser = utc::parse)]
    believe_unsigned_to: Option<Time>,
}

struct Network {
    auditor: Arc<Auditor>,
    unsigned_to: Time,
}

impl SignerArgs {
    /// `None` if no authority is known.
    pub fn with(self, root: Option<&Client>) -> anyhow::Result<Option<Arc<dyn Signers>>> {
        if root.is_none() && self.authorities.is_empty() {
            return Ok(None);
        }
        let status = root.map(|root| root.get("/api/v1/status")).transpose()?.unwrap_or_default();
        let mut pems = vec![status["authorities"].as_str().unwrap_or_default().to_owned()];
        for path in &self.authorities {
            pems.push(std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?);
        }
        let auditor = Auditor::new(&pems.join("\n")).context("cannot use the authorities")?.into();
        let unsigned_to = status["unsigned_to"].as_i64().max(self.believe_unsigned_to).unwrap_or(-1);
        Ok(Some(Arc::new(Network { auditor, unsigned_to })))
    }
}

impl Signers for Network {
    fn unsigned_to(&self) -> Time {
        self.unsigned_to
    }

    fn has_made(&self, depot: &str, stretches: &[Stretch]) -> bool {
        Authorship { notary: self.auditor.clone(), depot: depot.to_owned(), unsigned_to: self.unsigned_to }
            .has_made(stretches)
    }
}
