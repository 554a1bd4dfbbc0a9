//! Brings the state and the hubs into line with an operator's change, while reports go on.
//!
//! The root's own layouts change at once. Each hub is sent a **revision**, and takes it up after its next report. Until
//! then its reports are written under the old layouts, and the root can still apply them:
//!
//! - A cursor says which version of the catalog it covers, and a depot is no part of a query that was born later.
//! - Cells are never renumbered, and those of a deleted query are passed over.
//! - Measures may be. So a report says how many revisions its hub has taken up in this generation, and the root keeps the
//!   [`Renumbering`]s of the rest.
//!
//! A sync names every member's present config, and a hub reports nothing until it has them. So a new generation starts with no
//! revision outstanding, and a hub that has missed some fetches whole configs.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tiertrack_query::effort::in_shares;
use tiertrack_query::{Catalog, DepotId, QueryId, Revised, Reviser, Shared, UndatedOutline};

use super::configs::Compilers;
use super::derived::index::Index;
use super::foresight::Findings;
use super::hubs::HubRecord;
use crate::State;
use tiertrack_protocol::Renumbering;
use tiertrack_protocol::message::{CohortId, HubReport, LayoutChange, MemberRevision, Revision, RootToHub};

/// Bounds the size of a message to a crowded hub.
pub(super) const CONFIGS_AT_ONCE: usize = 48;
/// A hub that has yet to report under this many revisions that renumber is synced instead.
const MOST_OUTSTANDING: usize = 64;

/// A cohort's revisions in its present generation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Revisions {
    sent: u64,
    /// Those that renumber, and that no report has been written under yet, by their count from one.
    outstanding: VecDeque<(u64, Shared<BTreeMap<DepotId, Renumbering>>)>,
}

impl Revisions {
    /// Whether a hub that has taken up this many has more to come.
    pub fn has_any_after(&self, taken_up: u64) -> bool {
        taken_up < self.sent
    }
}

/// What has become of one depot's layout.
type News = (LayoutChange, Option<Renumbering>);

impl State {
    /// Call after each change, with the catalog as it was.
    pub(super) fn revise(&mut self, before: &Catalog, is_new_fleet: bool) {
        self.revise_with(before, is_new_fleet, &Findings::default());
    }

    pub(super) fn revise_with(&mut self, before: &Catalog, is_new_fleet: bool, findings: &Findings) {
        let (deleted, access) = (self.catalog.deleted_since(before), self.index.access.clone());
        let prepared = self.standbys_with_configs();
        let mut news = vec![None; self.catalog.depots.len()];
        if is_new_fleet || self.catalog.version != before.version {
            self.revise_layouts(before, &mut news, findings);
            self.forget_queries(&deleted);
            let first = if is_new_fleet { 0 } else { before.next_query() };
            let counts: BTreeMap<_, _> = self.index.groups.iter().map(|(&id, all)| (id, all.len() as u32)).collect();
            if is_new_fleet {
                self.depots.touch_all();
                self.index_new_fleet(before, findings);
            } else {
                if !deleted.is_empty() {
                    self.index.renumber(|depot| news[depot as usize].as_ref().and_then(|news: &News| news.1.as_ref()));
                }
                self.index.follow_queries(&self.catalog, first, &self.catalog.depot_ids());
            }
            let cells = self.index.cells_from(first);
            self.unsettled.extend(cells.filter(|cell| counts.get(&cell.query).is_none_or(|&old| cell.group >= old)));
        }
        self.follow_access();

        let revision_of = |(news, depot): (Option<News>, DepotId)| {
            let (layout, renumbering) = news.unwrap_or_default();
            let has_new_tokens = access.digest(depot) != self.index.access.digest(depot);
            (has_new_tokens || layout != LayoutChange::None).then(|| MemberRevision {
                depot,
                digest: self.index.digest(depot),
                layout,
                renumbering,
                tokens: has_new_tokens.then(|| self.index.access.tokens(depot)),
                warrant: None,
            })
        };
        let mut revisions = Vec::from_iter(news.into_iter().zip(0..).map(revision_of));
        let amendments = Vec::from_iter(prepared.into_iter().filter_map(|(hub, depot)| {
            Some((hub, depot, revisions[depot as usize].as_ref()?.amendment(&deleted, &self.index.access.revoked)?))
        }));
        let linked = self.hubs.iter().filter(|record| record.active_link().is_some()).filter_map(HubRecord::cohort);
        for id in linked.collect::<Vec<_>>() {
            let members = self.cohorts[&id].members.iter().filter_map(|&depot| revisions[depot as usize].take());
            let mut members =
                Vec::from_iter(members.map(|it| MemberRevision { warrant: self.warrant(it.depot, None), ..it }));
            // The others will not report for a while anyway.
            members.sort_by_key(|it| self.is_quiet(it.depot));
            // Hubs refuse revoked certificates, and ask again after a change of fleet about depots that were not in it.
            if !members.is_empty() || is_new_fleet || access.revoked != self.index.access.revoked {
                self.send_revisions(id, &deleted, members);
            }
        }
        self.amend_standby_configs(amendments);
    }

    /// Call once the index has the new outlines.
    fn index_new_fleet(&mut self, before: &Catalog, findings: &Findings) {
        let found = findings.index.get_or_init(|| {
            let (mut index, mut touched) = (self.index.clone(), self.catalog.depot_ids());
            touched.retain(|&depot| {
                !self.catalog.has_same_sensors(before, depot)
                    || index.outline(depot).head.sensors_version > before.fleet_version
            });
            index.follow_fleet(&self.catalog);
            index.follow_queries(&self.catalog, 0, &touched);
            index
        });
        let (outlines, access) = (std::mem::take(&mut self.index.outlines), self.index.access.clone());
        let mut index = Index::clone(found);
        (index.outlines, index.access, index.compilers) = (outlines, access, Compilers::new(&self.catalog).into());
        self.index = index.into();
    }

    /// Replaces the outlines that change, and renumbers what the root keeps for those depots alone.
    fn revise_layouts(&mut self, before: &Catalog, news: &mut [Option<News>], findings: &Findings) {
        let (catalog, outlines) = (&*self.catalog, &mut self.index.outlines);
        outlines.resize_with(catalog.depots.len(), Arc::default);
        self.depots.grow_to(catalog.depots.len());
        self.hubs.resize(catalog.hubs.len(), HubRecord::new(self.now));

        let (same, others): (Vec<_>, Vec<_>) =
            catalog.depot_ids().into_iter().partition(|&depot| catalog.has_same_sensors(before, depot));
        let amended = in_shares(&same, |share| {
            let mut reviser = Reviser::new(before, catalog);
            Vec::from_iter(share.iter().filter_map(|&id| {
                let old = &outlines[id as usize];
                let Revised { outline, amendment, kept } = reviser.revise(id, old)?;
                let renumbering =
                    kept.and_then(|kept| Renumbering::of(kept.into_iter().map(Some), old.measures().len()));
                Some((id as usize, Arc::new(outline), LayoutChange::Amended(amendment.into()), renumbering))
            }))
        });
        let compile = |share: &[DepotId]| {
            let mut compiler = catalog.compiler();
            Vec::from_iter(share.iter().map(|&id| {
                let (old, new) = (&outlines[id as usize], UndatedOutline::of(compiler.layout(id)));
                let count = Some(old.measures().len()).filter(|&count| count > 0);
                let renumbering = count.and_then(|count| Renumbering::of(new.undated().ancestors(old), count));
                (new, renumbering)
            }))
        };
        let compiled = findings.outlines.get_or_init(|| in_shares(&others, compile).into_iter().flatten().collect());
        let replaced = in_shares(&others, |share| {
            let compiled = &compiled[others.partition_point(|&id| id < share[0])..];
            Vec::from_iter(share.iter().zip(compiled).map(|(&id, (new, renumbering))| {
                (id as usize, Arc::new(new.dated(catalog, id)), LayoutChange::Replaced(None), renumbering.clone())
            }))
        });
        for (at, outline, change, renumbering) in amended.into_iter().chain(replaced).flatten() {
            if let Some(renumbering) = &renumbering {
                let depot = &mut self.depots[at];
                depot.reported.per_depot.renumber(renumbering);
                depot.retirement.values_mut().into_iter().for_each(|values| values.per_depot.renumber(renumbering));
            }
            (outlines[at], news[at]) = (outline, Some((change, renumbering)));
        }
    }

    /// No surviving row's interval changes.
    fn forget_queries(&mut self, deleted: &[QueryId]) {
        for &query in deleted {
            self.ledger.forget(query);
            self.totals.forget(query);
            self.extremes.forget(query);
            self.holds.retain(|key| key.id.query != query);
            self.cohorts.par_iter_mut().for_each(|(_, cohort)| {
                cohort.grants.retain(|cell| cell.query != query);
                cohort.intervals.retain(|key| key.id.query != query);
            });
        }
    }

    fn send_revisions(&mut self, id: CohortId, deleted: &[QueryId], mut members: Vec<MemberRevision>) {
        let hub = self.cohorts[&id].hub.expect("a linked cohort has a hub");
        if self.cohorts[&id].owes_sync() {
            return self.fence(id); // It names every member's config.
        }
        loop {
            let rest = members.split_off(members.len().min(CONFIGS_AT_ONCE));
            let renumberings: BTreeMap<_, _> =
                members.iter().filter_map(|it| Some((it.depot, it.renumbering.clone()?))).collect();
            let revisions = &mut self.cohort(id).revisions;
            revisions.sent += 1;
            revisions.outstanding.extend((!renumberings.is_empty()).then(|| (revisions.sent, renumberings.into())));

            let whole = members.iter().filter(|it| matches!(it.layout, LayoutChange::Replaced(_)));
            let whole = whole.map(|it| it.depot).collect();
            let revision = Revision { deleted: deleted.to_vec(), revoked: self.index.access.revoked.clone(), members };
            self.tell(hub, self.with_configs(RootToHub::Revise(revision), whole));
            if rest.is_empty() {
                break;
            }
            members = rest;
        }
        if self.cohorts[&id].revisions.outstanding.len() > MOST_OUTSTANDING {
            self.fence(id);
        }
    }

    /// Rewrites a report as it would be under the present layouts.
    pub(super) fn bring_up_to_date(&mut self, id: CohortId, report: &mut HubReport) {
        let exists = |query| self.index.has_query(query);
        report.changes.retain(|(key, _)| exists(key.id.query));
        report.entries.retain(|key, _| exists(key.id.query));

        let outstanding = &mut self.cohort(id).revisions.outstanding;
        while outstanding.pop_front_if(|(count, _)| *count <= report.revisions).is_some() {}
        for (_, renumberings) in outstanding {
            for member in &mut report.members {
                renumberings
                    .get(&member.depot)
                    .into_iter()
                    .for_each(|it| member.per_depot = it.apply(&member.per_depot));
            }
            for (depot, spans) in &mut report.parked {
                if let Some(renumbering) = renumberings.get(depot) {
                    *spans = renumbering.apply(&Vec::from_iter(std::mem::take(spans))).into_iter().collect();
                }
            }
        }
    }
}
