//! The contract's JSON, written down again from the contract.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Ms;

/// A snapshot, or a change to one.
#[derive(Clone, Debug, Deserialize)]
pub struct Frame {
    pub version: u64,
    pub time: Ms,
    /// A change may leave this out when it is as before.
    pub throttled: Option<Vec<String>>,
    #[serde(default)]
    pub sources: Vec<Source>,
    #[serde(default)]
    pub answers: Vec<Answer>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Source {
    pub depot: String,
    pub hub: Option<String>,
    pub covered_to: Option<Ms>,
    #[serde(default)]
    pub fleet: u64,
    pub readings: u64,
    #[serde(default)]
    pub pending: u64,
    pub stale: bool,
    /// Not in the contract: it has yet to cover some new query's past.
    #[serde(default)]
    pub looking_back: bool,
    #[serde(default)]
    pub owed: Option<(Ms, Ms)>,
    /// An earlier release has none.
    #[serde(default)]
    pub stale_after: Option<Ms>,
    pub silent: BTreeMap<String, Option<Ms>>,
    pub reset_at: Option<Ms>,
    #[serde(default)]
    pub broke_at: Option<Ms>,
    #[serde(default)]
    pub hole: Option<(Ms, Ms)>,
    #[serde(default)]
    pub lost: Vec<(Ms, Ms)>,
    pub archived_to: Option<Ms>,
    #[serde(default)]
    pub unarchived: Option<Unarchived>,
    /// `None` if it is not even null.
    #[serde(default, deserialize_with = "present")]
    pub copied_to: Option<Option<Ms>>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Unarchived {
    pub from: Ms,
    pub to: Ms,
}

fn present<'de, D: serde::Deserializer<'de>>(value: D) -> Result<Option<Option<Ms>>, D::Error> {
    Option::deserialize(value).map(Some)
}

#[derive(Clone, Debug, Deserialize)]
pub struct Answer {
    pub query: String,
    pub since: Option<Ms>,
    pub rows: Vec<Row>,
    /// Not in the contract: a change may name windows that are no longer shown.
    #[serde(default)]
    pub dropped_windows: Vec<Ms>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Row {
    pub group: BTreeMap<String, String>,
    pub window: Option<Ms>,
    pub value: Option<f64>,
    pub low: Option<f64>,
    pub high: Option<f64>,
    /// By alias, and then `value`, `low` or `high`.
    #[serde(default)]
    pub values: BTreeMap<String, BTreeMap<String, Option<f64>>>,
    pub settled: bool,
    #[serde(default)]
    pub superseded: bool,
    /// Not in the contract: a ranking may say that a row surely belongs in it.
    pub certain: Option<bool>,
    pub covered_to: Option<Ms>,
    pub stale_sources: u32,
    pub coverage: BTreeMap<String, Option<Ms>>,
}

/// One reading as it is posted to a depot.
#[derive(Serialize)]
pub struct Posted<'a> {
    pub sensor: &'a str,
    pub time: Ms,
    pub value: f64,
}

/// A depot's reply to a batch.
#[derive(Debug, Deserialize)]
pub struct Receipt {
    pub logged_at: Option<Ms>,
    #[serde(default)]
    pub fleet: u64,
    pub accepted: usize,
    pub duplicate: usize,
    #[serde(default)]
    pub pending: usize,
    pub through: Option<Ms>,
    pub rejected: Vec<Rejected>,
}

#[derive(Debug, Deserialize)]
pub struct Rejected {
    pub index: usize,
}
