//! Depots moving between cohorts.
//!
//! Whether a dead hub's last report arrived never matters, because a move happens *at the root's own cursor*. The new
//! hub is given that cursor, the depot recomputes its values there from its log, and the root moves those values from
//! one cohort to the other. No row's truth changes in a move. If the cursor has moved meanwhile, the move is refused and
//! tried again, so of two hubs that claim one depot, only one can ever report the stretch after a given cursor.

use std::collections::{BTreeMap, BTreeSet};

use tiertrack_query::{Cell, DepotId, Every, Fold, HubId, Key, MeasureNo, Span, Spans, Time, work};

use super::State;
use super::ledger::clamped;
use super::revisions::CONFIGS_AT_ONCE;
use super::rows::merge_parts;
use tiertrack_protocol::Changes;
use tiertrack_protocol::message::{Adoption, CohortId, Home, Place, ProcessId, RootToHub, Verdict};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::GATHER;

/// What the root has decided about a depot's link to a hub.
pub(super) struct Decision {
    pub depot: DepotId,
    pub verdict: (ProcessId, Verdict),
    /// The time of a cursor at which the depot cannot work out its values.
    pub lost_at: Option<Time>,
    pub has_config: bool,
    /// As in [`Place`].
    pub is_renewal: bool,
}

impl State {
    /// Tells a hub to welcome depots, or to refuse them.
    pub(super) fn send_places(&mut self, hub: HubId, depots: Vec<Decision>) {
        let admitted = depots.iter().filter(|it| it.verdict.1 == Verdict::Admitted);
        let holes = Vec::from_iter(admitted.filter_map(|it| Some((it.depot, it.lost_at?))));
        if !holes.is_empty() {
            holes.into_iter().for_each(|(depot, time)| self.hear_of_hole(depot, time));
            self.release_departing();
        }
        self.file_depots();
        let lacking = depots.iter().filter(|it| it.verdict.1 == Verdict::Admitted && !it.has_config);
        let lacking = lacking.map(|it| it.depot).collect();
        let place = |Decision { depot, verdict, is_renewal, .. }| {
            let (entry, cohort) = (&self.catalog.depots[depot as usize], self.depots[depot as usize].cohort);
            let via = self.depots[depot as usize].via.filter(|&via| via != hub);
            let place = Place {
                verdict: Some(verdict),
                depot,
                cohort,
                peers: cohort.map_or_else(|| self.unplaced(entry.home), |id| self.peers(depot, id)),
                quiet_peers: cohort.map_or(0, |id| self.quiet_members(id)),
                cursor: self.cursor(depot),
                per_depot: self.depots[depot as usize].reported.per_depot.iter().collect(),
                home: self.home(depot),
                digest: self.index.digest(depot),
                came_through: via.map(|via| self.catalog.hubs[via as usize].name.clone()),
                is_renewal,
                boot_ends: self.depots[depot as usize].losses.boot_ends_to_tell(self.cursor(depot)),
                release: self.forgotten_release(depot),
                staged_through: self.staged_through(depot),
                latest_from: self.depots[depot as usize].retirement.latest_from(),
                warrant: self.warrant(depot, Some(verdict.0.into())),
                ..Place::default()
            };
            let refusal = || Place { verdict: Some(verdict), depot, ..Place::default() };
            (entry.name.clone(), Some(if verdict.1 == Verdict::Admitted { place } else { refusal() }))
        };
        let places = depots.into_iter().map(place).collect();
        self.tell(hub, self.with_configs(RootToHub::Places(places), lacking));
    }

    /// How many depots a hub must bring to take a cohort whole. That is refused if another has joined it meanwhile. An overdue
    /// depot has no time to try again, so it is not said to be alone at a hub that is up, and its values are sent. So are those of one that
    /// has them in the ledger.
    fn peers(&self, depot: DepotId, id: CohortId) -> u32 {
        let may_grow = self.cohorts[&id].hub.is_some_and(|hub| self.hubs[hub as usize].is_up());
        let record = &self.depots[depot as usize];
        let least = if may_grow && record.liveness.is_overdue() || record.retirement.is_in_ledger() { 2 } else { 0 };
        self.cohorts[&id].members.len().max(least) as u32
    }

    pub(super) fn send_configs(&mut self, hub: HubId, depots: Vec<DepotId>) {
        let asked: BTreeSet<_> = depots.into_iter().collect();
        let members =
            self.hubs[hub as usize].cohort().into_iter().flat_map(|id| self.cohorts[&id].members.intersection(&asked));
        for piece in members.copied().collect::<Vec<_>>().chunks(CONFIGS_AT_ONCE) {
            let place = |&depot: &DepotId| {
                let place = Place {
                    depot,
                    digest: self.index.digest(depot),
                    warrant: self.warrant(depot, None),
                    ..Place::default()
                };
                (self.catalog.depots[depot as usize].name.clone(), Some(place))
            };
            let places = RootToHub::Places(piece.iter().map(place).collect());
            self.tell(hub, self.with_configs(places, piece.iter().copied().collect()));
        }
    }

    pub(super) fn home(&self, depot: DepotId) -> Home {
        let hub = &self.catalog.hubs[self.catalog.depots[depot as usize].home as usize];
        Home { name: hub.name.clone(), address: hub.address.clone() }
    }

    pub(super) fn adopt_all(&mut self, to: CohortId, adoptions: Vec<Adoption>) {
        let mut sources = BTreeSet::new();
        let named = adoptions.iter().flat_map(|it| &it.depots).map(|it| it.0).collect();
        for adoption in Vec::from_iter(adoptions.into_iter().flat_map(|it| self.following_parked(it))) {
            if self.still_stands(to, &adoption) {
                sources.extend(adoption.from);
                self.adopt(to, adoption);
            } else {
                let hub = self.cohorts[&to].hub.expect("only a hub adopts");
                for (id, _) in adoption.depots {
                    let depot = self.depots.get_mut(id as usize).filter(|it| it.ownership.may_be_adopted_by(hub));
                    depot.into_iter().for_each(|depot| depot.liveness.has_left());
                }
            }
        }
        sources.into_iter().for_each(|id| self.fence_source(id));
        self.sync(to, true, Some(named));
        self.release_departing();
    }

    /// A depot that is slow to answer its welcome may be parked meanwhile. That leaves its cursor alone, so it is taken from there.
    fn following_parked(&self, mut adoption: Adoption) -> Vec<Adoption> {
        let from = adoption.from;
        let parked_in = |&(id, _): &(DepotId, Time)| {
            let cohort = self.depots.get(id as usize)?.cohort.filter(|&it| from.is_some_and(|from| from != it))?;
            // It may have been let go and taken back instead, which has taken it out of `latest`.
            let has_same_values = self.depots[id as usize].retirement.latest_from() <= self.cursor(id).fleet;
            Some(cohort)
                .filter(|it| self.cohorts[it].hub.is_none() && self.cohorts[it].members.len() == 1 && has_same_values)
        };
        // Merged values cannot be parted.
        if adoption.values.is_some() && adoption.depots.iter().any(|it| parked_in(it).is_none()) {
            return vec![adoption];
        }
        let parked = adoption.depots.extract_if(.., |it| parked_in(it).is_some());
        let mut all =
            Vec::from_iter(parked.map(|it| Adoption { from: parked_in(&it), depots: vec![it], values: None }));
        all.extend(Some(adoption).filter(|rest| !rest.depots.is_empty()));
        all
    }

    fn still_stands(&self, to: CohortId, adoption: &Adoption) -> bool {
        let hub = self.cohorts[&to].hub.expect("only a hub adopts");
        let is_unmoved = |&(id, time): &(DepotId, Time)| {
            self.depots.get(id as usize).is_some_and(|d| d.cohort == adoption.from && d.reported.cursor.time == time)
                && self.may_report(id)
                && self.depots[id as usize].ownership.may_be_adopted_by(hub)
        };
        adoption.from != Some(to)
            && !self.counts_nothing()
            && !adoption.depots.is_empty()
            && adoption.depots.is_sorted_by(|a, b| a.0 < b.0)
            && adoption.depots.iter().all(is_unmoved)
            && self.has_room(to, &adoption.depots, adoption.values.as_ref().map_or(0, Spans::len))
            && match (adoption.from, &adoption.values) {
                (None, _) => true,
                (Some(from), None) => {
                    self.cohorts[&from].members.len() == adoption.depots.len()
                        && !self.depots[adoption.depots[0].0 as usize].retirement.is_in_ledger()
                }
                // A query may have been deleted since the hub worked these out.
                (Some(_), Some(values)) => values.iter().all(|(&key, &span)| {
                    self.rule(key.id).is_none() || (self.cell_is_sane(key, span) && span.width() == 0)
                }),
            }
    }

    fn adopt(&mut self, to: CohortId, adoption: Adoption) {
        let hub = self.cohorts[&to].hub.expect("only a hub adopts");
        self.withdraw_places(adoption.depots.iter().map(|it| it.0), hub);
        for &(depot, _) in &adoption.depots {
            self.transfer(depot, Some(to));
            self.placement.adopted(depot, hub);
            let opened_at = self.witnessed_at(hub);
            let depot = &mut self.depots[depot as usize];
            (depot.breaks_at, depot.values_asked) = (None, None);
            depot.ownership.adopted(opened_at);
            // Its first report is due as soon as its hub has heard of this, and not a beat later.
            let head_start = self.tuning.depot_overdue() - 2 * GATHER;
            depot.liveness.adopted(self.now - head_start.max(Duration::ZERO));
        }
        let Some(from) = adoption.from else {
            let cells = adoption.depots.iter().flat_map(|&(depot, _)| self.index.outline(depot).cells());
            return self.unsettled.extend(cells.collect::<foldhash::HashSet<_>>());
        };

        let is_in_cohort = |values: &Spans<Cell>| !self.take_from_ledger(adoption.depots[0].0, values);
        let subtracted = adoption.values.as_ref().is_some_and(is_in_cohort);
        let moved: Spans<Cell> = adoption.values.unwrap_or_else(|| self.cohorts[&from].intervals.iter().collect());
        self.move_parts(from, to, moved, subtracted);
        let (gone, shared) = self.drop_residue(from, &Vec::from_iter(adoption.depots.iter().map(|it| it.0)));
        self.hand_over_allowance(from, to, &gone, shared);
    }

    /// Adds parts to one cohort's. They need not be `subtracted` from the other's if nobody is left there.
    pub(super) fn move_parts(&mut self, from: CohortId, to: CohortId, parts: Spans<Cell>, subtracted: bool) {
        let (mut gains, mut rests) = (Changes::new(), Changes::new());
        let (source, adopter) = (&self.cohorts[&from].intervals, &self.cohorts[&to].intervals);
        for (key, span) in parts {
            let Some(fold) = self.rule(key.id).map(|rule| rule.fold) else { continue };
            gains.push((key, merge_parts(fold, adopter.get(key), Some(span)).map(clamped)));
            rests.extend(subtracted.then(|| (key, subtract(fold, source.get(key), span))));
        }
        self.set_parts(to, gains);
        self.set_parts(from, rests);
    }

    /// Call when depots have `left` a cohort. Returns those of their cells that it no longer has a part in, and then the others.
    pub(super) fn drop_residue(&mut self, id: CohortId, left: &[DepotId]) -> (Vec<Cell>, Vec<Cell>) {
        let cohort = &self.cohorts[&id];
        if cohort.members.is_empty() {
            let cells = cohort.grants.amounts().map(|(cell, _)| cell).collect();
            self.set_parts(id, cohort.intervals.keys().map(|key| (key, None)).collect());
            return (cells, Vec::new());
        }
        let mut cells = foldhash::HashSet::<Cell>::default();
        left.iter().for_each(|&depot| cells.extend(self.index.outline(depot).cells()));
        let is_merged = |cell: &Cell| self.rule(*cell).is_some_and(|rule| !self.tuning.is_per_depot(rule));
        let mut cells = Vec::from_iter(cells.into_iter().filter(is_merged));
        cells.sort_unstable();
        work::count(cells.len());
        let (shared, gone): (Vec<_>, Vec<_>) =
            cells.into_iter().partition(|&cell| self.holders_of(cell).contains_key(&Some(id)));
        let intervals = &self.cohorts[&id].intervals;
        let keys = |cell: &Cell| intervals.of(*cell).map(|(key, _)| key);
        let unheld = shared.iter().flat_map(keys).filter(|&key| self.is_residue(id, key));
        self.set_parts(id, gone.iter().flat_map(keys).chain(unheld).map(|key| (key, None)).collect());
        (gone, shared)
    }

    /// Whether no member has a part in one of a cohort's intervals. It is then only width, and would keep a window from settling.
    pub(super) fn is_residue(&self, id: CohortId, key: Key<Cell>) -> bool {
        let (members, contributors) = (&self.cohorts[&id].members, self.index.contributors(key.id));
        let every = self.rule(key.id).and_then(|rule| rule.every);
        let has_it = |&depot: &DepotId| {
            let cursor = &self.depots[depot as usize].reported.cursor;
            let is_open = |(start, every)| cursor.time < Every::end_of(every, start) && start <= cursor.newest;
            self.index.is_in(key.id, cursor.covered()) && key.window.zip(every).is_none_or(is_open)
        };
        match members.len() <= contributors.len() {
            true => !members.iter().filter(|it| contributors.binary_search(it).is_ok()).any(has_it),
            false => !contributors.iter().filter(|it| members.contains(it)).any(has_it),
        }
    }

    /// Gives an absent member a cohort of its own, so that its old hub's fate no longer hangs on it.
    pub(super) fn park(&mut self, from: CohortId, depot: DepotId, spans: Spans<MeasureNo>) {
        let (to, was_evicted) = (self.new_cohort(None), self.depots[depot as usize].evicted);
        self.transfer(depot, Some(to));
        if was_evicted {
            self.end_waits(to);
        }
        for (key, span) in self.index.by_cell(depot, self.cursor(depot).covered(), spans).collect::<BTreeMap<_, _>>() {
            self.set_part(to, key, Some(span));
        }
        self.split_allowance(from, to, depot);
        let (gone, _) = self.drop_residue(from, &[depot]);
        self.close_accounts(from, &gone);
    }

    pub(super) fn transfer(&mut self, depot: DepotId, to: Option<CohortId>) {
        self.move_staged(depot, to);
        self.depots[depot as usize].evicted = false;
        if let Some(from) = std::mem::replace(&mut self.depots[depot as usize].cohort, to) {
            self.cohort(from).members.remove(&depot);
        }
        if let Some(to) = to {
            self.cohort(to).members.insert(depot);
        }
        self.placement.doubt(self.hub_of(depot).is_none().then_some(depot));
    }
}

/// What is known of a cohort's part once depots whose exact part was `gone` have left.
fn subtract(fold: Fold, part: Option<Span>, gone: Span) -> Option<Span> {
    if !fold.is_extreme() {
        let rest = part.unwrap_or_default().minus(gone);
        let is_empty = fold == Fold::Mean && rest.count == 0;
        return (!is_empty).then_some(clamped(rest));
    }
    // Only a window's maximum is merged. It never falls, so what was true of the row stays true.
    part
}
