//! Checks every snapshot against the contract. Each complaint starts with its kind, and then a colon.

mod edits;

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use tiertrack_protocol::answers::{Answers, Source};
use tiertrack_query::{DepotId, Time, Version};
use tiertrack_root::State;

pub use self::edits::Edit;
use self::edits::Made;
use super::clock::Instant;
use super::excursions::{self, Excursions, Rule};
use super::gap::{Gap, Gaps};
use super::ledger::Ledger;
use super::question::{Bound, Question};
use super::roster::Roster;
use super::rows::{Addition, Scene, Watch};
use super::truth::{DepotTruth, Logged};

const BEHIND_AFTER: Time = 300_000;

/// What is demanded of a snapshot beyond being true.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demands {
    /// Bits by depot: those that must not be stale.
    pub fresh: u64,
    pub current_rows: bool,
    /// Bits by depot: those whose own rows need not be, since its clones have just changed places, or its disk is full.
    pub held_up: u64,
    /// Bits by depot: those that a row with a `for` need not cover yet.
    pub slow_to_look_back: u64,
    /// The root knows enough to say who is stale: it would not answer 503.
    pub can_judge: bool,
    /// A root has no proof of a confirmation from before its start, or under a leader that it never met, until a hub repeats that.
    pub root_was_away_at: Instant,
    /// No link has been made slow.
    pub is_prompt: bool,
    /// No row with an absolute bound may be held.
    pub no_holds: bool,
}

/// By depot, each version of the fleet that it was covered under when a query or rule was put, and its newest reading then.
type Heard = BTreeMap<usize, Vec<(Version, Time)>>;

#[derive(Clone)]
pub struct Oracle {
    /// The last fleet that any roots have committed, and the one that these have. Restored roots have an earlier one for a while.
    pub roster: Roster,
    at_roots: Roster,
    /// The edits that these roots have made, and those that they have yet to make again.
    made: Vec<Made>,
    undone: VecDeque<Made>,
    /// By depot.
    pub truths: Vec<DepotTruth>,
    pub ledger: Ledger,
    watches: BTreeMap<String, Watch>,
    pub excursions: Excursions,
    retirements: BTreeMap<(usize, usize), (Version, Time)>,
    additions: BTreeMap<(usize, usize), Addition>,
    heard: Heard,
    version: u64,
    /// The furthest that the network's time has been ahead of the truth.
    greatest_lead: Time,
    /// The same for the time that the roots have committed. Depots follow a step forward before answers show it.
    greatest_committed_lead: Time,
    /// The version that last changed the fleet.
    pub fleet: Version,
    /// Bits by depot: those that were last listed as retired.
    released: u64,
    /// How often a sensor that had been quiet for over 10 s was rightly left unlisted.
    pub slow_sensors_not_silent: u64,
    pub rows_checked: u64,
    pub rows_held: u64,
    pub snapshots_with_debts: u64,
    pub rows_superseded: u64,
    pub gaps: Gaps,
}

impl Oracle {
    pub fn new(mut roster: Roster, questions: &BTreeMap<String, Question>, rules: &BTreeMap<String, Rule>) -> Oracle {
        roster.commit(0);
        let watch = |(name, question): (&String, &Question)| {
            (name.clone(), Watch::new(question.clone(), None, &roster, Vec::new()))
        };
        Oracle {
            truths: roster.depots.iter().map(|_| DepotTruth::uncovered()).collect(),
            ledger: Ledger::default(),
            watches: questions.iter().map(watch).collect(),
            excursions: Excursions::new(rules),
            retirements: BTreeMap::new(),
            additions: BTreeMap::new(),
            heard: BTreeMap::new(),
            version: 0,
            greatest_lead: 0,
            greatest_committed_lead: 0,
            fleet: 0,
            released: 0,
            slow_sensors_not_silent: 0,
            rows_checked: 0,
            rows_held: 0,
            snapshots_with_debts: 0,
            rows_superseded: 0,
            gaps: Gaps::new(),
            at_roots: roster.clone(),
            made: Vec::new(),
            undone: VecDeque::new(),
            roster,
        }
    }

    pub fn check(&mut self, now: Instant, state: &State, answers: &Answers, all: bool, demands: Demands) -> Result<()> {
        ensure!(answers.version >= self.version, "the version moved backward: from {}", self.version);
        // Roots that have loaded the vault give out no version until it is theirs, and may be lost before that.
        self.version = if state.is_resuming() { self.version } else { answers.version };
        self.greatest_lead = self.greatest_lead.max(answers.time - crate::clock::EPOCH - now);
        let committed_lead = state.recorded_time().map_or(0, |time| time - crate::clock::EPOCH - now);
        self.greatest_committed_lead = self.greatest_committed_lead.max(committed_lead);
        self.roll_forward(state);
        for (depot, entry) in state.catalog().depots.iter().enumerate() {
            for (&no, &newest) in &entry.revived {
                let went_with_it = entry
                    .sensors
                    .iter()
                    .all(|it| (Some(0)..=entry.sensors[usize::from(no)].retired).contains(&it.retired));
                self.truths[depot].events.was_revived |= went_with_it;
                self.watches.values_mut().for_each(|it| it.revive(&self.at_roots, (depot, no.into()), newest));
            }
        }

        let mut listed: Vec<(usize, &Source)> = Vec::new();
        for source in answers.sources.iter().chain(&answers.retired) {
            listed.push((source.depot[1..].parse()?, source));
        }
        let released = listed[answers.sources.len()..].iter().fold(0, |bits, (depot, _)| bits | 1 << depot);
        self.released = released;
        listed.sort_unstable_by_key(|source| source.0);
        ensure!(
            listed.iter().map(|source| source.0).eq(0..self.at_roots.depots.len()),
            "a depot is not listed once: {listed:?}"
        );
        for &(depot, source) in &listed {
            let (is_retired, stale_after) =
                (self.at_roots.depots[depot].retired, self.at_roots.depots[depot].stale_after);
            ensure!(source.stale_after == stale_after, "a source has the wrong stale_after: {source:?}");
            // What a retired depot has logged after its last cursor is no part of what is covered.
            let is_beyond =
                |range: &(Time, Time)| released >> depot & 1 == 1 && range.0 > source.covered_to.unwrap_or(-1);
            let covered = source.lost.split_last().filter(|(last, _)| is_beyond(last));
            let covered = covered.map(|(_, rest)| Source { lost: rest.to_vec(), ..source.clone() });
            let (truth, entry) = (&mut self.truths[depot], &self.roster.depots[depot]);
            let cursor = state.cursor(depot as DepotId);
            let outcome = truth.follow(covered.as_ref().unwrap_or(source), cursor, entry, &mut self.ledger);
            outcome.with_context(|| format!("{source:?}"))?;
            let made_at = truth.reached_at.map_or(answers.time, |at| crate::clock::EPOCH + at);
            truth.events.dates.note(cursor, made_at, answers.time);
            truth.is_let_go |= released >> depot & 1 == 1;
            let retired_in = self.at_roots.depots[depot].sensors.iter().filter_map(|it| it.retired_in);
            let is_news =
                |&it: &Version| released >> depot & 1 == 1 && truth.left_latest.last().map(|it| it.1) < Some(it);
            truth.left_latest.extend(retired_in.max().filter(is_news).map(|it| (answers.version, it)));
            truth.receipts.check(source, &self.ledger)?;
            if released >> depot & 1 == 1 {
                ensure!(is_retired, "a working depot is listed as retired: {source:?}");
            } else {
                let dates = (answers.time, 1000 * Time::from(state.cursor(depot as DepotId).clock_error));
                self.check_staleness(depot, source, now, dates).with_context(|| format!("{source:?}"))?;
                ensure!(!source.stale || demands.fresh >> depot & 1 == 0, "a depot with a path is stale: {source:?}");
                // "It may turn true from 6 s."
                let truth = &self.truths[depot];
                // Coverage from the future says nothing of how recent it is, and nothing is fresh without proof.
                let least =
                    6000 + if truth.confirmed_at > Some(demands.root_was_away_at) { stale_after.leeway() } else { 0 };
                let is_covered = (-1000..least).contains(&(answers.time - truth.covered_to));
                let too_soon =
                    source.stale && demands.can_judge && is_covered && truth.confirmed_at > Some(now - least);
                ensure!(!(too_soon && demands.is_prompt), "a depot is stale too soon: {source:?}");
                self.gaps.extend(too_soon.then_some(Gap::StaleEarlyOnSlowLink));
                ensure!(!is_retired || !demands.current_rows, "a retired depot is still waited for: {source:?}");
            }
        }

        let scene = Scene {
            time: answers.time,
            version: answers.version,
            is_complete: all,
            roster: &self.at_roots,
            truths: &self.truths[..listed.len()],
            sources: &listed.iter().map(|source| source.1).collect::<Vec<_>>(),
            released,
            retirements: &self.retirements,
            additions: &self.additions,
            must_be_current: demands.current_rows,
            has_kept_time: self.greatest_lead.max(self.greatest_committed_lead) < 1000,
            held_up: demands.held_up,
            slow_to_look_back: demands.slow_to_look_back,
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
            self.gaps.extend(&watch.gaps);
            self.rows_checked += answer.rows.len() as u64;
            self.rows_held += held as u64;
            self.rows_superseded += answer.rows.iter().filter(|row| row.superseded).count() as u64;
        }
        self.snapshots_with_debts += u64::from(answers.sources.iter().any(|it| it.owed.is_some()));
        self.check_excursions(now, state, false)
    }

    pub fn roster_at_roots(&self) -> &Roster {
        &self.at_roots
    }

    /// When a sensor was added, if that was after the founding.
    pub fn added_at(&self, sensor: (usize, usize)) -> Option<Time> {
        self.additions.get(&sensor).map(|it| it.asked_at)
    }

    pub fn question(&self, name: &str) -> &Question {
        self.watches[name].question()
    }

    /// Call after [`Oracle::check`].
    pub fn check_excursions(&mut self, now: Instant, state: &State, is_at_rest: bool) -> Result<()> {
        let mut excursions = std::mem::take(&mut self.excursions);
        let verdict = excursions.check(state, &self.scene(now, state, is_at_rest));
        self.gaps.extend(&excursions.gaps);
        self.excursions = excursions;
        verdict
    }

    pub fn scene(&self, now: Instant, state: &State, is_at_rest: bool) -> excursions::Scene<'_> {
        let Oracle { at_roots: roster, truths, released, .. } = self;
        let truths = &truths[..roster.depots.len()];
        // One that has turned up is listed as retired while it hands over, but its runs go on as far as its log does.
        let hands_over =
            |&depot: &usize| *released >> depot & 1 == 1 && state.is_in_arrears(depot as DepotId) && !is_at_rest;
        let released = (0..truths.len()).filter(hands_over).fold(*released, |bits, depot| bits & !(1 << depot));
        excursions::Scene { now, roster, truths, released, regained: 0, is_at_rest }
    }

    /// Promise 4, both by the times that are shown and by the time that has really passed.
    fn check_staleness(
        &mut self,
        depot: usize,
        source: &Source,
        now: Instant,
        (time, clock_error): (Time, Time),
    ) -> Result<()> {
        let (truth, limit) = (&self.truths[depot], source.stale_after.as_millis());
        if source.stale {
            return Ok(());
        }
        ensure!(time - truth.covered_to <= limit, "an old coverage is not stale: at {time}");
        let (confirmed_at, is_retired) = (truth.confirmed_at, self.at_roots.depots[depot].retired);
        ensure!(confirmed_at >= Some(now - limit), "a depot is not stale: it last confirmed in at {confirmed_at:?}");
        let entry = &self.at_roots.depots[depot];
        let shown = || entry.sensors.iter().enumerate().filter(|&(no, _)| entry.shows(no, source.fleet));
        for (number, sensor) in shown().filter(|_| !is_retired) {
            let (name, last) = (&sensor.name, truth.chain(number, truth.covered_to).next().map(|fact| fact.logged));
            // The depot may have heard of a later profile than its cursor's.
            let later = sensor.profiles.iter().filter(|it| it.0 > Some(source.fleet)).map(|it| it.1);
            let graces = later
                .chain([sensor.profile_in(source.fleet)])
                .map(|it| 2 * it.period.unwrap_or(0) + it.uploads_every.unwrap_or(0));
            let (least, most) = graces.fold((Time::MAX, 0), |(least, most), it| (least.min(it), most.max(it)));
            // "A sensor is also `silent` while its newest reading came over 5 minutes, plus twice its `period` and its `uploads_every`,
            // after its own time." Clocks that disagree on the date leave that open.
            let is_behind = source.behind.contains(name);
            if let Some(last) = last {
                let dates =
                    [last.logged_at, crate::clock::EPOCH + last.at, time + clock_error.min(0) - (now - last.at)];
                let is_late = |date: Time, grace: Time| date - last.reading.time > BEHIND_AFTER + grace;
                let is_sure = dates.iter().all(|&date| is_late(date - 10_000, most));
                let may_be = is_late(dates[0].min(crate::clock::EPOCH + now + self.greatest_lead + 10_000), least);
                ensure!(is_behind || !is_sure, "a sensor that is behind is not silent: {name} last sent {last:?}");
                ensure!(!is_behind || may_be, "a prompt sensor is behind: {name} last sent {last:?}");
            }
            match source.silent.get(name) {
                Some(&since) => {
                    ensure!(since == last.map(|last| last.logged_at), "a silence is misdated: {name} sent {last:?}");
                    let is_quiet = since < Some(truth.covered_to - least.max(3000));
                    ensure!(is_quiet || is_behind, "a lively sensor is silent: {name}");
                }
                None => {
                    // Log time is slowed by up to a twentieth while it is ahead.
                    let is_really_recent =
                        |last: Logged| now - last.at <= (most + source.stale_after.leeway()) * 20 / 19 + 10_000;
                    let is_recent = |last: Logged| {
                        // A period is promised by `logged_at`, and a log that is ahead leaves out the depot's downtime.
                        let is_dated_ahead = most > 0 && last.logged_at > time;
                        time - last.logged_at <= most + limit && (is_dated_ahead || is_really_recent(last))
                    };
                    ensure!(last.is_some_and(is_recent), "a quiet sensor is not silent: {name} last sent {last:?}");
                    self.slow_sensors_not_silent += u64::from(last.is_some_and(|last| time - last.logged_at > 10_000));
                }
            }
        }
        let stranger = source.silent.keys().find(|&name| shown().all(|(_, sensor)| sensor.name != *name));
        ensure!(stranger.is_none(), "a sensor that is not there is silent: {stranger:?}");
        Ok(())
    }
}
