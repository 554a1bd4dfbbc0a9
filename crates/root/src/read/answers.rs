//! Sources and rows as operators see them, made from a [`ReadSnapshot`] of the state.

mod answer;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use tiertrack_query::{Cell, DepotId, Filled, Key, Query, QueryId, Readout, Time, Version};

use super::snapshot::{QueryView, ReadSnapshot};
use crate::state::derived::index::{Group, SensorVersions};
use crate::state::derived::presence::{Presence, Presences};
use crate::state::rows::Coverage;
use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::{Answer, Answers, Numbers, Row};
use tiertrack_protocol::debt::out_of_sight;

/// How far [`ReadSnapshot::next_rows`] has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    query_view: usize,
    window: usize,
}

/// What the alarms need to know of a group, beside its rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Lifetime {
    pub presence: Presence,
    /// The greatest coverage among its depots.
    pub furthest: Time,
    /// The least among its quiet depots that are not stale. They are not missing from a later window, but only due to report on it.
    pub trails_to: Time,
    /// A window that ends after this is still open, however far its depots are covered.
    pub latest_end: Time,
    /// It has no sensors left in the fleet, but a depot whose sensors were relabelled has yet to report under the new labels.
    pub awaits_relabel: bool,
}

/// What the rows that share one set of contributors have in common.
#[derive(Clone, Copy)]
struct CoverageSummary {
    /// The least cursor time, date of a log that is ahead, version that was looked back for, and fleet. All are at their greatest if the set is empty.
    time: Time,
    lived_to: Time,
    version: Version,
    fleet: Version,
    filled: Filled,
    /// The end of the latest outage that is owed.
    owed_to: Option<Time>,
    depots: u32,
    stale: u32,
    any_released: bool,
    any_broke: bool,
}

struct View<'a> {
    snapshot: &'a ReadSnapshot,
    /// The depots, not mute themselves, that have a silent sensor which can contribute. In order. A ranking has
    /// those of all its cells under the first.
    silent: HashMap<Cell, Vec<DepotId>>,
    /// By depot id. It is empty if the rows need only a few.
    depots: Vec<CoverageSummary>,
    /// By set number, once a row has needed it.
    sets: RefCell<HashMap<usize, CoverageSummary>>,
}

impl CoverageSummary {
    const NOBODY: CoverageSummary = CoverageSummary {
        time: Time::MAX,
        lived_to: Time::MAX,
        version: Version::MAX,
        fleet: Version::MAX,
        filled: Filled::ALL,
        owed_to: None,
        depots: 0,
        stale: 0,
        any_released: false,
        any_broke: false,
    };

    fn and(self, other: CoverageSummary) -> CoverageSummary {
        CoverageSummary {
            time: self.time.min(other.time),
            lived_to: self.lived_to.min(other.lived_to),
            version: self.version.min(other.version),
            fleet: self.fleet.min(other.fleet),
            filled: self.filled.min(other.filled),
            owed_to: self.owed_to.max(other.owed_to),
            depots: self.depots + other.depots,
            stale: self.stale + other.stale,
            any_released: self.any_released | other.any_released,
            any_broke: self.any_broke | other.any_broke,
        }
    }
}

impl ReadSnapshot {
    pub fn answers(&self) -> Answers {
        Answers { answers: self.all_rows(), ..self.sources.all() }
    }

    pub fn all_rows(&self) -> Vec<Answer> {
        self.next_rows(&mut Position::default(), usize::MAX)
    }

    /// The next rows, in whole windows, stopping once there are `enough`. An answer may be split over several calls.
    /// There are none after the last.
    pub fn next_rows(&self, position: &mut Position, mut enough: usize) -> Vec<Answer> {
        let (view, mut answers) = (View::new(self), Vec::new());
        while let Some(query_view) = self.query_views.get(position.query_view).filter(|_| enough > 0) {
            let groups = query_view.rows.as_ref().map_or(self.index.groups[&query_view.query].len(), Vec::len).max(1);
            let slides = self.catalog.queries[&query_view.query].over.is_some();
            let windows = if slides { usize::MAX } else { enough.div_ceil(groups) };
            let end = query_view.windows.len().min(position.window.saturating_add(windows));
            answers.push(view.answer(query_view, position.window..end));
            enough = enough.saturating_sub((end - position.window) * groups);
            *position = match end == query_view.windows.len() {
                true => Position { query_view: position.query_view + 1, window: 0 },
                false => Position { window: end, ..*position },
            };
        }
        answers
    }

    /// By group, in the order of an answer's rows.
    pub fn lifetimes(&self, query: QueryId) -> Vec<Lifetime> {
        let (mut sets, asked) = (HashMap::default(), &self.catalog.queries[&query]);
        let mut relabelling = HashMap::default();
        let mut presences = Presences::new(&self.catalog, &self.index, &self.timeline, query);
        let of_group = |(cell, group): (usize, &Group)| {
            let awaits_relabel = group.versions.retired != Version::MAX
                && self.index.sets[group.set].iter().any(|&id| {
                    self.depots[id as usize].cursor.fleet < group.versions.retired
                        && *relabelling.entry(id).or_insert_with(|| self.owes_relabel(id))
                });
            let (first, furthest, trails_to, lived_to) = *sets.entry(group.set).or_insert_with(|| {
                let depots = self.index.sets[group.set].iter();
                let first = self.timeline.first_covered_of(&self.index.sets[group.set]);
                let covered_to =
                    |&id: &DepotId| self.depots[id as usize].cursor.time.min(self.depots[id as usize].lived_to);
                let trails = |&&id: &&DepotId| {
                    self.catalog.depots[id as usize].stale_after.is_quiet() && !self.sources.is_stale(id)
                };
                let working = depots.clone().map(|&id| &self.depots[id as usize]).filter(|it| !it.released);
                let lived_to = working.map(|it| it.lived_to).fold(Time::MAX, Time::min);
                let (furthest, trails_to) =
                    (depots.clone().map(covered_to).max(), depots.filter(trails).map(covered_to).min());
                (first, furthest.unwrap_or(-1), trails_to.unwrap_or(Time::MAX), lived_to)
            });
            Lifetime {
                presence: presences.of(cell, group, first),
                furthest,
                trails_to,
                latest_end: self.latest_end.min(lived_to),
                awaits_relabel,
            }
        };
        self.index.groups[&query].iter().enumerate().step_by(asked.cells_per_group()).map(of_group).collect()
    }

    /// Whether a depot in the fleet last reported on a sensor that it now has under other labels.
    fn owes_relabel(&self, id: DepotId) -> bool {
        let (entry, fleet) = (&self.catalog.depots[id as usize], self.depots[id as usize].cursor.fleet);
        let outgoing: HashSet<_> =
            entry.sensors.iter().filter(|it| it.retired > Some(fleet)).map(|it| &it.name).collect();
        entry.retired_at.is_none() && entry.sensors.iter().any(|it| it.retired.is_none() && outgoing.contains(&it.name))
    }

    /// Whether a query leaves out sensors that are in `latest` at a depot's cursor.
    fn is_left_out(&self, id: DepotId, query: &Query) -> bool {
        self.depots[id as usize].cursor.covered().is_left_out_of(query.born, query.rule)
    }

    /// Whether it is a stale source of every row that it has a part in, as it is if all its sensors are silent.
    fn is_mute(&self, id: DepotId) -> bool {
        let silent = || self.sources.silent(id).len();
        self.sources.is_stale(id) || (silent() > 0 && silent() == self.catalog.depots[id as usize].sensors.len())
    }

    /// As if the depot were a set by itself.
    fn summary_of(&self, id: DepotId) -> CoverageSummary {
        let depot = &self.depots[id as usize];
        let any_broke = !depot.last_words.is_empty();
        if depot.released {
            return CoverageSummary { any_released: true, any_broke, ..CoverageSummary::NOBODY };
        }
        CoverageSummary {
            time: depot.cursor.time,
            lived_to: depot.lived_to,
            version: depot.cursor.looked_back(),
            fleet: depot.cursor.fleet,
            filled: depot.cursor.filling.filled,
            owed_to: depot.cursor.debt.last().map(|it| it.to),
            depots: 1,
            stale: self.is_mute(id).into(),
            any_released: false,
            any_broke,
        }
    }

    /// The depots that have a part in its rows, in order. `None` may stand for all.
    fn contributors(&self) -> Option<BTreeSet<DepotId>> {
        let mut depots = BTreeSet::new();
        for QueryView { query, rows, .. } in &self.query_views {
            let (groups, size) = (&self.index.groups[query], self.catalog.queries[query].cells_per_group());
            depots.extend(rows.as_ref()?.iter().flat_map(|row| self.index.sets[groups[row * size].set].iter()));
            if depots.len() > self.depots.len() / 2 {
                return None;
            }
        }
        Some(depots)
    }
}

impl<'a> View<'a> {
    fn new(snapshot: &'a ReadSnapshot) -> View<'a> {
        let few = snapshot.contributors();
        let all = 0..if few.is_some() { 0 } else { snapshot.depots.len() as DepotId };
        let depots = all.clone().map(|id| snapshot.summary_of(id)).collect();
        let mut view = View { snapshot, silent: HashMap::default(), depots, sets: RefCell::default() };
        let shown = BTreeSet::from_iter(snapshot.query_views.iter().map(|it| it.query));
        few.into_iter().flatten().chain(all).for_each(|id| view.note_silent(id, &shown));
        view
    }

    fn note_silent(&mut self, id: DepotId, shown: &BTreeSet<QueryId>) {
        let snapshot = self.snapshot;
        if self.depot(id).stale > 0 || snapshot.depots[id as usize].released || snapshot.sources.silent(id).is_empty() {
            return;
        }
        let time = snapshot.depots[id as usize].time_for_silence(snapshot.time, &snapshot.sources.leaders);
        let mut cells = snapshot.depots[id as usize].silent.cells(&snapshot.catalog, snapshot.index.outline(id));
        while let Some(&query) = cells.first().and_then(|first| shown.range(first.0.query..).next()) {
            let [start, end] = [query, query + 1].map(|query| cells.partition_point(|it| it.0.query < query));
            for (cell, _) in cells[start..end].iter().filter(|(_, from)| *from <= time) {
                let group = if snapshot.index.rankings.contains_key(&query) { 0 } else { cell.group };
                let depots = self.silent.entry(Cell { query, group }).or_default();
                depots.extend((depots.last() != Some(&id)).then_some(id));
            }
            cells = &cells[end..];
        }
    }

    fn depot(&self, id: DepotId) -> CoverageSummary {
        self.depots.get(id as usize).copied().unwrap_or_else(|| self.snapshot.summary_of(id))
    }

    fn summary(&self, group: &Group) -> CoverageSummary {
        let set = &self.snapshot.index.sets[group.set];
        let sum = || set.iter().map(|&id| self.depot(id)).fold(CoverageSummary::NOBODY, CoverageSummary::and);
        if set.len() <= 1 { sum() } else { *self.sets.borrow_mut().entry(group.set).or_insert_with(sum) }
    }

    /// Whether all of a group's sensors are retired, and their depots know it.
    fn has_retired(&self, group: &Group) -> bool {
        group.versions.retired != Version::MAX
            && self.summary(group).fleet >= group.versions.retired
            && (group.versions.ended < 0 || group.changed.iter().all(|&(id, own)| self.is_past_ends(id, own)))
    }

    /// Whether a depot has reported all that it logged for the sensors that restored roots have taken back.
    fn is_past_ends(&self, id: DepotId, own: SensorVersions) -> bool {
        own.ended < 0 || own.ended < self.depots[id as usize].time
    }

    /// The depots, in order, that can add nothing more to a row, since they know that their sensors in it are retired. Those
    /// that had the group's last sensors are left to [`View::has_retired`].
    fn departed(&self, group: &Group, window: Option<Time>) -> Vec<DepotId> {
        let has_left = |id: DepotId, retired: Version| {
            let depot = &self.snapshot.depots[id as usize];
            retired < group.versions.retired
                && retired <= depot.cursor.fleet
                && !depot.released
                && window.is_none_or(|start| start >= self.snapshot.timeline.time_of(retired))
        };
        let left = group.changed.iter().filter(|&&(id, own)| has_left(id, own.retired) && self.is_past_ends(id, own));
        left.map(|(id, _)| *id).collect()
    }

    /// The depots, in order, that got their first sensors in a row only after its window had ended, and are not yet covered past that.
    /// It may have settled without them. Whatever they log for it is late, and amends it.
    fn newcomers(&self, group: &Group, window_end: Time) -> Vec<DepotId> {
        let is_new = |&&(id, own): &&(DepotId, SensorVersions)| {
            own.added > group.versions.added
                && self.depot(id).time <= window_end
                && window_end <= self.snapshot.timeline.time_of(own.added)
        };
        group.changed.iter().filter(is_new).map(|it| it.0).collect()
    }

    /// `key` is that of the first of the row's cells. If they are `held`, they are as they were at that coverage.
    fn row(&self, query: &Query, group: &Group, key: Key<Cell>, readout: &Readout, held: Option<&Coverage>) -> Row {
        let snapshot = self.snapshot;
        let contributors = &snapshot.index.sets[group.set];
        let silent = self.silent.get(&key.id).map_or(&[][..], Vec::as_slice);
        let window_end = key
            .window
            .zip(query.rule.every)
            .map(|(start, every)| every.end_of(query.over.map_or(start, |_| snapshot.time)));
        let mut summary = self.summary(group);
        summary.stale += silent.len() as u32;
        let (mut coverage, mut lacks) = (BTreeMap::new(), Vec::new());

        let departed = if held.is_none() { self.departed(group, key.window) } else { Vec::new() };
        let holds_it_back = |id: &DepotId| {
            let own = self.depot(*id);
            own.time == summary.time || own.lived_to < Time::MAX || own.stale > 0 || silent.binary_search(id).is_ok()
        };
        let uncovered_end = window_end.filter(|&end| summary.time <= end && query.over.is_none());
        let newcomers = uncovered_end.map_or(Vec::new(), |end| self.newcomers(group, end));
        let is_held_back = departed.iter().any(holds_it_back) || !newcomers.is_empty();
        summary.depots = summary.depots.saturating_sub((departed.len() + newcomers.len()) as u32);

        let tumbling = key.window.zip(window_end).filter(|_| query.over.is_none()).map(|(start, end)| start..end);

        // The rare row that does not simply cover each contributor as far as `sources` says.
        if held.is_some()
            || summary.version < query.born
            || !query.is_filled(summary.filled, key.window)
            || tumbling.as_ref().is_some_and(|window| Some(out_of_sight(window)) <= summary.owed_to)
            || summary.any_released
            || is_held_back
            || snapshot.left_out.iter().any(|&id| snapshot.is_left_out(id, query))
        {
            (summary.time, summary.lived_to, summary.stale) = (Time::MAX, Time::MAX, 0);
            for &id in contributors.iter() {
                let (entry, depot) = (&snapshot.catalog.depots[id as usize], &snapshot.depots[id as usize]);
                let covered = match held {
                    Some(then) => then.get(id as usize).copied().unwrap_or(Cursor::START.covered()),
                    None => depot.cursor.covered(),
                };
                // A depot that has not heard of the query has not heard of a later sensor either, and so owes it nothing.
                let own = group.changed.binary_search_by_key(&id, |it| it.0).map(|at| group.changed[at].1);
                let revived_at =
                    snapshot.holds.covered_by_revivals(id, (query.born, own.ok().map(|it| it.added)), key.window);
                let own = own.ok().filter(|it| !snapshot.holds.is_revival(id, it.added));
                let is_in = covered.has_query(query.born, query.rule, query.held_for.is_some())
                    && query.is_filled(covered.filled, key.window);
                let owed = tumbling.clone().and_then(|window| covered.debt.of_window(query.born, window));
                // A row lacks nothing from a depot until that hears of its first sensor in the row, which may be after the outage.
                let owed_after = owed.map(|outage| match own.filter(|it| it.added > outage.version) {
                    Some(it) if covered.version < it.added => covered.time,
                    Some(it) => snapshot.holds.covered_before(id, it.added).unwrap_or(-1).max(outage.after),
                    None => outage.after,
                });
                let time = match own.filter(|it| it.added > query.born) {
                    _ if is_in => owed_after.unwrap_or(covered.time),
                    Some(it) if covered.version < it.added => covered.time,
                    // It has heard of both, and is looking back.
                    Some(it) => snapshot.holds.covered_before(id, it.added).unwrap_or(-1),
                    None => -1,
                };
                // Likewise a held row lacks nothing from a depot until that hears of its first sensor in the row.
                let time = match own.filter(|it| covered.version < it.added && (time >= 0 || it.added > query.born)) {
                    Some(it) if depot.cursor.version < it.added => depot.cursor.time,
                    Some(it) => snapshot.holds.covered_before(id, it.added).unwrap_or(time).max(time),
                    None => time,
                };
                let is_left_out = covered.is_left_out_of(query.born, query.rule) || snapshot.is_left_out(id, query);
                let time = if is_left_out { -1 } else { time.max(revived_at) };
                if time != depot.cursor.time {
                    coverage.insert(entry.name.clone(), (time >= 0).then_some(time));
                }
                if departed.binary_search(&id).is_ok() || newcomers.binary_search(&id).is_ok() {
                    continue;
                } else if !depot.released {
                    let stale = snapshot.is_mute(id)
                        || silent.binary_search(&id).is_ok()
                        || snapshot.time - time > entry.stale_after.as_millis();
                    (summary.time, summary.stale) = (summary.time.min(time), summary.stale + u32::from(stale));
                    summary.lived_to = summary.lived_to.min(depot.lived_to);
                } else if window_end.is_some_and(|end| time.min(depot.lived_to) < end)
                    && key.window < entry.retired_at.max(depot.uncounted.map(|it| it.0 + 1))
                {
                    lacks.push(entry.name.clone());
                }
            }
        }

        // Those that have no sensor left in the row may have had one.
        let is_shown =
            |id: &&DepotId| snapshot.sources.scope.as_ref().is_none_or(|it| it.depots.binary_search(id).is_ok());
        let left_out = snapshot.left_out.iter().filter(is_shown).filter(|&&id| snapshot.is_left_out(id, query));
        coverage.extend(left_out.map(|&id| (snapshot.catalog.depots[id as usize].name.clone(), None)));

        let crowded_out = snapshot.catalog.crowded_out_of(query, &group.labels);
        let crowded_out = crowded_out.iter().filter(is_shown).map(|&id| &snapshot.catalog.depots[id as usize]);
        let crowded_out = Vec::from_iter(crowded_out.filter(|it| key.window <= it.revived.values().max().copied()));
        lacks.retain(|name| crowded_out.iter().all(|it| it.name != *name));
        lacks.extend(crowded_out.iter().map(|it| it.name.clone()));

        let no_readings = window_end.is_some_and(|end| summary.time > end) && readout.is_blank;
        // A depot says that its sensors read only when the window ends. One that was cut short may have had that to say.
        let was_open = |(at, newest): (Time, Time)| Some(at) < window_end && key.window <= Some(newest);
        let is_cut_short = |id: &DepotId| {
            let cursor = &snapshot.depots[*id as usize].cursor;
            was_open((cursor.time, cursor.newest))
        };
        let CoverageSummary { any_broke, any_released, .. } = summary;
        let lost_before = |time: Time| {
            let mut reset = contributors.iter().take_while(|_| any_broke).filter(|&&id| self.depot(id).any_broke);
            let is_in_time = |&(at, _): &(Time, Time)| at < time || key.window < Some(time);
            reset.any(|&id| snapshot.depots[id as usize].last_words.iter().copied().filter(is_in_time).any(was_open))
        };
        // Neither a zero nor `no_readings` would be known to be true, so the row does not settle. If a retired depot is the
        // cause, `lacks` says so instead.
        let is_owed = departed.iter().any(is_cut_short);
        let is_in_doubt = no_readings && readout.has_number() && (lost_before(Time::MAX) || is_owed);
        let no_readings = no_readings && (lacks.is_empty() || !contributors.iter().any(is_cut_short));
        // A fast sensor may also have read into a window that began after its depot was retired, where nothing is lacking.
        let no_readings = no_readings
            && !(any_released
                && contributors.iter().any(|id| snapshot.depots[*id as usize].released && is_cut_short(id)));
        // Retired sensors cannot contribute once their depots know of it. A depot that was slow to hear may have logged
        // readings for a window that began after the retirement, and such a row keeps its coverage.
        if held.is_none()
            && self.has_retired(group)
            && key.window.is_none_or(|start| readout.is_empty && start >= snapshot.timeline.retired_at(group))
        {
            summary = CoverageSummary::NOBODY;
        }
        // A window that began after all its sensors were retired had nothing to lose, unless the disk was lost before that, or
        // a depot was slow to hear and read into it.
        let is_in_doubt =
            is_in_doubt && (summary.time != Time::MAX || is_owed || lost_before(snapshot.timeline.retired_at(group)));
        let is_past = |end| match summary.time {
            Time::MAX => snapshot.time > end,
            covered_to => covered_to.min(summary.lived_to) > end && end <= snapshot.latest_end,
        };
        // Restored roots may lack the return of a retired sensor. Its depot reports only once they have that.
        let may_return = |&id: &DepotId| {
            let depot = &snapshot.depots[id as usize];
            depot.cursor.is_restored && !depot.released && Some(depot.cursor.time) <= window_end
        };
        let is_awaited =
            || if summary.time == Time::MAX { &contributors[..] } else { &departed }.iter().any(may_return);
        let settled = query.over.is_none()
            && window_end.is_some_and(is_past)
            && readout.is_exact
            && !is_in_doubt
            && crowded_out.is_empty()
            && !is_awaited();
        let Numbers { low, value, high } = readout.estimate.into();
        Row {
            group: group.labels.clone(),
            window: key.window,
            value,
            window_end: window_end.filter(|_| query.rule.every.is_some_and(|every| !every.is_regular())),
            low,
            high,
            values: values(query, readout),
            settled,
            superseded: readout.is_superseded,
            no_readings: Some(no_readings && !is_in_doubt && settled && readout.has_number())
                .filter(|&is_so| !is_so || window_end > snapshot.first_release_to),
            certain: None,
            held: held.is_some(),
            covered_to: (0..Time::MAX).contains(&summary.time).then_some(summary.time),
            stale_sources: summary.stale,
            sources: (summary.stale > 0).then_some(summary.depots.max(summary.stale)),
            coverage,
            lacks,
        }
    }
}

fn values(query: &Query, readout: &Readout) -> BTreeMap<String, Numbers> {
    query.aliases().zip(&readout.values).map(|(alias, &estimate)| (alias.into(), estimate.into())).collect()
}
