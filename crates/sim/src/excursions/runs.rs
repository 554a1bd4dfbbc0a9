//! Follows one rule's runs forward through a depot's covered log. They are the true runs where the readings came in order.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tiertrack_protocol::Cursor;
use tiertrack_query::{Profile, Time};

use super::{Ruling, Run, Scene, TOLERANCE, Trail};
use crate::roster::{Depot, Sensor};
use crate::truth::{DepotTruth, Fact, Logged};

impl Ruling {
    /// `None` if either answer is right: for a sensor that has had a period for only part of the run.
    pub(super) fn is_excursion(&self, run: &Run, sensor: &Sensor) -> Option<bool> {
        let (first, last) = (run.readings[0], run.readings[run.readings.len() - 1]);
        let is_meanwhile =
            |version| Some(first.fleet) < version && run.ended_under.is_none_or(|end| version <= Some(end));
        let later = sensor.profiles.iter().filter(|it| is_meanwhile(it.0)).map(|it| it.1);
        let profiles = later.chain([sensor.profile_in(first.fleet)]);
        let (periods, uploads): (Vec<_>, Vec<_>) =
            profiles.map(|it| (it.period.is_some(), it.uploads_every.is_some())).unzip();
        // One that was confirmed before the rule began is listed only if it goes on.
        let is_long = last.reading.time - first.reading.time >= self.rule.held_for;
        let verdict = match run.has_stood {
            _ if run.ended_at.is_some_and(|at| Some(at) <= self.since) => Some(false),
            // "A run that has ended uncut is judged by its own times alone."
            _ if run.end.is_some_and(|(end, is_cut)| !is_cut && end - first.reading.time < self.rule.held_for) => {
                Some(false)
            }
            _ if is_long && Some(last.logged_at) > self.since => Some(true),
            // A logger's goes on until an upload ends it.
            _ if is_long && uploads.contains(&true) && run.has_outlasted_since != Some(false) => {
                run.has_outlasted_since.filter(|_| !uploads.contains(&false))
            }
            _ if !periods.contains(&true) => Some(false),
            Some(true) if periods.contains(&false) => None,
            has_stood => has_stood,
        };
        verdict.filter(|&is_one| !(is_one && run.is_optional))
    }

    /// When a run will have stood for long enough. A depot goes by the latest profile that it
    /// has, however old the readings are, so there is one for each.
    fn deadlines(&self, run: &Run, sensor: &Sensor) -> impl Iterator<Item = Time> {
        let (first, last) = (run.readings[0], run.readings[run.readings.len() - 1]);
        let deadline = first.logged_at + self.rule.held_for;
        let later = sensor.profiles.iter().filter(move |it| it.0 > Some(first.fleet)).map(|it| it.1);
        later.chain([sensor.profile_in(first.fleet)]).map(move |profile: Profile| match profile.uploads_every {
            None => deadline,
            Some(wait) => deadline.max(last.logged_at) + wait,
        })
    }

    /// Notes that nothing which was logged by `time` has ended a sensor's run.
    fn wait_until(&self, run: Option<&mut Run>, sensor: &Sensor, time: Time, is_sure: bool) {
        let (Some(run), time) = (run, self.until.map_or(time, |until| until.min(time))) else { return };
        if Some(time) > self.since && run.has_outlasted_since == Some(false) {
            run.has_outlasted_since = is_sure.then_some(true);
        }
        let is_due = |deadline| deadline <= time && Some(time) > self.since;
        let verdicts = Vec::from_iter(self.deadlines(run, sensor).map(is_due));
        if verdicts.contains(&true) && run.has_stood == Some(false) {
            run.has_stood = (is_sure && !verdicts.contains(&false)).then_some(true);
        }
    }

    /// Where a depot reported a sensor's retirement, if that was before the rule began. Its runs are then among those that "may also" be listed.
    pub(super) fn retired_before_it_began(&self, sensor: &Sensor, truth: &DepotTruth) -> Option<Time> {
        let first = truth.reports().iter().find(|it| Some(it.cursor.fleet) >= sensor.retired_in)?;
        (first.cursor.version < self.born && first.at <= self.began_at? + TOLERANCE).then_some(first.cursor.time)
    }

    /// Takes in what has been covered since the last call.
    pub(super) fn follow(&mut self, depot: usize, cursor: Cursor, scene: &Scene) -> Result<()> {
        let (mut trail, truth) = (std::mem::take(&mut self.trails[depot]), &scene.truths[depot]);
        let entry @ Depot { retired, .. } = &scene.roster.depots[depot];
        let sensors = &*self.spells(entry);
        let end = |trail: &mut Trail, sensor: usize, time: Time, is_cut: bool| {
            let run =
                trail.running.remove(&sensor).filter(|run| self.is_excursion(run, &sensors[sensor]) != Some(false));
            trail.ended.extend(run.map(|run| Run { end: Some((time, is_cut)), ..run }));
        };
        let cut_all = |trail: &mut Trail, time| {
            Vec::from_iter(trail.running.keys().copied()).into_iter().for_each(|sensor| end(trail, sensor, time, true));
        };
        // A break is a step by itself. What a rule had yet to look at is in the hole. That may be only what was
        // covered before the rule was made.
        if std::mem::replace(&mut trail.breaks, truth.breaks.len()) < truth.breaks.len() {
            let (broke_at, _) = truth.breaks[truth.breaks.len() - 1];
            cut_all(&mut trail, broke_at);
            if trail.is_looking_back {
                let is_shown = cursor.unread.given_up.is_some();
                trail.ended.iter_mut().for_each(|run| run.was_previewed = is_shown);
                trail.broke_in_look_back = Some(broke_at);
            }
            let gone = truth.facts.partition_point(|fact| fact.logged.logged_at <= broke_at);
            let unseen = &truth.facts[std::mem::replace(&mut trail.facts, gone).min(gone)..gone];
            let is_promised = |Fact { logged, previous, .. }: &Fact| {
                let (sensor, previous) = (&sensors[usize::from(logged.reading.sensor)], previous.map(|it| it.value));
                Some(logged.logged_at) > self.shown_since
                    && trail.made_at.is_some_and(|made_at| logged.logged_at > made_at)
                    && self.until.is_none_or(|until| logged.logged_at <= until)
                    && sensor.retired_in.is_none_or(|version| version > self.born)
                    && self.rule.condition.holds(&sensor.labels, logged.reading.value, previous) == Some(true)
            };
            ensure!(!unseen.iter().any(is_promised), "a reading after `since` went unjudged with its disk");
        }
        // Once `since` has come, by its log or in truth, a depot must be covered no further without the rule.
        // And a rule that is made once a depot has left the fleet is not for its sensors.
        let made_at = *trail.made_at.get_or_insert(if *retired { Time::MAX } else { truth.covered_to });
        let has_come =
            self.shown_since < Some(truth.covered_to) || self.began_at.map(|at| at + TOLERANCE) < truth.reached_at;
        let is_due = self.since.is_some() && made_at < truth.covered_to && has_come;
        let mut retired_unheard = BTreeMap::new();
        let had_left = *retired && entry.sensors.iter().all(|it| it.retired_in.is_some_and(|it| it < self.born));
        let has_heard = cursor.version >= self.born && !(had_left && made_at == Time::MAX && !truth.events.was_revived);
        if trail.heard_at.is_none() && (has_heard || is_due || (scene.is_at_rest && !retired)) {
            trail.heard_at = Some(truth.covered_to);
            retired_unheard = std::mem::take(&mut trail.retired);
        }
        if trail.heard_at.is_some() {
            for fact in &truth.facts[std::mem::replace(&mut trail.facts, truth.facts.len())..] {
                let (logged, sensor) = (fact.logged, self.spell_of(entry, fact.logged.reading.sensor.into()));
                // A rule is still for a sensor that was retired before it, but for what the depot had been covered to then.
                let is_over = |&shown_at: &Time| logged.logged_at <= shown_at;
                if self.until.is_some_and(|until| logged.logged_at > until)
                    || trail.is_dropped && self.ended.is_some_and(|(ended, _)| logged.fleet > ended)
                    || trail.retired.get(&sensor).is_some_and(is_over)
                {
                    continue;
                }
                self.wait_until(trail.running.get_mut(&sensor), &sensors[sensor], logged.logged_at - 1, true);
                if self.rule.condition.holds(
                    &sensors[sensor].labels,
                    logged.reading.value,
                    fact.previous.map(|it| it.value),
                ) == Some(true)
                {
                    let run = Run {
                        readings: Vec::new(),
                        ended_under: None,
                        ended_at: None,
                        end: None,
                        rule_ended_at: None,
                        has_stood: Some(false),
                        has_outlasted_since: Some(false),
                        was_previewed: false,
                        is_optional: false,
                    };
                    trail.running.entry(sensor).or_insert(run).readings.push(logged);
                } else if let Some(run) = trail.running.get_mut(&sensor) {
                    (run.ended_under, run.ended_at) = (Some(logged.fleet), Some(logged.logged_at));
                    if logged.reading.time - run.readings[0].reading.time >= self.rule.held_for {
                        run.has_stood = Some(true);
                    }
                    end(&mut trail, sensor, logged.reading.time, false);
                }
            }
        }
        for (sensor, shown_at) in retired_unheard {
            self.wait_until(trail.running.get_mut(&sensor), &sensors[sensor], shown_at, false);
            end(&mut trail, sensor, shown_at, true);
        }
        trail.was_left_out |= made_at == Time::MAX && scene.released >> depot & 1 == 1 && self.ended.is_some();
        let is_gone = |sensor: usize| {
            sensors[sensor].retired_in.is_some_and(|version| version <= cursor.fleet)
                || scene.released >> depot & 1 == 1
        };
        for (&sensor, run) in &mut trail.running {
            self.wait_until(Some(run), &sensors[sensor], truth.covered_to, !is_gone(sensor));
        }
        if self.until.is_some() {
            trail.running.values_mut().for_each(|run| run.rule_ended_at = self.ended.map(|(_, time)| time));
            let working = Vec::from_iter(trail.running.keys().copied().filter(|&sensor| !is_gone(sensor)));
            working.into_iter().for_each(|sensor| end(&mut trail, sensor, Time::MAX, true));
        }
        for sensor in (0..sensors.len()).filter(|&sensor| is_gone(sensor)) {
            end(&mut trail, sensor, truth.covered_to, true);
            let is_retired = sensors[sensor].retired_in.is_some_and(|version| version <= cursor.fleet);
            let is_news = is_retired && !trail.retired.contains_key(&sensor);
            trail
                .retired
                .extend((is_news || is_retired && trail.heard_at.is_some()).then_some((sensor, truth.covered_to)));
            if is_news && let Some(time) = self.retired_before_it_began(&sensors[sensor], truth) {
                let is_over =
                    |it: &Logged| self.spell_of(entry, it.reading.sensor.into()) == sensor && it.logged_at <= time;
                trail.ended.iter_mut().for_each(|run| run.is_optional |= run.readings.iter().all(is_over));
            }
        }
        trail.unread = cursor.unread;
        trail.note_owed(cursor, self.born);
        trail.is_looking_back = (cursor.looked_back() + 1..=cursor.version).contains(&self.born);
        ensure!(!(trail.is_looking_back && scene.is_at_rest) || *retired, "it never ends looking back");
        self.trails[depot] = trail;
        Ok(())
    }
}
