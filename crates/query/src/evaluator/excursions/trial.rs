//! Tries a rule on readings that are all at hand, and in order. Each is taken to have been logged at its own time, except
//! in a run that only the lack of a further reading could confirm.

use super::{Events, Extremes, Run, Stage, Track};
use crate::condition::Condition;
use crate::sql::Schema;
use crate::{ExcursionRule, Logged, Monitor, Numbered, Predicate, Profile, RuleTerms, RuleText, Sample, Time};

pub struct RuleTrial {
    schema: Schema,
    condition: Condition,
    terms: RuleTerms,
}

/// Follows one sensor, for as long as no label changes that the rule reads.
pub struct RunFinder {
    monitor: Monitor,
    track: Track,
    events: Events,
    first_failure: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FoundRun {
    pub start: Time,
    pub end: Option<Time>,
    pub extremes: Extremes,
}

/// A short run with no reading after it. Whether its sensor was silent for long enough to confirm it goes by log time.
pub struct SilentRun {
    pub found: FoundRun,
    run: Run,
    monitor: Monitor,
    silent_to: Time,
}

impl SilentRun {
    /// Those of its first and last reading.
    pub fn times(&self) -> [Time; 2] {
        [self.run.first.time, self.run.last.time]
    }

    /// Given when those two were logged.
    pub fn is_confirmed(&self, [first, last]: [Time; 2]) -> bool {
        let mut run = self.run;
        (run.first.logged_at, run.last.logged_at) = (first, last);
        run.confirmed_at(&self.monitor, 0, self.silent_to).is_some()
    }
}

impl RuleTrial {
    pub fn new(text: &RuleText, labels: &[String]) -> Result<RuleTrial, String> {
        let schema = Schema { sensor_labels: labels.to_vec(), ..Schema::default() };
        let rule = ExcursionRule::compile("trial", text, &schema).map_err(|flaw| flaw.message)?;
        Ok(RuleTrial { schema, condition: rule.condition, terms: rule.terms })
    }

    /// The text columns that it reads. A change to any of them ends a run.
    pub fn columns(&self) -> impl Iterator<Item = &str> {
        self.condition.labels().into_iter().map(|label| self.schema.name(label))
    }

    /// What is left of its condition for a sensor that has these texts in the columns.
    pub fn predicate<'a>(&self, text: impl Fn(&str) -> &'a str) -> Predicate {
        self.condition.residue(&|label| text(self.schema.name(label)))
    }

    /// `text` gives a sensor's text in a column. `None` if the rule cannot hold for it.
    pub fn finder<'a>(&self, text: impl Fn(&str) -> &'a str, profile: Profile) -> Option<RunFinder> {
        let predicate = Some(self.predicate(text)).filter(|it| it.can_hold())?;
        let (terms, sensors, (period_changes, former_waits)) = (self.terms, vec![0], Default::default());
        let (is_periodic, uploads_every) = (profile.period.is_some(), profile.uploads_every);
        Some(RunFinder {
            monitor: Monitor {
                rule: 0,
                terms,
                predicate,
                is_periodic,
                uploads_every,
                sensors,
                period_changes,
                former_waits,
            },
            track: Track::default(),
            events: Events::default(),
            first_failure: None,
        })
    }
}

impl RunFinder {
    /// Carries on with the profile that `next` was made for.
    pub fn carry_on_as(&mut self, next: RunFinder) {
        self.monitor = next.monitor;
    }

    pub fn add<S: Copy + Into<Sample>>(&mut self, previous: Option<S>, readings: &[S]) {
        let logged = |reading: S| {
            let Sample { time, value } = reading.into();
            Logged { logged_at: time, time, value }
        };
        let mut previous = previous.map(logged);
        for reading in readings.iter().copied().map(logged) {
            if self.track.run.is_some() || self.monitor.predicate.holds(reading, previous) {
                self.track.add(&self.monitor, Numbered { sensor: 0, logged: reading }, previous, &mut self.events);
            }
            if self.first_failure.is_none() && self.track.run.is_none() {
                self.first_failure = Some(reading.time);
            }
            previous = Some(reading);
        }
    }

    /// The time of the first reading that did not satisfy the rule.
    pub fn first_failure(&self) -> Option<Time> {
        self.first_failure
    }

    /// The start of the run that its last reading is in, however short that is.
    pub fn open_since(&self) -> Option<Time> {
        self.track.run().map(|run| run.first.time)
    }

    /// There is no further reading before `time`. An excursion that is open ends at the `cut`, if there is one.
    pub fn finish(mut self, time: Time, cut: Option<Time>) -> (Vec<FoundRun>, Option<SilentRun>) {
        let unconfirmed = self.track.run().filter(|_| self.track.due_by(&self.monitor, time).is_some());
        self.track.end(&self.monitor, time, Stage::Cut(time), &mut self.events);
        let pairs = self.events.list.windows(2).filter_map(|pair| {
            let (start, end) = match (pair[0].stage, pair[1].stage) {
                (Stage::Confirmed(start), Stage::Ended(end)) => (start, Some(end)),
                (Stage::Confirmed(start), Stage::Cut(_)) => (start, cut),
                _ => return None,
            };
            Some(FoundRun { start, end, extremes: pair[1].extremes? })
        });
        let silent = unconfirmed.map(|run| {
            let found = FoundRun { start: run.first.time, end: cut, extremes: run.extremes };
            SilentRun { found, run, monitor: self.monitor.clone(), silent_to: time }
        });
        (pairs.collect(), silent)
    }
}
