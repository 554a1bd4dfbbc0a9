//! Which versions of the fleet the archive has. Each change names the one before it, so only the logs show that the last are missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;
use tiertrack_query::{Time, Version};
use tiertrack_series::{Fleets, Ranges, Upload};

use crate::names::{DAYS, HOURS, INCOMING, Name, owner, segment};
use crate::section::Section;
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Error, Result};

/// Each after the time at which its history began.
pub struct StoredVersions(BTreeSet<(Time, Version)>);

/// By depot and version of the fleet, the log times for which that was in force.
#[derive(Debug, Default)]
pub struct LoggedVersions(BTreeMap<(Arc<str>, Version), Ranges>);

/// By depot, the log times that are under a change of fleet which the archive lacks.
pub type Unlabelled = BTreeMap<Arc<str>, Ranges>;

impl Archive {
    /// Call before the fleet's history is read, so that it has at least these.
    pub async fn stored_versions(&self) -> Result<StoredVersions> {
        let read = |name: &str| {
            let mut parts = name.split('_');
            Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
        };
        Ok(StoredVersions(self.fleet_objects().await?.iter().filter_map(|it| read(it.filename()?)).collect()))
    }

    /// Enough of them to show whether the last change that a period's readings are under is missing. `None` is every depot.
    pub async fn logged_versions(&self, depots: Option<Vec<&str>>, period: &Range<Time>) -> Result<LoggedVersions> {
        let (mut found, newest) = (LoggedVersions::default(), self.objects_of(INCOMING.into(), period).await?);
        let mut opened = stream::iter(&newest).map(|it| self.versions_in(&it.0, period)).buffered(REQUESTS);
        while let Some(versions) = opened.try_next().await? {
            found.extend(versions);
        }
        let segments = match depots {
            Some(names) => {
                found.0.retain(|(depot, _), _| names.contains(&&**depot));
                names.into_iter().map(segment).collect()
            }
            None => {
                let folders = [self.folders(HOURS).await?, self.folders(DAYS).await?].concat();
                folders.iter().map(|it| owner(it).into()).collect()
            }
        };
        found.extend(self.last_versions(segments, period).await?);
        Ok(found)
    }

    /// Those of the last merged object that has readings of the period, at each of the depots with these segments.
    pub(crate) async fn last_versions(&self, depots: BTreeSet<String>, period: &Range<Time>) -> Result<LoggedVersions> {
        let of_depot = async |depot: String| {
            for level in [HOURS, DAYS] {
                let objects = self.objects_of(Path::from_iter([level, &depot]), period).await?;
                if let Some((meta, _)) = objects.iter().max_by_key(|it| *it.1.logged.end()) {
                    return self.versions_in(meta, period).await;
                }
            }
            Ok(LoggedVersions::default())
        };
        let all: Vec<_> = stream::iter(depots).map(of_depot).buffer_unordered(REQUESTS).try_collect().await?;
        let mut found = LoggedVersions::default();
        all.into_iter().for_each(|versions| found.extend(versions));
        Ok(found)
    }

    async fn objects_of(&self, folder: Path, period: &Range<Time>) -> Result<Vec<(ObjectMeta, Name)>> {
        let mut objects = self.objects(folder).await?;
        objects.retain(|(_, name)| *name.read.start() < period.end && *name.read.end() >= period.start);
        Ok(objects)
    }

    /// Damage stops only a reader that needs the object's readings.
    async fn versions_in(&self, meta: &ObjectMeta, period: &Range<Time>) -> Result<LoggedVersions> {
        let mut found = LoggedVersions::default();
        match unless_gone(self.get_index(meta).await) {
            Err(Error::Damaged { .. }) => {}
            index => index?.iter().flat_map(|it| &it.0).for_each(|section| found.add_section(section, period)),
        }
        Ok(found)
    }
}

impl StoredVersions {
    pub fn newest(&self) -> Option<Version> {
        self.0.last().map(|it| it.1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Roots that are founded anew count from zero, while a depot that is away logs on under a version of the earlier ones.
    fn has(&self, version: Version, logged_at: Time) -> bool {
        let own = self.0.range(..=(logged_at, Version::MAX)).next_back().or(self.0.first()).map(|it| it.0);
        self.0.iter().rev().any(|&(founded, stored)| stored == version || Some(founded) == own && stored > version)
    }

    pub fn lack(&self, logged: &LoggedVersions) -> Unlabelled {
        let mut lacking = Unlabelled::new();
        for ((depot, version), times) in &logged.0 {
            for (after, to) in times.iter().filter(|it| !self.has(*version, it.1)) {
                let own = lacking.entry(depot.clone()).or_default();
                *own = own.union(&Ranges::of(after, to));
            }
        }
        lacking
    }
}

impl LoggedVersions {
    pub fn of(uploads: &[Upload]) -> LoggedVersions {
        let mut all = LoggedVersions::default();
        uploads.iter().for_each(|it| all.add(&it.depot, &it.piece.fleets, &Ranges::of(it.piece.after, it.piece.to)));
        all
    }

    /// Takes those of a section's log times at which readings of a period may have been logged.
    pub(crate) fn add_section(&mut self, section: &Section, period: &Range<Time>) {
        let has_readings = section.blocks.iter().any(|it| it.first < period.end && it.last >= period.start);
        if let Some(order) = section.order.as_ref().filter(|_| has_readings) {
            self.add(&section.depot, &order.fleets, &section.coverage.kept);
        }
    }

    pub(crate) fn extend(&mut self, other: LoggedVersions) {
        other.0.into_iter().for_each(|(key, times)| self.insert(key, &times));
    }

    fn add(&mut self, depot: &str, Fleets(fleets): &Fleets, times: &Ranges) {
        for (place, &(from, version)) in fleets.iter().enumerate() {
            let from = if place == 0 { 0 } else { from };
            let next = fleets.get(place + 1).map_or(Time::MAX, |it| it.0);
            let own = times.within(&Ranges::of(from.saturating_sub(1), next.saturating_sub(1)));
            self.insert((depot.into(), version), &own);
        }
    }

    fn insert(&mut self, key: (Arc<str>, Version), times: &Ranges) {
        let own = self.0.entry(key).or_default();
        *own = own.union(times);
    }
}
