//! What can be seen of each depot, kept from one read to the next.
//!
//! Reports wait while the state is read, so a read copies only the depots that have changed since the last. Snapshots share the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, Range};
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use tiertrack_protocol::time::Duration;
use tiertrack_protocol::timing::COVERAGE_SKEW;
use tiertrack_protocol::{Cursor, LostRange, Shared, Silence, Silent};
use tiertrack_query::{Catalog, Cell, DepotId, HubId, Outline, SensorNo, Time, Version};

use crate::state::hearings::Hearings;
use crate::state::liveness::Liveness;
use crate::{LeaderClock, State};

/// A change copies its page's pointers, and a snapshot those of the pages.
const PAGE: usize = 16;

pub(super) struct DepotView {
    pub cursor: Cursor,
    /// If its log is ahead, it has reported nothing of what happened after this. Otherwise `Time::MAX`.
    pub lived_to: Time,
    owed_lived_to: Vec<(Time, Time)>,
    pub silent: Arc<SilentSensors>,
    /// Every frame asks this of every depot, and so need not follow pointers to the silent sensors or the catalog.
    pub may_have_silent: bool,
    pub home: HubId,
    pub is_quiet: bool,
    fresh_for: Duration,
    liveness: Liveness,
    pub via: Option<HubId>,
    pub resumed_at: Option<Time>,
    /// Of a depot that has been released, and only if it is past the cursor.
    pub uncounted: Option<(Time, Time)>,
    pub was_brought_back: bool,
    pub last_words: Vec<(Time, Time)>,
    pub lost: Vec<LostRange>,
    /// It is listed as retired, and no row waits for it.
    pub released: bool,
    /// The version that last brought it back after it had been released, or 0.
    pub back_in: Version,
    pub hearings: Hearings,
}

/// A depot's silent sensors. What follows from them is worked out once, when it is first needed.
pub(super) struct SilentSensors {
    depot: DepotId,
    reported: Silent,
    restarted_at: Option<Time>,
    fleet: Version,
    all: OnceLock<Box<[SilentSensor]>>,
    cells: OnceLock<Box<[(Cell, Time)]>>,
}

pub(super) struct SilentSensor {
    pub no: SensorNo,
    /// The log time of its last covered reading.
    pub since: Option<Time>,
    pub is_behind: bool,
    shown_from: Time,
}

type Pages = Shared<Vec<Shared<Vec<Arc<DepotView>>>>>;

/// By depot id.
#[derive(Clone)]
pub(super) enum DepotViews {
    All(Pages),
    /// In order. These keep no other depot's alive.
    Few(Arc<[(DepotId, Arc<DepotView>)]>),
}

#[derive(Default)]
pub(super) struct DepotTable {
    pages: Pages,
    /// The depots in the fleet, by the epoch of the leader that they last confirmed in to.
    pub by_leader: BTreeMap<u64, BTreeSet<DepotId>>,
    /// Those in the fleet whose cursors are [`tiertrack_protocol::LeftOut`].
    pub left_out: Shared<BTreeSet<DepotId>>,
    /// Of the state that it shows, and of that state's catalog.
    versions: Option<(u64, Version)>,
}

impl DepotTable {
    pub fn views(&self) -> DepotViews {
        DepotViews::All(self.pages.clone())
    }

    pub fn follow(&mut self, state: &State) {
        let since = self.versions.filter(|it| it.1 == state.catalog.version).map(|it| it.0);
        match since.and_then(|version| state.depots_changed_since(version)) {
            Some(changed) => changed.for_each(|id| self.copy(state, id)),
            None => {
                *self = DepotTable::default();
                (0..state.depots.len() as DepotId).for_each(|id| self.copy(state, id));
            }
        }
        self.versions = Some((state.version, state.catalog.version));
    }

    /// The depot is one that it has, or the next.
    fn copy(&mut self, state: &State, id: DepotId) {
        let (pages, place) = (&mut *self.pages, id as usize);
        pages.resize_with(pages.len().max(place / PAGE + 1), Shared::default);
        let page = &mut *pages[place / PAGE];
        let old = page.get(place % PAGE);
        let new = DepotView::of(state, id, old.map(|old| &old.silent));
        let (was, is) = (old.and_then(|old| old.leader()), new.leader());
        if was != is {
            was.and_then(|epoch| self.by_leader.get_mut(&epoch)).map(|depots| depots.remove(&id));
            is.map(|epoch| self.by_leader.entry(epoch).or_default().insert(id));
            self.by_leader.retain(|_, depots| !depots.is_empty());
        }
        match (new.cursor.left_out.is_some() && !new.released, self.left_out.contains(&id)) {
            (true, false) => drop(self.left_out.insert(id)),
            (false, true) => drop(self.left_out.remove(&id)),
            _ => {}
        }
        match page.get_mut(place % PAGE) {
            Some(old) => *old = new.into(),
            None => page.push(new.into()),
        }
    }
}

impl DepotViews {
    pub fn len(&self) -> usize {
        match self {
            DepotViews::All(pages) => pages.last().map_or(0, |last| (pages.len() - 1) * PAGE + last.len()),
            DepotViews::Few(views) => views.len(),
        }
    }

    /// `depots` are in order.
    pub fn only(&self, depots: &[DepotId]) -> DepotViews {
        DepotViews::Few(depots.iter().filter_map(|&id| Some((id, self.shared(id as usize)?.clone()))).collect())
    }

    pub fn get(&self, place: usize) -> Option<&DepotView> {
        self.shared(place).map(Arc::as_ref)
    }

    #[inline]
    fn shared(&self, place: usize) -> Option<&Arc<DepotView>> {
        match self {
            DepotViews::All(pages) => pages.get(place / PAGE)?.get(place % PAGE),
            DepotViews::Few(views) => Some(&views[views.binary_search_by_key(&place, |it| it.0 as usize).ok()?].1),
        }
    }
}

impl Index<usize> for DepotViews {
    type Output = DepotView;

    fn index(&self, place: usize) -> &DepotView {
        self.get(place).expect("only the depots that were selected are read")
    }
}

impl DepotView {
    fn of(state: &State, id: DepotId, known: Option<&Arc<SilentSensors>>) -> DepotView {
        let depot = &state.depots[id as usize];
        let (cursor, silent) = (depot.reported.cursor, &depot.reported.silent);
        let restarted_at = depot.losses.restarted_at;
        let silent = known
            .filter(|it| (it.fleet, it.restarted_at) == (cursor.fleet, restarted_at) && it.reported == *silent)
            .cloned()
            .unwrap_or_else(|| {
                let (all, cells) = Default::default();
                Arc::new(SilentSensors {
                    depot: id,
                    reported: silent.clone(),
                    fleet: cursor.fleet,
                    restarted_at,
                    all,
                    cells,
                })
            });
        DepotView {
            cursor,
            lived_to: depot.dating.lived_to.unwrap_or(Time::MAX),
            owed_lived_to: depot.dating.owed_lived_to.clone(),
            may_have_silent: !silent.reported.0.is_empty() || cursor.fleet < state.catalog.fleet_version,
            silent,
            home: state.catalog.depots[id as usize].home,
            is_quiet: state.catalog.depots[id as usize].stale_after.is_quiet(),
            fresh_for: cursor.freshness.fresh_for() + state.leeway(id),
            liveness: depot.liveness.clone(),
            via: depot.via,
            resumed_at: depot.losses.resumed_at,
            uncounted: depot.uncounted.filter(|it| depot.retirement.is_let_go() && it.0 > cursor.time),
            was_brought_back: depot.losses.was_brought_back,
            last_words: depot.losses.last_words().to_vec(),
            lost: depot.losses.ranges().to_vec(),
            released: !depot.retirement.is_listed(),
            back_in: depot.retirement.back_in(),
            hearings: depot.hearings.clone(),
        }
    }

    /// [`DepotView::lived_to`] for a row that covers it only so far.
    pub fn lived_by(&self, covered: Time) -> Time {
        self.owed_lived_to.iter().find(|it| covered <= it.0).map_or(self.lived_to, |it| it.1)
    }

    /// No window that ends after this is whole in such a row.
    pub fn reached(&self, covered: Time) -> Time {
        covered.min(self.lived_by(covered))
    }

    /// Whether it has had a break while it may have had readings in this window, and had yet to end that.
    pub fn broke_in(&self, window: Range<Time>) -> bool {
        self.last_words.iter().any(|&(at, newest)| at < window.end && window.start <= newest)
    }

    fn leader(&self) -> Option<u64> {
        self.liveness.confirmed().filter(|_| !self.released).map(|it| it.epoch)
    }

    /// The time to judge its silent sensors by. If its log is ahead they would seem more recent than they are, so all are shown.
    pub fn time_for_silence(&self, time: Time, leaders: &[LeaderClock]) -> Time {
        let is_ahead = |age| self.cursor.time + age > time + 3 * COVERAGE_SKEW;
        if self.is_quiet && self.liveness.age(leaders).is_some_and(is_ahead) { Time::MAX } else { time }
    }

    /// Nothing is fresh without proof. `leaders` are upper bounds on recent leaders' monotonic clocks.
    pub fn is_stale(&self, time: Time, leaders: &[LeaderClock]) -> bool {
        let limit = self.fresh_for;
        let is_fresh = self.cursor.covered_to().is_some_and(|covered| Duration::between(covered, time) <= limit)
            && self.liveness.age(leaders).is_some_and(|age| age <= limit);
        self.released || !is_fresh
    }
}

impl SilentSensors {
    /// Those that are shown at this time.
    pub fn at(&self, catalog: &Catalog, time: Time) -> &[SilentSensor] {
        let all = self.all.get_or_init(|| self.list(catalog));
        &all[..all.partition_point(|it| it.shown_from <= time)]
    }

    /// One that the depot has not yet been heard to know of has no covered reading, unless it has only been relabelled, and is still
    /// being logged under its old labels.
    fn list(&self, catalog: &Catalog) -> Box<[SilentSensor]> {
        let (entry, fleet) = (&catalog.depots[self.depot as usize], self.fleet);
        let unheard_of = entry.sensors.iter().rev().take_while(|it| fleet < catalog.fleet_version && it.added > fleet);
        let (known, unknown) = entry.sensors.split_at(entry.sensors.len() - unheard_of.count());
        let outgoing = known.iter().take_while(|_| !unknown.is_empty()).filter(|it| it.retired > Some(fleet));
        let outgoing: HashSet<_> = outgoing.map(|sensor| &sensor.name).collect();
        let unknown = (known.len() as SensorNo..=SensorNo::MAX).zip(unknown);
        let unknown = unknown.filter(|(_, sensor)| sensor.retired.is_none() && !outgoing.contains(&sensor.name));
        let all =
            self.reported.0.iter().map(|(&no, &it)| (no, it)).chain(unknown.map(|(no, _)| (no, Silence::default())));
        let mut all = Box::from_iter(all.map(|(no, Silence { since, is_behind })| {
            // A quiet depot lists them as soon as any other, and they have its leeway from then. But the true age of a reading from before
            // a restart is not known.
            let patience = || entry.sensors[usize::from(no)].profile().grace() + entry.stale_after.leeway();
            let shown_from = since
                .filter(|_| entry.stale_after.is_quiet() && since > self.restarted_at && !is_behind)
                .map_or(Time::MIN, |it| it + patience() + 1);
            SilentSensor { no, since, is_behind, shown_from }
        }));
        all.sort_by_key(|it| it.shown_from);
        all
    }

    /// The cells that any of them can contribute to, in order, each with the time from which the first of those is shown.
    pub fn cells(&self, catalog: &Catalog, outline: &Outline) -> &[(Cell, Time)] {
        self.cells.get_or_init(|| {
            let silent = HashMap::from_iter(self.at(catalog, Time::MAX).iter().map(|it| (it.no, it.shown_from)));
            // Many measures share one list of sensors.
            let (mut lists, mut cells) = (HashMap::default(), Vec::new());
            for no in outline.measures() {
                let sensors = outline.sensors(no);
                let first = || sensors.iter().filter_map(|it| silent.get(it).copied()).min();
                if let Some(from) = *lists.entry(sensors.as_ptr()).or_insert_with(first) {
                    cells.extend(outline.feeds(no).map(|cell| (cell, from)));
                }
            }
            cells.sort_unstable();
            cells.into()
        })
    }
}
