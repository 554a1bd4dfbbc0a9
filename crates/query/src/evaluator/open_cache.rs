//! [`Evaluator::open`] for a depot that asks at every beat. Most of its sensors have not read since the last.

use std::sync::Arc;

use super::latest::Latest;
use super::{Evaluator, Plan};
use crate::{Measure, MeasureNo, Shared, Span, Spans, Time, Version};

/// Remembers the last values over `latest`, and amends them by the sensors that differ since.
#[derive(Default)]
pub struct OpenCache(Option<Counted>);

struct Counted {
    plan: Arc<Plan>,
    version: Version,
    time: Time,
    latest: Shared<Latest>,
    /// Of each measure over `latest`, in order.
    spans: Vec<Option<Span>>,
}

impl OpenCache {
    /// The same as [`Evaluator::open`], whatever evaluator it was last given.
    pub fn open(&mut self, evaluator: &Evaluator, version: Version) -> Spans<MeasureNo> {
        let Evaluator { plan, time, latest, .. } = evaluator;
        let measures = plan.over_latest().map(|(_, measure)| measure);
        let spans: Vec<_> = match self.0.take().filter(|it| Arc::ptr_eq(&it.plan, plan) && it.version == version) {
            None => measures.map(|measure| evaluator.over_latest(measure, version)).collect(),
            Some(old) => {
                let mut differs = latest.differences(&old.latest, plan);
                for (&sensor, &ended) in &plan.layout.ended {
                    let has_ended = (ended < old.time) != (ended < *time);
                    differs.get_mut(usize::from(sensor)).into_iter().for_each(|it| *it |= has_ended);
                }
                measures.zip(&old.spans).map(|(measure, &span)| old.amend(span, measure, &differs, evaluator)).collect()
            }
        };
        let open = evaluator.with_windows(spans.iter().copied());
        self.0 = Some(Counted { plan: plan.clone(), version, time: *time, latest: latest.clone(), spans });
        open
    }
}

impl Counted {
    fn amend(&self, mut span: Option<Span>, measure: &Measure, differs: &[bool], new: &Evaluator) -> Option<Span> {
        let (fold, sensors, filter) = (measure.rule.fold, &measure.sensors[..], &measure.filter[..]);
        for (place, &sensor) in sensors.iter().enumerate() {
            if !differs[usize::from(sensor)] {
                continue;
            }
            let member = (sensor, filter[place % filter.len()]);
            let term =
                |latest: &Latest, time| latest.counted(&self.plan, measure, member, (self.version, time)).flatten();
            let (before, after) = (term(&self.latest, self.time), term(&new.latest, new.time));
            if before == after {
                continue;
            }
            let (before, after) = (before.map(|term| fold.of(term)), after.map(|term| fold.of(term)));
            span = [span, after].into_iter().flatten().reduce(|a, b| fold.merge(a, b));
            match span.zip(before) {
                Some((all, gone)) if !fold.is_extreme() => {
                    span = Some(Span { count: all.count - gone.count, ..Span::exact(all.low - gone.low) })
                }
                // Only the other sensors can say what comes next.
                Some((extreme, gone)) if extreme == gone => return new.over_latest(measure, self.version),
                _ => {}
            }
        }
        span
    }
}
