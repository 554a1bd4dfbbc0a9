//! Explained excursions, judged from the covered readings alone.
//!
//! "An excursion is `explained` for as long as it lies within a spell in which a sensor of that depot with the same `unit` satisfies that
//! `when`, or within `grace` after. A spell lasts `at_most`, and ends if its sensor falls silent."

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Millis, RuleText, Time, UnlessText};

use crate::excursions::Rule;
use crate::pick;
use crate::plan::Plan;
use crate::question::Condition;
use crate::roster::{Depot, Labels};
use crate::truth::{DepotTruth, Logged};
use crate::world::World;

/// Without a period, a sensor is silent after this long.
const SILENT_AFTER: Millis = 10_000;
/// By then the roots' clock has ended an explanation, however far its depot is covered.
const EXPIRES_WITHIN: Millis = 12_000;

#[derive(Clone, Debug)]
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

    /// Each spell's start and end, among the sensors of the unit that has these labels.
    fn spells(&self, unit: &Labels, entry: &Depot, truth: &DepotTruth) -> Vec<(Time, Time)> {
        let (mut stays, mut spells) = (BTreeMap::<usize, Vec<Logged>>::new(), Vec::<(Time, Time)>::new());
        for fact in &truth.facts {
            stays.entry(entry.first_of_stay(fact.logged.reading.sensor.into())).or_default().push(fact.logged);
        }
        for mut readings in stays.into_values() {
            readings.sort_by_key(|it| it.reading.time);
            let mut goes_on = false;
            for (place, &Logged { reading, logged_at, fleet, .. }) in readings.iter().enumerate() {
                let (sensor, next) = (&entry.sensors[usize::from(reading.sensor)], readings.get(place + 1));
                let previous = place.checked_sub(1).map(|place| readings[place].reading.value);
                let holds = self.condition.holds(&sensor.labels, reading.value, previous) == Some(true);
                if !holds || self.is_by_kind && sensor.labels.kind != unit.kind {
                    goes_on = false;
                    continue;
                }
                let profile = sensor.profile_in(fleet);
                let wait = SILENT_AFTER + 2 * profile.period.unwrap_or(0) + profile.uploads_every.unwrap_or(0);
                let was_unheard = next.map_or(truth.covered_to, |it| it.logged_at) > logged_at + wait;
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
    /// Call once the oracle has followed the last command.
    pub fn check_explanations(&self) -> Result<()> {
        let (state, Some(unless)) = (&self.control.state, self.plan.unless.as_ref().filter(|_| self.is_judged()))
        else {
            return Ok(());
        };
        let (record, mut known) = (state.excursions(), BTreeMap::new());
        for (id, it) in record.newest_first(None, false) {
            let (entry, truth) =
                (&self.oracle.roster.depots[id.depot as usize], &self.oracle.truths[id.depot as usize]);
            let (start, until) = (it.start(id), it.explained_until);
            let lasted_to = it.end.unwrap_or(truth.covered_to - EXPIRES_WITHIN);
            ensure!(
                !it.is_explained || Some(lasted_to) <= until,
                "an excursion is explained for too long: {id:?}, {it:?}"
            );
            let is_within = it.end.is_some_and(|end| Some(end) <= until);
            ensure!(it.is_explained || !is_within, "an excursion is not explained: {id:?}, {it:?}");
            ensure!(it.is_explained == record.notice(id).is_none(), "the wrong excursion pages: {id:?}, {it:?}");

            // What a depot has said is not said again when a period changes, and it can explain only by the log that it has.
            let has_whole_log =
                truth.breaks.is_empty() && truth.events.trimmed_to.is_none() && truth.events.damage.is_empty();
            let is_in_force = state.catalog().rules.get(id.rule).is_some_and(|rule| rule.is_in_force());
            if has_whole_log
                && is_in_force
                && entry.sensors.iter().all(|it| it.profiles.is_empty())
                && truth.covered_to == state.cursor(id.depot).time
            {
                let labels = &entry.sensors[usize::from(id.sensor)].labels;
                let spells =
                    known.entry((id.depot, labels.kind)).or_insert_with(|| unless.spells(labels, entry, truth));
                let ends = spells.iter().filter(|spell| spell.0 <= start).map(|spell| spell.1 + unless.grace);
                let due = ends.max().filter(|&end| start <= end);
                ensure!(until == due, "an excursion is explained wrongly: {id:?} until {until:?}, not {due:?}");
            }
        }
        Ok(())
    }
}
