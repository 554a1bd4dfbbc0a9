//! Follows the operator's changes. "A restore undoes no change that any hub holds", so restored roots make them again, with the same versions.

use anyhow::{Result, ensure};
use tiertrack_protocol::timing::{CLOCKS_AGREE, RULE_NOTICE};
use tiertrack_query::{DepotId, Time, Version};
use tiertrack_root::State;

use super::{Heard, Oracle};
use crate::excursions::Rule;
use crate::question::Question;
use crate::roster::Roster;
use crate::rows::{Addition, Watch};
use crate::truth::DepotTruth;

/// A change that an operator has made.
#[derive(Clone, Debug)]
pub enum Edit {
    Put(String, Question),
    Delete(String),
    Fleet(Roster),
    /// `None` deletes it.
    Rule(String, Option<Rule>),
}

/// What an edit came to.
#[derive(Clone)]
pub(super) struct Made {
    version: Version,
    time: Time,
    made_by: Time,
    heard: Heard,
    effect: Effect,
}

#[derive(Clone)]
enum Effect {
    /// `None` deletes it.
    Query(String, Option<Box<Watch>>),
    Fleet(Roster),
    Rule,
}

impl Oracle {
    /// `time` is the root's when it was asked, and `state` the root's once it was made.
    pub fn edited(&mut self, edit: Edit, time: Time, moved_at: Option<Time>, state: &State) -> Result<()> {
        let version = state.catalog().version;
        let latest_tick = state.recorded_time().map(|time| time + CLOCKS_AGREE);
        let made_by = self.truths.iter().map(|it| it.covered_to).chain(latest_tick).fold(time, Time::max);
        if matches!(edit, Edit::Put(..) | Edit::Rule(_, Some(_))) {
            (0..self.truths.len()).for_each(|depot| self.note_heard(depot, state));
        }
        let effect = match edit {
            Edit::Put(name, question) if self.watches.get(&name).is_some_and(|old| *old.question() == question) => {
                return Ok(());
            }
            Edit::Put(name, question) => {
                let since = state.catalog().query(&name).and_then(|it| it.1.since);
                // "It then covers every window from that one, which is its `since`. A sliding query's `from` is by default `over` ago."
                let from = question.forms.from.max(question.over.map(|over| (time - over).max(0)));
                let has_broken = (0..self.truths.len()).any(|depot| state.cursor(depot as DepotId).broke_at.is_some());
                let from = from.filter(|_| question.forms.from.is_some() || !has_broken);
                ensure!(
                    from.is_none_or(|from| since == Some(question.window(from).start)),
                    "`since` is wrong: {since:?}"
                );
                let forgotten = (0..self.truths.len()).map(|depot| self.forgotten(depot, since)).collect();
                let mut watch = Watch::new(question, Some(time), &self.roster, forgotten);
                let reported = (0..).zip(&self.truths).filter(|it| it.1.covered_to >= 0);
                (watch.born, watch.had_reported) = (version, reported.fold(0, |bits, it| bits | 1 << it.0));
                Effect::Query(name, Some(watch.into()))
            }
            Edit::Delete(name) => Effect::Query(name, None),
            Edit::Rule(name, rule) => {
                let from = if rule.is_some() { time + RULE_NOTICE } else { time };
                self.excursions.put(&name, rule, Some(from), version);
                Effect::Rule
            }
            Edit::Fleet(mut roster) => {
                roster.commit(version);
                roster.date_retirements(time);
                let has_moves = roster.fleet() != self.roster.fleet() && roster.note_moves(version, moved_at);
                ensure!(!has_moves || moved_at >= Some(time), "moved_at is wrong: {moved_at:?}, and asked at {time}");
                self.truths.resize_with(roster.depots.len(), DepotTruth::uncovered);
                self.truths
                    .iter_mut()
                    .zip(&roster.depots)
                    .for_each(|(truth, it)| truth.events.was_retired |= it.retired);
                for ((truth, was), is) in self.truths.iter_mut().zip(&self.roster.depots).zip(&roster.depots) {
                    if was.retired && !is.retired {
                        truth.events.brought_back_by = Some(made_by);
                    }
                }
                self.roster = roster.clone();
                Effect::Fleet(roster)
            }
        };
        self.make(Made { version, time, made_by, heard: self.heard.clone(), effect });
        Ok(())
    }

    fn make(&mut self, made: Made) {
        self.made.push(made.clone());
        let Made { version, time, made_by, heard, effect } = made;
        self.heard = heard;
        match effect {
            Effect::Query(name, Some(watch)) => drop(self.watches.insert(name, *watch)),
            Effect::Query(name, None) => drop(self.watches.remove(&name)),
            Effect::Rule => self.excursions.roll_forward(version),
            Effect::Fleet(roster) => {
                self.excursions.roll_forward(version);
                self.fleet = if roster.fleet() == self.at_roots.fleet() { self.fleet } else { version };
                for (depot, entry) in roster.depots.iter().enumerate() {
                    for (sensor, _) in entry.sensors.iter().enumerate().filter(|(_, s)| s.retired || entry.retired) {
                        self.retirements.entry((depot, sensor)).or_insert((version, time));
                    }
                    for sensor in self.at_roots.depots.get(depot).map_or(0, |it| it.sensors.len())..entry.sensors.len()
                    {
                        self.additions.insert((depot, sensor), Addition { version, asked_at: time, made_by });
                    }
                }
                self.watches.values_mut().for_each(|watch| watch.enrol(&roster));
                self.at_roots = roster;
            }
        }
    }

    fn note_heard(&mut self, depot: usize, state: &State) {
        let (cursor, heard) = (state.cursor(depot as DepotId), self.heard.entry(depot).or_default());
        let known = heard.last().map_or(0, |it| it.0);
        let mut retirements = self.roster.depots[depot].sensors.iter().filter_map(|it| it.retired_in);
        if retirements.any(|version| known < version && version <= cursor.fleet) {
            let changed_at = self.made.iter().find(|it| it.version == cursor.fleet).map_or(-1, |it| it.time);
            heard.push((cursor.fleet, cursor.newest.max(cursor.time).max(changed_at)));
        }
    }

    /// The version of the fleet up to which a new query leaves a depot's retired sensors out. The rows check that none of
    /// those has a reading for it.
    fn forgotten(&self, depot: usize, since: Option<Time>) -> Version {
        self.heard[&depot].iter().rfind(|it| since.is_none_or(|since| since > it.1)).map_or(0, |it| it.0)
    }

    /// The roots have forgotten all that happened since `backup`, though the depots have not.
    pub fn go_back_to(&mut self, backup: Oracle) {
        let mut then = backup.truths.into_iter();
        self.truths.iter_mut().for_each(|truth| truth.go_back_to(then.next().unwrap_or_else(DepotTruth::uncovered)));
        self.ledger.go_back_to(backup.ledger);
        self.excursions.go_back_to(backup.excursions);
        self.undone = self.made.drain(backup.made.len()..).chain(self.undone.drain(..)).collect();
        Oracle {
            watches: self.watches,
            heard: self.heard,
            at_roots: self.at_roots,
            fleet: self.fleet,
            retirements: self.retirements,
            additions: self.additions,
            ..
        } = backup;
    }

    /// Makes again what restored roots have. Once they wait for no hub, the rest is lost: `crate::histories` checks that no hub had it.
    pub(super) fn roll_forward(&mut self, state: &State) {
        while let Some(made) = self.undone.pop_front_if(|made| made.version <= state.catalog().version) {
            self.make(made);
        }
        if state.awaited_hubs().next().is_none() {
            self.excursions.forget_undone();
            if !std::mem::take(&mut self.undone).is_empty() {
                self.roster = self.at_roots.clone();
            }
        }
    }

    pub fn has_the_changes_of(&self, backup: &Oracle) -> bool {
        let names = |oracle: &Oracle| Vec::from_iter(oracle.made.iter().map(|it| (it.version, it.time)));
        names(self).starts_with(&names(backup))
    }
}
