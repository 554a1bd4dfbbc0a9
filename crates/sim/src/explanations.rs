//! Explained excursions, judged from the covered readings alone.
//!
//! "An excursion is `explained` for as long as it lies within a spell in which a sensor of that depot with the same `unit` satisfies that
//! `when`, or within `grace` after. A spell lasts `at_most`, and ends if its sensor falls silent."

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Millis, Profile, RuleText, SensorNo, Time, UnlessText};

use crate::clock::EPOCH;
use crate::excursions::Rule;
use crate::pick;
use crate::plan::Plan;
use crate::question::Condition;
use crate::roster::{Depot, Labels};
use crate::truth::{DepotTruth, Logged, Stay};
use crate::world::World;

/// Without a period, a sensor is silent after this long.
const SILENT_AFTER: Millis = 10_000;
/// By then the roots' clock has ended an explanation, however far its depot is covered.
const EXPIRES_WITHIN: Millis = 12_000;

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Unless {
    pub condition: Condition,
    /// Otherwise all of a depot's sensors are of one unit.
    pub is_by_kind: bool,
    pub grace: Millis,
    pub at_most: Millis,
}

impl Unless {
    pub fn random(rng: &mut Rng) -> Unless {
        let (grace, at_most) = (pick(rng, &[0, 4000, 15_000]), pick(rng, &[8000, 40_000, 3_600_000]));
        Unless { condition: Condition::random(rng, 1), is_by_kind: rng.u32(0..3) == 0, grace, at_most }
    }

    /// Until when these spells explain an excursion with this start.
    fn until(&self, spells: &[(Time, Time)], start: Time) -> Option<Time> {
        let ends = spells.iter().filter(|spell| spell.0 <= start).map(|spell| spell.1 + self.grace);
        ends.max().filter(|&end| start <= end)
    }

    /// Each spell's start and end, among the sensors of the unit that has these labels, over what was logged by that time.
    ///
    /// "A change of `period` leaves earlier explanations as they are", so these are the spells under any that a sensor has had.
    fn spells(&self, unit: &Labels, entry: &Depot, truth: &DepotTruth, logged_by: Time) -> Vec<(Time, Time)> {
        let mut spells = Vec::<(Time, Time)>::new();
        let profiles = |stay: &Stay| {
            let numbers = entry.sensors.iter().enumerate().filter(|it| entry.first_of_stay(it.0) == stay.first_number);
            let mut all = Vec::<Profile>::new();
            numbers.for_each(|(_, it)| {
                all.extend(it.profiles.iter().map(|it| it.1).chain([it.profile_in(it.added.unwrap_or(0))]))
            });
            all.dedup();
            all
        };
        for (stay, profile) in truth.stays.iter().flat_map(|stay| std::iter::repeat(stay).zip(profiles(stay))) {
            let readings = stay.by_time.iter().map(|&index| truth.facts[index].logged);
            let readings = Vec::from_iter(readings.filter(|it| it.logged_at <= logged_by));
            let mut goes_on = false;
            for (place, &Logged { reading, logged_at, .. }) in readings.iter().enumerate() {
                let (sensor, next) = (&entry.sensors[usize::from(reading.sensor)], readings.get(place + 1));
                let previous = place.checked_sub(1).map(|place| readings[place].reading.value);
                let holds = self.condition.holds(&sensor.labels, reading.value, previous) == Some(true);
                if !holds || self.is_by_kind && sensor.labels.kind != unit.kind {
                    goes_on = false;
                    continue;
                }
                let wait = SILENT_AFTER + 2 * profile.period.unwrap_or(0) + profile.uploads_every.unwrap_or(0);
                let was_unheard = next.map_or(logged_by, |it| it.logged_at) > logged_at + wait;
                let is_silent = next.map_or(was_unheard, |next| {
                    next.reading.time > reading.time + wait && (was_unheard || profile.period.is_some())
                });
                let end = if is_silent { reading.time + wait } else { next.map_or(Time::MAX, |it| it.reading.time) };
                let start = if goes_on { spells.pop().map_or(reading.time, |it| it.0) } else { reading.time };
                spells.push((start, end.min(start + self.at_most)));
                goes_on = !is_silent;
            }
        }
        spells
    }
}

impl Plan {
    pub fn text_of(&self, rule: &Rule) -> RuleText {
        let unless = self.unless.as_ref().map(|it| UnlessText {
            when: it.condition.to_string(),
            same: if it.is_by_kind { "kind" } else { "depot" }.into(),
            grace: Some(format!("{}ms", it.grace)),
            at_most: Some(format!("{}ms", it.at_most)),
        });
        RuleText { unless, ..rule.text() }
    }
}

impl World {
    /// The time up to which a sensor's readings should have been covered, by their own clock: that of its newest, plus the time since
    /// that was logged. Log time may be ahead of the truth, and a logger is waited for.
    fn heard_to(&self, depot: usize, sensor: SensorNo) -> Time {
        let (truth, entry) = (&self.oracle.truths[depot], &self.oracle.roster.depots[depot]);
        let numbers =
            (0..entry.sensors.len()).filter(|&no| entry.first_of_stay(no) == entry.first_of_stay(sensor.into()));
        let newest = numbers.rev().find_map(|no| truth.chain(no, truth.covered_to).next()).map(|fact| fact.logged);
        let lag = newest.map_or(0, |it| (it.logged_at - it.reading.time).max(0));
        let sensor = &entry.sensors[usize::from(sensor)];
        let profiles = sensor.profiles.iter().map(|it| it.1).chain([sensor.profile_in(sensor.added.unwrap_or(0))]);
        let wait = profiles.filter_map(|it| it.uploads_every).max().map_or(0, |wait| wait + SILENT_AFTER);
        (truth.covered_to - lag).min(EPOCH + self.now) - wait
    }

    /// Call once the oracle has followed the last command.
    pub fn check_explanations(&self) -> Result<()> {
        let (state, Some(unless)) = (&self.control.state, self.plan.unless.as_ref().filter(|_| self.is_judged()))
        else {
            return Ok(());
        };
        let (record, mut known) = (state.excursions(), BTreeMap::new());
        for (id, it) in record.newest_first(None, false).filter(|it| !it.1.is_withdrawn()) {
            let (entry, truth) =
                (&self.oracle.roster.depots[id.depot as usize], &self.oracle.truths[id.depot as usize]);
            let (start, until) = (it.start(id), it.explained_until);
            let lasted_to = it.end.unwrap_or(self.heard_to(id.depot as usize, id.sensor) - EXPIRES_WITHIN);
            ensure!(
                !it.is_explained || Some(lasted_to) <= until,
                "an excursion is explained for too long: {id:?}, {it:?}"
            );
            let is_within = it.end.is_some_and(|end| Some(end) <= until);
            ensure!(it.is_explained || !is_within, "an excursion is not explained: {id:?}, {it:?}");
            // With an Alertmanager, notices come to an end, and `pages` judges what has paged.
            let is_due = record.notice(id).is_some();
            ensure!(
                self.plan.has_pagers || (it.is_explained || it.is_imported) != is_due,
                "the wrong excursion pages: {id:?}, {it:?}"
            );

            if truth.covered_to != state.cursor(id.depot).time {
                continue;
            }
            let labels = &entry.sensors[usize::from(id.sensor)].labels;
            let mut due_by = |logged_by| {
                let spells = known.entry((id.depot, labels.kind, logged_by));
                let spells = spells.or_insert_with(|| unless.spells(labels, entry, truth, logged_by));
                unless.until(spells, start)
            };
            // Nothing is said of an excursion again once its rule or its stay has ended.
            let broke_at = truth.breaks.iter().map(|it| it.0).filter(|&at| it.end.is_some() && at >= start);
            let ended_at = self.oracle.excursions.end_of_rule(id.rule, id.depot as usize);
            let due = due_by(truth.covered_to);
            let most = broke_at.chain(ended_at).map(due_by).fold(due, Option::max);
            ensure!(
                !it.is_explained || most >= Some(lasted_to),
                "no spell explains an excursion: {id:?}, {it:?}, but only until {most:?}"
            );

            // What a depot has said is not said again when a period changes, and it can explain only by the log that it has.
            let has_whole_log =
                truth.breaks.is_empty() && truth.events.trimmed_to.is_none() && truth.events.damage.is_empty();
            let is_in_force = state.catalog().rules.get(id.rule).is_some_and(|rule| rule.is_in_force());
            if has_whole_log && is_in_force && entry.sensors.iter().all(|it| it.profiles.is_empty()) {
                let lacked_log = || truth.reports().iter().any(|it| it.cursor.time == truth.covered_to && it.lacks_log);
                ensure!(
                    until == due || until < due && lacked_log(),
                    "an excursion is explained wrongly: {id:?} until {until:?}, not {due:?}"
                );
            }
        }
        Ok(())
    }
}
