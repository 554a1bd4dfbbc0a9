//! Compiles a catalog into layouts.
//!
//! Cells share a measure when everything that decides their values is equal, down to the list of sensors with retired
//! ones included. A later catalog only adds to those lists, so cells that differ now will differ for ever.

use std::sync::Arc;

use foldhash::fast::RandomState;
use foldhash::{HashMap, HashMapExt, HashSet};
use indexmap::IndexSet;

use crate::matcher::Matcher;
use crate::rules::MonitorCompiler;
use crate::{Catalog, Cell, DepotId, Feed, Layout, Measure, PredicateNo, QueryId, Recipe, SensorNo, Version};

/// Makes layouts, remembering what it worked out for one depot's labels in order to be quicker with the next.
pub struct Compiler<'a> {
    catalog: &'a Catalog,
    first: QueryId,
    matcher: Matcher<'a>,
    rules: MonitorCompiler<'a>,
    sites: crate::SiteCompiler<'a>,
    recipes: HashMap<Recipe, Arc<Recipe>>,
}

/// What two cells must agree on to be twins.
#[derive(PartialEq, Eq, Hash)]
struct Identity {
    recipe: Recipe,
    /// Only for windows, whose entries a depot sends from the version that they were born in.
    born: Option<Version>,
    members: Vec<(SensorNo, u32)>,
}

impl<'a> Compiler<'a> {
    /// Leaves out the queries before `first`.
    pub(crate) fn new(catalog: &'a Catalog, first: QueryId) -> Compiler<'a> {
        Compiler {
            catalog,
            first,
            matcher: Matcher::new(catalog, catalog.queries.range(first..).map(|(_, query)| query)),
            rules: MonitorCompiler::new(catalog),
            sites: crate::SiteCompiler::new(catalog),
            recipes: HashMap::new(),
        }
    }

    /// The layout of one of the catalog's depots.
    pub fn layout(&mut self, depot: DepotId) -> Layout {
        let monitors = self.rules.monitors(depot);
        let (site, depot) = (self.sites.site(depot, &monitors), &self.catalog.depots[depot as usize]);
        let mut measures = Vec::<Measure>::new();
        let mut twins = HashMap::with_capacity(self.matcher.queries());
        let mut sets = HashSet::<Arc<[SensorNo]>>::default();
        let mut used = IndexSet::<_, RandomState>::default();
        let mut queries = self.catalog.queries.range(self.first..);
        self.matcher.scan(depot, |matches| {
            let (&id, query) = queries.next().expect("the matcher has the catalog's queries");
            let (recipe, born) =
                (Recipe { rule: query.rule, since: query.since, held_for: query.held_for }, query.born);
            matches.sort_by_key(|found| found.group);
            for cell in matches.chunk_by(|a, b| a.group == b.group) {
                let members = cell.iter().map(|found| (found.sensor, found.predicate)).collect();
                let identity = Identity { recipe, born: query.rule.every.map(|_| born), members };
                let number = *twins.entry(identity).or_insert_with(|| {
                    let shared = cell.iter().all(|found| found.predicate == cell[0].predicate);
                    let filter = cell.iter().take(if shared { 1 } else { cell.len() });
                    let set: Arc<[_]> = cell.iter().map(|found| found.sensor).collect();
                    let sensors = sets.get(&set).cloned().unwrap_or(set);
                    sets.insert(sensors.clone());
                    measures.push(Measure {
                        recipe: self.recipes.entry(recipe).or_insert_with(|| Arc::new(recipe)).clone(),
                        tightest: query.allowance,
                        feeds: Default::default(),
                        sensors,
                        filter: filter.map(|found| used.insert_full(found.predicate).0 as PredicateNo).collect(),
                    });
                    measures.len() - 1
                });
                let measure = &mut measures[number];
                measure.tightest = measure.tightest.min(query.allowance);
                measure.feeds.push(Feed { cell: Cell { query: id, group: cell[0].group }, born });
            }
        });
        measures.shrink_to_fit();
        let predicates = used.iter().map(|&number| self.matcher.predicates[number as usize].clone()).collect();
        let (fleet, mappings) = (self.catalog.fleet_version, self.catalog.mappings_of(depot));
        let (ended, revived) = (depot.ended.clone(), depot.revived.clone());
        let stays = depot.stays.clone();
        let layout = Layout::new(depot.sensors.clone(), measures, predicates, monitors);
        let layout = Layout {
            lineage: depot.lineage.clone(),
            branches: self.catalog.branches.clone(),
            fleet,
            mappings,
            ended,
            revived,
            stays,
            stale_after: depot.stale_after,
            site,
            ..layout
        };
        let version = layout.departures().map(|it| it.closed.unwrap_or(it.version)).fold(layout.version, Version::max);
        Layout { version, ..layout }
    }
}
