//! Compares what is listed under one rule at one depot with its runs.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tiertrack_query::Time;

use super::disorder::{Heirs, Listing, Runs, Unread};
use super::{Ruling, Run, Scene, Twins, disorder, is_owed};
use crate::clock::DAY;
use crate::gap::{Gap, Gaps};
use crate::roster::Sensor;
use crate::truth::Fact;

impl Ruling {
    pub(super) fn judge(
        &mut self,
        depot: usize,
        (mut listed, twins, heirs): (Listing, &Twins, Heirs),
        scene: &Scene,
        tally: &mut [u64; 5],
        gaps: &mut Gaps,
    ) -> Result<()> {
        let (trail, entry) = (&self.trails[depot], &scene.roster.depots[depot]);
        let sensors = self.spells(entry);
        if trail.is_looking_back {
            return self.judge_preview(depot, (listed, twins), scene, gaps);
        }
        let all = listed.len();
        let disordered = self.judge_disorder(depot, &mut listed, (twins, heirs), scene, gaps)?;
        tally[3] += (all - listed.len()) as u64;

        let by_spell = |(sensor, start)| (self.spell_of(entry, sensor), start);
        let count = listed.len();
        let mut listed = Listing::from_iter(listed.into_iter().map(|(id, it)| (by_spell((id.0, it.start)), it)));
        ensure!(listed.len() == count, "an excursion is listed twice: under two numbers, among {listed:?}");
        let (trail, truth) = (&self.trails[depot], &scene.truths[depot]);
        for run in trail.ended.iter().chain(trail.running.values()) {
            let (first, sensor) = (run.readings[0], usize::from(run.readings[0].reading.sensor));
            let breaks = truth.breaks.partition_point(|it| it.0 < first.logged_at);
            if !disordered.contains(&(entry.first_of_stay(sensor), breaks)) {
                let spell = self.spell_of(entry, sensor);
                self.compare(depot, (run, spell, &sensors[spell]), &mut listed, twins, scene, tally)?;
            }
        }
        ensure!(listed.is_empty(), "an excursion is listed that did not happen: {:?}", listed.first_key_value());
        Ok(())
    }

    /// While a depot looks back, an excursion may be listed from any of its readings. One that is not listed is excused only if it takes
    /// readings from before the rule to show it. All is judged in full once the depot has finished.
    fn judge_preview(
        &self,
        depot: usize,
        (mut listed, twins): (Listing, &Twins),
        scene: &Scene,
        gaps: &mut Gaps,
    ) -> Result<()> {
        let (trail, entry) = (&self.trails[depot], &scene.roster.depots[depot]);
        let (sensors, stays) = (self.spells(entry), &scene.truths[depot].stays);
        let came_in_order = |no| stays.iter().all(|it| it.came_in_order || it.first_number != entry.first_of_stay(no));
        listed.retain(|id, it| came_in_order(id.0) && it.withdrawn.is_none());
        for run in trail.ended.iter().chain(trail.running.values()) {
            let (first, last) = (run.readings[0].reading, run.readings[run.readings.len() - 1].reading);
            let (spell, stay) = (self.spell_of(entry, first.sensor.into()), entry.first_of_stay(first.sensor.into()));
            let verdict = self.is_excursion(run, &sensors[spell]);
            if verdict == Some(false) || !came_in_order(spell) {
                continue;
            }
            let own = listed.extract_if(.., |id, _| {
                self.spell_of(entry, id.0) == spell && (first.time..=last.time).contains(&id.1)
            });
            let count = own.count();
            ensure!(count <= 1, "an excursion is listed twice: from {first:?}, while its depot looks back");
            if count == 0
                && verdict.is_some()
                && twins
                    .range((stay, 0)..=(stay, last.time))
                    .flat_map(|it| it.1)
                    .all(|it| it.withdrawn.is_some() || it.ends_by(first.time))
            {
                let newer = run.readings.iter().find(|it| Some(it.logged_at) > self.since);
                let is_plain = newer.is_some_and(|it| last.time - it.reading.time >= self.rule.held_for);
                ensure!(!is_plain, "an excursion is missing: from {first:?}, while its depot looks back");
                gaps.insert(Gap::ListedLate);
            }
        }
        ensure!(listed.is_empty(), "an excursion is listed that did not happen: {:?}", listed.first_key_value());
        Ok(())
    }

    /// Checks the stays whose readings have not all come in order, and takes their excursions out of `listed`. Returns the first number of
    /// each, and how many breaks came before it.
    fn judge_disorder(
        &mut self,
        depot: usize,
        listed: &mut Listing,
        (twins, heirs): (&Twins, Heirs),
        scene: &Scene,
        gaps: &mut Gaps,
    ) -> Result<Vec<(usize, usize)>> {
        let (truth, entry) = (&scene.truths[depot], &scene.roster.depots[depot]);
        // By stay, where its last number was retired, if that was before the rule began.
        let over_at = |sensor: &Sensor| sensor.retired_in.and_then(|_| self.retired_before_it_began(sensor, truth));
        let sensors = entry.sensors.iter().enumerate();
        let over_at = BTreeMap::from_iter(sensors.map(|(no, sensor)| (entry.first_of_stay(no), over_at(sensor))));
        let gone_to =
            self.unread_to(depot, scene).max(self.owed_to(depot, scene)).max(self.trails[depot].broke_in_look_back);
        let unread = gone_to.zip(self.trails[depot].unread.times()).map(|(to, shown)| Unread { to, shown });
        let trail = &mut self.trails[depot];
        trail.listings.resize_with(truth.stays.len(), Default::default);
        let is_promised = trail.heard_at.is_some() && !trail.was_left_out;
        let (mut disordered, owed) = (Vec::new(), &trail.excused());
        for (stay, (before, checked)) in truth.stays.iter().zip(&mut trail.listings) {
            let is_its = |&(sensor, start): &(usize, Time)| {
                entry.first_of_stay(sensor) == stay.first_number
                    && stay.by_time.binary_search_by_key(&start, |&it| truth.facts[it].logged.reading.time).is_ok()
            };
            let own = Listing::from_iter(listed.iter().filter(|it| is_its(it.0)).map(|(&id, &it)| (id, it)));
            disorder::check_ids(before, &own)?;
            if stay.came_in_order {
                disorder::check_in_order(before, &own, &entry.sensors)?;
                listed.retain(|id, it| it.withdrawn.is_none() || !own.contains_key(id));
            } else {
                disordered.push((stay.first_number, stay.breaks));
                listed.retain(|id, _| !own.contains_key(id));
                let mut numbers = (0..entry.sensors.len()).filter(|&no| entry.first_of_stay(no) == stay.first_number);
                let fleet = truth.version_at(truth.covered_to);
                let is_over = self.until.is_some()
                    || stay.breaks < truth.breaks.len()
                    || scene.released >> depot & 1 == 1
                    || numbers.all(|no| entry.sensors[no].retired_in.is_some_and(|version| version <= fleet));
                let state = Some((stay.by_time.len(), is_over, unread, owed.clone()));
                if std::mem::replace(checked, state.clone()) != state || *before != own || scene.is_at_rest {
                    let is_under_it = |Fact { logged, .. }: &Fact| {
                        self.until.is_none_or(|until| logged.logged_at <= until)
                            && !(trail.is_dropped && self.ended.is_some_and(|(ended, _)| logged.fleet > ended))
                    };
                    let all = Vec::from_iter(stay.by_time.iter().map(|&index| (index, &truth.facts[index])));
                    let facts = all.iter().copied().filter(|it| is_under_it(it.1)).collect();
                    let since = if is_promised { self.since.max(over_at[&stay.first_number]) } else { Some(Time::MAX) };
                    let ended_at = trail.end.map(|end| end.surely_at());
                    // An old image's readings from after it were logged under a number whose retirement another disk had shown.
                    let is_resumed = |Fact { logged, .. }: &Fact| {
                        let sensor = &entry.sensors[usize::from(logged.reading.sensor)];
                        let retired_in = sensor.retired_in.filter(|_| sensor.retired_at < Some(logged.reading.time));
                        let shown = retired_in.and_then(|it| truth.reports().iter().find(|own| own.cursor.fleet >= it));
                        shown.is_some_and(|it| it.cursor.time < logged.logged_at)
                    };
                    let resumed = Vec::from_iter(all.iter().filter(|it| is_resumed(it.1)).map(|it| it.0));
                    let (rule, sensors) = (&self.rule, &entry.sensors[..]);
                    let runs = Runs { rule, sensors, facts, since, ended_at, is_over, unread, resumed: &resumed, owed };
                    let twins = twins.range((stay.first_number, 0)..=(stay.first_number, Time::MAX));
                    let twins = Vec::from_iter(twins.flat_map(|it| it.1).copied());
                    let unended = Runs { facts: all, ..runs };
                    gaps.extend(runs.check_with_excuses(&own, before, &twins, (heirs, &unended))?);
                }
            }
            *before = own;
        }
        Ok(disordered)
    }

    /// Checks one run, and takes its excursion out of `listed`.
    fn compare(
        &self,
        depot: usize,
        (run, sensor, spell): (&Run, usize, &Sensor),
        listed: &mut Listing,
        twins: &Twins,
        scene: &Scene,
        tally: &mut [u64; 5],
    ) -> Result<()> {
        let (trail, truth) = (&self.trails[depot], &scene.truths[depot]);
        let (first, stay) = (run.readings[0], scene.roster.depots[depot].first_of_stay(sensor));
        let verdict = self.is_excursion(run, spell);
        if verdict == Some(false) {
            return Ok(());
        }
        // A new rule looks back only as far as the log can be had.
        let unreadable_to =
            self.unread_to(depot, scene).filter(|_| truth.events.filled_at.is_none_or(|at| Some(at) > self.since));
        let is_trimmed = self.since.is_some() && Some(first.logged_at) <= trail.heard_at.min(unreadable_to);
        // Nor need it look back for more than a day.
        let last_before = run.readings.iter().rfind(|it| Some(it.logged_at) <= self.since);
        let a_day_back = last_before.map(|it| it.reading.time - DAY);
        let old = run.readings.partition_point(|it| Some(it.reading.time) <= a_day_back);
        let starts =
            run.readings.iter().take(if is_trimmed || run.was_previewed { usize::MAX } else { old.max(1) }).enumerate();
        let twins = Vec::from_iter(
            starts
                .clone()
                .filter_map(|(_, it)| twins.get(&(stay, it.reading.time)))
                .flatten()
                .filter(|it| it.withdrawn.is_none())
                .map(|it| it.end.map(|end| (end, it.is_cut))),
        );
        let found = starts.into_iter().find_map(|(at, it)| Some((at, listed.remove(&(sensor, it.reading.time))?)));
        let Some((skipped, excursion)) = found else {
            // A run that two rules of one name both find is listed under one of them, for as long as they agree on it.
            let is_cut = |end: Option<(Time, bool)>| end.is_some_and(|(_, is_cut)| is_cut);
            // One that was followed only until its rule ended is all there in a twin that went on.
            let last = run.readings[run.readings.len() - 1].reading.time;
            let went_on =
                |twin: Option<(Time, bool)>| run.rule_ended_at.is_some() && twin.is_some_and(|it| it.0 > last);
            let agrees = |twin: Option<(Time, bool)>| {
                twin == run.end || is_cut(run.end) && (twin.is_none() || is_cut(twin) || went_on(twin))
            };
            if twins.iter().any(|&twin| agrees(twin)) {
                return Ok(());
            }
            if is_owed(&trail.excused(), first.reading.time, run.end.filter(|it| !it.1).map(|it| it.0)) {
                tally[4] += 1;
                return Ok(());
            }
            let last_trimmed = run.readings.iter().rfind(|it| Some(it.logged_at) <= unreadable_to);
            let kept = run.readings.iter().find(|it| it.reading.time > last_trimmed.map_or(0, |it| it.reading.time));
            let length = kept.map_or(0, |it| run.readings[run.readings.len() - 1].reading.time - it.reading.time);
            let is_due = verdict.is_some() && !run.was_previewed && !(is_trimmed && length < self.rule.held_for);
            ensure!(!is_due || trail.was_left_out, "an excursion is missing: from {first:?} to {:?}", run.end);
            tally[2] += 1;
            return Ok(());
        };
        let describe = || format!("from {first:?} to {:?} is {excursion:?}", run.end);
        let start = run.readings[skipped].reading.time;
        // One that became an excursion only after its rule had been changed is cut when it did.
        let by_rule = run.rule_ended_at.map_or(Time::MAX, |time| time.max(start + self.rule.held_for));
        let end = run.end.map(|(end, is_cut)| (end.min(by_rule).max(start), is_cut));
        let is_twice = !excursion.is_cut && twins.contains(&end) && skipped == 0 && !is_trimmed;
        ensure!(!is_twice, "an excursion is listed twice: {}", describe());
        // Restored roots may be told when the depot heard of a retirement, which is before the report that shows it.
        let is_told = truth.events.roots_were_restored && spell.retired_in.is_some();
        let last = run.readings[run.readings.len() - 1].logged_at;
        let dates = &truth.events.dates;
        let is_sooner = |(end, is_cut)| {
            let first = dates.earliest(last, run.end.map_or(end, |it| it.0));
            is_told && is_cut && (Some(first)..Some(end)).contains(&excursion.end)
        };
        let is_right = match run.end {
            Some((at, true)) => {
                let (first, last) = dates.of(at).into_inner();
                let [first, last] = [first, last].map(|it| Some(it.min(by_rule).max(start)));
                excursion.is_cut && (first..=last).contains(&excursion.end)
            }
            _ => excursion.end.map(|end| (end, excursion.is_cut)) == end,
        };
        ensure!(
            is_right || excursion.is_cut && end.is_some_and(is_sooner),
            "an excursion ends wrongly: {}",
            describe()
        );
        let values = || run.readings[skipped..].iter().map(|it| it.reading.value);
        let (min, max) = (excursion.extremes.min, excursion.extremes.max);
        let is_exact = (values().min(), values().max()) == (Some(min), Some(max));
        let has_had = is_exact || values().any(|value| value == min) && values().any(|value| value == max);
        let must_be_exact = run.end.is_some_and(|(_, is_cut)| !is_cut);
        ensure!(if must_be_exact { is_exact } else { has_had }, "an excursion's extremes are wrong: {}", describe());
        tally[0] += 1;
        tally[1] += u64::from(excursion.is_cut);
        Ok(())
    }
}
