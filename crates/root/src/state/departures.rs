//! Depots whose values leave the answers: those that are retired, and those that **break**.
//!
//! A depot breaks when nobody in reach holds the log that its values at the cursor depend on. They are then dropped, and in the same
//! command its cursor moves on to one at which it has none. So no other disk, though it has that log, can subtract them again.
//!
//! Its values must first be parted from its cohort's. Its hub does that by parking it. If that hub is gone, any other can work out a
//! depot's exact values from a copy of its log: those of a retired depot, which also lets its last windows settle, or else those of
//! each absent neighbour. Failing that, it waits for the neighbours to be adopted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiertrack_protocol::message::{CohortId, RootToHub, WantValues};
use tiertrack_protocol::timing::{VALUES_RETRY, VALUES_WAIT};
use tiertrack_protocol::validate::has_few_windows;
use tiertrack_protocol::{Cursor, DepotConfig, Digest, Intervals, Silence, Silent};
use tiertrack_query::{Catalog, Cell, DepotId, Key, MeasureNo, Query, Span, Spans, Time, Version};

use super::State;
use super::depots::List;

/// Each ask carries a config, so they are spaced further and further apart, up to so many times [`VALUES_RETRY`].
const MOST_BACKOFF: u32 = 20;

/// What a retired depot had in the answers. If it is taken back, so are its windows, and it carries on as if it had been away.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LastValues {
    parts: Spans<Cell>,
    pub per_depot: Intervals<MeasureNo>,
    silent: Silent,
}

impl LastValues {
    pub fn is_exact_in(&self, key: Key<Cell>) -> bool {
        self.parts.get(&key).is_none_or(|span| span.width() == 0)
    }
}

impl State {
    /// Notes a depot's word that it cannot work out its values at the cursor of this time.
    pub(super) fn hear_of_hole(&mut self, depot: DepotId, time: Time) {
        let record = &mut self.depots[depot as usize];
        // One that is in no cohort has no values.
        record.breaks_at = record.cohort.map(|_| time);
    }

    fn is_departing(&self, id: DepotId) -> bool {
        let depot = &self.depots[id as usize];
        self.must_break(id) || (self.is_to_be_let_go(id) && !depot.retirement.is_let_go() && !self.awaits_arrears(id))
    }

    /// A retired depot does too, if it has more to hand over.
    fn must_break(&self, id: DepotId) -> bool {
        let is_retired = self.catalog.depots[id as usize].retired_at.is_some();
        self.depots[id as usize].breaks_at == Some(self.cursor(id).time)
            && self.may_report(id)
            && !(is_retired && self.is_as_release_0_4)
    }

    fn is_to_be_let_go(&self, id: DepotId) -> bool {
        self.catalog.depots[id as usize].retired_at.is_some() && !self.must_break(id)
    }

    fn departing(&self) -> BTreeSet<DepotId> {
        self.depots.list(List::Leaving).into_iter().filter(|&id| self.is_departing(id)).collect()
    }

    /// Has hubs park the depots that are departing, and lets go each cohort that has no others.
    pub(super) fn release_departing(&mut self) {
        let departing = self.departing();
        let wanted = Vec::from_iter(departing.iter().flat_map(|&depot| self.values_wanted_for(depot)));
        wanted.into_iter().for_each(|depot| self.ask_for_values(depot));
        for &depot in &departing {
            let Some(id) = self.depots[depot as usize].cohort else {
                if self.is_departing(depot) {
                    self.release(depot, None);
                }
                continue;
            };
            let cohort = &self.cohorts[&id];
            let is_ready = |member: &DepotId| departing.contains(member) && !self.awaits_values(*member);
            if !self.is_live(cohort) && cohort.members.iter().all(is_ready) {
                cohort.hub.into_iter().for_each(|hub| self.orphan(hub));
                self.dissolve(id);
            } else if cohort.hub.is_some() && !std::mem::replace(&mut self.depots[depot as usize].evicted, true) {
                self.fence(id);
            }
        }
    }

    /// The depots whose exact values would let this departing one go, or go with exact windows.
    fn values_wanted_for(&self, id: DepotId) -> Vec<DepotId> {
        let cohort = self.depots[id as usize].cohort.map(|id| &self.cohorts[&id]);
        let Some(cohort) = cohort.filter(|it| !self.is_live(it)) else { return Vec::new() };
        let is_inexact = |(key, span): (Key<Cell>, Span)| key.window.is_some() && span.width() > 0;
        if cohort.members.len() == 1 && !cohort.intervals.iter().any(is_inexact) {
            return Vec::new();
        }
        let is_retired = self.is_to_be_let_go(id);
        let may_have_copy = is_retired && (self.depots[id as usize].values_asked.is_none() || self.awaits_values(id));
        // One that has only lost its hub is about to be adopted.
        let is_wanted = |&other: &DepotId| match other == id {
            true => is_retired,
            false => !may_have_copy && self.is_absent(other) && !self.is_departing(other),
        };
        cohort.members.iter().copied().filter(is_wanted).collect()
    }

    /// Asks all the hubs that hold its copy at once, since there may be no second try. After that, it asks every hub in turn.
    fn ask_for_values(&mut self, id: DepotId) {
        let (depot, entry) = (&self.depots[id as usize], &self.catalog.depots[id as usize]);
        if depot
            .values_asked
            .is_some_and(|(at, times)| self.now - at < i64::from(times.min(MOST_BACKOFF)) * VALUES_RETRY)
        {
            return;
        }
        let (all, times) = (self.hubs_to_search(id), depot.values_asked.map_or(0, |it| it.1));
        if all.is_empty() {
            return;
        }
        let at_once = if times == 0 { self.hubs_with_copy(id).len().max(1) } else { 1 };
        let hubs = &all[times as usize % all.len()..][..at_once];
        let config = DepotConfig { digest: self.index.digest(id), ..DepotConfig::default() }.into();
        // The fleet decides only which sensors are in `latest`.
        let cursor = Cursor { fleet: self.cursor(id).fleet.max(depot.retirement.latest_from()), ..self.cursor(id) };
        let want = WantValues { name: entry.name.clone(), depot: id, cursor, config };
        self.depots[id as usize].values_asked = Some((self.now, times.saturating_add(1)));
        for &hub in hubs {
            self.tell(hub, self.with_configs(RootToHub::WantValues(want.clone().into()), [id].into()));
        }
    }

    /// One that could be let go without them waits only for an answer to the first ask.
    fn awaits_values(&self, id: DepotId) -> bool {
        self.depots[id as usize].values_asked.is_some_and(|(at, times)| times == 1 && self.now - at < VALUES_WAIT)
    }

    /// Parks a depot, by taking its values out of its cohort as an adoption would.
    pub(super) fn hear_values(&mut self, depot: DepotId, at: (Time, Digest), values: Spans<MeasureNo>) {
        let record = self.depots.get(depot as usize).filter(|it| it.values_asked.is_some());
        let Some(from) = record.and_then(|it| it.cohort).filter(|id| !self.is_live(&self.cohorts[id])) else { return };
        // A hub has the copy, but the config has changed since it was asked. So the next ask is a first one again.
        if at.1 != self.index.digest(depot) && self.awaits_values(depot) && !self.is_as_release_0_6() {
            self.depots[depot as usize].values_asked = None;
            return;
        }
        let (cursor, is_known) =
            (self.cursor(depot), |key: &Key<MeasureNo>| self.index.rule_of(depot, key.id).is_some());
        if at != (cursor.time, self.index.digest(depot))
            || !values.keys().all(is_known)
            || !has_few_windows(values.keys().copied())
        {
            return;
        }
        let mut parts = Spans::from_iter(self.index.by_cell(depot, cursor.covered(), values));
        if !parts.iter().all(|(&key, &span)| self.cell_is_sane(key, span) && span.width() == 0) {
            return;
        }
        parts.retain(|key, span| *span != Span::ZERO || self.rule(key.id).is_some_and(|rule| rule.fold.is_extreme()));
        let to = self.new_cohort(None);
        self.transfer(depot, Some(to));
        self.move_parts(from, to, parts, true);
        let (gone, _) = self.drop_residue(from, &[depot]);
        self.close_accounts(from, &gone);
        self.fence(from);
        self.depots[depot as usize].values_asked = None;
        self.wait_on_for_neighbours(from);
        self.release_departing();
    }

    /// The same hubs work out the values of a whole cohort, a few at a time. So the wait for the rest runs from the last that came.
    fn wait_on_for_neighbours(&mut self, cohort: CohortId) {
        let members =
            self.cohorts.get(&cohort).filter(|_| !self.is_as_release_0_6()).into_iter().flat_map(|it| &it.members);
        for id in Vec::from_iter(members.copied().filter(|&id| self.awaits_values(id))) {
            self.depots[id as usize].values_asked = Some((self.now, 1));
        }
    }

    /// The depots that cannot depart, each with the absent depots that it is waiting for.
    pub fn awaited_depots(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        let (departing, name) = (self.departing(), |id: &DepotId| &*self.catalog.depots[*id as usize].name);
        departing.clone().into_iter().filter_map(move |id| {
            let cohort = &self.cohorts[&self.depots[id as usize].cohort?];
            let others = Vec::from_iter(cohort.members.difference(&departing).map(name));
            (!self.is_live(cohort) && !others.is_empty()).then_some((name(&id), others))
        })
    }

    /// Lets a whole orphan go. Its part of `latest` is dropped, and its open windows keep its part as far as that is known.
    pub(super) fn dissolve(&mut self, id: CohortId) {
        let parts: Spans<Cell> = self.cohorts[&id].intervals.iter().collect();
        let members = Vec::from_iter(self.cohorts[&id].members.iter().copied());
        let is_replaced = self.replace_values_of(&members);
        for (&key, &span) in &parts {
            self.set_part(id, key, None);
            if !is_replaced {
                self.enter(key, span);
            }
        }
        self.end_waits(id);
        // A migration that has replaced them leaves nothing to take back. Nor did earlier releases, of several depots'.
        let is_alone = members.len() == 1;
        let can_take_back = !is_replaced && (is_alone || !self.is_as_release_0_5());
        if can_take_back && !is_alone {
            self.leave_together(&members, &parts);
        }
        for member in members {
            let depot = &mut self.depots[member as usize];
            let (per_depot, silent) = (depot.reported.per_depot.clone(), depot.reported.silent.clone());
            let parts = if is_alone { parts.clone() } else { Spans::new() };
            if can_take_back && !is_alone {
                depot.retirement.leave_in_ledger();
            }
            self.release(member, can_take_back.then_some(LastValues { parts, per_depot, silent }));
        }
        self.unsettled.extend(self.cohorts[&id].grants.amounts().map(|(cell, _)| cell));
        self.fence(id);
    }

    /// Lets a retired depot go, with what it takes to carry on. Any other breaks.
    fn release(&mut self, id: DepotId, values: Option<LastValues>) {
        assert!(self.hub_of(id).is_none(), "a depot is released only once no report can move its cursor");
        self.transfer(id, None);
        self.take_last_report(id);
        let (old, is_retired) = (self.cursor(id), self.is_to_be_let_go(id));
        let per_depot = self.depots[id as usize].reported.per_depot.iter().map(|(key, _)| (key, None)).collect();
        let new =
            if is_retired { old } else { self.depots[id as usize].losses.after_break(self.without_look_back(id)) };
        self.move_depot(id, new, &per_depot);
        self.cut_excursions(id, old.time, is_retired);
        let depot = &mut self.depots[id as usize];
        (depot.breaks_at, depot.values_asked) = (None, None);
        if is_retired {
            depot.reported.silent = Silent::default();
            depot.retirement.let_go(values);
            return self.record_letting_go(id);
        }
        // It stays as fresh as it was, but no sensor has a reading after the break.
        let sensors = self.catalog.depots[id as usize].sensors.iter().zip(0..);
        let working = sensors.filter(|(sensor, _)| sensor.is_working_in(old.fleet));
        depot.reported.silent = Silent(working.map(|(_, no)| (no, Silence::default())).collect());
        depot.losses.broke(old);
        depot.retirement.part_from_ledger();
        self.left_together.retain(|it| !it.has(id));
        // Older queries have been held for earlier breaks already, and a group that they have gained since lost nothing.
        self.hold_forgotten_windows(id, old.version + 1);
        self.hold_unfilled(id, old.filling.filled, old.newest, |query| query.born <= old.version);
    }

    /// Call after a change of fleet. A depot that is back and was still waiting to be let go simply carries on. One that an earlier
    /// release let go together with others has to break.
    pub(super) fn follow_retirements(&mut self, before: &Catalog) {
        for id in 0..before.depots.len() as DepotId {
            match (before.depots[id as usize].retired_at, self.catalog.depots[id as usize].retired_at) {
                (Some(_), None) => {
                    self.readmit(id);
                    let version = if self.is_as_release_0_6() { 0 } else { self.catalog.version };
                    self.depots[id as usize].retirement.bring_back(version);
                }
                (None, Some(_)) => self.begin_arrears(id),
                _ => {}
            }
        }
    }

    pub(super) fn readmit(&mut self, id: DepotId) {
        let retired_by = if self.is_as_release_0_5() { 0 } else { self.index.outline(id).head.sensors_version };
        let depot = &mut self.depots[id as usize];
        if !depot.retirement.is_let_go() {
            (depot.evicted, depot.values_asked) = (false, None);
            let fenced = depot.arrears.take().and(depot.cohort).filter(|_| self.is_as_release_0_4);
            fenced.into_iter().for_each(|cohort| self.fence(cohort));
            return;
        }
        // Whatever a hub has of it may include `latest`.
        depot.ownership.forget_places();
        if let Some(values) = depot.retirement.take_back(retired_by) {
            self.put_back(id, LastValues::clone(&values));
        } else if depot.reported.cursor.covered_to().is_some() {
            let is_quiet = depot.losses.is_quiet_at(depot.reported.cursor);
            depot.breaks_at = Some(depot.reported.cursor.time);
            self.release(id, None);
            self.depots[id as usize].losses.was_brought_back = is_quiet;
        }
    }

    /// Undoes [`State::dissolve`], for windows.
    fn put_back(&mut self, depot: DepotId, LastValues { parts, per_depot, silent }: LastValues) {
        let id = self.new_cohort(None);
        self.transfer(depot, Some(id));
        let has_latest = self.depots[depot as usize].retirement.latest_from() <= self.cursor(depot).fleet;
        for (key, span) in parts.into_iter().filter(|it| it.0.window.is_some() || has_latest) {
            if self.rule(key.id).is_some() {
                self.set_part(id, key, Some(span));
                self.withdraw_entered(key, span);
            }
        }
        self.unsettled.extend(self.index.outline(depot).cells());
        let per_depot = per_depot.iter().filter(|it| it.0.window.is_some() || has_latest);
        self.move_depot(depot, self.cursor(depot), &per_depot.map(|(key, span)| (key, Some(span))).collect());
        self.depots[depot as usize].reported.silent = silent;
    }

    /// Call with the exact `values` that a hub brings for a depot. Returns whether they were in the ledger, and not in its cohort.
    pub(super) fn take_from_ledger(&mut self, depot: DepotId, values: &Spans<Cell>) -> bool {
        let was_there = self.depots[depot as usize].retirement.part_from_ledger();
        for (&key, &span) in values.iter().filter(|_| was_there) {
            if self.rule(key.id).is_some_and(|rule| !rule.fold.is_extreme()) {
                self.enter(key, Span::ZERO.minus(span));
            }
        }
        if was_there {
            self.note_taken_back(depot, values);
        }
        was_there
    }

    /// A query learns of a depot's earlier readings from its log. If the depot breaks first, those windows can never be
    /// known, so they stay held at a coverage that leaves the readings out.
    pub(super) fn hold_forgotten_windows(&mut self, depot: DepotId, born_from: Version) {
        for (version, newest) in self.depots[depot as usize].losses.forgotten().to_vec() {
            let mut had_sensors = None;
            for cell in Vec::from_iter(self.index.outline(depot).cells()) {
                let Query { born, since, .. } = self.catalog.queries[&cell.query];
                if let Some(since) = since.filter(|&since| born > version && born >= born_from && since <= newest) {
                    let known = had_sensors.get_or_insert_with(|| self.catalog.cells_of_sensors_by(depot, version));
                    if !known.contains(&cell) {
                        continue; // Its sensors here all came after the break.
                    }
                    self.hold_from_start(cell, since, newest);
                }
            }
        }
    }
}
