//! The fleet's history: what each sensor's number stood for in each version. It has no query, mapping, address or token.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{Read, Write};
use std::sync::Arc;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use futures_util::{StreamExt, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tiertrack_query::{Catalog, Millis, Profile, SensorNo, Time, Version};

use crate::names::{FLEET, hex};
use crate::object::{damaged, digest};
use crate::store::REQUESTS;
use crate::{Archive, Error, Life, Result};

const FORMAT: u8 = 1;
/// The same, and then each sensor's `uploads_every`. A change that has none keeps the first format, and so its name.
const WITH_UPLOADS: u8 = 2;

/// A sensor's own and its depot's, by column.
pub type Labels = BTreeMap<String, String>;

/// The sensors that one version of the fleet changed, as they were afterwards.
#[derive(Serialize, Deserialize)]
pub struct FleetChange {
    version: Version,
    time: Time,
    /// The name of the change before it. The first of a history has none, and lists every sensor.
    follows: Option<String>,
    label_sets: Vec<Labels>,
    depots: Vec<(String, Vec<Described>)>,
}

#[derive(Serialize, Deserialize)]
struct Described {
    number: SensorNo,
    name: String,
    /// A place in `label_sets`.
    labels: usize,
    period: Option<Millis>,
    #[serde(skip)]
    uploads_every: Option<Millis>,
    /// When this became true of it.
    from: Time,
    is_retired: bool,
}

/// What a sensor was, from one version of the fleet on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Description {
    pub depot: Arc<str>,
    pub labels: Arc<Labels>,
    pub period: Option<Millis>,
    pub uploads_every: Option<Millis>,
    pub from: Time,
    pub is_retired: bool,
    pub number: SensorNo,
    pub version: Version,
    /// When its history began. Roots that are founded anew give out versions and numbers again.
    pub founded: Time,
}

/// By sensor's name.
pub type FleetHistory = BTreeMap<String, Life>;

/// Which of its sensor's descriptions a reading was logged under. `logged` has the version of the fleet then, and its log time.
pub(crate) fn described_by(
    all: &[Description],
    depot: &str,
    number: Option<SensorNo>,
    logged: Option<(Version, Time)>,
) -> Option<usize> {
    let fits = |&place: &usize| &*all[place].depot == depot && number.is_none_or(|it| it == all[place].number);
    let first = (0..all.len()).find(fits)?;
    let was_in_force = |&place: &usize| match logged {
        Some((fleet, logged_at)) => {
            all[place].version <= fleet && all[place].founded <= logged_at.max(all[first].founded)
        }
        None => (all[place].version, all[place].founded) == (all[first].version, all[first].founded),
    };
    Some((first..all.len()).filter(fits).rfind(was_in_force).unwrap_or(first))
}

impl Description {
    pub(crate) fn has_number_of(&self, other: &Description) -> bool {
        (self.number, self.founded, &self.depot) == (other.number, other.founded, &other.depot)
    }

    /// Whether it is in the stay of an earlier one. A relabel retires one number and adds another in the same version.
    pub(crate) fn carries_on(&self, earlier: &Description) -> bool {
        self.depot == earlier.depot
            && match self.founded == earlier.founded {
                true => self.number == earlier.number || self.version == earlier.version,
                false => !earlier.is_retired,
            }
    }
}

impl FleetChange {
    /// `added_at` has when each earlier version was applied, for a history that begins with a migration.
    pub fn between(before: &Catalog, after: &Catalog, time: Time, added_at: &BTreeMap<Version, Time>) -> FleetChange {
        let (mut places, mut label_sets, mut depots) = (HashMap::new(), Vec::new(), Vec::new());
        for (depot, id) in after.depots.iter().zip(0..) {
            if before.depots.get(id as usize).is_some_and(|old| old.is_shared_with(depot)) {
                continue;
            }
            let mut changed = Vec::new();
            for (sensor, number) in depot.sensors.iter().zip(0..=SensorNo::MAX) {
                let old = before.depots.get(id as usize).and_then(|it| it.sensors.get(usize::from(number)));
                if old == Some(sensor) && before.labels(id, number).eq(after.labels(id, number)) {
                    continue;
                }
                let labels = *places.entry(Vec::from_iter(after.labels(id, number))).or_insert_with_key(|labels| {
                    label_sets.push(labels.iter().map(|&(column, text)| (column.into(), text.into())).collect());
                    label_sets.len() - 1
                });
                let Profile { period, uploads_every, .. } = sensor.profile();
                let (name, is_retired) = (sensor.name.clone(), sensor.retired.is_some());
                let from =
                    if before.depots.is_empty() { added_at.get(&sensor.added).copied().unwrap_or(0) } else { time };
                changed.push(Described { number, name, labels, period, uploads_every, from, is_retired });
            }
            depots.extend((!changed.is_empty()).then(|| (depot.name.clone(), changed)));
        }
        FleetChange { version: after.fleet_version, time, follows: None, label_sets, depots }
    }

    fn encode(&self) -> postcard::Result<Vec<u8>> {
        let uploads = Vec::from_iter(self.depots.iter().flat_map(|it| &it.1).map(|it| it.uploads_every));
        match uploads.iter().any(Option::is_some) {
            true => postcard::to_extend(&(self, uploads), vec![WITH_UPLOADS]),
            false => postcard::to_extend(self, vec![FORMAT]),
        }
    }

    fn decode(path: &Path, bytes: &[u8]) -> Result<FleetChange> {
        let mut plain = Vec::new();
        GzDecoder::new(bytes).read_to_end(&mut plain).map_err(|_| damaged(path, "it cannot be unpacked"))?;
        let decoded = match plain.split_first() {
            _ if !path.as_ref().ends_with(&hex(&digest(&plain))) => {
                return Err(damaged(path, "it does not match its name"));
            }
            Some((&FORMAT, rest)) => postcard::from_bytes(rest).map(|change| (change, Vec::new())),
            Some((&WITH_UPLOADS, rest)) => postcard::from_bytes::<(FleetChange, Vec<Option<Millis>>)>(rest),
            first => return Err(Error::Newer { name: path.to_string(), version: first.map_or(0, |it| *it.0) }),
        };
        let (mut change, uploads) = decoded.map_err(|_| damaged(path, "it cannot be decoded"))?;
        change.depots.iter_mut().flat_map(|it| &mut it.1).zip(uploads).for_each(|(it, wait)| it.uploads_every = wait);
        let has_labels = change.depots.iter().flat_map(|it| &it.1).all(|it| it.labels < change.label_sets.len());
        if has_labels { Ok(change) } else { Err(damaged(path, "a sensor has no labels")) }
    }
}

fn path(name: &str) -> Path {
    Path::from_iter([FLEET, name])
}

impl Archive {
    /// Stores those changes of a whole history that it lacks.
    pub async fn store_fleet(&self, changes: Vec<FleetChange>) -> Result<()> {
        self.store_fleet_after(&mut Vec::new(), changes).await
    }

    /// Whether it has the changes that were stored under these names.
    pub async fn has_fleet(&self, names: &[String]) -> Result<bool> {
        let stored = self.fleet_objects().await?;
        Ok(names.iter().all(|name| stored.contains(&path(name))))
    }

    /// Stores the changes that follow those with these names, and adds theirs.
    pub async fn store_fleet_after(&self, names: &mut Vec<String>, changes: Vec<FleetChange>) -> Result<()> {
        let stored = self.fleet_objects().await?;
        self.sync_folder().await?;
        for change in changes {
            let change = FleetChange { follows: names.last().cloned(), ..change };
            let plain = change.encode().expect("a change can be serialised");
            let founded = names.first().and_then(|first| first.split('_').next()).map(String::from);
            let founded = founded.unwrap_or_else(|| format!("{:013}", change.time));
            let name = format!("{founded}_{:010}_{}", change.version, hex(&digest(&plain)));
            if !stored.contains(&path(&name)) {
                let mut packer = GzEncoder::new(Vec::new(), Compression::new(3));
                let packed = packer.write_all(&plain).and_then(|()| packer.finish()).expect("memory can be written");
                self.put(&path(&name), packed.into()).await?;
            }
            names.push(name);
        }
        Ok(())
    }

    pub(crate) async fn fleet_objects(&self) -> Result<BTreeSet<Path>> {
        let is_ours = |name: &str| name.split('_').map(str::len).eq([13, 10, 32]);
        let listed = self.list(FLEET).await?.into_iter().map(|meta| meta.location);
        Ok(listed.filter(|path| path.filename().is_some_and(is_ours)).collect())
    }

    /// In the order that they were made. An upgrade that is undone and done again begins a second history with the same time, at a
    /// later version. No depot logged under the first, which is left out.
    async fn fleet_changes(&self) -> Result<Vec<FleetChange>> {
        let paths = self.fleet_objects().await?;
        let mut fetched = stream::iter(paths).map(async |it| (self.get_bytes(&it).await, it)).buffered(REQUESTS);
        // For each change, the time and version that its history began with, and the latest time in that so far.
        let (mut lines, mut changes) = (HashMap::<Path, (Time, Version, Time)>::new(), Vec::new());
        while let Some((bytes, at)) = fetched.next().await {
            changes.push((FleetChange::decode(&at, &bytes?)?, at));
        }
        // Names are in order of version, but a fleet that changes nothing takes no new one.
        let mut placed = Vec::new();
        while let Some((_, first)) = changes.first() {
            let (missing, count) = (damaged(first, "the change of fleet before it is missing"), placed.len());
            placed.extend(changes.extract_if(.., |(change, at)| {
                let before = change
                    .follows
                    .as_ref()
                    .map_or(Some((change.time, change.version, 0)), |name| lines.get(&path(name)).copied());
                lines.extend(
                    before.map(|(founded, version, latest)| (at.clone(), (founded, version, change.time.max(latest)))),
                );
                before.is_some()
            }));
            if placed.len() == count {
                return Err(missing);
            }
        }
        let beginnings = BTreeMap::from_iter(BTreeSet::from_iter(lines.values().map(|it| (it.0, it.1))));
        placed.retain(|(_, at)| beginnings[&lines[at].0] == lines[at].1);
        placed.sort_by_key(|(change, at)| (lines[at], change.version));
        Ok(placed.into_iter().map(|it| it.0).collect())
    }

    /// It is empty if only older releases have written here. It fails if a change is damaged, or one before the last is missing.
    pub async fn fleet_history(&self, is_wanted: impl Fn(&str) -> bool) -> Result<FleetHistory> {
        let (mut history, mut founded) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for FleetChange { version, time, follows, label_sets, depots } in self.fleet_changes().await? {
            let earliest = if follows.is_none() && founded != 0 { time } else { 0 };
            founded = if follows.is_none() { time } else { founded };
            let label_sets = Vec::from_iter(label_sets.into_iter().map(Arc::new));
            for (depot, sensors) in depots {
                let depot = Arc::<str>::from(depot);
                for Described { number, name, labels, period, uploads_every, from, is_retired } in sensors {
                    let labels = label_sets[labels].clone();
                    if is_wanted(&name) {
                        let (depot, from) = (depot.clone(), from.max(earliest));
                        let described = Description {
                            depot,
                            labels,
                            period,
                            uploads_every,
                            from,
                            is_retired,
                            number,
                            version,
                            founded,
                        };
                        add_once(history.entry(name).or_default(), described);
                    }
                }
            }
        }
        let life = |(name, mut all): (String, Vec<Description>)| {
            fill_added_columns(&mut all);
            (name.clone(), Life::new(&name, retired_once(all)))
        };
        Ok(history.into_iter().map(life).collect())
    }
}

/// A change that release 0.4.0 stored without `uploads_every` is stored again with it, and so are all that follow it.
fn add_once(all: &mut Vec<Description>, new: Description) {
    let is_same = |it: &&mut Description| {
        it.has_number_of(&new) && (it.is_retired, it.period, &it.labels) == (new.is_retired, new.period, &new.labels)
    };
    match all.iter_mut().rev().take_while(|it| it.version == new.version).find(is_same) {
        Some(same) => same.uploads_every = same.uploads_every.or(new.uploads_every),
        None => all.push(new),
    }
}

/// Adding or dropping a column describes every number again, the retired ones too. That does not retire them a second time.
fn retired_once(all: Vec<Description>) -> Vec<Description> {
    let mut kept = Vec::<Description>::with_capacity(all.len());
    for own in all {
        if !own.is_retired || !kept.iter().rfind(|it| it.has_number_of(&own)).is_some_and(|it| it.is_retired) {
            kept.push(own);
        }
    }
    kept
}

/// Adding a column relabels nothing, so its text also describes what the sensor had read under the same number.
fn fill_added_columns(all: &mut [Description]) {
    for place in (0..all.len()).rev() {
        let Some(next) = all[place + 1..].iter().find(|it| it.has_number_of(&all[place])) else { continue };
        let own = all[place].labels.clone();
        // Release 0.4.0 gave a retired number its sensor's present text, even if that renamed the column of its former owner.
        let newest = all.iter().rfind(|it| !it.is_retired && (it.founded, it.version) < (next.founded, next.version));
        let mut dropped = own.iter().filter(|(column, _)| !next.labels.contains_key(*column));
        let is_in_doubt =
            next.is_retired && dropped.any(|(column, text)| newest.and_then(|it| it.labels.get(column)) != Some(text));
        for (column, text) in &*next.labels.clone() {
            if !own.contains_key(column) && (!is_in_doubt || own.values().any(|it| it == text)) {
                Arc::make_mut(&mut all[place].labels).insert(column.clone(), text.clone());
            }
        }
    }
}
