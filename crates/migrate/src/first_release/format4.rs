//! The roots' state as format 4 had it. These are copies of the types of that time, and must never change.
//!
//! Postcard has no field names, so only the order of fields matters. Parts that are not imported are given as bare tuples,
//! which is enough to read past them. What follows the ledger is not read at all.

use std::collections::BTreeMap;

use serde::Deserialize;

type Time = i64;
type Version = u32;

#[derive(Deserialize)]
pub struct State {
    pub version: u64,
    _ticks: u64,
    pub founded_at: Option<Time>,
    _lineage: u64,
    pub tuning: Tuning,
    pub catalog: Catalog,
    /// Each token's hash, role and time of creation.
    pub tokens: BTreeMap<String, ([u8; 32], Role, Time)>,
    pub revoked: Vec<u64>,
    /// When, who and what.
    pub audit: Vec<(Time, String, String)>,
    pub depots: Vec<Depot>,
    _seats: Vec<HubRecord>,
    pub cohorts: BTreeMap<u64, Cohort>,
    _serial: u64,
    _doomed: Vec<u32>,
    _unsettled: Vec<Cell>,
    _credit: u64,
    _rounds: [Cell; 3],
    /// By query and window.
    pub ledger: Vec<((u32, Time), Page)>,
}

#[derive(Deserialize)]
pub struct Tuning {
    pub beat: i64,
    _beats_per_heartbeat: i64,
    pub limit_ppm: u64,
    _rest: (bool, u32, u64),
}

#[derive(Deserialize)]
pub enum Role {
    Send(String),
    View,
    Admin,
}

#[derive(Deserialize)]
pub struct Catalog {
    pub version: Version,
    pub hubs: Vec<HubEntry>,
    pub depots: Vec<DepotEntry>,
    pub queries: BTreeMap<u32, Query>,
    _next_query: u32,
    pub depot_labels: Vec<String>,
    pub sensor_labels: Vec<String>,
    pub label_sets: Vec<Vec<String>>,
}

#[derive(Deserialize)]
pub struct HubEntry {
    pub name: String,
    pub address: Option<String>,
    pub retired: bool,
}

#[derive(Deserialize)]
pub struct DepotEntry {
    pub name: String,
    pub home: u32,
    pub retired_at: Option<Time>,
    pub sensors: Vec<Sensor>,
    pub labels: Vec<String>,
    /// For each sensor, an index into [`Catalog::label_sets`].
    pub label_sets: Vec<usize>,
}

#[derive(Deserialize)]
pub struct Sensor {
    pub name: String,
    pub added: Version,
    pub retired: Option<Version>,
}

#[derive(Deserialize)]
pub struct Query {
    pub name: String,
    pub born: Version,
    pub since: Option<Time>,
    pub fold: Fold,
    _scale: u32,
    _every: Option<i64>,
    _allowance: u64,
    _columns: Vec<String>,
    /// The labels of each group.
    pub groups: Vec<Vec<String>>,
    _held_for: Option<i64>,
    /// Above and below.
    pub alarm: Option<(Option<f64>, Option<f64>)>,
    _condition: Condition,
    _group_by: Vec<Label>,
    pub sql: String,
    pub within: Bound,
    pub every: Option<String>,
    pub held_for: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
pub enum Fold {
    Count,
    Sum,
    Mean,
    Max,
    Min,
}

#[derive(Deserialize)]
pub enum Bound {
    Absolute(f64),
    Relative(String),
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only read past")]
enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Text(Label, [bool; 3], String),
    Numbers(Steps<Steps<bool>>),
}

type Steps<T> = (T, Vec<(i64, T)>);

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only read past")]
enum Label {
    Sensor,
    Depot,
    OfSensor(usize),
    OfDepot(usize),
}

#[derive(Deserialize)]
pub struct Depot {
    _cohort: Option<u64>,
    pub cursor: Cursor,
    _direct: Vec<(u32, Option<Time>, MovingInterval)>,
    /// Each silent sensor, and when it last logged.
    pub silent: Vec<(u16, Option<Time>)>,
    pub via: Option<u32>,
    _handled_by: Vec<(u32, u64)>,
    _waiting_until: u64,
    _confirmed: Option<(u64, i64)>,
    pub reset_at: Option<Time>,
    pub forgotten: Vec<(Version, Time)>,
    _evicted: bool,
    pub released: bool,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Cursor {
    pub time: Time,
    pub version: Version,
    pub readings: u64,
    pub newest: Time,
    /// The log's count and boot.
    pub mark: Option<(u64, u64)>,
    /// A log time and a reading's time.
    pub floor: (Time, Time),
    pub freshness: u8,
}

type HubRecord = (u64, Option<u64>, Option<(u64, u64)>, [u64; 4], bool, u64, bool, Vec<(i64, u64)>);

#[derive(Deserialize)]
pub struct Cohort {
    _hub: Option<u32>,
    _generation_and_seq: [u64; 2],
    pub members: Vec<u32>,
    /// By cell and window.
    pub intervals: Vec<(Cell, Option<Time>, MovingInterval)>,
    _accounts: Vec<(Cell, Account)>,
    _grants: [u64; 2],
}

type Account = ([u64; 4], [f32; 4], bool, u32, bool);

/// A query and one of its groups.
pub type Cell = (u32, u32);

#[derive(Clone, Copy, Deserialize)]
pub struct Span {
    pub low: i128,
    pub high: i128,
    pub count: i64,
}

/// An interval that has moved in a straight line for `age` beats. The slopes are for 16 beats.
#[derive(Deserialize)]
pub struct MovingInterval {
    origin: Span,
    age: u32,
    value_slope: i64,
    count_slope: i32,
}

impl MovingInterval {
    pub fn span(&self) -> Span {
        let [rise, more] =
            [self.value_slope, self.count_slope.into()].map(|it| i128::from(it) * i128::from(self.age) / 16);
        Span { low: self.origin.low + rise, high: self.origin.high + rise, count: self.origin.count + more as i64 }
    }
}

/// One window of one query.
#[derive(Deserialize)]
pub enum Page {
    Open(Vec<(u32, Span)>),
    Packed(Vec<u8>),
}

impl Page {
    /// By group.
    pub fn spans(self) -> postcard::Result<Vec<(u32, Span)>> {
        let unpack =
            |(group, low, width, count): (u32, i128, i128, i64)| (group, Span { low, high: low + width, count });
        match self {
            Page::Open(spans) => Ok(spans),
            Page::Packed(bytes) => Ok(postcard::from_bytes::<Vec<_>>(&bytes)?.into_iter().map(unpack).collect()),
        }
    }
}
