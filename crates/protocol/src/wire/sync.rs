//! Syncs, coded against the one before.
//!
//! A sync is the root's whole copy of a cohort, 10 to 30 KB, and every move causes one. The hub's
//! acknowledgements of them count as ingress. But most intervals are where they were, and the rest are near, so they are
//! coded as a report would be. Intervals with nothing before them are only deflated: a new leader has every hub's to
//! send, and nothing is reported until it has.

use std::collections::BTreeMap;
use std::mem::take;

use tiertrack_query::{Allowance, Cell, DepotId, Key};

use super::coder::{Coder, Field};
use super::down::amounts;
use super::mixer::context;
use super::slot::Purpose;
use super::table::{Id, Sort, Table};
use super::trend::Cursors;
use super::up::silences;
use crate::intervals::{Motion, MovingInterval};
use crate::message::{Membership, Place, ReportedState, Sync};
use crate::{Changes, Cursor, Digest, Intervals};

/// Depots that are remembered from one sync to the next for having been looked up.
const MOST_DEPOTS: usize = 4096;

#[derive(Default)]
pub(super) struct LastSync {
    intervals: Intervals<Cell>,
    grants: BTreeMap<Cell, Allowance>,
    depots: BTreeMap<DepotId, (ReportedState, Digest)>,
}

impl LastSync {
    /// A depot that has been looked up is likely to be in the next sync, just as it was.
    pub fn expect(&mut self, place: &Place) {
        if place.cursor != Cursor::START && self.depots.len() < MOST_DEPOTS {
            let per_depot = place.per_depot.clone().into_iter().collect();
            self.depots
                .insert(place.depot, (ReportedState { per_depot, ..ReportedState::at(place.cursor) }, place.digest));
        }
    }

    pub fn regrant(&mut self, grants: &[(Cell, Allowance)]) {
        for (cell, grant) in grants {
            self.grants.entry(*cell).and_modify(|old| *old = *grant);
        }
    }

    /// The config that a depot was last said to have.
    pub fn digest(&self, depot: DepotId) -> Digest {
        self.depots.get(&depot).map_or(0, |depot| depot.1)
    }

    pub fn code(&mut self, coder: &mut Coder, sync: &mut Sync) {
        let (mut intervals, mut grants, members) =
            (take(&mut sync.intervals), take(&mut sync.grants), take(&mut sync.members));
        coder.plain(sync);
        sync.members = self.members(coder, members);
        if self.intervals.is_empty() {
            coder.plain(&mut intervals);
        } else {
            moved(coder, Table::new(Sort::Main, 0), &self.intervals, &mut intervals);
        }
        self.grants(coder, &mut grants);
        let depots = sync.members.iter().map(|(&depot, member)| (depot, (member.reported.clone(), member.config)));
        match sync.gone.as_ref().filter(|_| self.depots.len() < MOST_DEPOTS) {
            Some(gone) => gone.iter().for_each(|depot| _ = self.depots.remove(depot)),
            None => self.depots.clear(),
        }
        self.depots.extend(depots);
        (self.intervals, self.grants) = (intervals.clone(), grants.clone());
        (sync.intervals, sync.grants) = (intervals, grants);
    }

    fn members(&mut self, coder: &mut Coder, members: BTreeMap<DepotId, Membership>) -> BTreeMap<DepotId, Membership> {
        let mut members: Vec<_> = members.into_iter().map(Some).collect();
        let (mut previous, mut peer, mut strangers) = (0, Cursors::default(), Vec::new());
        let on = |part: u8| [context!(Field::Depot, part)];
        coder.list(on(0)[0], &mut members, |coder, member| {
            let (depot, member) = member.get_or_insert_with(|| (0, blank()));
            let Membership { reported, config, evicted } = member;
            let next = self.depots.range(previous..).next().map_or(previous, |(&next, _)| next);
            coder.int(Field::Depot, &on(1), next.into(), depot);
            *evicted = coder.is(Field::Flag, &on(3), *evicted);
            let known = self.depots.remove(depot);
            let mut cursors =
                known.as_ref().map_or(Cursors::like(&peer), |(old, _)| Cursors::beside(old.cursor, &peer));
            cursors.code(coder, *depot, &peer, &mut reported.cursor);
            (previous, peer) = (*depot, cursors);

            let (old, digest) = known.unwrap_or((ReportedState::at(Cursor::START), 0));
            coder.digest(context!(on(5)[0], digest == 0), digest, config);
            let mut changes = if coder.is_reading() { Vec::new() } else { old.silent.changes_to(&reported.silent) };
            silences(coder, reported.cursor.time, &mut changes);
            coder.afford(old.silent.0.len());
            reported.silent = old.silent;
            reported.silent.apply(&changes);
            if old.per_depot.is_empty() {
                strangers.push((*depot, take(&mut reported.per_depot)));
            } else {
                moved(coder, Table::new(Sort::Direct, *depot), &old.per_depot, &mut reported.per_depot);
            }
        });
        let mut members: BTreeMap<_, _> = members.into_iter().flatten().collect();
        coder.usually(on(6)[0], &Vec::new(), &mut strangers);
        for (depot, per_depot) in strangers {
            members.entry(depot).and_modify(|member| member.reported.per_depot = per_depot);
        }
        members
    }

    fn grants(&mut self, coder: &mut Coder, grants: &mut BTreeMap<Cell, Allowance>) {
        let mut old = take(&mut self.grants);
        if coder.is_reading() {
            grants.clone_from(&old);
        }
        let gone = old.keys().filter(|cell| !grants.contains_key(cell)).map(|&cell| (cell, 0));
        let changed = grants.iter().filter(|(cell, grant)| old.get(cell) != Some(grant));
        let [mut gone, mut changed] = [gone.collect(), changed.map(|(&cell, &grant)| (cell, grant)).collect()];
        amounts(coder, &mut gone);
        amounts(coder, &mut changed);
        coder.afford(old.len());
        gone.iter().for_each(|(cell, _)| _ = old.remove(cell));
        old.extend(changed);
        *grants = old;
    }
}

fn blank() -> Membership {
    let reported = ReportedState::at(Cursor::START);
    Membership { reported, config: 0, evicted: false }
}

/// Codes the intervals that have a new origin, and then how each is moving. A reader starts from `old`, so
/// that it has no changes but those that it reads.
fn moved<I: Id>(coder: &mut Coder, mut table: Table<I>, old: &Intervals<I>, new: &mut Intervals<I>) {
    // What is carried over is paid for too, or short frames could stand for any amount of memory.
    if !coder.afford(old.len()) {
        return;
    }
    if coder.is_reading() {
        new.clone_from(old);
    }
    if coder.is(Field::Flag, &[context!(Field::Moved)], new == old) {
        return;
    }
    let (mut rows, given) = (old.rows(), new.rows());
    let origin = |rows: &BTreeMap<Key<I>, MovingInterval>, key| rows.get(&key).map(|interval| interval.origin);
    let keys = rows.keys().chain(given.keys().filter(|key| !rows.contains_key(key)));
    let mut changes: Changes<I> = keys.map(|&key| (key, origin(&given, key))).collect();
    changes.retain(|&(key, span)| span != origin(&rows, key));
    changes.sort_unstable_by_key(|change| change.0);
    table.recall(old);
    table.code(coder, Purpose::Change, &mut changes);
    for &(key, span) in &changes {
        match span {
            Some(origin) => rows.entry(key).or_insert(MovingInterval::still(origin)).origin = origin,
            None => _ = rows.remove(&key),
        }
    }
    let mut beats = 0;
    for (key, interval) in &mut rows {
        let is_restarted = changes.binary_search_by_key(key, |change| change.0).is_ok();
        let mut new = given.get(key).map(|interval| interval.motion()).unwrap_or_default();
        motion(coder, (key.window.is_some(), is_restarted), &mut beats, interval.motion(), &mut new);
        *interval = MovingInterval::new(interval.origin, new);
    }
    *new = rows.into();
}

/// Intervals that are predicted have all aged by the same number of `beats`, unless they have a new origin.
fn motion(
    coder: &mut Coder,
    (is_windowed, is_restarted): (bool, bool),
    beats: &mut u32,
    last: Motion,
    new: &mut Motion,
) {
    let state = context!(is_windowed, is_restarted, last.age > 0, last.value != 0, last.count != 0);
    let age = if is_restarted || last.age == 0 { 0 } else { last.age.wrapping_add(*beats) };
    let guess = Motion { age, ..last };
    if coder.is(Field::Moved, &[state], *new == guess) {
        *new = guess;
    } else {
        coder.int(Field::Age, &[state, context!(state, *beats)], guess.age.into(), &mut new.age);
        coder.int(Field::Amount, &[state], guess.value.into(), &mut new.value);
        coder.int(Field::Count, &[state], guess.count.into(), &mut new.count);
    }
    if !is_restarted && new.age != last.age {
        *beats = new.age.wrapping_sub(last.age);
    }
}
