//! What has been spent on what in the last minute, for operators to see. [`super::budget`] keeps the limit.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiertrack_query::{HubId, QueryId, Version};

use super::derived::index::RAW_BYTES;
use crate::State;
use tiertrack_protocol::answers::{HubStatus, Status};
use tiertrack_protocol::message::HubReport;
use tiertrack_protocol::packets::ip_bytes;
use tiertrack_protocol::timing::TICK;

const BUCKET_TICKS: u64 = 10;
const BUCKETS: usize = 60_000 / (BUCKET_TICKS * TICK.as_millis() as u64) as usize;

/// The last minute in full buckets, and one that is filling.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Meter(VecDeque<Bucket>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Bucket {
    /// The catalog's, when it began.
    version: Version,
    hubs: BTreeMap<HubId, u64>,
    /// Thousandths of a byte.
    queries: BTreeMap<QueryId, u64>,
}

impl Meter {
    pub fn tick(&mut self, ticks: u64, version: Version) {
        if ticks.is_multiple_of(BUCKET_TICKS) {
            self.0.push_front(Bucket { version, ..Bucket::default() });
            self.0.truncate(BUCKETS + 1);
        }
    }

    /// Whether a query that was added in this version of the catalog has been running for the whole minute.
    pub fn has_a_minute_of(&self, born: Version) -> bool {
        self.0.get(BUCKETS).is_some_and(|oldest| oldest.version >= born)
    }

    /// Whether the catalog has changed in the last minute, given its present version.
    pub fn has_seen_an_edit(&self, version: Version) -> bool {
        self.0.back().is_some_and(|oldest| oldest.version < version)
    }

    pub fn charge(&mut self, hub: HubId, bytes: u64) {
        *self.filling().hubs.entry(hub).or_default() += bytes;
    }

    fn filling(&mut self) -> &mut Bucket {
        if self.0.is_empty() {
            self.0.push_front(Bucket::default());
        }
        &mut self.0[0]
    }

    /// Always over a whole minute, as the limit is, so that a new network's first reports do not read as a breach.
    fn per_second(&self, amount: impl Fn(&Bucket) -> Option<&u64>) -> f64 {
        let seconds = BUCKETS as f64 * BUCKET_TICKS as f64 * TICK.as_millis() as f64 / 1000.0;
        self.0.iter().skip(1).filter_map(amount).sum::<u64>() as f64 / seconds
    }
}

impl State {
    /// Divides a report's bytes among the queries that caused it, by the number of values that each had in it. Its
    /// headers would have been sent anyway.
    pub(super) fn charge_queries(&mut self, report: &HubReport, bytes: u32) {
        let cells = report.changes.iter().map(|change| &change.0).chain(report.entries.keys());
        let mut values: Vec<(QueryId, u64)> = cells.map(|key| (key.id.query, 1)).collect();
        let mut count = values.len();
        for member in &report.members {
            for (key, _) in &member.per_depot {
                let feeds = self.index.outline(member.depot).feeds(key.id);
                values.extend(feeds.clone().map(|cell| cell.query).zip(std::iter::repeat(feeds.count() as u64)));
                count += 1;
            }
        }
        let (bucket, payload) = (self.meter.filling(), u64::from(bytes).saturating_sub(ip_bytes(1)));
        for (query, sharers) in values {
            *bucket.queries.entry(query).or_default() += payload * 1000 / (count as u64 * sharers);
        }
    }

    pub fn status(&self) -> Status {
        let working = (0..).zip(&self.catalog.hubs).zip(&self.hubs).filter(|((_, hub), _)| !hub.retired);
        let hubs: Vec<HubStatus> = working
            .map(|((id, hub), record)| HubStatus {
                hub: hub.name.clone(),
                connected: record.is_connected(),
                throttled: self.is_throttled(id),
                busy: self.is_hub_busy(id),
                depots: record.cohort().map_or(0, |cohort| self.cohorts[&cohort].members.len()),
                bytes_per_s: self.meter.per_second(|bucket| bucket.hubs.get(&id)),
                budget_bytes_per_s: self.limit().share() / 60,
            })
            .collect();
        let of_part = |id| self.meter.per_second(|bucket| bucket.queries.get(&id)) / 1000.0;
        let costs = self.catalog.standing().map(|(id, it)| (it.name.clone(), (id..id + it.parts()).map(of_part).sum()));
        let (raw, ingress) =
            ((self.index.sensors * RAW_BYTES) as f64, hubs.iter().map(|hub| hub.bytes_per_s).sum::<f64>());
        Status {
            raw_bytes_per_s: raw,
            ingress_bytes_per_s: ingress,
            share: ingress / raw.max(1.0),
            limit: self.limit().bytes_per_s as f64 / raw.max(1.0),
            hubs,
            query_bytes_per_s: costs.collect(),
            held_rows: self.holds.keys().len(),
        }
    }
}
