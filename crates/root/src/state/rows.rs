//! Each row's interval, and what is shown when that interval is too wide.
//!
//! A row is the merge of every cohort's part, and of the ledger's. If a command leaves it wider than its bound, the row
//! is **held**: it keeps the value *and the coverage* that it had before that command, until it can be proved again.
//! A ranking's rows are compared with each other, so they are held together. So are the cells of one row.
//! Holds are decided here, after every command, so they are the same on every root and after any restart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tiertrack_query::{Cell, DepotId, Fold, Key, QueryId, Rule, Span, Time, Version};

use super::cohort::Depot;
use super::derived::extremes::Extremes;
use super::derived::index::Terms;
use super::derived::totals::Totals;
use crate::State;
use tiertrack_protocol::message::CohortId;
use tiertrack_protocol::{Covered, Cursor, Shared};

/// More rows than a routine report touches.
const USUAL_EDIT: usize = 3000;

/// How far each depot is covered, by depot id.
pub(crate) type Coverage = super::paged::Paged<Covered>;

/// What the command being applied has changed so far.
#[derive(Clone, Debug, Default)]
pub(super) struct Edit {
    /// Each row that was touched, as it was.
    rows: foldhash::HashMap<Key<Cell>, Option<Span>>,
    /// Each cursor that moved, as it was.
    cursors: BTreeMap<DepotId, Covered>,
    /// Maxima that may have fallen, and so must be found again.
    rescan: BTreeSet<Key<Cell>>,
    /// Windows that can never be known.
    unknowable: Vec<(Cell, RangeInclusive<Time>)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holds {
    /// Each held row's last provable interval, and the state version at which it was held.
    rows: BTreeMap<Key<Cell>, (Option<Span>, u64)>,
    /// Windows that are held for good, with the version likewise. One that is not also in `rows` was empty then.
    ranges: BTreeMap<Cell, Vec<(RangeInclusive<Time>, u64)>>,
    /// How far each depot was covered just before that version.
    coverage: BTreeMap<u64, Shared<Coverage>>,
    /// Each depot's last coverage before it heard of new sensors, oldest first, for as long as any row is held or it
    /// is looking back or in debt.
    before_sensors: Shared<BTreeMap<DepotId, Vec<Covered>>>,
    /// By the version of each revival of a depot's sensors. No cursor shows that a depot has heard of one.
    #[serde(default)]
    before_revivals: Shared<BTreeMap<(DepotId, Version), Revival>>,
}

/// How far a depot was covered when some of its sensors were revived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Revival {
    covered_to: Time,
    /// Its newest covered reading. A query leaves out a working depot's sensor only if that has none in its windows, but a retired one's regardless.
    newest_if_retired: Option<Time>,
}

impl Holds {
    pub fn get(&self, key: Key<Cell>) -> Option<(Option<Span>, &Shared<Coverage>)> {
        let (span, version) = self.rows.get(&key).copied().or_else(|| Some((None, self.held_for_good(key)?)))?;
        Some((span, &self.coverage[&version]))
    }

    /// How far a depot was covered before it heard of the sensors that were `added` in a version, if a row was held then
    /// or it is looking back.
    pub fn covered_before(&self, depot: DepotId, added: Version) -> Option<Time> {
        self.before_sensors.get(&depot)?.iter().rev().find(|it| it.version < added).map(|it| it.time)
    }

    /// Whether it was a revival that brought some of a depot's sensors into rows in this version.
    pub fn is_revival(&self, depot: DepotId, version: Version) -> bool {
        self.before_revivals.contains_key(&(depot, version))
    }

    /// How far a row covers a depot by the revivals since its query was `born`. Its first sensor in the row was `added` then.
    pub fn covered_by_revivals(
        &self,
        depot: DepotId,
        (born, added): (Version, Option<Version>),
        window: Option<Time>,
    ) -> Time {
        let has_nothing = |&(&(_, version), it): &(&(_, Version), &Revival)| match it.newest_if_retired {
            Some(newest) => Some(newest) < window,
            None => Some(version) == added,
        };
        let since = self.before_revivals.range((depot, born + 1)..=(depot, Version::MAX));
        since.filter(has_nothing).map(|it| it.1.covered_to).fold(-1, Time::max)
    }

    /// Changes how far held rows cover some depots, given each one's cell and version. It takes new versions after `last`, and
    /// returns the last of those.
    pub fn restate_coverage(&mut self, mut last: u64, changes: impl Fn(Cell, u64) -> Vec<(DepotId, Covered)>) -> u64 {
        for (key, (_, version)) in &mut self.rows {
            let changes = changes(key.id, *version);
            if !changes.is_empty() {
                let mut coverage = self.coverage[version].clone();
                changes.into_iter().for_each(|(depot, covered)| coverage[depot as usize] = covered);
                (last, *version) = (last + 1, last + 1);
                self.coverage.insert(last, coverage);
            }
        }
        last
    }

    /// The version of the earliest range that this row is in.
    fn held_for_good(&self, key: Key<Cell>) -> Option<u64> {
        let (window, ranges) = (key.window?, self.ranges.get(&key.id)?);
        ranges.iter().find(|(windows, _)| windows.contains(&window)).map(|&(_, version)| version)
    }

    /// Whether any of a cell's rows is held by itself.
    pub fn has_cell(&self, id: Cell) -> bool {
        self.rows.range(Key { id, window: None }..).next().is_some_and(|(key, _)| key.id == id)
    }

    fn has_ranking(&self, query: QueryId) -> bool {
        self.rows.contains_key(&Key { id: Cell { query, group: 0 }, window: None })
    }

    /// The rows that are held one by one.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = Key<Cell>> + '_ {
        self.rows.keys().copied()
    }

    pub fn retain(&mut self, keep: impl Fn(Key<Cell>) -> bool) {
        self.rows.retain(|&key, _| keep(key));
        self.ranges.retain(|&id, ranges| {
            ranges.retain(|(windows, _)| keep(Key { id, window: Some(*windows.end()) }));
            !ranges.is_empty()
        });
        let ranges = self.ranges.values().flatten().map(|range| range.1);
        let used: BTreeSet<u64> = self.rows.values().map(|row| row.1).chain(ranges).collect();
        self.coverage.retain(|version, _| used.contains(version));
    }
}

/// Whether the middle of `span` is within the query's bound of all of it.
fn is_provable(query: Terms, span: Option<Span>) -> bool {
    span.is_none_or(|span| span.width() <= query.rule.scale.room(query.allowance, span))
}

/// Whether rows that are not held may cover less of a depot than its cursor does.
fn trails_in_some_rows(cursor: Cursor) -> bool {
    cursor.reads_the_past() || cursor.debt.last().is_some()
}

pub(crate) fn merge_parts(fold: Fold, a: Option<Span>, b: Option<Span>) -> Option<Span> {
    a.zip(b).map(|(a, b)| fold.merge(a, b)).or(a).or(b)
}

impl State {
    pub(crate) fn rule(&self, cell: Cell) -> Option<Rule> {
        self.index.terms(cell).map(|terms| terms.rule)
    }

    pub(super) fn row(&self, key: Key<Cell>, fold: Fold) -> Option<Span> {
        merge_parts(fold, self.totals.get(key), self.ledger.get(key))
    }

    /// Call before a depot's cursor moves.
    pub(super) fn touch_cursor(&mut self, depot: DepotId) {
        let cursor = self.cursor(depot);
        self.edit.cursors.entry(depot).or_insert(cursor.covered());
    }

    /// Call before a row's ledger entry or total changes.
    fn touch_row(&mut self, key: Key<Cell>, fold: Fold) {
        if !self.edit.rows.contains_key(&key) {
            self.edit.rows.insert(key, self.row(key, fold));
        }
    }

    /// Accounts for one open part of a row having changed.
    pub(super) fn part_moved(&mut self, key: Key<Cell>, old: Option<Span>, new: Option<Span>) {
        let Some(terms) = self.index.terms(key.id).filter(|_| old != new) else { return };
        if terms.has_extremes {
            self.extremes.part_moved(key, old, new);
        }
        let fold = terms.rule.fold;
        let total = self.totals.get(key);
        let updated = if fold.is_extreme() {
            let lowered = |end: fn(Span) -> i128| old.map(end) == total.map(end) && new.map(end) < old.map(end);
            let was_superseded = old.is_some_and(Span::is_superseded);
            if was_superseded
                || lowered(|span| span.low)
                || lowered(|span| span.high)
                || self.is_of_moved_sensor(key.id, terms)
            {
                self.touch_row(key, fold);
                self.edit.rescan.insert(key);
            }
            merge_parts(fold, total, new)
        } else {
            let [total, old, new] = [total, old, new].map(Option::unwrap_or_default);
            Some(total.minus(old).plus(new)).filter(|&sum| sum != Span::ZERO)
        };
        if updated != total {
            self.touch_row(key, fold);
            self.totals.set(key, updated);
        }
    }

    pub(super) fn set_part(&mut self, cohort: CohortId, key: Key<Cell>, span: Option<Span>) {
        let old = self.cohort(cohort).intervals.set(key, span);
        self.part_moved(key, old, span);
    }

    /// No key may come twice.
    pub(super) fn set_parts(&mut self, cohort: CohortId, parts: tiertrack_protocol::Changes<Cell>) {
        let olds = self.cohort(cohort).intervals.set_all(&parts);
        parts.into_iter().zip(olds).for_each(|((key, new), old)| self.part_moved(key, old, new));
    }

    /// Adds to an ended window for good.
    pub(super) fn enter(&mut self, key: Key<Cell>, span: Span) {
        if let (Some(Rule { fold, every: Some(every), .. }), Some(window)) = (self.rule(key.id), key.window)
            && window >= self.ledger.horizon(every)
        {
            self.touch_row(key, fold);
            self.ledger.add(key.id, window, fold, span);
            self.backlog.amend(&self.catalog, key, self.version);
        }
    }

    /// Takes out of an ended window's extreme the width that `span` brought when it was entered.
    pub(super) fn narrow_entered(&mut self, key: Key<Cell>, fold: Fold, span: Span) {
        if let Some((window, entered)) =
            key.window.zip(self.ledger.get(key)).filter(|it| { it.1.high } == { span.high })
        {
            self.touch_row(key, fold);
            self.ledger.open_page(key.id, window).insert(key.id.group, Span { high: entered.low, ..entered });
        }
    }

    /// Holds a cell's windows for good, as they were before this command. There may be millions, so only those that
    /// have something to show are held one by one.
    pub(super) fn hold_for_good(&mut self, cell: Cell, windows: RangeInclusive<Time>) {
        if !self.index.terms(cell).is_some_and(|terms| terms.is_compound) {
            return self.hold_cell_for_good(cell, windows);
        }
        let shape = self.catalog.row_shape(cell.query);
        for cell in Vec::from_iter(shape.cells(shape.row_of(cell))) {
            self.hold_cell_for_good(cell, windows.clone());
        }
    }

    fn hold_cell_for_good(&mut self, cell: Cell, windows: RangeInclusive<Time>) {
        let ranges = self.holds.ranges.get(&cell).into_iter().flatten();
        let mut ranges =
            ranges.map(|range| &range.0).chain(self.edit.unknowable.iter().filter(|it| it.0 == cell).map(|it| &it.1));
        if ranges.any(|held| held.contains(windows.start()) && held.contains(windows.end())) {
            return;
        }
        let key = |window| Key { id: cell, window: Some(window) };
        let ended = self.ledger.windows(cell.query, windows.clone()).map(key);
        let ended = ended.filter(|&key| self.ledger.get(key).is_some());
        let open = self.totals.of_cell(cell).map(|(key, _)| key);
        let others = open.chain(self.edit.rows.keys().copied()).chain(self.holds.keys());
        let others = others.filter(|key| key.id == cell && key.window.is_some_and(|window| windows.contains(&window)));
        let unknown = Span { low: -Span::LIMIT, high: Span::LIMIT, count: 0 };
        for key in ended.chain(others).collect::<BTreeSet<_>>() {
            self.enter(key, unknown);
        }
        self.edit.unknowable.push((cell, windows));
    }

    /// Ends a command: holds the rows that it made too wide, and frees those that it narrowed.
    pub(super) fn publish(&mut self) {
        self.file_depots();
        let mut edit = std::mem::take(&mut self.edit);
        for key in edit.rescan {
            self.totals.set(key, self.find_extreme(key));
        }
        edit.cursors.iter().for_each(|(&depot, &before)| self.note_coverage(depot, before));
        let (mut held, mut freed) = (false, false);
        let (mut rankings, mut compounds) = (BTreeSet::new(), Vec::new());
        for (&key, &before) in &edit.rows {
            let Some(query) = self.index.terms(key.id) else { continue };
            if self.holds.held_for_good(key).is_some() {
                continue;
            }
            let is_provable = is_provable(query, self.row(key, query.rule.fold));
            if query.is_compound {
                compounds.extend((!is_provable || self.holds.rows.contains_key(&key)).then_some(key));
            } else if query.is_ranked {
                rankings.extend((!is_provable || self.holds.has_ranking(key.id.query)).then_some(key.id.query));
            } else if is_provable {
                if self.holds.rows.contains_key(&key) {
                    self.holds.rows.remove(&key);
                    self.backlog.amend(&self.catalog, key, self.version);
                    freed = true;
                }
            } else if !self.holds.rows.contains_key(&key) {
                self.holds.rows.insert(key, (before, self.version));
                self.unsettled.insert(key.id);
                held = true;
            }
        }
        for is_held in self.hold_compound_rows(compounds, &edit.rows) {
            (held, freed) = (held || is_held, freed || !is_held);
        }
        for query in rankings {
            let was_held = self.holds.has_ranking(query);
            let is_held = self.hold_ranking(query, &edit.rows);
            (held, freed) = (held || (is_held && !was_held), freed || !is_held);
        }
        for (cell, windows) in edit.unknowable {
            self.holds.ranges.entry(cell).or_default().push((windows, self.version));
            held = true;
        }
        // The next report will need about as much room, unless this was something far larger.
        edit.rows.clear();
        self.edit.rows = edit.rows;
        self.edit.rows.shrink_to(USUAL_EDIT);
        for (&depot, &before) in &edit.cursors {
            if held || !self.holds.coverage.is_empty() || trails_in_some_rows(self.cursor(depot)) {
                self.note_new_sensors(depot, before);
            }
        }
        if held {
            let mut coverage = self.coverage();
            edit.cursors.into_iter().for_each(|(depot, before)| coverage[depot as usize] = before);
            self.holds.coverage.insert(self.version, coverage.into());
        }
        if freed {
            self.holds.retain(|_| true);
        }
        let is_needed = |&depot: &DepotId| trails_in_some_rows(self.depots[depot as usize].reported.cursor);
        if self.holds.coverage.is_empty() && !self.holds.before_sensors.keys().all(is_needed) {
            self.holds.before_sensors.retain(|depot, _| is_needed(depot));
        }
    }

    /// Holds each row that has one of these cells if any of it is too wide, and otherwise frees it. Returns whether each that it has changed
    /// is now held. `before` has the cells that this command touched, as they were.
    fn hold_compound_rows(
        &mut self,
        mut keys: Vec<Key<Cell>>,
        before: &foldhash::HashMap<Key<Cell>, Option<Span>>,
    ) -> Vec<bool> {
        keys.sort_unstable();
        let (catalog, mut changes) = (self.catalog.clone(), Vec::new());
        for keys in keys.chunk_by(|a, b| a.id.query == b.id.query) {
            let (shape, part) = (catalog.row_shape(keys[0].id.query), &catalog.queries[&keys[0].id.query]);
            let all = part.ranking.map(|_| (0, catalog.queries[&(keys[0].id.query - part.part)].groups.len()));
            let rows = keys.iter().map(|key| (key.window, all.unwrap_or((shape.row_of(key.id), 1))));
            for (window, (first, count)) in BTreeSet::from_iter(rows) {
                let cells = (first..first + count).flat_map(|row| shape.cells(row));
                let now = Vec::from_iter(cells.filter_map(|id| {
                    let (key, terms) = (Key { id, window }, self.index.terms(id)?);
                    let span = self.row(key, terms.rule.fold);
                    Some((key, span, is_provable(terms, span)))
                }));
                if self.holds.held_for_good(now[0].0).is_some() {
                    continue;
                }
                let (held_at, is_wide) = (self.holds.rows.get(&now[0].0).map(|it| it.1), now.iter().any(|it| !it.2));
                changes.extend((is_wide != held_at.is_some()).then_some(is_wide));
                if !is_wide && held_at.is_some() {
                    self.backlog.amend(&catalog, now[0].0, self.version);
                }
                for (key, span, is_provable) in now {
                    if !is_wide {
                        self.holds.rows.remove(&key);
                        continue;
                    }
                    // A cell that a held row has gained since was empty then.
                    let then = held_at.map_or((before.get(&key).map_or(span, |it| *it), self.version), |at| (None, at));
                    self.holds.rows.entry(key).or_insert(then);
                    self.unsettled.extend((!is_provable).then_some(key.id));
                }
            }
        }
        changes
    }

    /// Holds all of a ranking if any of it is too wide, and otherwise frees it. Returns whether it is held. `before` has the
    /// cells that this command touched, as they were.
    fn hold_ranking(&mut self, query: QueryId, before: &foldhash::HashMap<Key<Cell>, Option<Span>>) -> bool {
        let is_still_wide = |&id: &Cell| {
            self.index.terms(id).is_some_and(|it| !is_provable(it, self.totals.get(Key { id, window: None })))
        };
        let known = self.wide_in_rankings.entry(query).or_default();
        known.truncate(known.iter().rposition(is_still_wide).map_or(0, |last| last + 1));
        if !known.is_empty() && self.holds.has_ranking(query) {
            return true;
        }
        let cells = self.index.cells_from(query).take_while(|cell| cell.query == query);
        let now: Vec<_> = cells.map(|id| Key { id, window: None }).map(|key| (key, self.totals.get(key))).collect();
        let is_wide = |&(key, span): &(Key<Cell>, _)| self.index.terms(key.id).is_some_and(|it| !is_provable(it, span));
        let wide: Vec<Cell> = now.iter().filter(|row| is_wide(row)).map(|(key, _)| key.id).collect();
        if wide.is_empty() {
            self.holds.rows.retain(|key, _| key.id.query != query);
        } else if !self.holds.has_ranking(query) {
            let then =
                now.into_iter().map(|(key, span)| (key, (before.get(&key).map_or(span, |it| *it), self.version)));
            self.holds.rows.extend(then);
            self.unsettled.extend(&wide);
        }
        !self.wide_in_rankings.entry(query).insert_entry(wide).get().is_empty()
    }

    /// A held row covers a depot that has no sensor in it as far as `sources` does, and that must not move back if it gains one.
    /// So does the row of a query that it is looking back for.
    fn note_new_sensors(&mut self, depot: DepotId, before: Covered) {
        let (heard, entry) = (before.version + 1..=self.cursor(depot).version, &self.catalog.depots[depot as usize]);
        if !heard.is_empty() && entry.sensors.iter().any(|it| heard.contains(&it.added)) {
            self.holds.before_sensors.entry(depot).or_default().push(before);
        }
    }

    /// Call when the catalog has just revived some of a depot's sensors. Only each one's first revival brings it into rows.
    pub(super) fn note_revival(&mut self, depot: DepotId) {
        let (version, cursor, entry) = (self.catalog.version, self.cursor(depot), &self.catalog.depots[depot as usize]);
        if entry.first_revivals.values().any(|it| it.0 == version) {
            let revival =
                Revival { covered_to: cursor.time, newest_if_retired: entry.retired_at.map(|_| cursor.newest) };
            self.holds.before_revivals.insert((depot, version), revival);
        }
    }

    /// Tells the alarms that a depot's cursor has moved on from `before`.
    fn note_coverage(&mut self, depot: DepotId, Covered { time: mut before, debt, .. }: Covered) {
        let Some(time) = self.cursor(depot).covered_to() else { return };
        let left = self.cursor(depot).debt;
        if let Some(((after, _), owed_before)) = debt.range().zip(debt.before()).filter(|_| left != debt) {
            let is_same_outage = left.range() == debt.range();
            let paid_to = left.last().filter(|_| is_same_outage).map_or(after, |it| it.before.max(after));
            self.backlog.cover(paid_to, owed_before, self.version);
        }
        if before < 0 {
            self.timeline.covered(depot, time);
            before =
                self.catalog.depots[depot as usize].sensors.first().map_or(time, |it| self.timeline.time_of(it.added));
        }
        self.backlog.cover(before, time, self.version);
    }

    /// Derives the totals from their parts.
    pub(super) fn recount(&mut self) {
        let (mut totals, mut extremes) = (Totals::default(), Extremes::default());
        let mut add = |key: Key<Cell>, span| {
            let terms = self.index.terms(key.id).expect("a cell outlives its parts");
            if terms.has_extremes {
                extremes.part_moved(key, None, Some(span));
            }
            let fold = terms.rule.fold;
            let total = merge_parts(fold, totals.get(key), Some(span));
            totals.set(key, total.filter(|&total| total != Span::ZERO || fold.is_extreme()));
        };
        self.cohorts.values().flat_map(|cohort| cohort.intervals.iter()).for_each(|(key, span)| add(key, span));
        for (id, Depot { reported, .. }) in (0..).zip(self.depots.iter()) {
            let parts = self.index.by_cell(id, reported.cursor.covered(), reported.per_depot.iter());
            parts.for_each(|(key, span)| add(key, span));
        }
        (self.totals, self.extremes) = (totals, extremes);
        let is_moved = |&cell: &Cell| self.index.terms(cell).is_some_and(|terms| self.is_of_moved_sensor(cell, terms));
        for id in Vec::from_iter(self.index.cells().filter(is_moved)) {
            let key = Key { id, window: None };
            self.totals.set(key, self.find_extreme(key));
        }
    }

    /// Whether a cell may have several parts that are reported as maxima, but do not merge as such.
    fn is_of_moved_sensor(&self, cell: Cell, terms: Terms) -> bool {
        terms.poses_as_maximum && self.index.contributors(cell).len() > 1
    }

    fn find_extreme(&self, key: Key<Cell>) -> Option<Span> {
        let (query, group) = (self.catalog.queries.get(&key.id.query)?, self.index.group(key.id)?);
        let merge = |a, b| query.rule.fold.merge(a, b);
        if self.index.terms(key.id)?.has_extremes {
            return self.extremes.parts(key).reduce(merge);
        }
        let parts = self.index.sets[group.set].iter().zip(&group.measures).filter_map(|(&depot, &id)| {
            let reported = &self.depots[depot as usize].reported;
            reported
                .per_depot
                .get(Key { id, window: None })
                .filter(|_| self.index.is_in(key.id, reported.cursor.covered()))
        });
        query.merge_depots(parts)
    }
}

#[cfg(test)]
mod tests {
    use tiertrack_query::{Catalog, Fleet, FleetDepot, FleetHub, FleetSensor, QueryText, Within};

    use super::*;
    use crate::{Change, Command, Selection};
    use tiertrack_protocol::Tuning;

    const T: Time = 1_800_000_000_000;

    /// Each sensor is at the depot that its name ends with.
    fn fleet(sensors: &[&str]) -> Fleet {
        let depot = |name: &str| FleetDepot { name: name.into(), hub: "h".into(), labels: Vec::new() };
        let sensor = |name: &&str| FleetSensor { name: (*name).into(), depot: name[1..].into(), labels: Vec::new() };
        Fleet {
            hubs: vec![FleetHub { name: "h".into(), address: None }],
            depots: vec![depot("0"), depot("1")],
            sensors: sensors.iter().map(sensor).collect(),
            ..Fleet::default()
        }
    }

    /// Moves the second depot's cursor, and says how far the held row then covers it.
    fn cover(state: &mut State, time: Time, version: Version) -> Option<Time> {
        state.touch_cursor(1);
        let cursor = &mut state.depots[1].reported.cursor;
        (cursor.time, cursor.version, cursor.fleet) = (time, version, version);
        state.publish();
        let selection = Selection { from: Some(T), to: Some(T), ..Selection::default() };
        let answers = state.read_snapshot(&selection, T + 5000, &[]).unwrap().answers();
        answers.answers[0].rows[0].coverage.get("1").copied().unwrap_or(Some(time))
    }

    #[test]
    fn a_held_rows_coverage_of_a_depot_does_not_move_back_when_it_gains_its_first_sensor() {
        let (sql, every) = ("SELECT count(*) FROM readings WHERE sensor >= 't'".into(), Some("1m".into()));
        let text = QueryText { sql, within: Within::Absolute(0.0), every, ..QueryText::default() };
        let catalog = Catalog::found(&fleet(&["t0", "d1"]), &[("q".into(), text)].into()).unwrap().into();
        let mut state = State::default();
        state.apply(Command::Found { catalog, tuning: Tuning::default(), admin: [0; 32], time: T });
        let add = |state: &mut State, sensors| {
            state.apply(Command::Admin {
                who: String::new(),
                time: T,
                change: Change::ApplyFleet(fleet(sensors).into()),
            });
        };
        cover(&mut state, T + 1, 0);
        state.hold_for_good(Cell { query: 0, group: 0 }, T..=T);
        assert_eq!([2, 3].map(|at| cover(&mut state, T + at, 0)), [Some(T + 2), Some(T + 3)]);

        add(&mut state, &["t0", "d1", "t1"]);
        assert_eq!([(4, 0), (5, 1)].map(|(at, version)| cover(&mut state, T + at, version)), [Some(T + 4); 2]);
        add(&mut state, &["t0", "d1", "t1", "u1"]);
        assert_eq!([(6, 1), (7, 2)].map(|(at, version)| cover(&mut state, T + at, version)), [Some(T + 4); 2]);
    }
}
