//! Asks a root for the readings that have counted, and that a read of the archive has not had.
//!
//! It asks afterwards, and says how far the read went. So it does not matter what was stored meanwhile, or that the archive is a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tiertrack_protocol::unarchived::{ArchiveRead, Unarchived, UnarchivedReadings};
use tiertrack_query::{Mark, Time, Version};

use super::asker::Asker;
use super::stretch;
use crate::cli::operator::text::some_of;

/// The names of more sensors would not fit in a request. All sensors of their depots are then meant.
const MOST_NAME_BYTES: usize = 1 << 20;

/// How far the archive went before it was read.
pub struct Start(BTreeMap<String, (Time, Option<Mark>)>);

pub enum Unread {
    /// No root was given.
    NotAsked,
    Failed(String),
    Told(Unarchived),
}

/// The sensors that a read was of.
pub struct Meant<'a> {
    pub sensors: BTreeSet<&'a str>,
    /// If they were chosen by their labels, the newest fleet that the archive had, or one that no roots have. Any that has changed since may have those labels.
    pub chosen_in: Option<Version>,
}

impl Start {
    pub async fn note(asker: &Asker) -> anyhow::Result<Start> {
        Ok(Start(if asker.root.is_some() { asker.archive.newest_log_ends().await? } else { BTreeMap::new() }))
    }

    /// `read_to` has the depots that were read, and how far the read knows itself to have got at each.
    pub fn ask<'a>(
        &self,
        asker: &Asker,
        Meant { sensors, chosen_in }: Meant,
        period: &Range<Time>,
        read_to: impl IntoIterator<Item = (&'a str, Time)>,
    ) -> Unread {
        let Some(root) = &asker.root else { return Unread::NotAsked };
        let (from, to, changed_after) = (period.start, period.end - 1, chosen_in.map(u64::from));
        let mut read = ArchiveRead { from, to, changed_after, ..ArchiveRead::default() };
        for (depot, &(time, mark)) in &self.0 {
            read.read_to.insert(depot.clone(), time);
            read.marks.extend(mark.map(|mark| (depot.clone(), [mark.count, mark.boot])));
        }
        let has_room = sensors.iter().map(|name| name.len() + 3).sum::<usize>() <= MOST_NAME_BYTES;
        read.sensors.extend(sensors.into_iter().filter(|_| has_room).map(String::from));
        for (depot, time) in read_to {
            read.read_to.entry(depot.into()).and_modify(|known| *known = time.max(*known)).or_insert(time);
            read.depots.extend((!has_room).then(|| depot.into()));
        }
        let ask = || Ok(serde_json::from_value(root.post("/api/v1/unarchived", &serde_json::to_value(read)?)?)?);
        tokio::task::block_in_place(ask)
            .map_or_else(|error: anyhow::Error| Unread::Failed(error.to_string()), Unread::Told)
    }
}

impl Unread {
    pub fn keep_depots(&mut self, is_meant: impl Fn(&str) -> bool) {
        if let Unread::Told(Unarchived { found, unknown }) = self {
            found.retain(|it| is_meant(&it.depot));
            unknown.retain(|it| is_meant(&it.depot));
        }
    }

    /// Those that are, or may be, of this sensor.
    pub fn found_of(&self, sensor: &str) -> impl Iterator<Item = &UnarchivedReadings> {
        let found = if let Unread::Told(told) = self { &told.found[..] } else { &[] };
        found.iter().filter(move |it| it.sensor.as_ref().is_none_or(|name| name == sensor))
    }

    /// Whether all has been found that these depots have.
    pub fn is_known_at(&self, has_depot: impl Fn(&str) -> bool) -> bool {
        matches!(self, Unread::Told(told) if !told.unknown.iter().any(|it| has_depot(&it.depot)))
    }

    /// `is_named` tells whether a depot's readings from a time on are known to be lacking already.
    pub fn remarks(&self, is_named: impl Fn(&str, Time) -> bool) -> Vec<String> {
        let Unarchived { found, unknown } = match self {
            Unread::NotAsked => return Vec::new(),
            Unread::Failed(why) => {
                return vec![format!("The root cannot say whether readings are not archived yet: {why}.")];
            }
            Unread::Told(told) => told,
        };
        let mut by_depot = BTreeMap::<_, Vec<_>>::new();
        found
            .iter()
            .filter(|it| !is_named(&it.depot, it.first))
            .for_each(|it| by_depot.entry(&it.depot).or_default().push(it));
        let found = by_depot.into_iter().map(|(depot, found)| {
            let names = BTreeSet::from_iter(found.iter().map(|it| it.sensor.as_deref().unwrap_or("several sensors")));
            let times =
                found.iter().fold((Time::MAX, -1), |all, it| (all.0.min(it.first.max(0) - 1), all.1.max(it.last)));
            let (names, times) = (some_of(&Vec::from_iter(names)), stretch(times));
            format!("Readings of {names} {times} have been logged at {depot}, and are not archived yet.")
        });
        let unknown = unknown.iter().map(|it| {
            let (depot, times) = (&it.depot, stretch((it.after, it.to)));
            format!("The log of {depot} is out of reach, and what it has {times} is not archived yet. That may be readings of any time.")
        });
        found.chain(unknown).collect()
    }
}
