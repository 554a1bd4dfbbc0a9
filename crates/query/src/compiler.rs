//! Compiles a catalog into layouts.
//!
//! Cells share a measure when everything that decides their values is equal, down to the list of sensors with retired
//! ones included. A later catalog only adds to those lists, so cells that differ now will differ for ever.
//!
//! No group's row may rest on another's reading, since a token may see only one. So where a relabel has taken a sensor from one group to
//! another, each of its numbers has a predicate that is [apart from](Predicate::apart_from) those of other groups.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::fast::RandomState;
use foldhash::{HashMap, HashMapExt};
use indexmap::IndexSet;
use smallvec::SmallVec;

use crate::classes::{ClassNo, Classes};
use crate::condition::Label;
use crate::matcher::{Match, Matcher};
use crate::rules::MonitorCompiler;
use crate::{
    Catalog, Cell, DepotId, Feed, Layout, Measure, Predicate, PredicateNo, Query, QueryId, Recipe, SensorNo,
    SiteCompiler,
};

/// The matcher's numbers for predicates are below this. From here on they are of those that are apart, at one depot.
const APART: u32 = 1 << 31;

/// Makes layouts, remembering what it worked out for one depot's labels in order to be quicker with the next.
pub struct Compiler<'a> {
    catalog: &'a Catalog,
    queries: Vec<Source<'a>>,
    matcher: Matcher<'a>,
    rules: MonitorCompiler<'a>,
    sites: SiteCompiler<'a>,
    members: Members,
}

/// What a query gives to each of its measures.
struct Source<'a> {
    id: QueryId,
    query: &'a Query,
    recipe: Arc<Recipe>,
    /// Twins have the same. It stands for the recipe, and for windows the version too, since a depot sends their entries from then.
    kind: u32,
    /// See [`Query::parts_stays_by`].
    parts_stays_by: Vec<Label>,
}

/// Numbers the different lists of sensors, and of their predicates, at one depot.
#[derive(Default)]
struct Members {
    lists: IndexSet<Arc<[SensorNo]>, RandomState>,
    /// By how many classes the depot was sorted into, and then those that make up the list.
    by_classes: HashMap<SmallVec<[ClassNo; 8]>, u32>,
    /// Those that are not the same for every sensor.
    filters: IndexSet<Vec<u32>, RandomState>,
    key: Vec<ClassNo>,
}

/// The matcher's numbers for a measure's predicates.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Filter {
    ForAll(u32),
    /// An index into [`Members::filters`].
    ForEach(u32),
}

impl<'a> Compiler<'a> {
    /// Leaves out the queries before `first`.
    pub(crate) fn new(catalog: &'a Catalog, first: QueryId) -> Compiler<'a> {
        let mut kinds = HashMap::new();
        let queries = Vec::from_iter(catalog.queries.range(first..).map(|(&id, query)| {
            let (recipe, next) = (query.recipe(), kinds.len() as u32);
            let kind = kinds.entry((recipe, query.rule.every.and(Some(query.born))));
            let (recipe, kind) = kind.or_insert_with(|| (Arc::new(recipe), next)).clone();
            Source { id, query, recipe, kind, parts_stays_by: query.parts_stays_by() }
        }));
        Compiler {
            catalog,
            matcher: Matcher::new(catalog, queries.iter().map(|source| source.query)),
            queries,
            rules: MonitorCompiler::new(catalog),
            sites: SiteCompiler::new(catalog),
            members: Members::default(),
        }
    }

    /// The layout of one of the catalog's depots.
    pub fn layout(&mut self, id: DepotId) -> Layout {
        let (Layout { version, fleet, branches, measures, predicates, sliding, .. }, catalog) =
            (self.scan(id), self.catalog);
        let (depot, classes) = (&catalog.depots[id as usize], self.matcher.classes());
        let monitors = self.rules.monitors(id, classes);
        let layout = Layout {
            version,
            fleet,
            branches,
            measures,
            predicates,
            sliding,
            site: self.sites.site(id, classes, &monitors),
            monitors,
            mappings: catalog.mappings_of(depot),
            sensors: depot.sensors.clone(),
            lineage: depot.lineage.clone(),
            ended: depot.ended.clone(),
            revived: depot.revived.clone(),
            stays: depot.stays.clone(),
            stale_after: depot.stale_after,
            history: catalog.history_of(id),
        };
        Layout { version: version.max(layout.head_version()), ..layout }
    }

    /// A layout with nothing but a depot's measures and predicates, their version, and the fleet's.
    pub(crate) fn measures(&mut self, depot: DepotId) -> Layout {
        if self.matcher.queries() == 0 { self.blank() } else { self.scan(depot) }
    }

    fn blank(&self) -> Layout {
        let (fleet, branches) = (self.catalog.fleet_version, self.catalog.branches.clone());
        Layout { fleet, branches, sliding: Some(BTreeSet::new()), ..Layout::default() }
    }

    fn scan(&mut self, depot: DepotId) -> Layout {
        let (mut measures, mut version) = (Vec::<Measure>::with_capacity(self.queries.len()), 0);
        let (mut twins, mut used) = (HashMap::with_capacity(self.queries.len()), IndexSet::<_, RandomState>::default());
        let (mut sources, members, mut sliding) = (self.queries.iter(), &mut self.members, BTreeSet::new());
        let (catalog, entry) = (self.catalog, &*self.catalog.depots[depot as usize]);
        let (relabels, mut apart) =
            (std::cell::LazyCell::new(|| catalog.relabels_at(depot)), IndexSet::<_, RandomState>::default());
        self.matcher.scan(depot, |classes, matches| {
            let Source { id, query, recipe, kind, parts_stays_by } =
                sources.next().expect("the matcher has as many queries");
            for cell in matches.chunk_by(|a, b| a.group == b.group) {
                let list = members.list_of(classes, cell);
                let mut filter = members.filter_of(classes, cell, list);
                if !parts_stays_by.is_empty() && !relabels.is_empty() {
                    let is_other = |a: SensorNo, b: SensorNo| {
                        let text = |no: SensorNo, label| catalog.label(entry, no.into(), label);
                        parts_stays_by.iter().any(|&label| text(a, label) != text(b, label))
                    };
                    // A cell's members are of one group, so all those of a stay are apart from the same numbers.
                    let mut of_stays = HashMap::new();
                    filter = members.with_predicates(list, filter, |no, predicate| {
                        let stay = relabels.stay(&no);
                        *of_stays.entry((stay[0], predicate)).or_insert_with(|| {
                            let others = Vec::from_iter(stay.iter().map(|&other| is_other(no, other)));
                            match others.contains(&true) {
                                true => APART + apart.insert_full((predicate, others)).0 as u32,
                                false => predicate,
                            }
                        })
                    });
                }
                let number = *twins.entry((*kind, list, filter)).or_insert_with(|| {
                    let predicates = match &filter {
                        Filter::ForAll(predicate) => std::slice::from_ref(predicate),
                        Filter::ForEach(number) => &members.filters[*number as usize],
                    };
                    measures.push(Measure {
                        recipe: recipe.clone(),
                        tightest: query.allowance,
                        feeds: Default::default(),
                        sensors: members.lists[list as usize].clone(),
                        filter: predicates.iter().map(|&it| used.insert_full(it).0 as PredicateNo).collect(),
                    });
                    measures.len() as u32 - 1
                });
                let measure = &mut measures[number as usize];
                measure.tightest = measure.tightest.min(query.allowance);
                measure.feeds.push(Feed { cell: Cell { query: *id, group: cell[0].group }, born: query.born });
                version = query.born.max(version);
                sliding.extend(query.over.and(Some(*id)));
            }
        });
        self.members.clear();
        measures.shrink_to_fit();
        let plain = |number: u32| &self.matcher.predicates[number as usize];
        let predicate = |&number: &u32| match number.checked_sub(APART).map(|place| &apart[place as usize]) {
            Some((number, others)) => plain(*number).apart_from(others),
            None => plain(number).clone(),
        };
        let predicates: Vec<Predicate> = used.iter().map(predicate).collect();
        Layout { version, measures, predicates, sliding: Some(sliding), ..self.blank() }
    }
}

impl Members {
    fn list_of(&mut self, classes: &Classes, cell: &[Match]) -> u32 {
        self.key.clear();
        self.key.push(classes.firsts.len() as ClassNo);
        self.key.extend(cell.iter().map(|found| found.class));
        self.by_classes.get(&self.key[..]).copied().unwrap_or_else(|| {
            let list = self.lists.insert_full(classes.sensors(cell.iter().map(|found| found.class)).into()).0 as u32;
            self.by_classes.insert(self.key[..].into(), list);
            list
        })
    }

    fn filter_of(&mut self, classes: &Classes, cell: &[Match], list: u32) -> Filter {
        if cell.iter().all(|found| found.predicate == cell[0].predicate) {
            return Filter::ForAll(cell[0].predicate);
        }
        let of_class = |class| cell[cell.partition_point(|found| found.class < class)].predicate;
        let each = self.lists[list as usize].iter().map(|&no| of_class(classes.of_sensor[usize::from(no)]));
        Filter::ForEach(self.filters.insert_full(each.collect()).0 as u32)
    }

    /// The filter in which each sensor's predicate is replaced.
    fn with_predicates(&mut self, list: u32, filter: Filter, mut replace: impl FnMut(SensorNo, u32) -> u32) -> Filter {
        let old = match &filter {
            Filter::ForAll(predicate) => std::slice::from_ref(predicate),
            Filter::ForEach(number) => &self.filters[*number as usize],
        };
        let each =
            Vec::from_iter(self.lists[list as usize].iter().zip(old.iter().cycle()).map(|(&no, &it)| replace(no, it)));
        match each.iter().all(|&it| it == each[0]) {
            true => Filter::ForAll(each[0]),
            false => Filter::ForEach(self.filters.insert_full(each).0 as u32),
        }
    }

    fn clear(&mut self) {
        self.lists.clear();
        self.by_classes.clear();
        self.filters.clear();
    }
}
