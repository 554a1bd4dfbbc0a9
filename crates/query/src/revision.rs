//! Follows a change of queries without compiling the queries that stay.
//!
//! The root revises each depot's [`Outline`], and sends its hub an [`Amendment`] of a few dozen bytes, from which the hub
//! makes the new [`Layout`]. Both must be exactly what compiling everything would give, since a root that restarts does
//! that. They are, because a layout's order depends only on what is in it: measures go by their first feeds, and
//! predicates by their first use.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};

use crate::digest::measure_term;
use crate::outline::{Brief, predicate_bytes, with_lists};
use crate::{
    Allowance, Catalog, Cell, Compiler, DepotId, Feed, Layout, Measure, MeasureNo, Outline, Predicate, PredicateNo,
    QueryId,
};

/// What a change of queries does to one layout, beside deleting some.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// The new layout, but with no sensors or lineage, and only the new queries' measures and predicates. Its site has only
    /// what has changed.
    added: Layout,
    has_labels: bool,
    /// For each measure that loses some of its feeds and keeps others, in order, the least allowance among those.
    tightest: Vec<Allowance>,
}

/// A depot's new outline, and how it came from the old.
pub struct Revised {
    pub outline: Outline,
    pub amendment: Amendment,
    /// The old numbers of its first measures. The rest are new.
    pub kept: Vec<MeasureNo>,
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
        let mut added = self.added.layout(depot);
        let stays = |cell: &&Cell| !self.deleted.contains(&cell.query);
        let newest = old.cells.iter().filter(stays).map(|cell| cell.query).max();
        added.version = newest.map_or(0, |query| self.after.queries[&query].born).max(added.version);
        let (head_digest, loses_any) = (added.head_digest(), !old.cells.iter().all(|cell| stays(&cell)));
        if added.measures.is_empty() && !loses_any && head_digest == old.head_digest {
            return None;
        }

        let (mut kept, mut tightest): (Vec<MeasureNo>, _) = (old.measures().collect(), Vec::new());
        if loses_any {
            kept.retain(|&no| {
                let (cells, left) = (old.feeds(no), old.feeds(no).iter().filter(stays).count());
                if (1..cells.len()).contains(&left) {
                    tightest.extend(least_allowance(self.after, cells.iter().filter(stays)));
                }
                left > 0
            });
            kept.sort_by_key(|&no| old.feeds(no).iter().find(stays));
        }

        // The terms of the measures that change are taken out of the digest, and put in again as they come to be.
        let changing = old.measures().filter(|&no| loses_any && !old.feeds(no).iter().all(|cell| stays(&cell)));
        let gone = changing.map(|no| term(self.before, old.measures[no as usize].identity, old.feeds(no)));
        let mut digest = gone.fold(old.measures_digest, u64::wrapping_sub);

        let (identities, (lists, places)) = (added.identities(), with_lists(&old.lists, &added.measures));
        let mut unmatched: HashMap<u64, &Measure> = identities.iter().copied().zip(&added.measures).collect();
        let mut measures = Vec::with_capacity(kept.len() + added.measures.len());
        let mut cells =
            Vec::with_capacity(old.cells.len() + added.measures.iter().map(|it| it.feeds.len()).sum::<usize>());
        for &no in &kept {
            let (brief, start, was) = (old.measures[no as usize], cells.len(), old.feeds(no));
            cells.extend(was.iter().filter(stays));
            let (has_lost, twin) = (cells.len() - start < was.len(), unmatched.remove(&brief.identity));
            cells.extend(twin.iter().flat_map(|twin| &twin.feeds).map(|feed| feed.cell));
            if twin.is_some() && !has_lost {
                digest = digest.wrapping_sub(term(self.before, brief.identity, was));
            }
            if twin.is_some() || has_lost {
                digest = digest.wrapping_add(term(self.after, brief.identity, &cells[start..]));
            }
            measures.push(Brief { end: cells.len() as u32, ..brief });
        }
        for ((measure, identity), list) in added.measures.iter().zip(identities).zip(places) {
            if unmatched.contains_key(&identity) {
                cells.extend(measure.feeds.iter().map(|feed| feed.cell));
                digest = digest.wrapping_add(measure_term(identity, measure.tightest, measure.feeds.iter().copied()));
                measures.push(Brief { identity, list, end: cells.len() as u32 });
            }
        }

        let (of_added, of_monitors) = predicate_bytes(&added);
        let predicate_bytes = (old.predicate_bytes.0 + of_added, of_monitors);
        let outline = Outline {
            version: added.version,
            predicate_bytes,
            head_digest,
            measures_digest: digest,
            measures,
            cells,
            lists,
        };
        (added.sensors, added.lineage) = Default::default();
        let has_labels = added.site.leave_out_known(self.before, self.after);
        Some(Revised { outline, amendment: Amendment { added, has_labels, tightest }, kept })
    }
}

fn least_allowance<'a>(catalog: &Catalog, cells: impl Iterator<Item = &'a Cell>) -> Option<Allowance> {
    cells.map(|cell| catalog.queries[&cell.query].allowance).min()
}

/// What a measure that feeds these cells adds to its layout's digest.
fn term(catalog: &Catalog, identity: u64, cells: &[Cell]) -> u64 {
    let feeds = cells.iter().map(|&cell| Feed { cell, born: catalog.queries[&cell.query].born });
    measure_term(identity, least_allowance(catalog, cells.iter()).unwrap_or(0), feeds)
}

impl Layout {
    /// This layout without the `deleted` queries, and with an amendment. `None` if that is malformed. Only the digest can
    /// show whether it was meant for this layout.
    pub fn amended(&self, deleted: &[QueryId], amendment: Amendment) -> Option<Layout> {
        let Amendment { mut added, has_labels, tightest } = amendment;
        added.sensors.clone_from(&self.sensors);
        added.lineage.clone_from(&self.lineage);
        added.site.fill_in_from(&self.site, &added.monitors, has_labels);
        if !added.is_sound() || !self.is_sound() {
            return None;
        }
        let (mut later, mut tightest) = (std::mem::take(&mut added.measures), tightest.into_iter());
        let mut measures = Vec::with_capacity(self.measures.len() + later.len());
        measures.extend_from_slice(&self.measures);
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
        Some(Layout { measures, predicates, ..added })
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
