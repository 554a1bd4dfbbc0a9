//! All that a run leaves behind for the checker. One machine makes it whole; many machines make a part each.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::edits::Edit;
use super::feed::Feed;
use super::plan::Plan;
use super::traffic::Traffic;
use super::usage::Usage;
use tiertrack_check::Ms;
use tiertrack_check::faults::Outage;
use tiertrack_check::record::Watched;
use tiertrack_check::violation::Violations;

#[derive(Serialize, Deserialize)]
pub struct Evidence {
    pub plan: Plan,
    pub start: Ms,
    /// The roots that were watched.
    pub roots: Vec<String>,
    /// By depot.
    pub feeds: BTreeMap<usize, Feed>,
    pub watched: Option<Watched>,
    /// What one operator's stream carried, in bytes per second.
    pub stream_rate: f64,
    /// Every change that was made through the API.
    pub edits: Vec<Edit>,
    pub outages: Vec<Outage>,
    /// Faults that could not be carried out, because the system was not in the state that it should have been in.
    pub violations: Violations,
    /// One for each machine.
    pub traffic: Vec<Traffic>,
    pub usage: Vec<Usage>,
    /// What the hubs and roots say that they spent on each kind of message.
    pub link_bytes: BTreeMap<String, f64>,
}

impl Evidence {
    pub fn new(plan: Plan, start: Ms) -> Evidence {
        Evidence {
            plan,
            start,
            roots: Vec::new(),
            feeds: BTreeMap::new(),
            watched: None,
            stream_rate: 0.0,
            edits: Vec::new(),
            outages: Vec::new(),
            violations: Violations::default(),
            traffic: Vec::new(),
            usage: Vec::new(),
            link_bytes: BTreeMap::new(),
        }
    }

    pub fn merge(&mut self, other: Evidence) -> Result<()> {
        ensure!((self.start, self.plan.seed) == (other.start, other.plan.seed), "the records are of different runs");
        self.roots.extend(other.roots);
        self.feeds.extend(other.feeds);
        self.watched = self.watched.take().or(other.watched);
        self.stream_rate += other.stream_rate;
        self.edits.extend(other.edits);
        self.outages.extend(other.outages);
        self.violations.merge(other.violations);
        self.traffic.extend(other.traffic);
        self.usage.extend(other.usage);
        for (kind, bytes) in other.link_bytes {
            *self.link_bytes.entry(kind).or_default() += bytes;
        }
        Ok(())
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        Ok(zstd::stream::copy_encode(postcard::to_stdvec(self)?.as_slice(), file, 9)?)
    }

    pub fn load(path: &Path) -> Result<Evidence> {
        let read = || Ok(postcard::from_bytes(&zstd::decode_all(File::open(path)?)?)?);
        read().map_err(|error: anyhow::Error| error.context(format!("reading the record {}", path.display())))
    }
}
