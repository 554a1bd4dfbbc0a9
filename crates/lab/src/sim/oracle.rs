//! Checks every snapshot against the contract. Each complaint starts with its kind, and then a colon.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::answers::{Answers, Source};
use tiertrack_protocol::root::State;
use tiertrack_query::{DepotId, Time, Version};

use super::clock::Instant;
use super::gap::{Gap, Gaps};
use super::question::{Bound, Question};
use super::roster::Roster;
use super::rows::{Scene, Watch};
use super::truth::DepotTruth;

/// A change that an operator has made.
#[derive(Clone, Debug)]
pub enum Edit {
    Put(String, Question),
    Delete(String),
    Fleet(Roster),
}

/// What is demanded of a snapshot beyond being true.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demands {
    /// Bits by depot: those that must not be stale.
    pub fresh: u64,
    pub current_rows: bool,
    /// The root knows enough to say who is stale: it would not answer 503.
    pub can_judge: bool,
    /// No link has been made slow.
    pub is_prompt: bool,
    /// No row with an absolute bound may be held.
    pub no_holds: bool,
}

#[derive(Clone)]
pub struct Oracle {
    /// The fleet as the root has committed it.
    pub roster: Roster,
    /// By depot.
    pub truths: Vec<DepotTruth>,
    watches: BTreeMap<String, Watch>,
    retirements: BTreeMap<(usize, usize), (Version, Time)>,
    version: u64,
    pub rows_checked: u64,
    pub rows_held: u64,
    pub gaps: Gaps,
}

impl Oracle {
    pub fn new(roster: Roster, questions: &BTreeMap<String, Question>) -> Oracle {
        let watch =
            |(name, question): (&String, &Question)| (name.clone(), Watch::new(question.clone(), None, &roster));
        Oracle {
            truths: roster.depots.iter().map(|_| DepotTruth::new()).collect(),
            watches: questions.iter().map(watch).collect(),
            retirements: BTreeMap::new(),
            version: 0,
            rows_checked: 0,
            rows_held: 0,
            gaps: Gaps::new(),
            roster,
        }
    }

    /// `time` is the root's when it was asked, and `version` the catalog's once it was made.
    pub fn edited(&mut self, edit: Edit, time: Time, version: Version) {
        match edit {
            Edit::Put(name, question) if self.watches.get(&name).is_some_and(|old| *old.question() == question) => {}
            Edit::Put(name, question) => {
                drop(self.watches.insert(name, Watch::new(question, Some(time), &self.roster)))
            }
            Edit::Delete(name) => drop(self.watches.remove(&name)),
            Edit::Fleet(roster) => {
                for (depot, entry) in roster.depots.iter().enumerate() {
                    for (sensor, _) in entry.sensors.iter().enumerate().filter(|(_, s)| s.retired || entry.retired) {
                        self.retirements.entry((depot, sensor)).or_insert((version, time));
                    }
                }
                self.truths.resize_with(roster.depots.len(), DepotTruth::new);
                self.watches.values_mut().for_each(|watch| watch.enrol(&roster));
                self.roster = roster;
            }
        }
    }

    /// The roots have forgotten all that happened since `backup`, though the depots have not.
    pub fn go_back_to(&mut self, backup: Oracle) {
        self.truths.iter_mut().zip(backup.truths).for_each(|(truth, then)| truth.go_back_to(then));
        (self.watches, self.version) = (backup.watches, backup.version);
    }

    pub fn check(&mut self, now: Instant, state: &State, answers: &Answers, all: bool, demands: Demands) -> Result<()> {
        ensure!(answers.version >= self.version, "the version moved backward: from {}", self.version);
        self.version = answers.version;

        let mut listed: Vec<(usize, &Source)> = Vec::new();
        for source in answers.sources.iter().chain(&answers.retired) {
            listed.push((source.depot[1..].parse()?, source));
        }
        let released = listed[answers.sources.len()..].iter().fold(0, |bits, (depot, _)| bits | 1 << depot);
        listed.sort_unstable_by_key(|source| source.0);
        ensure!(
            listed.iter().map(|source| source.0).eq(0..self.truths.len()),
            "a depot is not listed once: {listed:?}"
        );
        for &(depot, source) in &listed {
            let is_retired = self.roster.depots[depot].retired;
            self.truths[depot].follow(source, state.cursor(depot as DepotId))?;
            if released >> depot & 1 == 1 {
                ensure!(is_retired, "a working depot is listed as retired: {source:?}");
            } else {
                self.check_staleness(depot, source, now, answers.time).with_context(|| format!("{source:?}"))?;
                ensure!(!source.stale || demands.fresh >> depot & 1 == 0, "a depot with a path is stale: {source:?}");
                // "It may turn true from 6 s."
                let truth = &self.truths[depot];
                // Coverage from the future says nothing of how recent it is, and nothing is fresh without proof.
                let is_covered = (-1000..6000).contains(&(answers.time - truth.covered_to));
                let too_soon = source.stale && demands.can_judge && is_covered && truth.confirmed_at > Some(now - 6000);
                ensure!(!(too_soon && demands.is_prompt), "a depot is stale too soon: {source:?}");
                self.gaps.extend(too_soon.then_some(Gap::StaleEarlyOnSlowLink));
                ensure!(!is_retired || !demands.current_rows, "a retired depot is still waited for: {source:?}");
            }
        }

        let scene = Scene {
            time: answers.time,
            is_complete: all,
            roster: &self.roster,
            truths: &self.truths,
            sources: &listed.iter().map(|source| source.1).collect::<Vec<_>>(),
            released,
            retirements: &self.retirements,
            must_be_current: demands.current_rows,
        };
        let names = || answers.answers.iter().map(|answer| &answer.query);
        ensure!(names().eq(self.watches.keys()), "the wrong queries are answered: {:?}", names().collect::<Vec<_>>());
        for (answer, watch) in answers.answers.iter().zip(self.watches.values_mut()) {
            let held = answer.rows.iter().filter(|row| row.held).count();
            let may_hold = !demands.no_holds || matches!(watch.question().bound, Bound::Percent(_));
            let outcome = watch.check(answer, &scene).and_then(|()| {
                ensure!(
                    held == 0 || may_hold,
                    "a row is held with no fault: {:?}",
                    answer.rows.iter().find(|r| r.held)
                );
                Ok(())
            });
            outcome.with_context(|| format!("{} = {:?}", answer.query, watch.question().text()))?;
            self.rows_checked += answer.rows.len() as u64;
            self.rows_held += held as u64;
        }
        Ok(())
    }

    /// Promise 4, both by the times that are shown and by the time that has really passed.
    fn check_staleness(&self, depot: usize, source: &Source, now: Instant, time: Time) -> Result<()> {
        let truth = &self.truths[depot];
        if source.stale {
            return Ok(());
        }
        ensure!(time - truth.covered_to <= 10_000, "an old coverage is not stale: at {time}");
        let (confirmed_at, is_retired) = (truth.confirmed_at, self.roster.depots[depot].retired);
        ensure!(confirmed_at >= Some(now - 10_000), "a depot is not stale: it last confirmed in at {confirmed_at:?}");
        for (number, sensor) in
            self.roster.depots[depot].sensors.iter().enumerate().filter(|(_, s)| !s.retired && !is_retired)
        {
            let (name, last) = (&sensor.name, truth.chain(number, truth.covered_to).next().map(|fact| fact.logged));
            match source.silent.get(name) {
                Some(&since) => {
                    ensure!(since == last.map(|last| last.logged_at), "a silence is misdated: {name} sent {last:?}");
                    ensure!(since < Some(truth.covered_to - 3000), "a lively sensor is silent: {name}");
                }
                None => {
                    let is_recent = last.is_some_and(|last| time - last.logged_at <= 10_000 && now - last.at <= 10_000);
                    ensure!(is_recent, "a quiet sensor is not silent: {name} last sent {last:?}");
                }
            }
        }
        Ok(())
    }
}
