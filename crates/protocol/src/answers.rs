//! What the control room shows, in the shape that its API serves.

use std::collections::BTreeMap;
use std::sync::Arc;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::rejections::Reason;

/// One consistent snapshot. Times are Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answers {
    /// Never moves backward, across roots and restarts.
    pub version: u64,
    pub time: i64,
    /// Hubs whose reports are being slowed because they have used up their part of the traffic limit.
    pub throttled: Vec<String>,
    /// The milliseconds between a hub's reports: one beat, or two while the traffic limit is mostly in use.
    #[serde(default)]
    pub spacing: i64,
    /// Every depot in the fleet.
    pub sources: Vec<Source>,
    /// Depots that have left the fleet. What they reported stays in its windows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired: Vec<Source>,
    pub answers: Vec<Answer>,
}

/// The sources in brief, for a screen that cannot take them all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Summary {
    pub homes: Vec<HomeSummary>,
    /// How many depots are stale, have silent sensors or are away from home.
    pub troubled: usize,
    /// The first hundred of those, in that order.
    pub worst: Vec<Source>,
}

/// The depots whose home is one hub.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HomeSummary {
    pub hub: String,
    pub depots: u32,
    pub stale: u32,
    /// How many last reported through another hub, and how many of other hubs through this one.
    pub away: u32,
    pub guests: u32,
    /// Among those that are not stale: how many have silent sensors, and how many such sensors they have.
    pub with_silent: u32,
    pub silent_sensors: u32,
    /// Left out if it is for any of its depots.
    #[serde(default = "withheld", skip_serializing_if = "is_withheld")]
    pub readings: u64,
    /// The least among those that have reported, and that have the usual `stale_after`.
    pub covered_to: Option<i64>,
}

// Every depot's is made each second, so its names are kept in place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Source {
    #[schema(value_type = String)]
    pub depot: CompactString,
    /// The hub that its covered data last came through, or its home until it has reported.
    #[schema(value_type = String)]
    pub hub: CompactString,
    #[schema(value_type = String)]
    pub home: CompactString,
    pub covered_to: Option<i64>,
    /// As in the depot's receipts. Those with this `log` have counted once `covered_to` has reached their `through`.
    #[schema(value_type = Option<String>)]
    pub log: Option<CompactString>,
    /// The version of the fleet that was in force there at `covered_to`.
    #[serde(default)]
    pub fleet: u32,
    /// It is still reading its log for a new rule or `for` query. The excursions under such a rule are listed once it has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub looking_back: bool,
    /// The first and last log time of outages whose history is still to come. Each row that may lack some says so in its `coverage`, and the
    /// list of excursions in `lacking`.
    #[serde(default)]
    #[schema(value_type = Option<Vec<i64>>)]
    pub owed: Option<(i64, i64)>,
    /// Left out for a token that sees only some of its sensors.
    #[serde(default = "withheld", skip_serializing_if = "is_withheld")]
    pub readings: u64,
    pub stale: bool,
    /// The milliseconds for which it may go uncovered before it is stale, as in `depots.csv`.
    #[serde(default)]
    #[schema(value_type = i64)]
    pub stale_after: tiertrack_query::StaleAfter,
    /// Quiet sensors, each with the log time of its last covered reading.
    pub silent: BTreeMap<String, Option<i64>>,
    /// Those of them whose newest reading was over 5 minutes old when it came, beyond what their periods allow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub behind: Vec<String>,
    /// How many more are silent than the request's `most_silent` lets it list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub more_silent: Option<u32>,
    /// How many readings it has acknowledged, and cannot judge yet. No answer includes them. Left out as `readings` is.
    #[serde(default, skip_serializing_if = "is_greatest")]
    pub pending: u32,
    /// In place of `pending`: there are some, which may be this token's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_pending: bool,
    /// The first and last log time of covered log that it needs, and that nobody in reach holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<i64>>)]
    pub hole: Option<(i64, i64)>,
    /// It has read runs without a part of its log. An excursion that reaches into these times may be missing, or be listed in part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<i64>>)]
    pub unread: Option<(i64, i64)>,
    /// The log time from which it last counted afresh, because of a hole. That ended its sensors' stays.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub broke_at: Option<i64>,
    /// How far it was covered when its disk was last lost, replaced or copied. Readings that were logged after that may be gone.
    pub reset_at: Option<i64>,
    /// The first covered time after that. It is only for the alarms.
    #[serde(skip)]
    pub resumed_at: Option<i64>,
    /// That reset was only its return to the fleet. Likewise.
    #[serde(skip)]
    pub was_brought_back: bool,
    /// When a retired depot was found to have readings after `covered_to`, which are the last stretch in `lost`. Likewise.
    #[serde(skip)]
    pub found_uncounted_at: Option<i64>,
    /// The first and last log time of each stretch of readings that was damaged or trimmed before it could be covered. No
    /// answer includes them.
    #[serde(default)]
    #[schema(value_type = Vec<Vec<i64>>)]
    pub lost: Vec<(i64, i64)>,
    /// How many damaged files it has set aside. They count until someone removes them from its folder.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub damaged_files: u16,
    /// Why it has been rejecting readings lately. `GET /api/v1/rejections` has the details.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rejecting: Vec<Reason>,
    /// What is covered up to this time is on a hub's disk. It is `covered_to`, except behind a backlog or a disk's fault.
    #[serde(default)]
    pub copied_to: Option<i64>,
    /// Every reading that counts and was logged by this time is in the archive, unless it was lost first.
    #[serde(default)]
    pub archived_to: Option<i64>,
    /// Its hub has an archive.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub archiving: bool,
    /// The last stretch of its log that was gone before it could be archived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unarchived: Option<Unarchived>,
}

/// The first and last log time of some readings of which there may be no copy left, and the log time when that was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unarchived {
    pub from: i64,
    pub to: i64,
    pub noticed_at: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    pub query: String,
    /// Changes when the query does. Rows with different ids belong to different answers.
    pub id: u32,
    pub since: Option<i64>,
    /// If its rows slide, how many milliseconds each covers from its `window`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub over: Option<i64>,
    /// Whether it is a ranking, whose rows come and go, and so are always sent whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ranked: bool,
    /// If it has several aggregates, their aliases, in the order in which they are selected.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aliases: Vec<String>,
    /// By window, then in an order of groups that is only ever appended to. A ranking has its first place first.
    pub rows: Vec<Row>,
}

impl Answer {
    /// Where a sliding row really begins, while its query is too new for it to cover all of its `over`.
    pub fn partial_since(&self, row: &Row) -> Option<i64> {
        self.since.filter(|&since| self.over.is_some() && row.window.is_some_and(|window| window < since))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Row {
    #[schema(value_type = BTreeMap<String, String>)]
    pub group: Arc<BTreeMap<String, String>>,
    pub window: Option<i64>,
    /// Given only for months and for windows in a zone, whose lengths vary.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window_end: Option<i64>,
    #[serde(serialize_with = "plain_number")]
    pub value: Option<f64>,
    #[serde(serialize_with = "plain_number")]
    pub low: Option<f64>,
    #[serde(serialize_with = "plain_number")]
    pub high: Option<f64>,
    /// If the query has several aggregates, each by its alias. The row's own numbers are those of the first that is selected.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub values: BTreeMap<String, Numbers>,
    pub settled: bool,
    /// A late reading has changed the `previous` of the reading that this minimum or maximum came from. So the truth may be less extreme, or
    /// null. That end of the interval is null, and the row is not settled.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub superseded: bool,
    /// Only in a ranking: whether the row certainly belongs in it. Otherwise groups that are left out may truly beat it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certain: Option<bool>,
    /// It is a settled count or sum, and is zero because none of its sensors read in its window. It is null for a zero that settled
    /// under release 0.1.0, which did not keep that.
    #[serde(default = "known_false", skip_serializing_if = "is_known_false")]
    pub no_readings: Option<bool>,
    /// Newer data cannot yet be proved within bound, so the row keeps its last value and its last coverage.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub held: bool,
    pub covered_to: Option<i64>,
    pub stale_sources: u32,
    /// How many depots can contribute, for comparing with `stale_sources`. It is given only while that is not zero.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sources: Option<u32>,
    /// Depots that this row covers less far than `sources` says.
    pub coverage: BTreeMap<String, Option<i64>>,
    /// Depots whose data for this window is incomplete: retired ones, and those at which a percentile has no room for former labels.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lacks: Vec<String>,
}

fn known_false() -> Option<bool> {
    Some(false)
}

fn is_known_false(flag: &Option<bool>) -> bool {
    *flag == known_false()
}

impl Row {
    /// Those of each of its answer's `aliases`. With none, its own under an empty name.
    pub fn numbers<'a>(&'a self, aliases: &'a [String]) -> impl Iterator<Item = (&'a str, Numbers)> {
        let own = aliases.is_empty().then_some(("", Numbers { value: self.value, low: self.low, high: self.high }));
        aliases.iter().map(|alias| (alias.as_str(), self.values.get(alias).copied().unwrap_or_default())).chain(own)
    }
}

/// The truth is between `low` and `high`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Numbers {
    #[serde(serialize_with = "plain_number")]
    pub value: Option<f64>,
    #[serde(serialize_with = "plain_number")]
    pub low: Option<f64>,
    #[serde(serialize_with = "plain_number")]
    pub high: Option<f64>,
}

impl From<Option<tiertrack_query::Estimate>> for Numbers {
    fn from(estimate: Option<tiertrack_query::Estimate>) -> Numbers {
        let all = estimate.map_or([f64::NAN; 3], |it| [it.value, it.low, it.high]);
        let [value, low, high] = all.map(|number| number.is_finite().then_some(number));
        Numbers { value, low, high }
    }
}

fn is_zero(count: &u16) -> bool {
    *count == 0
}

/// Writes a count as `7`, not `7.0`.
fn plain_number<S: serde::Serializer>(value: &Option<f64>, serializer: S) -> Result<S::Ok, S::Error> {
    match *value {
        Some(value) if value.fract() == 0.0 && value.abs() < 9e15 => serializer.serialize_i64(value as i64),
        _ => value.serialize(serializer),
    }
}

/// The network's traffic over the last minute, as the root estimates it from the bytes that it received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub raw_bytes_per_s: f64,
    pub ingress_bytes_per_s: f64,
    /// Ingress over raw volume.
    pub share: f64,
    /// The most that `share` may be.
    pub limit: f64,
    pub hubs: Vec<HubStatus>,
    /// Each query's part of the ingress, in bytes a second.
    pub query_bytes_per_s: BTreeMap<String, f64>,
    pub held_rows: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HubStatus {
    pub hub: String,
    pub connected: bool,
    pub throttled: bool,
    /// It is alive, and short of processor time. It keeps its depots unless they are about to be stale, and is sent no more.
    #[serde(default)]
    pub busy: bool,
    /// How many depots it speaks for now.
    pub depots: usize,
    pub bytes_per_s: f64,
    /// Its own part of the limit. A shared pool pays for more, while that lasts.
    pub budget_bytes_per_s: u64,
}

/// Roughly what saving a query would do to the network's traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CostEstimate {
    /// Its likely part of the ingress, judged from its shape and from what similar queries cost now.
    pub bytes_per_s: f64,
    /// Its part if every value changed by more than its allowance in every beat.
    pub most_bytes_per_s: f64,
    /// Ingress over raw volume: over the last minute, with this query in place of any of the same name, and at most.
    pub share: f64,
    pub share_after: f64,
    pub limit: f64,
    /// `share_after` would leave little room for recovering from failures. `warnings` then says so.
    pub near_limit: bool,
    /// Filling in its past windows takes about so many bytes, once, and so long at the spare budget that there is now.
    #[serde(default)]
    pub past_bytes: f64,
    #[serde(default)]
    pub past_seconds: f64,
    pub warnings: Vec<String>,
}

/// Who changed what, and when.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    pub time: i64,
    pub who: String,
    pub what: String,
}

/// Stands for a count that would tell a token of others' sensors. It is left out of JSON, and so is a saturating sum that has it.
pub const fn withheld() -> u64 {
    u64::MAX
}

fn is_greatest(count: &u32) -> bool {
    *count == u32::MAX
}

fn is_withheld(count: &u64) -> bool {
    *count == withheld()
}
