//! Judges the catalog's history: that it gives the catalog, that a version names one change, and that hubs have it before depots do.
//!
//! It also judges that no epoch begins in silence: coverage goes back only while the roots await an operator, and a hub loses no entry
//! unless an operator has given it up.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::history::{Entry, Head, History, head_of};
use tiertrack_protocol::{Cursor, LogId};
use tiertrack_query::{Catalog, DepotId, Time, Version};
use tiertrack_root::State;

use super::clock::EPOCH;
use super::net::Host;
use super::roster::Node;
use super::world::World;

/// The coverage that was last answered, when, and of which log.
type Answered = (Time, Time, LogId);

#[derive(Default)]
pub struct Histories {
    /// What each hub has beside its keys.
    pub at_hubs: BTreeMap<usize, History>,
    /// The roots' history, when it was last judged.
    judged: Head,
    /// For each version that any hub has kept, a history that ends with it, and the entry that made it.
    kept: BTreeMap<Version, (Head, Vec<u8>)>,
    /// The retired depots that were reporting again, at the last command.
    in_arrears: BTreeSet<DepotId>,
    /// By founding and depot.
    answered: BTreeMap<(Option<Time>, u64, String), Answered>,
    /// Every copy of some change may be gone, or has been given up on.
    pub may_be_lost: bool,
    /// Otherwise each epoch is accepted at once.
    pub has_no_operator: bool,
}

impl Histories {
    /// Call after each of a hub's steps, before its effects.
    pub fn save(&mut self, hub: usize, history: &History) -> Result<()> {
        let saved = self.at_hubs.entry(hub).or_default();
        if saved.blocks().last() == history.blocks().last() {
            return Ok(());
        }
        let before = head_of(std::mem::replace(saved, history.clone()).whole());
        ensure!(self.may_be_lost || history.has(before), "a hub's history has been replaced: h{hub}");
        for (version, (head, change)) in versions(history).into_iter().filter(|it| it.0 > 0) {
            let known = self.kept.insert(version, (head, change.clone())).filter(|_| !self.may_be_lost);
            ensure!(
                known.is_none_or(|known| known.0.first == head.first && known.1 == change),
                "a version names two changes: {version}"
            );
        }
        Ok(())
    }

    /// For the one restore that no node in reach can tell from a whole one.
    #[cfg(test)]
    pub fn forget_answers(&mut self) {
        self.answered.clear();
    }

    /// The last version that any hub has kept.
    pub fn last_kept(&self) -> Version {
        self.kept.keys().next_back().copied().unwrap_or(0)
    }

    /// A disk that was lost while its log was ahead has left a cursor that no other reaches for a while. That is a known issue, so the
    /// coverage that an earlier process gave counts only up to when it was answered.
    fn judge_coverage(&mut self, state: &State, now: Time) -> Result<()> {
        if state.awaits_an_operator() {
            self.answered.clear();
        }
        for (id, depot) in (0..).zip(&state.catalog().depots).filter(|_| !state.withholds_answers()) {
            let Cursor { time, log, .. } = state.cursor(id);
            let before =
                self.answered.insert((state.founded_at(), self.judged.first, depot.name.clone()), (time, now, log));
            let before = before.map(|(to, at, was)| if was == log { to } else { to.min(at) });
            let is_kept = before <= Some(time) || depot.retired_at.is_some();
            ensure!(is_kept, "a restore has moved coverage back: {} from {before:?} to {time}", depot.name);
        }
        Ok(())
    }

    fn judge(&mut self, state: &State) -> Result<()> {
        let head = head_of(state.history().whole());
        if std::mem::replace(&mut self.judged, head) == head {
            return Ok(());
        }
        let mut replayed = Catalog::default();
        for entry in state.history().entries() {
            let entry = entry.context("the history cannot be read: at the roots")?;
            entry.apply_to(&mut replayed).context("a change cannot be made again")?;
        }
        ensure!(
            lasting(&replayed) == lasting(state.catalog()),
            "the history gives another catalog: {}",
            replayed.version
        );
        Ok(())
    }
}

/// A catalog's bytes, without the ended rules, which each set of roots keeps only until its depots have reported under them.
pub fn lasting(catalog: &Catalog) -> Vec<u8> {
    let mut catalog = catalog.clone();
    catalog.retire_rules(|_, _| false, |_| true);
    postcard::to_stdvec(&catalog).expect("a catalog can be serialised")
}

/// All of an entry but the version, which depends on its place.
fn deed(entry: Entry) -> Vec<u8> {
    postcard::to_stdvec(&Entry { version: 0, ..entry }).expect("an entry can be serialised")
}

/// Each version in a history, with the start of that history that made it, and its last entry.
fn versions(history: &History) -> BTreeMap<Version, (Head, Vec<u8>)> {
    let ends =
        (1..).zip(history.blocks()).filter(|it| it.1.is_last).map(|(count, _)| head_of(&history.blocks()[..count]));
    let mut all = BTreeMap::new();
    for (entry, head) in history.entries().zip(ends) {
        entry.into_iter().for_each(|entry| _ = all.entry(entry.version).or_insert_with(|| (head, deed(entry))));
    }
    all
}

impl World {
    /// "A hub that has more raises `catalog`," whether or not it is in the roots' fleet. For a network at rest.
    pub fn check_hubs_with_more_are_named(&self) -> Result<()> {
        let state = &self.control.state;
        for (&hub, history) in &self.histories.at_hubs {
            let name = Node::Hub(hub).to_string();
            let has_more = self.net.host(Node::Hub(hub)) == Host::Up && !state.history().has(history.head());
            let is_given_up = |what: &str| what.starts_with("gave up on any changes") && what.contains(&name);
            let is_named =
                || state.awaited_hubs().any(|it| it == (&name, true)) || state.audit().any(|it| is_given_up(&it.what));
            ensure!(!has_more || is_named(), "a hub that has more of the history is not named: {name}");
        }
        Ok(())
    }

    /// Call after each command.
    pub fn check_histories(&mut self) -> Result<()> {
        let kept = self.histories.last_kept();
        let layouts = self.sites.iter().filter_map(|site| Some(&site.process.as_ref()?.config()?.layout));
        let heard = layouts.map(|layout| layout.version.max(layout.fleet)).max().unwrap_or(0);
        ensure!(heard <= kept, "a depot has a version that no hub has kept: {heard}");
        // A retired depot that turns up to report again disturbs the rows as one that is brought back does.
        let state = &self.control.state;
        let in_arrears =
            BTreeSet::from_iter((0..state.catalog().depots.len() as DepotId).filter(|&it| state.is_in_arrears(it)));
        if !in_arrears.is_subset(&self.histories.in_arrears) {
            self.progress.disturb(self.now);
        }
        self.histories.in_arrears = in_arrears;
        self.histories.judge(&self.control.state)?;
        self.histories.judge_coverage(&self.control.state, EPOCH + self.now)?;
        if !self.histories.has_no_operator {
            self.control.accept_any_epoch(self.now);
        }
        Ok(())
    }
}
