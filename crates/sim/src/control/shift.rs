//! The people on the shift, who write notes on excursions all through a run. No note may be lost, doubled or moved.
//!
//! Each is slipped into the roots' log between two commits, with random numbers of its own, so every seed has notes under all its faults.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_protocol::history::Act;
use tiertrack_query::Time;
use tiertrack_root::{Acknowledgement, Change, Command, Excursion, ExcursionId, Outcome, State};

use crate::pick;
use crate::staff::is_staffs;

/// One commit in this many has a note before it.
const ODDS: u32 = 25;
/// People look at the top of the list.
const NEWEST: usize = 6;

pub struct Shift {
    rng: Rng,
    /// For a case that must know of every note.
    pub is_away: bool,
    /// What each excursion must list.
    notes: BTreeMap<ExcursionId, Vec<Acknowledgement>>,
    written: Vec<(ExcursionId, Acknowledgement)>,
    /// Those that the last backup to be restored did not list.
    undone: Vec<(ExcursionId, Acknowledgement)>,
}

impl Shift {
    pub fn new(seed: u64) -> Shift {
        Shift {
            rng: Rng::with_seed(seed ^ 0x5_41f7),
            is_away: false,
            notes: BTreeMap::new(),
            written: Vec::new(),
            undone: Vec::new(),
        }
    }

    /// Now and then writes a note through `commit`, and checks every list. There are few people and few words, so that
    /// many are requests which have been made before.
    pub fn work(&mut self, state: &mut State, commit: impl FnOnce(&mut State, Command) -> Outcome) -> Result<()> {
        if self.is_away || self.rng.u32(0..ODDS) > 0 {
            return Ok(());
        }
        let newest = Vec::from_iter(state.excursions().newest_first(None, false).take(NEWEST).map(|it| it.0));
        let ids = Vec::from_iter((0..self.rng.usize(1..4)).filter_map(|_| self.rng.choice(&newest).copied()));
        let Some(first) = ids.first().copied() else { return self.check(state) };
        let (by, note) = (pick(&mut self.rng, &["ann", "bob"]), pick(&mut self.rng, &["seen", "moved", "mended"]));
        // Roots' clocks differ, so a note's time says nothing of its place.
        let time: Time = first.start + self.rng.i64(0..100_000);
        let is_same = |it: &Acknowledgement| it.by == by && it.note == note;
        self.check(state)?;
        self.notes = listed(state);
        let mut new = Vec::new();
        for &id in &ids {
            let list = self.notes.entry(id).or_default();
            if !list.iter().any(is_same) {
                list.push(Acknowledgement { by: by.into(), at: time, note: note.into() });
                new.extend(list.last().map(|note| (id, note.clone())));
            }
        }
        let change = Change::Acknowledge { ids, note: note.into(), seen_at: None };
        let outcome = commit(state, Command::Admin { who: by.into(), time, change });
        // Release 0.4.0 entered no note.
        let are_entered = state.is_as_release_0_4() || new.iter().all(|(id, note)| is_entered(state, *id, note));
        ensure!(are_entered, "a note is not in the history: {new:?}");
        self.written.extend(new);
        let kept = self.notes[&first].iter().find(|it| is_same(it)).cloned().map(Outcome::Acknowledged);
        ensure!(Some(&outcome) == kept.as_ref(), "a note has the wrong reply: {outcome:?}");
        self.check(state)
    }

    pub fn check(&self, state: &State) -> Result<()> {
        let (listed, record) = (listed(state), state.excursions());
        let is_same = self.without_undone(&listed).eq(self.without_undone(&self.notes));
        ensure!(is_same, "the notes are not those that were written: {listed:?}, not {:?}", self.notes);
        for (id, note) in &self.undone {
            let times = listed.get(id).into_iter().flatten().filter(|it| it.repeats(note)).count();
            let is_due = || record.get(*id).is_some() && is_entered(state, *id, note);
            ensure!(
                times == 1 || times == 0 && !is_due(),
                "a note has not outlived a restore: {note:?} is listed {times} times"
            );
        }
        let pages = |it: &Excursion| !it.is_explained && !it.is_withdrawn() && !it.is_imported;
        let unexplained = || record.newest_first(None, false).filter(|it| pages(it.1));
        ensure!(unexplained().all(|(_, it)| it.is_waiting() || it.acknowledged().is_some()), "no note is asked for");
        let waiting = unexplained().filter(|(_, it)| it.is_waiting()).count();
        ensure!(record.unacknowledged() == waiting, "the count of excursions with no note is wrong: not {waiting}");
        Ok(())
    }

    /// Those come back one by one, as their excursions do.
    fn without_undone<'a>(
        &self,
        notes: &'a BTreeMap<ExcursionId, Vec<Acknowledgement>>,
    ) -> impl Iterator<Item = (ExcursionId, &'a Acknowledgement)> {
        let all = notes.iter().flat_map(|(&id, list)| list.iter().map(move |note| (id, note)));
        all.filter(|(id, note)| !self.undone.iter().any(|it| it.0.depot == id.depot && it.1 == **note))
    }

    pub fn restored(&mut self, state: &State) -> Result<()> {
        self.notes = listed(state);
        let invented = self.notes.values().flatten().find(|&note| !self.written.iter().any(|it| it.1 == *note));
        ensure!(invented.is_none(), "a restore has brought back a note that never stood: {invented:?}");
        let is_listed = |id, note| self.notes.get(id).is_some_and(|list: &Vec<_>| list.contains(note));
        self.undone = self.written.iter().filter(|(id, note)| !is_listed(id, note)).cloned().collect();
        Ok(())
    }
}

/// Whether the history has it. [Another judge](crate::histories) sees that it has all that any hub does.
fn is_entered(state: &State, id: ExcursionId, given: &Acknowledgement) -> bool {
    let mut entries = state.history().changes().rev().flatten().filter(|it| it.time == given.at && it.who == given.by);
    let id = (id.start, id.depot, id.sensor, id.rule);
    entries.any(|it| matches!(it.act, Act::Acknowledged { excursions, note, .. } if note == given.note && excursions.contains(&id)))
}

/// The notes that are made at depots have [a judge of their own](crate::staff).
fn listed(state: &State) -> BTreeMap<ExcursionId, Vec<Acknowledgement>> {
    let record = state.excursions();
    let own = |it: &Excursion| Vec::from_iter(it.notes().filter(|it| !is_staffs(it)).cloned());
    record.newest_first(None, false).map(|(id, it)| (id, own(it))).filter(|it| !it.1.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use crate::plan::Plan;
    use crate::trial::play;
    use crate::world::World;

    #[test]
    fn seeds_have_excursions_with_several_notes() {
        let has_several = |seed| {
            let mut world = World::new(Plan::random(seed).with_rules(), false).unwrap();
            play(&mut world).is_ok() && world.control.shift.notes.values().any(|notes| notes.len() > 2)
        };
        assert!((0..30).any(has_several));
    }
}
