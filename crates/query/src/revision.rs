//! Follows a change of queries without compiling the queries that stay.
//!
//! The root revises each depot's [`Outline`], and sends its hub an [`Amendment`] of a few dozen bytes, from which the hub
//! makes the new [`Layout`]. Both must be exactly what compiling everything would give, since a root that restarts does
//! that. They are, because a layout's order depends only on what is in it: measures go by their first feeds, and
//! predicates by their first use.

use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::digest::{Identity, measure_term};
use crate::outline::Body;
use crate::{
    Allowance, Catalog, Cell, Compiler, DepotId, Feed, Layout, Measure, MeasureNo, Outline, OutlineHead, Predicate,
    PredicateNo, QueryId,
};

/// What a change does to a layout whose sensors stay as they are, beside deleting some queries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The new layout's versions and branches, with only the new queries' measures and predicates.
    added: Layout,
    /// It also has the rest, but for the sensors, their lineage, and what has not changed in its site.
    has_head: bool,
    /// Its site has the labels, since the columns have changed.
    has_labels: bool,
    /// It has the history, since the mappings have changed.
    has_history: bool,
    /// For each measure that loses some of its feeds and keeps others, in order, the least allowance among those.
    tightest: Vec<Allowance>,
}

impl Amendment {
    /// Whether it changes only measures and versions.
    pub fn keeps_head(&self) -> bool {
        !self.has_head
    }
}

/// A depot's new outline, and how it came from the old.
pub struct Revised {
    pub outline: Outline,
    pub amendment: Amendment,
    /// The old numbers of its first measures. The rest are new. `None` if all keep theirs.
    pub kept: Option<Vec<MeasureNo>>,
}

/// Revises the outlines of depots whose sensors are the same in two catalogs.
pub struct Reviser<'a> {
    before: &'a Catalog,
    after: &'a Catalog,
    deleted: Vec<QueryId>,
    added: Compiler<'a>,
}

impl<'a> Reviser<'a> {
    pub fn new(before: &'a Catalog, after: &'a Catalog) -> Reviser<'a> {
        let deleted = after.deleted_since(before);
        Reviser { before, after, deleted, added: Compiler::new(after, before.next_query()) }
    }

    /// `None` if nothing changes.
    pub fn revise(&mut self, depot: DepotId, old: &Outline) -> Option<Revised> {
        let (before, after) = (self.before, self.after);
        let has_history = after.mappings != before.mappings;
        let may_have_head = before.schema != after.schema
            || !after.depots[depot as usize].is_shared_with(&before.depots[depot as usize])
            || !after.rules.is_shared_with(&before.rules)
            || has_history;
        let mut added = if may_have_head { self.added.layout(depot) } else { self.added.measures(depot) };
        let head = if may_have_head { OutlineHead::of(&added) } else { old.head };
        let has_head = head != old.head;
        if !has_head {
            let Layout { fleet, branches, measures, predicates, sliding, .. } = added;
            added = Layout { fleet, branches, measures, predicates, sliding, ..Layout::default() };
        }
        let loses_any = !self.deleted.is_empty() && old.cells().any(|cell| self.deleted.contains(&cell.query));
        if added.measures.is_empty() && !loses_any && (head, added.fleet) == (old.head, old.fleet) {
            return None;
        }

        let (mut body, mut kept, mut tightest) = (old.body.clone(), None, Vec::new());
        if loses_any {
            body = self.without_deleted(&body, kept.insert(Vec::new()), &mut tightest);
        }
        if !added.measures.is_empty() {
            body = self.with_measures(&body, &added);
        }
        added.version = head.version.max(body.born);
        (added.sensors, added.lineage) = Default::default();
        if !has_history {
            added.history = Default::default();
        }
        let has_labels = added.site.leave_out_known(before, after);
        let outline = Outline { version: added.version, fleet: added.fleet, head, body };
        Some(Revised { outline, amendment: Amendment { added, has_head, has_labels, has_history, tightest }, kept })
    }

    fn without_deleted(&self, old: &Body, kept: &mut Vec<MeasureNo>, tightest: &mut Vec<Allowance>) -> Arc<Body> {
        let staying = |no| old.measures.get(no).1.filter(|cell| !self.deleted.contains(&cell.query));
        let (mut body, mut order) = (old.with_room_for(&Layout::default(), &[]).0, Vec::new());
        for no in old.measures.numbers() {
            let (places, cells) = old.measures.get(no);
            // The term of a measure that changes is taken out of the digest, and put in again as it comes to be.
            if cells.clone().any(|cell| self.deleted.contains(&cell.query)) {
                let identity = old.identity(places);
                body.digest = body.digest.wrapping_sub(term(self.before, identity, cells));
                body.digest = body.digest.wrapping_add(term(self.after, identity, staying(no)));
                tightest.extend(least_allowance(self.after, staying(no)));
            }
            order.extend(staying(no).next().map(|first| (first, no)));
        }
        order.sort();
        kept.extend(order.into_iter().map(|(_, no)| no));
        let mut newest = None;
        for &no in kept.iter() {
            body.measures
                .push(old.measures.get(no).0, staying(no).inspect(|cell| newest = newest.max(Some(cell.query))));
        }
        body.born = newest.map_or(0, |query| self.after.queries[&query].born);
        body.finish()
    }

    fn with_measures(&self, old: &Body, added: &Layout) -> Arc<Body> {
        let identities = added.identities();
        let (mut body, places) = old.with_room_for(added, &identities);
        let mut unmatched = HashMap::from_iter(places.iter().zip(added.measures.iter().zip(identities)));
        let mut copied = 0;
        let is_known =
            |&[list, form]: &[u32; 2]| (list as usize) < old.lists.len() && (form as usize) < old.forms.len();
        for no in if places.iter().any(is_known) { old.measures.numbers() } else { 0..0 } {
            let (places, cells) = old.measures.get(no);
            let Some((twin, identity)) = unmatched.remove(&places) else { continue };
            let both = cells.clone().chain(twin.feeds.iter().map(|feed| feed.cell));
            body.digest = body.digest.wrapping_sub(term(self.after, identity, cells));
            body.digest = body.digest.wrapping_add(term(self.after, identity, both.clone()));
            body.measures.copy_from(&old.measures, std::mem::replace(&mut copied, no + 1)..no);
            body.measures.push(places, both);
        }
        body.measures.copy_from(&old.measures, copied..old.measures.numbers().end);
        body.inherited = old.hashed_so_far().filter(|_| copied == 0).cloned();
        for (&places, (measure, identity)) in places.iter().filter_map(|places| unmatched.remove_entry(places)) {
            body.digest =
                body.digest.wrapping_add(measure_term(identity, measure.tightest, measure.feeds.iter().copied()));
            body.measures.push(places, measure.feeds.iter().map(|feed| feed.cell));
        }
        body.finish()
    }
}

fn least_allowance(catalog: &Catalog, cells: impl Iterator<Item = Cell>) -> Option<Allowance> {
    cells.map(|cell| catalog.queries[&cell.query].allowance).min()
}

/// What a measure that feeds these cells adds to its layout's digest. Without any, there is no such measure.
fn term(catalog: &Catalog, identity: Identity, cells: impl Iterator<Item = Cell> + Clone) -> u64 {
    let feeds = cells.clone().map(|cell| Feed { cell, born: catalog.queries[&cell.query].born });
    least_allowance(catalog, cells).map_or(0, |tightest| measure_term(identity, tightest, feeds))
}

impl Layout {
    /// This layout without the `deleted` queries, and with an amendment. `None` if that is malformed. Only the digest can
    /// show whether it was meant for this layout.
    pub fn amended(&self, deleted: &[QueryId], amendment: Amendment) -> Option<Layout> {
        let Amendment { mut added, has_head, has_labels, has_history, tightest } = amendment;
        let mut old = self.clone();
        let mut measures = std::mem::take(&mut old.measures);
        let sliding = old.sliding.take().zip(added.sliding.take());
        let sliding = sliding.map(|(old, new)| old.into_iter().filter(|it| !deleted.contains(it)).chain(new).collect());
        if has_head {
            (added.sensors, added.lineage) = (old.sensors, old.lineage);
            if !has_history {
                added.history = old.history;
            }
            added.site.fill_in_from(&old.site, &added.monitors, has_labels);
        } else {
            let Layout { version, fleet, branches, measures, predicates, .. } = added;
            added = Layout { version, fleet, branches, measures, predicates, ..old };
        }
        if !added.is_sound() || !self.is_sound() {
            return None;
        }
        if deleted.is_empty() && added.measures.is_empty() {
            return Some(Layout { measures, predicates: self.predicates.clone(), sliding, ..added });
        }
        let (mut later, mut tightest) = (std::mem::take(&mut added.measures), tightest.into_iter());
        measures.reserve_exact(later.len());
        measures.retain_mut(|measure| {
            let feeds = measure.feeds.len();
            measure.feeds.retain(|feed| !deleted.contains(&feed.cell.query));
            if (1..feeds).contains(&measure.feeds.len()) {
                measure.tightest = tightest.next().unwrap_or(0);
            }
            !measure.feeds.is_empty()
        });
        measures.sort_by_key(|measure| measure.feeds[0].cell);

        let mut predicates = IndexSet::default();
        renumber(&mut measures, &self.predicates, &mut predicates);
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
        let predicates = predicates.into_iter().cloned().collect();
        Some(Layout { measures, predicates, sliding, ..added })
    }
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
