//! Sources and rows as operators see them, made from a [`ReadSnapshot`] of the state.

mod answer;
mod part;
mod row;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use tiertrack_query::{Cell, DepotId, Filled, Key, Query, QueryId, Readout, Time, Version};

use self::part::{Part, Parts, RowAt};
use super::snapshot::{QueryView, ReadSnapshot};
use crate::state::derived::index::Group;
use crate::state::derived::presence::{Presence, Presences};
use tiertrack_protocol::answers::{Answer, Answers, Numbers};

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
    /// The least coverage among its quiet depots that are not stale. They are not missing from a later window, but only due to report on it.
    pub trails_to: Time,
    /// A window that ends after this is still open, however far its depots are covered.
    pub latest_end: Time,
    /// It has no sensors left in the fleet, but a depot whose sensors were relabelled has yet to report under the new labels.
    pub awaits_relabel: bool,
}

/// What the rows that share one set of contributors have in common.
#[derive(Clone, Copy)]
struct CoverageSummary {
    /// The least cursor time, date of a log that is ahead, and version that was looked back for. All are at their greatest if the set is empty.
    time: Time,
    lived_to: Time,
    version: Version,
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
    parts: Parts<'a>,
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
            let (first, trails_to, lived_to) = *sets.entry(group.set).or_insert_with(|| {
                let depots = self.index.sets[group.set].iter();
                let first = self.timeline.first_covered_of(&self.index.sets[group.set]);
                let covered_to =
                    |&id: &DepotId| self.depots[id as usize].cursor.time.min(self.depots[id as usize].lived_to);
                let trails = |&&id: &&DepotId| {
                    self.catalog.depots[id as usize].stale_after.is_quiet() && !self.sources.is_stale(id)
                };
                let working = depots.clone().map(|&id| &self.depots[id as usize]).filter(|it| !it.released);
                // Any tumbling window may be owed, and then has the log only up to an outage.
                let least = if asked.tumbles_every().is_some() { Time::MIN } else { Time::MAX };
                let lived_to = working.map(|it| it.lived_by(least)).fold(Time::MAX, Time::min);
                (first, depots.filter(trails).map(covered_to).fold(Time::MAX, Time::min), lived_to)
            });
            Lifetime {
                presence: presences.of(cell, group, first),
                trails_to,
                latest_end: self.latest_end.min(lived_to),
                awaits_relabel,
            }
        };
        self.index.groups[&query].iter().enumerate().step_by(asked.cells_per_group()).map(of_group).collect()
    }

    /// Tells whether any depot is done with a window of a tumbling query, given the group's place among its rows and the window's start.
    pub fn is_finished_somewhere(&self, id: QueryId) -> impl Fn(usize, Time) -> bool {
        let (parts, query) = (Parts::new(self), &self.catalog.queries[&id]);
        move |group, start| {
            let cell = group * query.cells_per_group();
            let (group, key) = (
                &self.index.groups[&id][cell],
                Key { id: Cell { query: id, group: cell as u32 }, window: Some(start) },
            );
            let window_end = query.tumbles_every().map(|every| every.end_of(start));
            let row = &RowAt { query, group, key, window_end, held: self.holds.get(key).map(|it| &**it.1) };
            self.index.sets[group.set].iter().any(|&id| parts.of(id, row, parts.coverage(id, row)) == Part::Done)
        }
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
        let mut view = View {
            snapshot,
            parts: Parts::new(snapshot),
            silent: HashMap::default(),
            depots,
            sets: RefCell::default(),
        };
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
}

fn values(query: &Query, readout: &Readout) -> BTreeMap<String, Numbers> {
    query.aliases().zip(&readout.values).map(|(alias, &estimate)| (alias.into(), estimate.into())).collect()
}
