//! Brings a layout up to date with a change of queries, without compiling the queries that stay.
//!
//! The result must be exactly what compiling everything would give, since a root that restarts does that, and a config
//! is named by its content. It is, because a layout's order depends only on what is in it: measures go by their first
//! feeds, and predicates by their first use.

use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexSet;

use crate::{Catalog, Compiler, DepotId, Feed, Layout, Measure, Predicate, PredicateNo, QueryId};

/// Revises one depot at a time, so that each old layout can be freed before the next new one is made.
pub struct Reviser<'a> {
    catalog: &'a Catalog,
    deleted: Vec<QueryId>,
    added: Compiler<'a>,
}

impl<'a> Reviser<'a> {
    /// For layouts of this catalog's fleet under the queries `before`, which are in order.
    pub fn new(catalog: &'a Catalog, before: &[QueryId]) -> Reviser<'a> {
        let deleted = before.iter().copied().filter(|id| !catalog.queries.contains_key(id)).collect();
        Reviser { catalog, deleted, added: Compiler::new(catalog, before.last().map_or(0, |last| last + 1)) }
    }

    /// It is `old` itself if nothing changes.
    pub fn layout(&mut self, depot: DepotId, old: &Arc<Layout>) -> Arc<Layout> {
        revise(self.catalog, old, &self.deleted, &self.added.layout(depot)).map_or_else(|| old.clone(), Arc::new)
    }
}

/// `old` without the `deleted` queries, and with `added`, which is the same depot's layout for later queries only. `None`
/// if that changes nothing.
fn revise(catalog: &Catalog, old: &Layout, deleted: &[QueryId], added: &Layout) -> Option<Layout> {
    let is_gone = |feed: &Feed| deleted.contains(&feed.cell.query);
    if added.measures.is_empty() && !old.measures.iter().flat_map(|measure| &measure.feeds).any(is_gone) {
        return None;
    }
    let mut measures = Vec::with_capacity(old.measures.len() + added.measures.len());
    measures.extend_from_slice(&old.measures);
    measures.retain_mut(|measure| {
        if measure.feeds.iter().any(is_gone) {
            measure.feeds.retain(|feed| !is_gone(feed));
            let allowances = measure.feeds.iter().map(|feed| catalog.queries[&feed.cell.query].allowance);
            measure.tightest = allowances.min().unwrap_or(0);
        }
        !measure.feeds.is_empty()
    });
    measures.sort_by_key(|measure| measure.feeds[0].cell);

    let (mut predicates, mut later) = (IndexSet::default(), added.measures.clone());
    renumber(&mut measures, &old.predicates, &mut predicates);
    renumber(&mut later, &added.predicates, &mut predicates);
    // The later measures already differ from each other, and a percentile can have thousands.
    let earlier = measures.len();
    for measure in later {
        match measures[..earlier].iter_mut().find(|other| are_twins(other, &measure)) {
            Some(twin) => {
                twin.tightest = twin.tightest.min(measure.tightest);
                twin.feeds.extend(measure.feeds);
            }
            None => measures.push(measure),
        }
    }
    Some(Layout::new(old.sensors.clone(), measures, predicates.into_iter().cloned().collect()))
}

/// Makes filters that index `from` index `to`, adding to it as need be.
fn renumber<'a>(measures: &mut [Measure], from: &'a [Predicate], to: &mut IndexSet<&'a Predicate, RandomState>) {
    let mut numbers = vec![None; from.len()];
    for number in measures.iter_mut().flat_map(|measure| &mut measure.filter) {
        let old = *number as usize;
        *number = *numbers[old].get_or_insert_with(|| to.insert_full(&from[old]).0 as PredicateNo);
    }
}

fn are_twins(a: &Measure, b: &Measure) -> bool {
    let born = |it: &Measure| it.rule.every.map(|_| it.feeds[0].born);
    a.recipe == b.recipe && born(a) == born(b) && a.sensors == b.sensors && a.filter == b.filter
}
