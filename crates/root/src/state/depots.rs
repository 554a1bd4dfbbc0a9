//! Every depot's record, and the lists that spare a command from looking at them all.
//!
//! Whoever borrows a record to change it has touched it, and touched depots are filed again before any list is read. So no change
//! can leave a list out of date, and a new list needs only a line in [`Filing::of`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, IndexMut};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tiertrack_protocol::message::CohortId;
use tiertrack_protocol::time::Mono;
use tiertrack_protocol::{Cursor, Tuning};
use tiertrack_query::{Catalog, DepotId, HubId};

use super::State;
use super::cohort::Depot;
use super::holders::{Holders, recount};
use super::paged::Paged;
use super::rows::Coverage;

/// The depots that are in some rare condition.
#[derive(Clone, Copy)]
pub(super) enum List {
    /// It is retired or must break, and has yet to be let go.
    Leaving,
    /// It has been placed at some hub since its last adoption.
    Placed,
    /// A second process has asked for its place.
    Contested,
    /// Part of a backlog of its own is set aside.
    Staged,
    /// It is overdue at its hub, or has yet to get one.
    Late,
}

/// Only the records are saved.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Depots {
    records: Paged<Depot>,
    #[serde(skip)]
    files: Files,
}

#[derive(Debug, Default)]
struct Files {
    /// By depot id, as each was last filed.
    filings: Vec<Filing>,
    coverage: Coverage,
    touched: Vec<DepotId>,
    lists: [BTreeSet<DepotId>; 5],
    /// By home, how many are in no cohort.
    unplaced: BTreeMap<HubId, u32>,
    /// Every member, by when it could first be overdue, and how many of each cohort's are quiet.
    members: BTreeSet<(CohortId, Mono, DepotId)>,
    quiet: BTreeMap<CohortId, u32>,
    holders: Holders,
    /// The depots that were touched, oldest first, each with the state's version then. It has all that followed `known_from`.
    changes: VecDeque<(u64, DepotId)>,
    known_from: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Filing {
    is_touched: bool,
    /// By [`List`].
    is_in: [bool; 5],
    unplaced_at: Option<HubId>,
    member: Option<(CohortId, Mono)>,
    quiet_in: Option<CohortId>,
}

impl Filing {
    fn of(id: DepotId, depot: &Depot, catalog: &Catalog, tuning: Tuning) -> Filing {
        let entry = &catalog.depots[id as usize];
        let is_leaving = match entry.retired_at {
            Some(_) => !depot.retirement.is_let_go(),
            None => depot.breaks_at == Some(depot.reported.cursor.time),
        };
        let is_placed = depot.ownership.placed_at().next().is_some();
        let is_late = !depot.retirement.is_let_go() && (depot.liveness.is_overdue() || depot.cohort.is_none());
        let is_quiet = entry.stale_after.is_quiet();
        // Any other is judged at every beat, which spares filing it again at each.
        let is_resting = is_quiet && !depot.liveness.is_overdue();
        let due_at =
            if is_resting { depot.liveness.heard_at() + tuning.rest(entry.stale_after) } else { Mono::LONG_AGO };
        Filing {
            member: depot.cohort.map(|cohort| (cohort, due_at)),
            quiet_in: depot.cohort.filter(|_| is_quiet),
            is_touched: false,
            is_in: [is_leaving, is_placed, depot.ownership.is_contested(), depot.staged.is_some(), is_late],
            unplaced_at: (depot.cohort.is_none() && !depot.retirement.is_let_go()).then_some(entry.home),
        }
    }
}

impl Depots {
    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn get(&self, at: usize) -> Option<&Depot> {
        self.records.get(at)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Depot> + Clone {
        self.records.iter()
    }

    /// A copy of the records alone. It takes a pointer for each page.
    pub fn saved(&self) -> Depots {
        Depots { records: self.records.clone(), files: Files::default() }
    }

    pub(super) fn get_mut(&mut self, at: usize) -> Option<&mut Depot> {
        (at < self.len()).then(|| &mut self[at])
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Depot> {
        self.touch_all();
        self.records.iter_mut()
    }

    pub(super) fn grow_to(&mut self, count: usize) {
        self.records.extend((self.len()..count).map(|_| Depot::default()));
        let (files, known) = (&mut self.files, self.records.len());
        let new = files.filings.len()..known;
        files.coverage.extend(new.clone().map(|_| Cursor::START.covered()));
        files.filings.resize(known, Filing { is_touched: true, ..Filing::default() });
        files.touched.extend(new.map(|at| at as DepotId));
    }

    /// Call when the fleet has changed, or the records have been read from a snapshot.
    pub(super) fn touch_all(&mut self) {
        self.grow_to(self.len());
        (0..self.len()).for_each(|at| self.touch(at));
    }

    fn touch(&mut self, at: usize) {
        if !std::mem::replace(&mut self.files.filings[at].is_touched, true) {
            self.files.touched.push(at as DepotId);
        }
    }

    /// In order. It may name others too, that have been touched since they were last filed.
    pub(super) fn list(&self, list: List) -> Vec<DepotId> {
        self.files.lists[list as usize].iter().chain(&self.files.touched).copied().sorted_unstable().dedup().collect()
    }

    /// As they were last filed.
    pub(super) fn count(&self, list: List) -> usize {
        self.files.lists[list as usize].len()
    }

    fn file(&mut self, catalog: &Catalog, tuning: Tuning, version: u64) {
        let files = &mut self.files;
        for id in std::mem::take(&mut files.touched) {
            let depot = &self.records[id as usize];
            let new = Filing::of(id, depot, catalog, tuning);
            let old = std::mem::replace(&mut files.filings[id as usize], new);
            if old != new {
                files.refile(id, old, new);
            }
            files.holders.seat(id, seat_of(depot));
            files.coverage[id as usize] = depot.reported.cursor.covered();
            files.changes.push_back((version, id));
        }
        // A reader that is further behind than this may as well read them all.
        while files.changes.len() > 2 * self.records.len() {
            files.known_from = files.changes.pop_front().map_or(version, |oldest| oldest.0);
        }
    }
}

impl Files {
    fn refile(&mut self, id: DepotId, old: Filing, new: Filing) {
        for (list, is_in) in self.lists.iter_mut().zip(new.is_in) {
            _ = if is_in { list.insert(id) } else { list.remove(&id) };
        }
        old.member.into_iter().for_each(|(cohort, at)| _ = self.members.remove(&(cohort, at, id)));
        self.members.extend(new.member.map(|(cohort, at)| (cohort, at, id)));
        recount(&mut self.unplaced, old.unplaced_at, new.unplaced_at);
        recount(&mut self.quiet, old.quiet_in, new.quiet_in);
    }
}

fn seat_of(depot: &Depot) -> Option<Option<CohortId>> {
    (!depot.retirement.is_let_go()).then_some(depot.cohort)
}

impl Index<usize> for Depots {
    type Output = Depot;

    fn index(&self, at: usize) -> &Depot {
        &self.records[at]
    }
}

impl IndexMut<usize> for Depots {
    fn index_mut(&mut self, at: usize) -> &mut Depot {
        self.touch(at);
        &mut self.records[at]
    }
}

impl State {
    /// The depots whose records may have changed since the state had this version, perhaps with repeats. `None` if that is too long ago.
    pub fn depots_changed_since(&self, version: u64) -> Option<impl Iterator<Item = DepotId>> {
        let Files { changes, touched, known_from, .. } = &self.depots.files;
        let later = changes.range(changes.partition_point(|it| it.0 <= version)..).map(|it| it.1);
        (*known_from..=self.version).contains(&version).then(|| later.chain(touched.iter().copied()))
    }

    pub(super) fn file_depots(&mut self) {
        self.depots.file(&self.catalog, self.tuning, self.version);
    }

    fn files(&mut self) -> &mut Files {
        self.file_depots();
        &mut self.depots.files
    }

    pub(super) fn coverage(&mut self) -> Coverage {
        self.files().coverage.clone()
    }

    /// How many of the depots with this home are in no cohort.
    pub(super) fn unplaced(&self, home: HubId) -> u32 {
        self.filed().unplaced.get(&home).copied().unwrap_or(0)
    }

    pub(super) fn quiet_members(&self, cohort: CohortId) -> u32 {
        self.filed().quiet.get(&cohort).copied().unwrap_or(0)
    }

    fn filed(&self) -> &Files {
        assert!(self.depots.files.touched.is_empty(), "depots are filed before they are counted");
        &self.depots.files
    }

    /// In order, a hub's members that may be overdue, or that it has just `reported`. Quiet ones that are resting are left out.
    pub(super) fn members_to_judge(&mut self, hub: HubId, reported: &[DepotId]) -> Vec<DepotId> {
        let (Some(cohort), now) = (self.hubs[hub as usize].cohort(), self.now) else { return Vec::new() };
        let files = self.files();
        let due = files.members.range((cohort, Mono::LONG_AGO, 0)..=(cohort, now, DepotId::MAX)).map(|it| it.2);
        let woken = reported
            .iter()
            .copied()
            .filter(|&id| files.filings.get(id as usize).is_some_and(|it| it.quiet_in == Some(cohort)));
        due.chain(woken).sorted_unstable().dedup().collect()
    }

    /// The cohorts of one of the index's sets of depots.
    pub(super) fn holders(&mut self, set: usize) -> super::holders::Counts {
        self.file_depots();
        self.depots.files.holders.of(set, &self.index.sets[set])
    }

    pub(super) fn count_holders(&self, depots: &[DepotId]) -> super::holders::Counts {
        self.depots.files.holders.count(depots)
    }

    pub(super) fn assert_depots_are_filed(&self) {
        let files = &self.depots.files;
        for (id, depot) in (0..).zip(self.depots.iter()).filter(|&(id, _)| !files.filings[id as usize].is_touched) {
            assert_eq!(
                files.filings[id as usize],
                Filing::of(id, depot, &self.catalog, self.tuning),
                "depot {id} is filed as it is"
            );
        }
        files.holders.assert_counts();
    }
}
