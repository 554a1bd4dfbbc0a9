//! Finds which sensors can contribute to which groups.
//!
//! There are far fewer different rows of labels than sensors, and a query reads only a few columns of them. So each
//! sensor is *projected* once onto each list of columns that some query reads, and a `WHERE` is worked out once for each
//! different projection. What is left per sensor and query is one look-up in an array.

use foldhash::fast::RandomState;
use foldhash::{HashMap, HashSet};
use indexmap::{IndexMap, IndexSet};

use crate::condition::Label;
use crate::{Catalog, DepotEntry, MAX_BUCKETS, Predicate, Query, SensorNo, effort};

/// The number of the predicate that never holds.
const NEVER: u32 = 0;
/// A bucket takes about 50 bytes of a layout, so this many take over half of what a depot has room for.
const MAX_BUCKETS_WITH_REVIVED: usize = 5 * MAX_BUCKETS;

/// A sensor that can contribute to a query.
#[derive(Clone, Copy)]
pub(crate) struct Match {
    /// The number of one of the query's cells. One past their end is of a group that the query does not have yet.
    pub group: u32,
    pub sensor: SensorNo,
    /// An index into [`Matcher::predicates`].
    pub predicate: u32,
    /// The query would leave it out, had an old copy not gone on logging for it.
    is_revived: bool,
}

pub(crate) struct Matcher<'a> {
    catalog: &'a Catalog,
    projections: IndexMap<Vec<Label>, Projection<'a>>,
    memos: Vec<Memo<'a>>,
    pub predicates: IndexSet<Predicate>,
}

/// The fleet as seen through some of its columns.
#[derive(Default)]
struct Projection<'a> {
    rows: IndexSet<Vec<&'a str>, RandomState>,
    /// For each sensor of the present depot, an index into `rows`.
    of_sensor: Vec<usize>,
}

/// What is known of one query.
struct Memo<'a> {
    query: &'a Query,
    /// The projection that its `WHERE` reads, and the predicate for each of that projection's rows.
    filtered_by: usize,
    predicates: Vec<Option<u32>>,
    /// For each of those predicates, what it is in each cell of a group.
    by_cell: HashMap<u32, Vec<u32>>,
    /// The projection that it is grouped by, and the group for each of that projection's rows.
    grouped_by: usize,
    groups: Vec<Option<u32>>,
    /// The rows of the groups that it does not have yet.
    new_groups: Vec<usize>,
    /// One of those is for a sensor that is not just revived.
    needs_room: bool,
    /// Its groups by their labels, once one has not been found by halving.
    numbers: Option<HashMap<Vec<&'a str>, usize>>,
}

impl<'a> Matcher<'a> {
    pub fn new(catalog: &'a Catalog, queries: impl IntoIterator<Item = &'a Query>) -> Matcher<'a> {
        let mut projections = IndexMap::<_, Projection>::new();
        let memos = queries.into_iter().map(|query| {
            let [filtered_by, grouped_by] = [query.labels(), query.group_by.clone()].map(|columns| {
                let entry = projections.entry(columns);
                let index = entry.index();
                entry.or_default();
                index
            });
            Memo {
                query,
                filtered_by,
                predicates: Vec::new(),
                by_cell: HashMap::default(),
                grouped_by,
                groups: Vec::new(),
                new_groups: Vec::new(),
                needs_room: false,
                numbers: None,
            }
        });
        let memos = memos.collect();
        Matcher { catalog, projections, memos, predicates: IndexSet::from([Predicate::constant(false)]) }
    }

    pub fn queries(&self) -> usize {
        self.memos.len()
    }

    /// Calls `visit` for each query in turn, with its matches in this depot in order of sensor.
    pub fn scan(&mut self, depot: &'a DepotEntry, mut visit: impl FnMut(&mut [Match])) {
        let catalog = self.catalog;
        let text = |number: usize, label| catalog.label(depot, number, label);
        let mut row = Vec::new();
        for (columns, Projection { rows, of_sensor }) in &mut self.projections {
            of_sensor.clear();
            for number in 0..depot.sensors.len() {
                row.clear();
                row.extend(columns.iter().map(|&label| text(number, label)));
                of_sensor.push(rows.get_index_of(&row).unwrap_or_else(|| rows.insert_full(row.clone()).0));
            }
        }

        let mut matches = Vec::new();
        for memo in &mut self.memos {
            let Memo { query, filtered_by, predicates, by_cell, grouped_by, groups, new_groups, needs_room, numbers } =
                memo;
            effort::check();
            matches.clear();
            let cells = query.cells_per_group() as u32;
            let group_rows = &self.projections[*grouped_by].of_sensor;
            for (number, &row) in self.projections[*filtered_by].of_sensor.iter().enumerate() {
                let predicate = *slot(predicates, row).get_or_insert_with(|| {
                    effort::check();
                    self.predicates.insert_full(query.predicate(&|label| text(number, label))).0 as u32
                });
                if predicate == NEVER {
                    continue;
                }
                let sensor = number as SensorNo;
                let is_over = depot.retirements.leave_out(&depot.sensors[number], query.born, query.since);
                let is_revived = is_over && query.since.is_some() && query.since <= depot.revived.get(&sensor).copied();
                if is_over && !is_revived {
                    continue;
                }
                let group = *slot(groups, group_rows[number]).get_or_insert_with(|| {
                    let labels = &self.projections[*grouped_by].rows[group_rows[number]];
                    find_group(query, labels, numbers).unwrap_or_else(|| {
                        new_groups.push(group_rows[number]);
                        query.groups.len() + new_groups.len() - 1
                    }) as u32
                });
                *needs_room |= !is_revived && group as usize >= query.groups.len();
                if cells == 1 {
                    matches.push(Match { group, sensor, predicate, is_revived });
                    continue;
                }
                effort::check();
                let in_cells = by_cell.entry(predicate).or_insert_with(|| {
                    let each = query.by_cell(&self.predicates[predicate as usize]).into_iter();
                    each.map(|predicate| self.predicates.insert_full(predicate).0 as u32).collect()
                });
                matches.extend((group * cells..).zip(&*in_cells).map(|(group, &predicate)| Match {
                    group,
                    sensor,
                    predicate,
                    is_revived,
                }));
            }
            visit(&mut matches);
        }
    }

    /// For each query, the groups of these depots that it lacks, in order; or `None` if with them it would have too many.
    /// A revived sensor's readings are logged already and cannot be refused, so its group may go beyond the usual limits.
    pub fn new_groups(
        mut self,
        depots: impl IntoIterator<Item = &'a crate::Shared<DepotEntry>>,
    ) -> Vec<Option<Vec<Vec<String>>>> {
        let mut is_crowded: Vec<Option<bool>> =
            self.memos.iter().map(|memo| (memo.query.cells_per_group() > 1).then_some(false)).collect();
        for depot in depots {
            let mut queries = is_crowded.iter_mut();
            self.scan(depot, |matches| {
                if let Some(Some(is_crowded)) = queries.next() {
                    let usual = matches.iter().filter(|it| !it.is_revived);
                    let mut buckets: HashSet<_> = usual.map(|it| it.group).collect();
                    *is_crowded |= buckets.len() > MAX_BUCKETS;
                    buckets.extend(matches.iter().filter(|it| it.is_revived).map(|it| it.group));
                    *is_crowded |= buckets.len() > MAX_BUCKETS_WITH_REVIVED;
                }
            });
        }
        let of_query = |memo: &Memo| {
            let rows = &self.projections[memo.grouped_by].rows;
            let labels = |&row: &usize| rows[row].iter().map(|&label| label.to_owned()).collect();
            let mut groups: Vec<Vec<String>> = memo.new_groups.iter().map(labels).collect();
            groups.sort_unstable();
            groups
        };
        let fits = |memo: &Memo| {
            !memo.needs_room || memo.query.groups.len() + memo.new_groups.len() <= memo.query.max_groups()
        };
        let memos = self.memos.iter().zip(is_crowded);
        memos.map(|(memo, is_crowded)| (fits(memo) && is_crowded != Some(true)).then(|| of_query(memo))).collect()
    }
}

/// Each change of fleet appends its groups in order, so most are found by halving.
fn find_group<'a>(
    query: &'a Query,
    labels: &[&'a str],
    numbers: &mut Option<HashMap<Vec<&'a str>, usize>>,
) -> Option<usize> {
    let compare = |group: &Vec<String>| group.iter().map(String::as_str).cmp(labels.iter().copied());
    let number_all = || query.groups.iter().map(|group| group.iter().map(String::as_str).collect()).zip(0..).collect();
    query.groups.binary_search_by(compare).ok().or_else(|| numbers.get_or_insert_with(number_all).get(labels).copied())
}

fn slot(memo: &mut Vec<Option<u32>>, row: usize) -> &mut Option<u32> {
    if memo.len() <= row {
        memo.resize(row + 1, None);
    }
    &mut memo[row]
}
