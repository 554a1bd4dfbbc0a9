//! One rule's excursions in a stay whose readings did not all come in order.
//!
//! "Late readings may add or widen excursions, and never split or remove one. Once it has ended, each true run is overlapped by a listed
//! excursion, and by at most one that is uncut." So the true runs are worked out again whenever the stay or its excursions have changed.
//! An excursion must also have been one at some point of the log.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tiertrack_query::{Extremes, Reading, Time};

use super::Rule;
use crate::clock::Instant;
use crate::roster::Sensor;
use crate::truth::{Fact, Logged};

/// An excursion as it is listed now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shown {
    pub start: Time,
    pub end: Option<Time>,
    pub is_cut: bool,
    pub extremes: Extremes,
}

impl Shown {
    /// A cut is dated by log time, which readings may be ahead of.
    fn overlaps(self, first: Time, last: Time) -> bool {
        self.start <= last && (first <= self.start || first < self.end.unwrap_or(Time::MAX))
    }
}

/// By the sensor and the start that are in their ids.
pub type Listing = BTreeMap<(usize, Time), Shown>;

/// The rules that have replaced one. A late reading that they see adds its value to an excursion that has ended, and moves its start or
/// its end only under the same condition.
#[derive(Clone, Copy, Default)]
pub struct Heirs {
    pub exist: bool,
    pub share_condition: bool,
}

/// One rule over one stay.
pub struct Runs<'a> {
    pub rule: &'a Rule,
    /// All of the depot's.
    pub sensors: &'a [Sensor],
    /// By their own times, those that were logged before the rule ended. Each has its place in the log.
    pub facts: Vec<(usize, &'a Fact)>,
    /// Where the rule begins in the log.
    pub since: Option<Time>,
    /// When the rule truly ended.
    pub ended_at: Option<Instant>,
    /// The stay or the rule has ended.
    pub is_over: bool,
}

/// No excursion has gone, or has been narrowed.
pub fn check_growth(before: &Listing, now: &Listing) -> Result<()> {
    for (id, was) in before {
        let is = now.get(id).with_context(|| format!("an excursion was removed: {id:?}, {was:?}"))?;
        let has_shrunk = was.end.zip(is.end).is_some_and(|(was, is)| is < was) && !was.is_cut && !is.is_cut;
        ensure!(is.start <= was.start && !has_shrunk, "an excursion was narrowed: from {was:?} to {is:?}");
    }
    Ok(())
}

impl Runs<'_> {
    fn sensor(&self, reading: Reading) -> &Sensor {
        &self.sensors[usize::from(reading.sensor)]
    }

    fn place_of(&self, time: Time) -> Option<usize> {
        self.facts.binary_search_by_key(&time, |it| it.1.logged.reading.time).ok()
    }

    fn holds(&self, reading: Reading, previous: Option<Reading>) -> bool {
        self.rule.condition.holds(&self.sensor(reading).labels, reading.value, previous.map(|it| it.value))
            == Some(true)
    }

    /// The runs of some readings that are in order of time, as ranges of them. "A relabel cuts a run only if the rule reads the changed label."
    fn runs(&self, readings: &[Reading]) -> Vec<std::ops::Range<usize>> {
        let mut runs: Vec<std::ops::Range<usize>> = Vec::new();
        for (place, &reading) in readings.iter().enumerate() {
            let previous = place.checked_sub(1).map(|place| readings[place]);
            let is_alike = |it: Reading| {
                it.sensor == reading.sensor
                    || self.rule.condition.reads_alike(&self.sensor(it).labels, &self.sensor(reading).labels)
            };
            match runs.last_mut() {
                _ if !self.holds(reading, previous) => {}
                Some(run) if run.end == place && previous.is_some_and(is_alike) => run.end += 1,
                _ => runs.push(place..place + 1),
            }
        }
        runs
    }

    /// `listed` are this stay's under this rule, of which `before` were there at the last check. `twins` are under other rules of its name.
    /// `unended` also has the readings that were logged after the rule's end.
    pub fn check(
        &self,
        listed: &Listing,
        before: &Listing,
        twins: &[Shown],
        (heirs, unended): (Heirs, &Runs),
    ) -> Result<()> {
        let readings = Vec::from_iter(self.facts.iter().map(|it| it.1.logged.reading));
        let mut uncut = Vec::from_iter(listed.values().copied().filter(|it| !it.is_cut));
        uncut.sort_by_key(|it| it.start);
        let pair = uncut.windows(2).find(|pair| pair[0].end.is_none_or(|end| pair[1].start < end));
        ensure!(pair.is_none(), "two excursions overlap: {pair:?}");

        let runs = self.runs(&readings);
        for run in runs.iter().filter(|run| self.is_due(run)) {
            let (first, last) = (readings[run.start].time, readings[run.end - 1].time);
            let is_listed = listed.values().chain(twins).any(|it| it.overlaps(first, last));
            ensure!(is_listed, "a true run is not listed: from {:?} to {last}, among {listed:?}", readings[run.start]);
            let over_it = uncut.iter().filter(|it| it.overlaps(first, last)).count();
            ensure!(over_it <= 1, "a true run is listed twice: from {first} to {last}, among {listed:?}");
        }
        let is_running = !self.is_over && runs.last().is_some_and(|run| run.end == readings.len());
        for (id, shown) in listed {
            ensure!(shown.end.is_some() || is_running, "an excursion is left open: {id:?}, {shown:?}");
            if before.get(id) == Some(shown) {
                continue;
            }
            let end = shown.end.filter(|_| !shown.is_cut);
            let [for_bounds, for_values] =
                [heirs.share_condition, heirs.exist].map(|sees| if sees && end.is_some() { unended } else { self });
            let has_happened =
                for_bounds.has_ever(shown.start, true) && (before.contains_key(id) || self.was_excursion_at(id.1));
            ensure!(has_happened, "an excursion is listed that did not happen: {id:?}, {shown:?}");
            ensure!(
                end.is_none_or(|end| for_bounds.has_ever(end, false)),
                "an excursion ends wrongly: {id:?}, {shown:?}"
            );
            // A reading that fails, and is the newest when it comes, ends any excursion for good.
            let in_order = self.facts.iter().filter(|it| it.1.next.is_none()).map(|it| it.1.logged.reading.time);
            let mut inside = in_order.filter(|&time| !shown.is_cut && shown.overlaps(time, time));
            ensure!(inside.all(|time| self.has_ever(time, true)), "two runs are listed as one: {id:?}, {shown:?}");
            let seen = || for_values.facts.iter().map(|it| it.1.logged.reading);
            let within = || seen().filter(|it| (shown.start..=end.unwrap_or(Time::MAX)).contains(&it.time));
            let has_had = [shown.extremes.min, shown.extremes.max].map(|value| within().any(|it| it.value == value));
            ensure!(has_had == [true; 2], "an excursion's extremes are wrong: {id:?}, {shown:?}");
        }
        Ok(())
    }

    /// Whether the reading of this time has ever given this verdict, after any of those that have come just before it.
    fn has_ever(&self, time: Time, holds: bool) -> bool {
        let Some(place) = self.place_of(time) else { return false };
        let (own, fact) = self.facts[place];
        let later = self.facts[..place].iter().rev().take_while(|it| it.0 > own).map(|it| Some(it.1.logged.reading));
        later.chain([fact.previous]).any(|previous| self.holds(fact.logged.reading, previous) == holds)
    }

    /// Whether a true run must be listed by now.
    fn is_due(&self, run: &std::ops::Range<usize>) -> bool {
        if self.ended_at.is_some_and(|end| self.facts[run.clone()].iter().all(|it| it.1.logged.at > end)) {
            return false;
        }
        // A later rule need not look back into what has been trimmed.
        let is_new = |it: &Logged| Some(it.logged_at) > self.since;
        let mut new = self.facts[run.clone()].iter().map(|it| it.1.logged).filter(is_new).map(|it| it.reading);
        let Some(first) = new.next() else { return false };
        let ender = self.facts.get(run.end).map(|it| it.1.logged);
        let profiles = &self.sensor(first).profiles;
        let has_period = profiles.first().is_some_and(|it| it.0 == self.sensor(first).added)
            && profiles.iter().all(|it| it.1.period.is_some());
        let by_period = ender.filter(|it| has_period && is_new(it) && it.reading.sensor == first.sensor);
        let last = by_period.map(|it| it.reading).or(new.next_back()).unwrap_or(first);
        let came_in_order = || self.facts[run.start.saturating_sub(1)..run.end].iter().all(|it| it.1.next.is_none());
        last.time - first.time >= self.rule.held_for && (ender.is_some() || self.is_over || came_in_order())
    }

    /// Whether the reading of this time was in a run that counted, after any record of the log. With a period, time alone can make one count.
    fn was_excursion_at(&self, time: Time) -> bool {
        let Some((own, fact)) = self.place_of(time).map(|place| self.facts[place]) else { return false };
        let name = &self.sensor(fact.logged.reading).name;
        let mut profiles = self.sensors.iter().filter(|it| it.name == *name).flat_map(|it| &it.profiles);
        let least = if profiles.any(|it| it.1.period.is_some()) { 0 } else { self.rule.held_for };
        let mut ends = Vec::from_iter(self.facts.iter().map(|it| it.0).filter(|&index| index >= own));
        ends.sort_unstable();
        ends.rotate_right(1); // Most are true runs still.
        ends.into_iter().any(|end| {
            let readings = Vec::from_iter(self.facts.iter().filter(|it| it.0 <= end).map(|it| it.1.logged.reading));
            let mut spans =
                self.runs(&readings).into_iter().map(|run| (readings[run.start].time, readings[run.end - 1].time));
            spans.any(|(first, last)| (first..=last).contains(&time) && last - first >= least)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use super::*;
    use crate::question::Condition;
    use crate::roster::Roster;

    fn listing(listed: &[(Time, Time)]) -> Listing {
        let shown = |start, end| Shown { start, end: Some(end), is_cut: false, extremes: Extremes::of(1000) };
        listed.iter().map(|it| ((0, 1000 * it.0), shown(1000 * it.0, 1000 * it.1))).collect()
    }

    /// The kind of breach, if `listed` is one for readings at these seconds, which came in this order and are warm unless negative.
    fn judge(readings: &[Time], listed: &[(Time, Time)]) -> Option<String> {
        judge_listing(readings, listing(listed))
    }

    fn judge_listing(readings: &[Time], listed: Listing) -> Option<String> {
        let rule = Rule { condition: Condition::Value(Ordering::Greater, 0), held_for: 10_000 };
        let mut roster = Roster::default();
        roster.add_depot(0, 1);
        let fact = |(place, &second): (usize, &Time)| {
            let reading = Reading { sensor: 0, time: 1000 * second.abs(), value: 1000 * second.signum() };
            let logged = Logged { reading, device: 0, fleet: 0, logged_at: 0, mark: Default::default(), at: 0 };
            let is_late = readings[..place].iter().any(|earlier| earlier.abs() > second.abs());
            Fact { logged, previous: None, next: is_late.then_some(reading) }
        };
        let facts = Vec::from_iter(readings.iter().enumerate().map(fact));
        let mut facts = Vec::from_iter(facts.iter().enumerate());
        facts.sort_by_key(|it| it.1.logged.reading.time);
        let is_over = listed.values().any(|it| it.is_cut);
        let runs =
            Runs { rule: &rule, sensors: &roster.depots[0].sensors, facts, since: None, ended_at: None, is_over };
        let verdict = runs.check(&listed, &Listing::new(), &[], (Heirs::default(), &runs));
        verdict.err().map(|error| error.to_string().split(':').next().unwrap().to_owned())
    }

    #[test]
    fn a_late_reading_adds_or_widens_and_never_splits() {
        assert_eq!(judge(&[-30, 20, 10], &[]).unwrap(), "a true run is not listed");
        assert_eq!(judge(&[10, 20, -30, -15], &[(10, 30)]), None);
        assert_eq!(judge(&[20, 30, -40, 5], &[(20, 40)]), None);
        assert_eq!(judge(&[20, 30, -40, 5, 15], &[(5, 20), (20, 40)]).unwrap(), "a true run is listed twice");
        assert_eq!(judge(&[20, 30, -40, 5], &[(5, 40), (20, 40)]).unwrap(), "two excursions overlap");
    }

    #[test]
    fn a_run_that_was_split_before_it_was_long_enough_is_no_excursion() {
        assert_eq!(judge(&[10, -30, -15, 20], &[(10, 30)]).unwrap(), "an excursion is listed that did not happen");
    }

    #[test]
    fn a_cut_excuses_no_run_that_is_dated_after_it() {
        let cut =
            || Listing::from_iter(listing(&[(10, 25)]).into_iter().map(|(id, it)| (id, Shown { is_cut: true, ..it })));
        assert_eq!(judge_listing(&[10, 20, 40, 50, -30], cut()).unwrap(), "a true run is not listed");
        assert_eq!(judge_listing(&[10, 20, -30, 50, 40], cut()).unwrap(), "a true run is not listed");
    }

    #[test]
    fn an_excursion_ends_at_a_reading_that_has_failed() {
        assert_eq!(judge(&[10, 20, 30, -40, 15], &[(10, 30)]).unwrap(), "an excursion ends wrongly");
        assert_eq!(judge(&[10, 20, -30, 40, -60, 50], &[(10, 60)]).unwrap(), "two runs are listed as one");
    }

    #[test]
    fn an_excursion_may_only_grow() {
        let verdicts =
            [&[(10, 40)][..], &[(10, 20)], &[]].map(|now| check_growth(&listing(&[(10, 30)]), &listing(now)).is_ok());
        assert_eq!(verdicts, [true, false, false]);
    }
}
