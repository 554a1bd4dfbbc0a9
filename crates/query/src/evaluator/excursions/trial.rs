//! Tries a rule on readings that are all at hand, and in order. Each is taken to have been logged at its own time.

use super::{Events, Extremes, Stage, Track};
use crate::condition::Condition;
use crate::sql::Schema;
use crate::{ExcursionRule, Logged, Monitor, Numbered, RuleTerms, RuleText, Sample, Time};

pub struct RuleTrial {
    schema: Schema,
    condition: Condition,
    terms: RuleTerms,
}

/// Follows one sensor, for as long as no label changes that the rule reads.
pub struct RunFinder {
    texts: Vec<String>,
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

impl RuleTrial {
    pub fn new(text: &RuleText, labels: &[String]) -> Result<RuleTrial, String> {
        let schema = Schema { sensor_labels: labels.to_vec(), ..Schema::default() };
        let rule = ExcursionRule::compile("trial", text, &schema).map_err(|flaw| flaw.message)?;
        Ok(RuleTrial { schema, condition: rule.condition, terms: rule.terms })
    }

    /// `text` gives a sensor's text in a column. `None` if the rule cannot hold for it.
    pub fn finder<'a>(&self, text: impl Fn(&str) -> &'a str, is_periodic: bool) -> Option<RunFinder> {
        let text = |label| text(self.schema.name(label));
        let predicate = Some(self.condition.residue(&text)).filter(|it| it.can_hold())?;
        let (terms, sensors, period_changes) = (self.terms, vec![0], Vec::new());
        Some(RunFinder {
            texts: self.condition.labels().into_iter().map(|label| text(label).to_owned()).collect(),
            monitor: Monitor { rule: 0, terms, predicate, is_periodic, uploads_every: None, sensors, period_changes },
            track: Track::default(),
            events: Events::default(),
            first_failure: None,
        })
    }
}

impl RunFinder {
    /// Carries on under the labels that `next` was made for, unless the rule can tell them from its own.
    pub fn carry_on_as(&mut self, next: &RunFinder) -> bool {
        let is_alike = self.texts == next.texts;
        self.monitor.is_periodic = if is_alike { next.monitor.is_periodic } else { self.monitor.is_periodic };
        is_alike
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

    /// There is no further reading before `time`. An excursion that is open ends there if it `is_cut`.
    pub fn finish(mut self, time: Time, is_cut: bool) -> Vec<FoundRun> {
        self.track.wait_until(&self.monitor, time, &mut self.events);
        self.track.end(&self.monitor, time, Stage::Cut(time), &mut self.events);
        let pairs = self.events.list.windows(2).filter_map(|pair| {
            let (start, end) = match (pair[0].stage, pair[1].stage) {
                (Stage::Confirmed(start), Stage::Ended(end)) => (start, Some(end)),
                (Stage::Confirmed(start), _) => (start, is_cut.then_some(time)),
                _ => return None,
            };
            Some(FoundRun { start, end, extremes: pair[1].extremes? })
        });
        pairs.collect()
    }
}
