//! One rule's excursions in a stay whose readings did not all come in order.
//!
//! "The excursions with `withdrawn: false` are exactly the true runs, in whatever order and batches the readings came." So the true runs are
//! worked out again whenever the stay or its excursions have changed. One that is withdrawn must have been a run at some point of the log.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use tiertrack_query::{Extent, Reading, Time};

use super::{Rule, is_owed};
use crate::clock::{DAY, Instant};
use crate::gap::Gap;
use crate::roster::Sensor;
use crate::truth::{Fact, Logged};

/// An excursion as it is listed now.
pub type Shown = Extent;

/// By the sensor and the start that are in their ids.
pub type Listing = BTreeMap<(usize, Time), Shown>;

/// The rules that have replaced one. A late reading that they see adds its value to an excursion that has ended, and corrects it
/// otherwise only under the same condition.
#[derive(Clone, Copy, Default)]
pub struct Heirs {
    pub exist: bool,
    pub share_condition: bool,
}

/// Log that a depot has done without.
#[derive(Clone, Copy, PartialEq)]
pub struct Unread {
    /// What was logged up to then may have been out of its reach.
    pub to: Time,
    /// The times that its source gives for that. A run that is apart from them has no excuse.
    pub shown: (Time, Time),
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
    pub unread: Option<Unread>,
    /// The places of an old image's readings under a number whose retirement had been shown, and had cut its run. They begin another.
    pub resumed: &'a [usize],
    /// The times within which runs may be missing after an outage.
    pub owed: &'a [(Time, Time)],
}

/// No excursion has gone, and each has the reading of its id, or is withdrawn to that.
pub fn check_ids(before: &Listing, now: &Listing) -> Result<()> {
    for (id, was) in before {
        now.get(id).with_context(|| format!("an excursion was removed: {id:?}, {was:?}"))?;
    }
    for (id, it) in now {
        let is_well = match it.withdrawn {
            Some(_) => (it.start, it.end, it.is_cut) == (id.1, Some(id.1), false),
            None => it.start <= id.1 && (it.is_cut || !it.ends_by(id.1)),
        };
        ensure!(is_well, "an excursion has left the reading of its id: {id:?}, {it:?}");
    }
    Ok(())
}

/// Readings in order narrow no excursion, and withdraw one only if it had lasted by a `period`.
pub fn check_in_order(before: &Listing, now: &Listing, sensors: &[Sensor]) -> Result<()> {
    for (id, is) in now {
        if is.withdrawn.is_some() {
            ensure!(has_had_a_period(sensors, id.0), "an excursion is withdrawn for no reason: {id:?}, {is:?}");
        } else if let Some(was) = before.get(id) {
            let has_shrunk = was.end.zip(is.end).is_some_and(|(was, is)| is < was) && !was.is_cut && !is.is_cut;
            ensure!(is.start <= was.start && !has_shrunk, "an excursion was narrowed: from {was:?} to {is:?}");
        }
    }
    Ok(())
}

fn has_had_a_period(sensors: &[Sensor], no: usize) -> bool {
    sensors.iter().filter(|it| it.name == sensors[no].name).flat_map(|it| &it.profiles).any(|it| it.1.period.is_some())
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

    /// A label that was changed and changed back has cut the run, though nothing was read meanwhile.
    fn is_alike(&self, a: Reading, b: Reading) -> bool {
        let (own, between) =
            (self.sensor(a), usize::from(a.sensor.min(b.sensor))..=usize::from(a.sensor.max(b.sensor)));
        let mut numbers = self.sensors[between].iter().filter(|it| it.id == own.id);
        a.sensor == b.sensor || numbers.all(|it| self.rule.condition.reads_alike(&own.labels, &it.labels))
    }

    /// The runs of some readings that are in order of time, as ranges of them. "A relabel cuts a run only if the rule reads the changed label."
    fn runs(&self, readings: &[Reading]) -> Vec<Range<usize>> {
        let mut runs: Vec<Range<usize>> = Vec::new();
        for (place, &reading) in readings.iter().enumerate() {
            let previous = place.checked_sub(1).map(|place| readings[place]);
            let is_alike = |it: Reading| self.is_alike(it, reading);
            match runs.last_mut() {
                _ if !self.holds(reading, previous) => {}
                Some(run) if run.end == place && previous.is_some_and(is_alike) => run.end += 1,
                _ => runs.push(place..place + 1),
            }
        }
        runs
    }

    fn readings(&self) -> Vec<Reading> {
        self.facts.iter().map(|it| it.1.logged.reading).collect()
    }

    /// As [`Runs::check`], and returns the excuse that it has needed, if any.
    pub fn check_with_excuses(
        &self,
        listed: &Listing,
        before: &Listing,
        twins: &[Shown],
        (heirs, unended): (Heirs, &Runs),
    ) -> Result<Option<Gap>> {
        let check = |unread, resumed| {
            let [own, unended] = [self, unended].map(|it| Runs { unread, resumed, facts: it.facts.clone(), ..*it });
            own.check(listed, before, twins, (heirs, &unended))
        };
        if check(None, &[]).is_ok() {
            Ok(None)
        } else if check(None, self.resumed).is_ok() {
            Ok(Some(Gap::RunResumedByOldImage))
        } else {
            check(self.unread, self.resumed).map(|()| Some(Gap::RunBesideUnreadLog))
        }
    }

    /// `listed` are this stay's under this rule, of which `before` were there at the last check. `twins` are under other rules of its name.
    /// `unended` also has the readings that were logged after the rule's end.
    fn check(
        &self,
        listed: &Listing,
        before: &Listing,
        twins: &[Shown],
        (heirs, unended): (Heirs, &Runs),
    ) -> Result<()> {
        let readings = self.readings();
        let runs = self.runs(&readings);
        // The rules that have replaced it have seen readings that it has not.
        let is_overtaken = heirs.exist && unended.facts.len() > self.facts.len();
        let mut uncut = Vec::from_iter(listed.values().filter(|it| it.withdrawn.is_none() && !it.is_cut));
        uncut.sort_by_key(|it| it.start);
        for run in &runs {
            let (first, last) = (readings[run.start].time, readings[run.end - 1].time);
            let is_one = uncut.iter().filter(|it| it.overlaps(first, last + 1)).count() <= 1;
            let own = listed.iter().filter(|(id, it)| it.withdrawn.is_none() && (first..=last).contains(&id.1));
            let mut parts = Vec::from_iter(own.map(|it| it.1));
            parts.sort_by_key(|it| it.start);
            let are_apart = parts.windows(2).all(|pair| pair[0].ends_by(pair[1].start));
            ensure!(
                is_one && (parts.len() <= 1 || are_apart && self.may_be_in_parts(run)),
                "a true run is listed twice: from {first} to {last}, among {listed:?}"
            );
            let is_listed = listed.values().chain(twins).any(|it| match is_overtaken || self.may_be_in_parts(run) {
                true => {
                    it.start <= last
                        && (first <= it.start || first < it.limit())
                        && (is_overtaken || it.withdrawn.is_none())
                }
                false => self.has_bounds_of(it, run),
            });
            ensure!(
                is_listed || !self.is_due(run) || is_owed(self.owed, first, self.end_of(run)),
                "a true run is not listed: from {:?} to {last}, among {listed:?} and {twins:?}",
                readings[run.start]
            );
        }
        let pair = uncut.windows(2).find(|pair| !pair[0].ends_by(pair[1].start));
        ensure!(pair.is_none(), "two excursions overlap: {pair:?}");
        for (id, shown) in listed {
            let is_running = !self.is_over && runs.last().is_some_and(|run| run.end == readings.len());
            ensure!(shown.end.is_some() || is_running, "an excursion is left open: {id:?}, {shown:?}");
            let has_happened = before.contains_key(id) || self.was_excursion_at(id.1);
            ensure!(has_happened, "an excursion is listed that did not happen: {id:?}, {shown:?}");
            if let Some(withdrawal) = shown.withdrawn {
                let joins = |it: &Shown| it.overlaps(id.1, id.1 + 1);
                ensure!(
                    withdrawal.joined_to.is_none() || is_overtaken || listed.values().chain(twins).any(joins),
                    "an excursion is joined to none: {id:?}, {shown:?}, among {listed:?}"
                );
                continue;
            }
            let may_be_corrected = is_overtaken && shown.end.is_some() && !shown.is_cut;
            let mut ends = unended.facts.iter().map(|it| it.0).filter(|&it| self.facts.iter().all(|own| own.0 < it));
            let as_of =
                |end| Runs { facts: unended.facts.iter().copied().filter(|it| it.0 <= end).collect(), ..*unended };
            let Err(flaw) = self.judge(id.1, shown, true) else { continue };
            let is_corrected = |end| {
                as_of(end).judge(id.1, shown, false).is_ok()
                    && (heirs.share_condition || runs.iter().any(|run| self.has_bounds_of(shown, run)))
            };
            ensure!(
                may_be_corrected && (before.get(id) == Some(shown) || ends.any(is_corrected)),
                "{flaw}: {id:?}, {shown:?}"
            );
        }
        Ok(())
    }

    fn may_be_in_parts(&self, run: &Range<usize>) -> bool {
        self.facts[run.clone()].iter().any(|it| self.resumed.contains(&it.0)) || self.touches_a_gap(run)
    }

    /// A gap hides which readings are the neighbours of any that is no newer than its own. It takes the two before a run to show where that begins.
    fn touches_a_gap(&self, run: &Range<usize>) -> bool {
        let (Some(Unread { to, shown }), rest) = (self.unread, &self.facts[run.start.saturating_sub(2)..]) else {
            return false;
        };
        let ends_at = self.facts.get(run.end).map_or(Time::MAX, |it| it.1.logged.reading.time);
        rest[0].1.logged.reading.time <= shown.1
            && shown.0 <= ends_at
            && rest.iter().any(|it| it.1.logged.logged_at <= to)
    }

    /// The time of the reading that ends a run, unless that is under other labels which the rule reads.
    fn end_of(&self, run: &Range<usize>) -> Option<Time> {
        let [last, next] = [run.end - 1, run.end].map(|place| self.facts.get(place).map(|it| it.1.logged.reading));
        next.filter(|&next| last.is_some_and(|last| self.is_alike(last, next))).map(|it| it.time)
    }

    fn has_bounds_of(&self, shown: &Shown, run: &Range<usize>) -> bool {
        let own = || self.facts[run.clone()].iter().map(|it| it.1.logged);
        // A rule looks back for a day.
        let last_before =
            own().rfind(|it| Some(it.logged_at) <= self.since).map_or(Time::MIN, |it| it.reading.time - DAY);
        let mut starts = own().enumerate().take_while(|(place, it)| *place == 0 || it.reading.time <= last_before);
        shown.withdrawn.is_none()
            && starts.any(|it| it.1.reading.time == shown.start)
            && shown.end.filter(|_| !shown.is_cut) == self.end_of(run)
    }

    /// What is wrong with an excursion, as the run that has this `anchor`.
    fn judge(&self, anchor: Time, shown: &Shown, is_own_rule: bool) -> Result<(), &'static str> {
        let (readings, place) = (self.readings(), self.place_of(anchor));
        let run = self.runs(&readings).into_iter().find(|run| place.is_some_and(|place| run.contains(&place)));
        let run = run.ok_or("an excursion is not withdrawn")?;
        let own = &readings[run.clone()];
        let lasts_to = match self.end_of(&run) {
            end if has_had_a_period(self.sensors, own[0].sensor.into()) => end.unwrap_or(Time::MAX),
            _ => own[own.len() - 1].time,
        };
        let values = || own.iter().filter(|it| it.time >= shown.start).map(|it| it.value);
        let (min, max) = (shown.extremes.min, shown.extremes.max);
        let is_within = own.iter().any(|it| it.time == shown.start)
            && shown.end.is_none_or(|end| shown.is_cut || Some(end) == self.end_of(&run));
        let are_extremes_right = match shown.end.filter(|_| !shown.is_cut) {
            _ if shown.has_only_bounds => self.touches_a_gap(&run),
            Some(_) if !self.touches_a_gap(&run) => (values().min(), values().max()) == (Some(min), Some(max)),
            _ => [min, max].iter().all(|value| values().any(|it| it == *value)),
        };
        if !(self.has_bounds_of(shown, &run) || self.may_be_in_parts(&run) && is_within) {
            Err("an excursion begins or ends wrongly")
        } else if is_own_rule && lasts_to - own[0].time < self.rule.held_for && !self.touches_a_gap(&run) {
            Err("an excursion is too short")
        } else {
            are_extremes_right.then_some(()).ok_or("an excursion's extremes are wrong")
        }
    }

    /// Whether a true run must be listed by now.
    fn is_due(&self, run: &Range<usize>) -> bool {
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
        last.time - first.time >= self.rule.held_for
    }

    /// Whether the reading of this time was in a run that counted, after any record of the log. With a period, time alone can make one count.
    fn was_excursion_at(&self, time: Time) -> bool {
        let Some((own, fact)) = self.place_of(time).map(|place| self.facts[place]) else { return false };
        let least =
            if has_had_a_period(self.sensors, fact.logged.reading.sensor.into()) { 0 } else { self.rule.held_for };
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

    use tiertrack_query::{Extremes, RunEnd, Withdrawal};

    use super::*;
    use crate::question::Condition;
    use crate::roster::Roster;

    fn listing(listed: &[(Time, Time)]) -> Listing {
        let shown = |start, end| match start == end {
            true => {
                Shown { start, end: Some(end), withdrawn: Some(Withdrawal { joined_to: None }), ..Shown::default() }
            }
            false => Shown::of_run(start, RunEnd::At(end), Extremes::of(1000)),
        };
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
        let runs = Runs {
            rule: &rule,
            sensors: &roster.depots[0].sensors,
            facts,
            since: None,
            ended_at: None,
            is_over,
            unread: None,
            resumed: &[],
            owed: &[],
        };
        let verdict = runs.check(&listed, &Listing::new(), &[], (Heirs::default(), &runs));
        verdict.err().map(|error| error.to_string().split(':').next().unwrap().to_owned())
    }

    #[test]
    fn the_list_is_the_true_runs_and_what_is_withdrawn() {
        assert_eq!(judge(&[-30, 20, 10], &[]).unwrap(), "a true run is not listed");
        assert_eq!(judge(&[10, 20, -30, -15], &[(10, 10)]), None);
        assert_eq!(judge(&[10, 20, -30, -15], &[(10, 30)]).unwrap(), "an excursion begins or ends wrongly");
        assert_eq!(judge(&[10, 20, -30, -15], &[(10, 15)]).unwrap(), "an excursion is too short");
        assert_eq!(judge(&[20, 30, -40, 5], &[(5, 40)]), None);
        assert_eq!(judge(&[20, 30, -40, 5], &[(20, 40)]).unwrap(), "a true run is not listed");
        assert_eq!(judge(&[20, 30, -40, 5], &[(5, 5)]).unwrap(), "a true run is not listed");
        assert_eq!(judge(&[20, 30, -40, 5], &[(5, 40), (20, 40)]).unwrap(), "a true run is listed twice");
        assert_eq!(judge(&[10, 20, 40, 50, -60, -30], &[(10, 60)]).unwrap(), "a true run is not listed");
    }

    #[test]
    fn a_run_that_was_split_before_it_was_long_enough_was_never_an_excursion() {
        assert_eq!(judge(&[10, -30, -15, 20], &[(10, 10)]).unwrap(), "an excursion is listed that did not happen");
    }

    #[test]
    fn a_cut_excuses_no_run_that_is_dated_after_it() {
        let cut =
            || Listing::from_iter(listing(&[(10, 25)]).into_iter().map(|(id, it)| (id, Shown { is_cut: true, ..it })));
        assert_eq!(judge_listing(&[10, 20, 40, 50, -30], cut()).unwrap(), "a true run is not listed");
        assert_eq!(judge_listing(&[10, 20, -30, 50, 40], cut()).unwrap(), "a true run is not listed");
    }

    #[test]
    fn extremes_are_those_of_the_true_run() {
        let mut listed = listing(&[(10, 30)]);
        listed.values_mut().for_each(|it| it.extremes.max = 2000);
        assert_eq!(judge_listing(&[10, 20, -30, 15], listed).unwrap(), "an excursion's extremes are wrong");
    }

    #[test]
    fn an_excursion_is_never_removed() {
        let verdicts =
            [&[(10, 20)][..], &[(10, 10)], &[]].map(|now| check_ids(&listing(&[(10, 30)]), &listing(now)).is_ok());
        assert_eq!(verdicts, [true, true, false]);
    }
}
