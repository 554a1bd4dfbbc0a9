//! What is kept of the roots' answers. The stream itself runs to gigabytes; this is a few megabytes a minute at most.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Ms;
use super::archive::Archive;
use super::corrections::Step;
use super::excursions::Excursions;
use super::losses::LostRange;
use super::questions::Definition;
use super::uptake::Uptake;
use super::violation::Violations;

/// A smaller jump of `time` need make no depot stale.
const JUMP: Ms = 3000;

#[derive(Default, Serialize, Deserialize)]
pub struct Watched {
    /// When the load began.
    pub start: Ms,
    /// When the load ended, 30 s after the last fault.
    pub end: Ms,
    /// Every query that stood at some time. A changed query appears once for each of its forms.
    pub definitions: Vec<Definition>,
    /// One for each query that was put.
    pub uptakes: Vec<Uptake>,
    /// Every snapshot and change, in the order they came.
    pub answers: Vec<Answered>,
    pub depots: Vec<Timeline>,
    pub snapshots: Vec<Snapshot>,
    /// Whether the last of `snapshots` is the closing one, which shows every window of the run.
    pub closed: bool,
    /// What the reply to each correction said.
    pub moved_at: Vec<Option<Ms>>,
    /// The time that the audit log gives for each.
    #[serde(default)]
    pub corrected_at: Vec<Ms>,
    pub excursions: Excursions,
    pub epochs: Vec<super::epochs::Epoch>,
    pub archive: Option<Archive>,
    /// What the observer could tell from the answers alone.
    pub violations: Violations,
}

/// How an answer came: as the reply to a request, or as one of a stream's two events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    Reply,
    Snapshot,
    Change,
}

#[derive(Serialize, Deserialize)]
pub struct Answered {
    /// Its place among the roots that were watched.
    pub root: usize,
    pub form: Form,
    pub received: Ms,
    /// By the root's clock.
    pub time: Ms,
    /// By the true clock, which the faults go by: `time` if that can be true, and otherwise `received`.
    pub moment: Ms,
    pub throttled: Vec<u32>,
    /// How many rows are behind their sources, and how far the worst of them is.
    pub held_rows: u32,
    pub held_by: Ms,
    /// A row that is not settled although its window ended over 10 s ago.
    pub unsettled: Option<Key>,
}

/// All that was said about one depot.
#[derive(Default, Serialize, Deserialize)]
pub struct Timeline {
    pub sightings: Vec<Sighting>,
    pub reaches: Vec<Reach>,
}

/// One state of a source, with the `time` and then the `moment` of the first and last answers that showed it.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    pub source: Source,
    pub first: Ms,
    pub last: Ms,
    pub from: Ms,
    pub until: Ms,
    /// When the first and last of them came.
    pub received: [Ms; 2],
}

/// An entry of `sources`, with numbers in place of names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub hub: Option<u32>,
    pub covered_to: Option<Ms>,
    /// What its `fleet` stands for.
    pub step: Step,
    pub readings: u64,
    pub pending: u64,
    pub stale: bool,
    pub silent: Vec<(u32, Option<Ms>)>,
    pub reset_at: Option<Ms>,
    pub broke_at: Option<Ms>,
    pub hole: Option<(Ms, Ms)>,
    pub unarchived: Option<(Ms, Ms)>,
    pub lost: Vec<LostRange>,
    #[serde(default)]
    pub owed: Option<(Ms, Ms)>,
    pub archived_to: Option<Ms>,
    /// As in the API's source.
    pub copied_to: Option<Option<Ms>>,
}

/// At `at` the depot was first seen covered to `to` in its slowest row, or first seen so without being stale.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reach {
    pub at: Ms,
    pub to: Ms,
    pub fresh: bool,
}

/// An answer kept whole, to have its values checked.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub moment: Ms,
    pub sources: Vec<Source>,
    /// By query, for all that were answered.
    pub since: BTreeMap<u32, Option<Ms>>,
    /// In order of key.
    pub rows: Vec<(Key, Row)>,
}

/// Names a row: its place in [`Watched::definitions`], its place among that query's groups, and its window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub query: u32,
    pub group: u32,
    pub window: Option<Ms>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub value: Option<f64>,
    pub low: Option<f64>,
    pub high: Option<f64>,
    pub settled: bool,
    pub superseded: bool,
    pub certain: Option<bool>,
    pub covered_to: Option<Ms>,
    pub stale_sources: u32,
    /// In order of depot.
    pub coverage: Arc<[(u32, Option<Ms>)]>,
}

impl Watched {
    /// When the roots' `time` jumped. A jump ahead leaves every depot behind it, and so stale by the contract.
    pub fn jumps(&self) -> Vec<Range<Ms>> {
        let error = |answer: &Answered| answer.time - answer.moment;
        let jumps = self.answers.array_windows().filter(|[before, after]| (error(after) - error(before)).abs() > JUMP);
        jumps.map(|[before, after]| before.moment..after.moment + 1).collect()
    }
}

impl Snapshot {
    pub fn rows_of(&self, query: u32) -> &[(Key, Row)] {
        let first_of = |query| self.rows.partition_point(|(key, _)| key.query < query);
        &self.rows[first_of(query)..first_of(query + 1)]
    }
}

impl Row {
    /// The time to which this row includes `depot`.
    pub fn covers(&self, depot: u32, sources: &[Source]) -> Option<Ms> {
        match self.coverage.binary_search_by_key(&depot, |entry| entry.0) {
            Ok(place) => self.coverage[place].1,
            Err(_) => sources[depot as usize].covered_to,
        }
    }
}

impl Timeline {
    /// How the depot was last shown, at `moment`.
    pub fn source_at(&self, moment: Ms) -> Option<&Source> {
        let seen = &self.sightings[..self.sightings.partition_point(|seen| seen.from <= moment)];
        Some(&seen.last()?.source)
    }

    /// Each step after the first, with the least coverage that it was shown with.
    pub fn step_changes(&self) -> Vec<(Option<Ms>, Step)> {
        let sources = self.sightings.iter().map(|seen| &seen.source).filter(|source| source.step > 0);
        let mut changes = Vec::from_iter(sources.map(|source| (source.covered_to, source.step)));
        changes.sort_unstable();
        changes.dedup_by_key(|change| change.1);
        changes
    }

    pub fn hub_at(&self, moment: Ms) -> Option<usize> {
        Some(self.source_at(moment)?.hub? as usize)
    }
}
