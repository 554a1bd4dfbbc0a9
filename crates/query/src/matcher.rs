//! Finds which sensors can contribute to which groups.
//!
//! A query reads only a few columns. So each [class](crate::classes) of a depot's sensors is *projected* once onto each list of
//! columns that some query reads, and a `WHERE` is worked out once for each different projection. What is left for each class and
//! query is one look-up in an array.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::{IndexMap, IndexSet};

use crate::classes::{ClassNo, Classes};
use crate::condition::Label;
use crate::new_groups::GroupFinder;
use crate::{Catalog, DepotEntry, DepotId, Predicate, Query, effort};

/// The number of the predicate that never holds.
const NEVER: u32 = 0;
/// In a table of what has been worked out.
const UNKNOWN: u32 = u32::MAX;

/// A class of sensors that can contribute to a query.
#[derive(Clone, Copy)]
pub(crate) struct Match {
    /// The number of one of the query's cells. One past their end is of a group that the query does not have yet.
    pub group: u32,
    pub class: ClassNo,
    /// An index into [`Matcher::predicates`].
    pub predicate: u32,
    /// The query would leave it out, had an old copy not gone on logging for it.
    pub is_revived: bool,
}

pub(crate) struct Matcher<'a> {
    catalog: &'a Catalog,
    /// Of the present depot. For the queries that read sensors' names, the second has a class for each.
    classes: [Classes; 2],
    /// By which of those it is of, and its columns.
    projections: IndexMap<(usize, Vec<Label>), Projection<'a>, RandomState>,
    memos: Vec<Memo<'a>>,
    pub predicates: IndexSet<Predicate, RandomState>,
}

/// The fleet as seen through some of its columns.
#[derive(Default)]
struct Projection<'a> {
    rows: IndexSet<Vec<&'a str>, RandomState>,
    /// No row of it is at two depots, so it is begun again at each.
    is_local: bool,
    /// If it has only sensors' own labels, the row for each set of those.
    by_set: Vec<u32>,
    /// For each class of the present depot, an index into `rows`.
    of_class: Vec<u32>,
}

/// What is known of one query.
struct Memo<'a> {
    query: &'a Query,
    /// An index into [`Matcher::classes`].
    classes: usize,
    /// The projection that its `WHERE` reads, and the predicate for each of that projection's rows.
    filtered_by: usize,
    predicates: Vec<u32>,
    /// For each of those predicates, what it is in each cell of a group.
    by_cell: HashMap<u32, Vec<u32>>,
    /// The projection that it is grouped by, and the group for each of that projection's rows.
    grouped_by: usize,
    groups: Vec<u32>,
    finder: GroupFinder<'a>,
}

impl<'a> Matcher<'a> {
    pub fn new(catalog: &'a Catalog, queries: impl IntoIterator<Item = &'a Query>) -> Matcher<'a> {
        let mut projections = IndexMap::<_, Projection, _>::default();
        let memos = queries.into_iter().map(|query| {
            let columns = [query.labels(), query.group_by.clone()];
            let classes = usize::from(columns.iter().any(|it| it.contains(&Label::Sensor)));
            let [filtered_by, grouped_by] = columns.map(|columns| {
                let is_local = columns.iter().any(|label| matches!(label, Label::Sensor | Label::Depot));
                projections.insert_full((classes, columns), Projection { is_local, ..Projection::default() }).0
            });
            let ((predicates, by_cell, groups), finder) = (Default::default(), GroupFinder::new(query));
            Memo { query, classes, filtered_by, predicates, by_cell, grouped_by, groups, finder }
        });
        let (memos, predicates) = (memos.collect(), IndexSet::from_iter([Predicate::constant(false)]));
        Matcher { catalog, classes: Default::default(), projections, memos, predicates }
    }

    pub fn queries(&self) -> usize {
        self.memos.len()
    }

    /// Those of the depot that was last scanned.
    pub fn classes(&self) -> &Classes {
        &self.classes[0]
    }

    /// For each query, what the scans have shown of its groups.
    pub fn into_finders(self) -> impl Iterator<Item = GroupFinder<'a>> {
        self.memos.into_iter().map(|memo| memo.finder)
    }

    /// Calls `visit` for each query in turn, with its matches in this depot in order of group and then of class.
    pub fn scan(&mut self, depot: DepotId, visit: impl FnMut(&Classes, &[Match])) {
        self.scan_from(depot, 0, visit);
    }

    /// The same, for only the classes that begin at this sensor or later.
    pub fn scan_from(&mut self, id: DepotId, first: usize, mut visit: impl FnMut(&Classes, &[Match])) {
        let (catalog, depot) = (self.catalog, &*self.catalog.depots[id as usize]);
        self.classes[0].sort(depot);
        if self.projections.keys().any(|key| key.0 == 1) {
            self.classes[1].single_out(depot);
        }
        for ((classes, columns), projection) in &mut self.projections {
            projection.follow(catalog, depot, columns, &self.classes[*classes]);
        }

        let (mut matches, mut candidates) = (Vec::new(), vec![0; depot.sensors.len()]);
        for Memo { query, classes, filtered_by, predicates, by_cell, grouped_by, groups, finder } in &mut self.memos {
            effort::check();
            matches.clear();
            let (classes, cells) = (&self.classes[*classes], query.cells_per_group() as u32);
            let (filter, grouping) = (&self.projections[*filtered_by], &self.projections[*grouped_by]);
            filter.make_room_in(predicates);
            grouping.make_room_in(groups);
            let rows = if finder.is_overfull() { &[] } else { &filter.of_class[..] };
            let (skipped, mut count) = (classes.firsts.partition_point(|&no| usize::from(no) < first), 0_usize);
            // It has no branch, since which classes pass is as good as random.
            for (class, &row) in rows.iter().enumerate().skip(skipped) {
                candidates[count] = class;
                count = count.wrapping_add(usize::from(predicates[row as usize] != NEVER));
            }
            for &class in &candidates[..count] {
                let predicate = &mut predicates[rows[class] as usize];
                let sensor = classes.firsts[class];
                if *predicate == UNKNOWN {
                    effort::check();
                    let left = query.predicate(&|label| catalog.label(depot, sensor.into(), label));
                    *predicate = self.predicates.insert_full(left).0 as u32;
                }
                let is_over = classes.has_retired
                    && depot.retirements.leave_out(&depot.sensors[usize::from(sensor)], query.born, query.since);
                let is_revived = is_over && query.since.is_some() && query.since <= depot.revived.get(&sensor).copied();
                if *predicate == NEVER || is_over && !is_revived {
                    continue;
                }
                let row = grouping.of_class[class] as usize;
                if groups[row] == UNKNOWN {
                    groups[row] = finder.number(&grouping.rows[row]);
                }
                let (group, class, predicate) = (groups[row], class as ClassNo, *predicate);
                finder.needs_room |= !is_revived && group as usize >= query.groups.len();
                if cells == 1 {
                    matches.push(Match { group, class, predicate, is_revived });
                    continue;
                }
                if is_revived && catalog.history.crowded_out.has(query, &grouping.rows[row], id) {
                    continue;
                }
                effort::check();
                let in_cells = by_cell.entry(predicate).or_insert_with(|| {
                    let each = query.by_cell(&self.predicates[predicate as usize]).into_iter();
                    each.map(|predicate| self.predicates.insert_full(predicate).0 as u32).collect()
                });
                let in_cells = (group * cells..).zip(&*in_cells);
                matches.extend(in_cells.map(|(group, &predicate)| Match { group, class, predicate, is_revived }));
            }
            matches.sort_unstable_by_key(|it| u64::from(it.group) << ClassNo::BITS | u64::from(it.class));
            visit(classes, &matches);
        }
    }
}

impl<'a> Projection<'a> {
    fn follow(&mut self, catalog: &'a Catalog, depot: &'a DepotEntry, columns: &[Label], classes: &Classes) {
        if self.is_local {
            self.rows.clear();
        }
        if columns.iter().all(|label| matches!(label, Label::OfSensor(_))) {
            self.by_set.resize(catalog.label_sets.len(), UNKNOWN);
        }
        self.of_class.clear();
        let mut texts = Vec::new();
        for sensor in classes.firsts.iter().map(|&no| usize::from(no)) {
            let mut unkept = UNKNOWN;
            let row = self.by_set.get_mut(depot.label_sets[sensor] as usize).unwrap_or(&mut unkept);
            if *row == UNKNOWN {
                texts.clear();
                texts.extend(columns.iter().map(|&label| catalog.label(depot, sensor, label)));
                *row = self.rows.get_index_of(&texts).unwrap_or_else(|| self.rows.insert_full(texts.clone()).0) as u32;
            }
            self.of_class.push(*row);
        }
    }

    /// Gives a table a place for each of its rows.
    fn make_room_in(&self, table: &mut Vec<u32>) {
        if self.is_local {
            table.clear();
        }
        table.resize(self.rows.len(), UNKNOWN);
    }
}
