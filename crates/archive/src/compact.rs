//! Merging small objects into larger ones, so that years of readings are few objects and one sensor is quick to find.
//!
//! Each step writes before it deletes, and deletes only what it has read. A step that is cut short is simply done again.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;

use crate::merge::merge;
use crate::names::{ASIDE, DAYS, HOURS, INCOMING, Name, folder, marker, owner, segment};
use crate::object::Object;
use crate::store::{REQUESTS, unless_gone};
use crate::{Archive, Error, Result, compute};

/// A depot's hours are merged once they span this much log time, so it gains at most about one lasting object a day.
const DAY: i64 = 86_400_000;
/// A hub merges its own objects every hour. Any that are this old belong to a hub that is gone.
const ABANDONED: Duration = Duration::from_secs(6 * 3600);
/// What one merge takes in, which bounds its memory. An hour of a Coldway hub is 62 objects and about 2 MB.
const MOST_BYTES: u64 = 16 << 20;
const MOST_OBJECTS: usize = 240;

/// One hub's part in the merging.
pub struct Compactor {
    archive: Archive,
    hub: String,
    /// Where this is known, it deletes nothing once the archive has lost it. That is how one is frozen to be moved.
    pub id: Option<u64>,
    /// The markers that it has written since it started.
    marked: HashSet<Path>,
}

impl Compactor {
    pub fn new(archive: Archive, hub: &str) -> Compactor {
        Compactor { archive, hub: hub.into(), id: None, marked: HashSet::new() }
    }

    /// Has it write each marker again when it next meets that sensor.
    pub fn forget_markers(&mut self) {
        self.marked.clear();
    }

    /// How many incoming objects this hub has.
    pub async fn waiting(&self) -> Result<usize> {
        Ok(self.archive.objects(folder(INCOMING, &self.hub)).await?.len())
    }

    /// Merges this hub's incoming objects, and any that are abandoned. Returns how many damaged ones it had to leave alone
    /// or set aside.
    pub async fn run(&mut self, now: SystemTime) -> Result<usize> {
        self.archive.check_folder().await?;
        // The archive may have been lost and begun again.
        if let Some(marker) = self.marked.iter().next()
            && !self.archive.has(marker).await?
        {
            self.forget_markers();
        }
        let (mut incoming, hub) = (self.archive.objects(INCOMING).await?, segment(&self.hub));
        let is_abandoned = |meta: &ObjectMeta| SystemTime::from(meta.last_modified) + ABANDONED < now;
        incoming.retain(|(meta, _)| owner(&meta.location) == hub || is_abandoned(meta));
        let (mut damaged, mut all_depots) = (0, BTreeSet::new());
        for group in groups(&incoming) {
            let objects = self.fetch(group, &mut damaged).await?;
            self.mark(&objects).await?;
            let depots = depots_in(&objects);
            damaged += self.replace(objects, &depots, HOURS).await?;
            all_depots.extend(depots);
        }
        for depot in all_depots {
            self.close_days(&depot, &mut damaged).await?;
        }
        Ok(damaged)
    }

    async fn close_days(&self, depot: &str, damaged: &mut usize) -> Result<()> {
        let hours = self.archive.objects(folder(HOURS, depot)).await?;
        let is_due = |logged: &[&Name]| {
            let (first, last) = (logged.iter().map(|it| it.logged.start()), logged.iter().map(|it| it.logged.end()));
            // The first piece of all reaches back to time zero, which says nothing of its age.
            first.filter(|&&first| first > 0).min().zip(last.max()).is_some_and(|(first, last)| last - first >= DAY)
        };
        let groups = groups(&hours);
        for (place, group) in groups.iter().enumerate() {
            let is_full = place + 1 < groups.len();
            if is_full || is_due(&group.iter().map(|(_, name)| name).collect::<Vec<_>>()) {
                let objects = self.fetch(group, damaged).await?;
                // Otherwise one damaged old object would make every later hour a lasting object of its own.
                let names: Vec<_> = objects.iter().filter_map(|object| Name::parse(&object.path)).collect();
                if is_full || is_due(&names.iter().collect::<Vec<_>>()) {
                    *damaged += self.replace(objects.clone(), &depots_in(&objects), DAYS).await?;
                }
            }
        }
        Ok(())
    }

    async fn fetch(&self, group: &[(ObjectMeta, Name)], damaged: &mut usize) -> Result<Arc<[Object]>> {
        let mut outcomes = stream::iter(group).map(|(meta, _)| self.archive.get(&meta.location)).buffered(REQUESTS);
        let mut objects = Vec::new();
        while let Some(outcome) = outcomes.next().await {
            match unless_gone(outcome) {
                Err(error @ (Error::Damaged { .. } | Error::Newer { .. })) => {
                    tracing::error!("{error}");
                    *damaged += 1;
                }
                outcome => objects.extend(outcome?),
            }
        }
        Ok(objects.into())
    }

    /// Readers find a sensor's depots by these, once its readings have left `incoming`.
    async fn mark(&mut self, objects: &[Object]) -> Result<()> {
        let sections = objects.iter().flat_map(|object| &object.sections);
        let pairs = BTreeSet::from_iter(sections.flat_map(|it| it.sensors().map(|sensor| (sensor, &it.depot))));
        let markers = pairs.into_iter().map(|(sensor, depot)| marker(sensor, depot));
        let new: Vec<_> = markers.filter(|marker| !self.marked.contains(marker)).collect();
        let writes = stream::iter(&new).map(|marker| self.archive.put(marker, Bytes::new()));
        writes.buffer_unordered(REQUESTS / 4).try_collect::<()>().await?;
        self.marked.extend(new);
        Ok(())
    }

    /// Writes one object at `level` for each depot, and then deletes those that they were made from. One in which a depot's
    /// part is forged is kept aside, while its other depots' parts go on. Returns how many those were.
    async fn replace(&self, objects: Arc<[Object]>, depots: &BTreeSet<String>, level: &'static str) -> Result<usize> {
        let mut aside = HashSet::new();
        for depot in depots {
            let (objects, depot) = (objects.clone(), depot.clone());
            let (mut writes, unreadable) = compute(move || {
                let (merged, unreadable) = merge(&objects, &depot);
                (
                    Vec::from_iter((!merged.sections.is_empty()).then(|| merged.finish(folder(level, &depot)))),
                    unreadable,
                )
            })
            .await;
            for (Object { path, bytes, .. }, error) in unreadable {
                tracing::error!("{error}; setting it aside");
                writes.push((Path::from(format!("{ASIDE}/{path}")), bytes));
                aside.insert(path);
            }
            for (path, bytes) in writes {
                self.archive.put(&path, bytes).await?;
            }
        }
        if let Some(id) = self.id {
            self.archive.check_id(id).await?;
        }
        let deletions = stream::iter(&*objects).map(|object| self.archive.delete(&object.path));
        deletions.buffer_unordered(REQUESTS / 4).try_collect::<()>().await?;
        Ok(aside.len())
    }
}

fn depots_in(objects: &[Object]) -> BTreeSet<String> {
    objects.iter().flat_map(|object| &object.sections).map(|section| section.depot.clone()).collect()
}

/// Cuts a list into as few groups as fit in one merge each.
fn groups(mut objects: &[(ObjectMeta, Name)]) -> Vec<&[(ObjectMeta, Name)]> {
    let mut groups = Vec::new();
    while !objects.is_empty() {
        let mut bytes = 0;
        let fitting = objects.iter().take(MOST_OBJECTS).take_while(|(meta, _)| {
            bytes += meta.size;
            bytes <= MOST_BYTES
        });
        let (group, rest) = objects.split_at(fitting.count().max(1));
        groups.push(group);
        objects = rest;
    }
    groups
}
