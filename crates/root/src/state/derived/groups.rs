//! Works out which depots feed each cell. After a change, only the depots that it touched are read again.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use rayon::prelude::*;
use tiertrack_query::effort::in_shares;
use tiertrack_query::{Catalog, DepotEntry, DepotId, MeasureNo, Outline, Query, QueryId, SensorNo, Version};

use super::index::{Group, Index, SensorVersions, labels};
use super::presence::working_versions;

/// The `set` of a group whose depots have yet to be given a number.
const UNNUMBERED: usize = usize::MAX;
/// Enough work to be worth another thread.
const QUERIES_AT_ONCE: usize = 16;

/// What some depots give to one [`Group`]. All of it is in order of depot.
#[derive(Default)]
struct Feeders {
    depots: Vec<DepotId>,
    measures: Vec<MeasureNo>,
    versions: SensorVersions,
    changed: Vec<(DepotId, SensorVersions)>,
}

/// By query, and then by cell.
type Fed<'a> = HashMap<QueryId, (&'a Query, HashMap<u32, Feeders>)>;

impl Index {
    pub(super) fn follow_groups(&mut self, catalog: &Catalog, first: QueryId, depots: &[DepotId]) {
        self.add_groups(catalog, first);
        let mut shares = in_shares(depots, |share| feeders(catalog, &self.outlines, first, share));
        let (sets, mut rankings) = (&self.sets, BTreeMap::from_iter(&mut self.rankings));
        let work = Vec::from_iter(self.groups.range_mut(first..).map(|(id, groups)| {
            let parts = Vec::from_iter(shares.iter_mut().filter_map(|share| Some(share.remove(id)?.1)));
            (groups, rankings.remove(id), parts)
        }));
        let unnumbered =
            work.into_par_iter().with_min_len(QUERIES_AT_ONCE).flat_map_iter(|(groups, ranking, parts)| {
                let mut fed = BTreeMap::<u32, Feeders>::new();
                parts.into_iter().flatten().for_each(|(cell, part)| fed.entry(cell).or_default().append(part));
                let ranking = ranking.map(|whole| (whole, Some(Feeders::of_all(fed.values()))));
                let is_touched = !fed.is_empty() || groups.last().is_some_and(|last| last.set == UNNUMBERED);
                let groups = is_touched.then(|| groups.iter_mut()).into_iter().flatten().zip(0..);
                groups.map(move |(group, cell)| (group, fed.remove(&cell))).chain(ranking).filter_map(|(group, fed)| {
                    let fed = fed.or_else(|| (group.set == UNNUMBERED).then(Feeders::default))?;
                    group.take_in(sets.get(group.set).map_or(&[], |set| &set[..]), fed)
                })
            });
        let unnumbered: Vec<_> = unnumbered.collect();
        self.number_sets(unnumbered);
    }

    fn add_groups(&mut self, catalog: &Catalog, first: QueryId) {
        let (mut known_labels, no_labels) = (HashMap::new(), Arc::default());
        let blank = |labels: &Arc<_>| {
            let (measures, versions, changed) = Default::default();
            Group { labels: Arc::clone(labels), set: UNNUMBERED, measures, versions, changed }
        };
        for (&id, query) in catalog.queries.range(first..) {
            let (groups, size) = (self.groups.entry(id).or_insert_with(|| Vec::new().into()), query.cells_per_group());
            let new = Vec::from_iter((groups.len()..query.groups.len() * size).map(|cell| match query.ranking {
                Some(_) => blank(&no_labels),
                None => {
                    let known = known_labels.entry((&query.columns, &query.groups[cell / size]));
                    blank(known.or_insert_with(|| labels(query, cell / size)))
                }
            }));
            if !new.is_empty() {
                groups.reserve_exact(new.len());
                groups.extend(new);
            }
            if query.ranking.is_some() {
                self.rankings.entry(id).or_insert_with(|| blank(&no_labels));
            }
        }
    }

    /// Takes the depots of every group that is [`UNNUMBERED`], in order of query, with a ranking after its own groups.
    fn number_sets(&mut self, new: Vec<Arc<[DepotId]>>) {
        let mut is_used = vec![false; self.sets.len()];
        let numbered = self.groups.values().flatten().chain(self.rankings.values()).filter(|it| it.set != UNNUMBERED);
        numbered.for_each(|group| is_used[group.set] = true);
        let (used, mut free): (Vec<_>, Vec<_>) = (0..self.sets.len()).partition(|&set| is_used[set]);
        free.iter().for_each(|&set| self.sets[set] = Arc::default());
        let ends = |depots: &[DepotId]| (depots.len(), depots.first().copied(), depots.last().copied());
        let wanted = foldhash::HashSet::from_iter(new.iter().map(|depots| ends(depots)));
        let alike = used.into_iter().filter(|&set| wanted.contains(&ends(&self.sets[set])));
        let mut numbers = HashMap::from_iter(alike.map(|set| (self.sets[set].clone(), set)));

        let mut new = new.into_iter();
        for (id, groups) in &mut self.groups {
            let groups = groups.iter().any(|it| it.set == UNNUMBERED).then(|| groups.iter_mut()).into_iter().flatten();
            for (group, depots) in
                groups.chain(self.rankings.get_mut(id)).filter(|it| it.set == UNNUMBERED).zip(&mut new)
            {
                group.set = *numbers.entry(depots).or_insert_with_key(|depots| {
                    let set = free.pop().unwrap_or(self.sets.len());
                    self.sets.resize(self.sets.len().max(set + 1), Arc::default());
                    self.sets[set] = depots.clone();
                    set
                });
            }
        }
    }
}

impl Group {
    /// `old` is its set. If that must be another, it is left [`UNNUMBERED`], and this returns the new one. No depot ever leaves a group.
    fn take_in(&mut self, old: &[DepotId], fed: Feeders) -> Option<Arc<[DepotId]>> {
        let places =
            Vec::from_iter(fed.depots.iter().filter(|_| !old.is_empty()).map(|depot| old.binary_search(depot)));
        let mut changed = std::mem::take(&mut self.changed).into_vec();
        changed.retain(|(depot, _)| fed.depots.binary_search(depot).is_err());
        let again = places.iter().flatten().count();
        let of_others =
            changed.iter().map(|it| it.1).chain((again + changed.len() < old.len()).then_some(SensorVersions::ALWAYS));
        let first_added = SensorVersions { added: self.versions.added, ..SensorVersions::default() };
        self.versions = of_others.fold(fed.versions.and(first_added), SensorVersions::and);
        changed.extend(fed.changed);
        changed.sort_by_key(|(depot, _)| *depot);
        self.changed = changed.into();
        if !fed.measures.is_empty() {
            self.measures = spliced(&self.measures, &places, fed.measures);
        }
        (self.set == UNNUMBERED || again < fed.depots.len()).then(|| {
            self.set = UNNUMBERED;
            spliced(old, &places, fed.depots).into()
        })
    }
}

/// Puts each new item in place of an old one, or before it.
fn spliced<T: Copy>(old: &[T], places: &[Result<usize, usize>], mut new: Vec<T>) -> Vec<T> {
    if old.is_empty() {
        new.shrink_to_fit();
        return new;
    }
    let (mut all, mut copied) = (Vec::with_capacity(old.len() + places.iter().filter(|it| it.is_err()).count()), 0);
    for (&place @ (Ok(at) | Err(at)), item) in places.iter().zip(new) {
        all.extend_from_slice(&old[copied..at]);
        all.push(item);
        copied = at + usize::from(place.is_ok());
    }
    all.extend_from_slice(&old[copied..]);
    all
}

impl Feeders {
    fn append(&mut self, later: Feeders) {
        self.depots.extend(later.depots);
        self.measures.extend(later.measures);
        self.changed.extend(later.changed);
        self.versions = self.versions.and(later.versions);
    }

    /// As if these cells were one.
    fn of_all<'a>(cells: impl Iterator<Item = &'a Feeders>) -> Feeders {
        let (mut by_depot, mut versions) = (BTreeMap::<DepotId, SensorVersions>::new(), SensorVersions::default());
        for cell in cells {
            for &depot in &cell.depots {
                let (at, all) =
                    (cell.changed.binary_search_by_key(&depot, |it| it.0), by_depot.entry(depot).or_default());
                *all = all.and(at.map_or(SensorVersions::ALWAYS, |at| cell.changed[at].1));
            }
            versions = versions.and(cell.versions);
        }
        let depots = by_depot.keys().copied().collect();
        let changed = by_depot.into_iter().filter(|it| it.1 != SensorVersions::ALWAYS).collect();
        Feeders { depots, measures: Vec::new(), versions, changed }
    }
}

fn feeders<'a>(catalog: &'a Catalog, outlines: &[Arc<Outline>], first: QueryId, depots: &[DepotId]) -> Fed<'a> {
    let mut fed = Fed::from_iter(catalog.queries.range(first..).map(|(&id, query)| (id, (query, HashMap::new()))));
    for &depot in if fed.is_empty() { &[] } else { depots } {
        let (entry, outline) = (&catalog.depots[depot as usize], &outlines[depot as usize]);
        let is_as_founded = (outline.head.sensors_version, outline.head.working_sensors) == (0, entry.sensors.len())
            && entry.ended.is_empty();
        let (has_late_joiners, mut by_list) = (entry.has_late_joiners(), HashMap::new());
        for no in outline.measures() {
            for cell in outline.feeds(no).filter(|cell| cell.query >= first) {
                let mut own = SensorVersions::ALWAYS;
                if !is_as_founded {
                    let sensors = outline.sensors(no);
                    own = *by_list
                        .entry(sensors.as_ptr())
                        .or_insert_with(|| versions_of(entry, sensors, catalog.fleet_version));
                }
                let (query, cells) = fed.get_mut(&cell.query).expect("an outline feeds only the catalog's queries");
                let feeders = cells.entry(cell.group).or_default();
                feeders.versions = feeders.versions.and(own);
                if has_late_joiners {
                    own.added =
                        outline.sensors(no).iter().map(|&no| entry.joined(no, query)).min().unwrap_or(own.added);
                }
                if own != SensorVersions::ALWAYS {
                    feeders.changed.push((depot, own));
                }
                feeders.depots.push(depot);
                if query.rule.fold.is_extreme() && query.rule.every.is_none() {
                    feeders.measures.push(no);
                }
            }
        }
    }
    fed
}

fn versions_of(depot: &DepotEntry, sensors: &[SensorNo], fleet: Version) -> SensorVersions {
    let each = sensors.iter().map(|no| (no, &depot.sensors[usize::from(*no)])).map(|(no, it)| SensorVersions {
        added: it.added,
        retired: it.retired.map_or(Version::MAX, |it| it.min(fleet)),
        ended: depot.ended.get(no).copied().unwrap_or(-1),
        has_gap: false,
    });
    let is_unbroken = each.clone().any(|it| (it.added, it.retired) == (0, Version::MAX));
    let has_gap = !is_unbroken && sensors.len() > 1 && working_versions(depot, sensors).len() > 1;
    SensorVersions { has_gap, ..each.fold(SensorVersions::default(), SensorVersions::and) }
}
