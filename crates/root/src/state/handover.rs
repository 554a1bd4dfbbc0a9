//! Depots moving between cohorts.
//!
//! Whether a dead hub's last report arrived never matters, because a move happens *at the root's own cursor*. The new
//! hub is given that cursor, the depot recomputes its values there from its log, and the root moves those values from
//! one cohort to the other. No row's truth changes in a move. If the cursor has moved meanwhile, the move is refused and
//! tried again, so of two hubs that claim one depot, only one can ever report the stretch after a given cursor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiertrack_query::{Cell, DepotId, Fold, HubId, Key, MeasureNo, Query, SensorNo, Span, Spans, Time};

use super::State;
use super::cohort::{Cohort, Depot};
use super::ledger::clamped;
use super::revisions::CONFIGS_AT_ONCE;
use super::rows::merge_parts;
use tiertrack_protocol::message::{Adoption, CohortId, Home, Place, ProcessId, RootToHub, Verdict};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::{GATHER, LEADERLESS, RESET_AWAITS_HUB, RESET_WAIT, STEADY, TICK};
use tiertrack_protocol::{Cursor, Last, Past, Silence, Silent};

/// What the root has decided about a depot's link to a hub.
pub(super) struct Decision {
    pub depot: DepotId,
    pub verdict: (ProcessId, Verdict),
    /// The cursor that the depot says it has lost.
    pub lost_at: Option<Time>,
    /// It has only just come to its hub, so it has not been kept waiting.
    pub is_new: bool,
    pub has_config: bool,
}

impl State {
    /// Tells a hub to welcome depots, or to refuse them.
    pub(super) fn send_places(&mut self, hub: HubId, depots: Vec<Decision>) {
        // A depot that may have had to wait for budget has no time left to wait for this too.
        let may_wait = !self.budget.was_any_refused(self.now - 2 * RESET_WAIT - LEADERLESS);
        let is_lost = |it: &&Decision| {
            it.verdict.1 == Verdict::Admitted
                && it.lost_at == Some(self.cursor(it.depot).time)
                && !((may_wait || it.is_new)
                    && self.depots[it.depot as usize].ownership.may_be_a_passing_copy(it.verdict.0, self.ticks))
        };
        let lost: Vec<_> = depots.iter().filter(is_lost).map(|it| it.depot).collect();
        if !lost.is_empty() {
            for depot in lost {
                self.mark_departing(depot);
                self.grant_another_floor(depot);
            }
            self.release_departing();
        }
        let mut unplaced: BTreeMap<HubId, u32> = BTreeMap::new();
        if depots.iter().any(|it| self.depots[it.depot as usize].cohort.is_none()) {
            for (depot, entry) in self.depots.iter().zip(&self.catalog.depots) {
                *unplaced.entry(entry.home).or_default() += u32::from(depot.cohort.is_none() && !depot.released);
            }
        }
        let lacking = depots.iter().filter(|it| it.verdict.1 == Verdict::Admitted && !it.has_config);
        let lacking = lacking.map(|it| it.depot).collect();
        let place = |Decision { depot, verdict, .. }| {
            let (entry, cohort) = (&self.catalog.depots[depot as usize], self.depots[depot as usize].cohort);
            let place = Place {
                verdict: Some(verdict),
                depot,
                cohort,
                peers: cohort.map_or_else(|| unplaced[&entry.home], |id| self.peers(depot, id)),
                cursor: self.cursor(depot),
                per_depot: self.depots[depot as usize].reported.per_depot.iter().collect(),
                frozen: self.departing.contains(&depot),
                retired: false,
                may_be_original: false,
                home: self.home(depot),
                digest: self.index.digest(depot),
                config: None,
                past: self.past(depot),
                withheld: self.withheld(depot),
                staged_through: self.staged_through(depot),
            };
            let may_be_original = self.depots[depot as usize].ownership.may_be_original(verdict.0);
            let refusal = || Place { verdict: Some(verdict), depot, may_be_original, ..Place::default() };
            (entry.name.clone(), Some(if verdict.1 == Verdict::Admitted { place } else { refusal() }))
        };
        let places = depots.into_iter().map(place).collect();
        self.tell(hub, self.with_configs(RootToHub::Places(places), lacking));
    }

    /// How many depots a hub must bring to take a cohort whole. That is refused if another has joined it meanwhile. An overdue
    /// depot has no time to try again, so it is not said to be alone at a hub that is up, and its values are sent.
    fn peers(&self, depot: DepotId, id: CohortId) -> u32 {
        let may_grow = self.cohorts[&id].hub.is_some_and(|hub| self.hubs[hub as usize].is_up());
        let least = if may_grow && self.depots[depot as usize].liveness.is_overdue() { 2 } else { 0 };
        self.parts_in(id).max(least) as u32
    }

    /// How many depots have values in a cohort.
    fn parts_in(&self, id: CohortId) -> usize {
        self.cohorts[&id].members.len() + self.remnants_in(id).count()
    }

    /// The sensors of a depot whose last covered readings are known to be older than its newest, with how new they can be.
    pub fn last_times(&self, depot: DepotId) -> impl Iterator<Item = (SensorNo, Time)> {
        let reported = &self.depots[depot as usize].reported;
        reported.lasts.0.iter().map(|(&sensor, &last)| (sensor, Last::at(Some(last), reported.cursor)))
    }

    /// What a depot needs to start afresh, once its cursor can no longer move.
    pub(super) fn past(&self, depot: DepotId) -> Option<Arc<Past>> {
        let Depot { reported, chronicle, .. } = &self.depots[depot as usize];
        let is_needed = reported.cursor.is_at_floor() || self.departing.contains(&depot);
        is_needed.then(|| chronicle.ending_at(reported.cursor, &reported.lasts).into())
    }

    pub(super) fn send_configs(&mut self, hub: HubId, depots: Vec<DepotId>) {
        let asked: BTreeSet<_> = depots.into_iter().collect();
        let members =
            self.hubs[hub as usize].cohort().into_iter().flat_map(|id| self.cohorts[&id].members.intersection(&asked));
        for piece in members.copied().collect::<Vec<_>>().chunks(CONFIGS_AT_ONCE) {
            let place = |&depot: &DepotId| {
                let place = Place { depot, digest: self.index.digest(depot), ..Place::default() };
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
        for adoption in adoptions {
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
        sources.into_iter().for_each(|id| self.fence(id));
        self.sync(to, true);
        self.release_departing();
    }

    fn still_stands(&self, to: CohortId, adoption: &Adoption) -> bool {
        let hub = self.cohorts[&to].hub.expect("only a hub adopts");
        let is_unmoved = |&(id, time): &(DepotId, Time)| {
            self.depots.get(id as usize).is_some_and(|d| d.cohort == adoption.from && d.reported.cursor.time == time)
                && self.catalog.depots[id as usize].retired_at.is_none()
                && self.depots[id as usize].ownership.may_be_adopted_by(hub)
                && (adoption.withholds || self.withheld(id).is_empty())
        };
        adoption.from != Some(to)
            && !adoption.depots.is_empty()
            && adoption.depots.is_sorted_by(|a, b| a.0 < b.0)
            && adoption.depots.iter().all(is_unmoved)
            && self.has_room(to, &adoption.depots, adoption.values.as_ref().map_or(0, Spans::len))
            && match (adoption.from, &adoption.values) {
                (None, _) => true,
                (Some(from), None) => self.parts_in(from) == adoption.depots.len(),
                // A query may have been deleted since the hub worked these out.
                (Some(_), Some(values)) => values.iter().all(|(&key, &span)| {
                    self.rule(key.id).is_none() || (self.cell_is_sane(key, span) && span.width() == 0)
                }),
            }
    }

    fn adopt(&mut self, to: CohortId, adoption: Adoption) {
        for &(depot, _) in &adoption.depots {
            self.transfer(depot, Some(to));
            self.departing.remove(&depot);
            let hub = self.cohorts[&to].hub.expect("only a hub adopts");
            self.placement.adopted(depot, hub);
            let opened_at = self.witnessed_at(hub);
            let depot = &mut self.depots[depot as usize];
            depot.ownership.adopted_by(hub, self.ticks);
            depot.ownership.has_opened(opened_at);
            // Its first report is due as soon as its hub has heard of this, and not a beat later.
            let head_start = self.tuning.depot_overdue() - 2 * GATHER;
            depot.liveness.adopted(self.now - head_start.max(Duration::ZERO));
        }
        let Some(from) = adoption.from else {
            let cells = adoption.depots.iter().flat_map(|&(depot, _)| self.index.outline(depot).cells());
            return self.unsettled.extend(cells.collect::<foldhash::HashSet<_>>());
        };

        let subtracted = adoption.values.is_some();
        let moved: Spans<Cell> = adoption.values.unwrap_or_else(|| self.cohorts[&from].intervals.iter().collect());
        for (key, span) in moved {
            let Some(fold) = self.rule(key.id).map(|rule| rule.fold) else { continue };
            let merged = merge_parts(fold, self.cohorts[&to].intervals.get(key), Some(span));
            self.set_part(to, key, merged.map(clamped));
            if subtracted {
                let rest = subtract(fold, self.cohorts[&from].intervals.get(key), span);
                self.set_part(from, key, rest);
            }
        }
        let remaining = self.drop_residue(from);
        self.hand_over_allowance(from, to, &remaining);
    }

    /// Removes what is left of the intervals that no member has a part in. It is only width, and would keep a window
    /// from settling. Returns the cells that members can still contribute to.
    pub(super) fn drop_residue(&mut self, id: CohortId) -> BTreeSet<Cell> {
        let Cohort { members, intervals, .. } = &self.cohorts[&id];
        let is_residue = |(key, _): &(Key<Cell>, Span)| {
            let (query, contributors) = (&self.catalog.queries[&key.id.query], self.index.contributors(key.id));
            let has_it = |depot: &DepotId, cursor: Cursor| {
                let is_open = |(start, every)| cursor.time < start + every && start <= cursor.newest;
                self.index.is_in(key.id, cursor.covered())
                    && key.window.zip(query.rule.every).is_none_or(is_open)
                    && contributors.binary_search(depot).is_ok()
            };
            let mut remnants = self.remnants_in(id).filter(|it| key.window.is_some() || it.withheld.lists(key.id));
            !members.iter().any(|it| has_it(it, self.cursor(*it))) && !remnants.any(|it| has_it(&it.depot, it.cursor))
        };
        let residue: Spans<Cell> = intervals.iter().filter(is_residue).collect();
        let depots = members.iter().copied().chain(self.remnants_in(id).map(|remnant| remnant.depot));
        let cells: foldhash::HashSet<Cell> = depots.flat_map(|it| self.index.outline(it).cells()).copied().collect();
        self.cohort(id).intervals.retain(|key| !residue.contains_key(&key));
        residue.into_iter().for_each(|(key, span)| self.part_moved(key, Some(span), None));
        cells.into_iter().collect()
    }

    /// Gives an absent member a cohort of its own, so that its old hub's fate no longer hangs on it.
    pub(super) fn park(&mut self, from: CohortId, depot: DepotId, spans: Spans<MeasureNo>) {
        let (to, was_evicted) = (self.new_cohort(None), self.depots[depot as usize].evicted);
        self.transfer(depot, Some(to));
        if was_evicted {
            self.end_waits(to);
        }
        for (key, span) in self.index.by_cell(depot, self.cursor(depot).covered(), spans).collect::<BTreeMap<_, _>>() {
            if !self.withholds(depot, key.id) {
                self.set_part(to, key, Some(span));
            }
        }
        self.split_allowance(from, to, depot);
        let remaining = self.drop_residue(from);
        self.close_accounts(from, &remaining);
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
    }

    /// A depot that has not been adopted since its reset has nothing to lose. But it can settle each floor only once, and damage may
    /// call for another. A stolen key could ask without end, so these are spaced out.
    fn grant_another_floor(&mut self, id: DepotId) {
        let is_at_floor = self.cursor(id).is_at_floor();
        let Depot { cohort, next_floor_at, .. } = &mut self.depots[id as usize];
        if cohort.is_none() && is_at_floor && *next_floor_at <= self.ticks {
            *next_floor_at = self.ticks + (RESET_WAIT / TICK) as u64;
            self.departing.insert(id);
        }
    }

    /// Notes that a depot will never report from its cursor, once it is certain that the cursor will stay where it is.
    fn mark_departing(&mut self, depot: DepotId) {
        if let Some(id) = self.depots[depot as usize].cohort {
            if let Some(hub) = self.cohorts[&id].hub {
                if !std::mem::replace(&mut self.depots[depot as usize].evicted, true) {
                    self.fence(id);
                }
                // Only its hub can part it from members that are away, so one that is between links is waited for.
                let cohort = &self.cohorts[&id];
                let has_others = cohort.members.iter().any(|&member| !self.depots[member as usize].evicted);
                let is_lost = self.catalog.depots[depot as usize].retired_at.is_none();
                let patience = if is_lost { RESET_AWAITS_HUB } else { STEADY };
                if self.is_live(cohort) || (has_others && !self.hubs[hub as usize].is_down_for(self.now, patience)) {
                    return;
                }
                // Even after that it may be back, with its memory, so the cohort stays its own.
                if !has_others {
                    self.orphan(hub);
                }
            }
        } else if self.catalog.depots[depot as usize].retired_at.is_none() {
            return; // Nothing of it is counted, so there is nothing to lose.
        }
        self.departing.insert(depot);
    }

    /// A departing depot's old values cannot be subtracted, since nobody knows them. So they go only when its whole cohort
    /// is departing. Until then it leaves a [remnant](super::remnants), or waits if it is retired and rows over `latest` would keep them.
    pub(super) fn release_departing(&mut self) {
        let waiting = |(id, entry): (DepotId, &tiertrack_query::DepotEntry)| {
            let depot = &self.depots[id as usize];
            let is_retired = entry.retired_at.is_some();
            ((depot.evicted || (is_retired && !depot.released)) && !(is_retired && self.lingers(id))).then_some(id)
        };
        for depot in (0..).zip(&self.catalog.depots).filter_map(waiting).collect::<Vec<_>>() {
            self.mark_departing(depot);
        }
        for depot in self.departing.clone() {
            match self.depots[depot as usize].cohort {
                None if self.departing.contains(&depot) => self.release(depot),
                Some(id) if self.hub_of(depot).is_none() && self.cohorts[&id].members.is_subset(&self.departing) => {
                    self.dissolve(id);
                }
                Some(id) => self.leave_remnants(id),
                _ => {}
            }
        }
        for id in BTreeSet::from_iter(self.standing_remnants().map(|(id, _)| id)) {
            let cohort = &self.cohorts[&id];
            if cohort.members.is_subset(&self.departing) && !self.is_live(cohort) {
                cohort.hub.into_iter().for_each(|hub| self.orphan(hub));
                self.dissolve(id);
            }
        }
    }

    /// Lets a whole orphan go. Its part of `latest` is dropped, and its open windows keep an unknown part.
    fn dissolve(&mut self, id: CohortId) {
        for (key, span) in self.cohorts[&id].intervals.iter().collect::<Vec<_>>() {
            self.set_part(id, key, None);
            self.enter(key, span);
        }
        self.end_waits(id);
        self.cohorts[&id].members.clone().into_iter().for_each(|member| self.release(member));
        self.unsettled.extend(self.cohorts[&id].grants.amounts().map(|(cell, _)| cell));
        self.clear_remnants(id);
        self.fence(id);
    }

    /// The depots whose old values are stuck in some rows after a reset or a retirement, each with the depots that those are waiting for.
    pub fn awaited_depots(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        let entry = |id: DepotId| &self.catalog.depots[id as usize];
        let waits = self.standing_remnants().filter(|(_, remnant)| !remnant.withheld.cells.is_empty());
        let retired = self.departing.iter().filter(move |&&id| entry(id).retired_at.is_some());
        let retired = retired.filter_map(|&id| Some((id, self.depots[id as usize].cohort?)));
        let waits = BTreeSet::from_iter(waits.map(|(cohort, remnant)| (remnant.depot, cohort)).chain(retired));
        waits.into_iter().filter_map(move |(id, cohort)| {
            let members = self.cohorts[&cohort].members.difference(&self.departing);
            let names = Vec::from_iter(members.map(|&other| &*entry(other).name));
            Some((&*entry(id).name, names)).filter(|it| !it.1.is_empty())
        })
    }

    /// A depot that is back in the fleet was let go with its open windows, so it starts afresh as if it had lost its disk.
    /// One that was still waiting to be let go has lost nothing, and carries on.
    pub(super) fn readmit_depots(&mut self, before: &tiertrack_query::Catalog) {
        for id in (0..before.depots.len()).filter(|&id| before.depots[id].retired_at.is_some()) {
            if self.catalog.depots[id].retired_at.is_some() {
                continue;
            }
            if !std::mem::take(&mut self.depots[id].released) {
                self.depots[id].evicted = false;
                self.departing.remove(&(id as DepotId));
            } else if self.cursor(id as DepotId).covered_to().is_some() {
                let is_quiet = self.depots[id].losses.is_quiet_at(self.cursor(id as DepotId));
                self.release_as(id as DepotId, true);
                self.depots[id].losses.was_brought_back = is_quiet;
            }
        }
    }

    pub(super) fn release(&mut self, id: DepotId) {
        self.release_as(id, false);
    }

    fn release_as(&mut self, id: DepotId, may_be_whole: bool) {
        self.departing.remove(&id);
        assert!(self.hub_of(id).is_none(), "a depot is released only once no report can move its cursor");
        self.transfer(id, None);
        let (old, retired) = (self.cursor(id), self.catalog.depots[id as usize].retired_at.is_some());
        let per_depot = self.depots[id as usize].reported.per_depot.iter().map(|(key, _)| (key, None)).collect();
        self.move_depot(id, if retired { old } else { old.after_loss() }, &per_depot);
        self.cut_excursions(id, old.time);
        let depot = &mut self.depots[id as usize];
        if retired {
            (depot.reported.silent, depot.released) = (Silent::default(), true);
        } else {
            // It stays as fresh as it was, but no sensor has a reading above the floor.
            let sensors = self.catalog.depots[id as usize]
                .sensors
                .iter()
                .zip(0..)
                .filter(|(sensor, _)| sensor.is_working_in(old.fleet));
            depot.reported.silent = Silent(sensors.map(|(_, no)| (no, Silence { since: None })).collect());
            depot.losses.disk_lost(old);
            depot.losses.may_recount = may_be_whole.then_some((old.floor.time, old.version));
            depot.chronicle.end_era(old, &std::mem::take(&mut depot.reported.lasts));
            // Older queries have been held for earlier losses already, and a group that they have gained since lost nothing.
            self.hold_forgotten_windows(id, old.version + 1);
        }
    }

    /// Call when a report has moved a depot's cursor. If it was brought back, that shows whether its disk could make up those windows.
    pub(super) fn hold_unless_recounted(&mut self, id: DepotId) {
        let after = self.cursor(id).losses.recounts_after;
        if let Some((_, version)) = self.depots[id as usize].losses.may_recount.take_if(|it| Some(it.1) != after) {
            self.hold_forgotten_windows(id, version + 1);
        }
    }

    /// A query learns of a depot's earlier readings from its log. If that log is lost first, those windows can never be
    /// known, so they stay held at a coverage that leaves the readings out.
    pub(super) fn hold_forgotten_windows(&mut self, depot: DepotId, born_from: tiertrack_query::Version) {
        for (version, newest) in self.depots[depot as usize].losses.forgotten().to_vec() {
            let mut had_sensors = None;
            for cell in self.index.outline(depot).cells().to_vec() {
                let Query { born, since, over, .. } = self.catalog.queries[&cell.query];
                if let Some(since) = since.filter(|&since| born > version && born >= born_from && since <= newest) {
                    if self.depots[depot as usize].losses.may_recount.is_some_and(|(floor, _)| floor < since) {
                        continue;
                    }
                    let known = had_sensors.get_or_insert_with(|| self.catalog.cells_of_sensors_by(depot, version));
                    if !known.contains(&cell) {
                        continue; // Its sensors here all came after the last that the lost disk reported of.
                    }
                    // A sliding row needs all of its panes at one coverage, so every pane that has anything in it is held.
                    let others = self.index.contributors(cell).iter().filter(|_| over.is_some());
                    let last = others.map(|&other| self.cursor(other).newest).fold(newest, Time::max);
                    self.hold_for_good(cell, since..=last);
                }
            }
        }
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
