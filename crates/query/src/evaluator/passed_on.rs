//! A value stands until its sensor's next reading, even if that counts at another depot.
//!
//! A depot that hears of a move late passes on the readings that are dated after it. Its log has those only as pending, so its
//! finder sees a sensor that has fallen silent.

use std::io;
use std::ops::ControlFlow;

use super::{Evaluator, ExcursionEvent, Stage};
use crate::{Doubt, Layout, Log, Record, Sample, is_gone};

impl Evaluator {
    /// Whether an event confirms a value that did not stand, since a reading which was to be passed on had ended it in time.
    pub fn is_refuted(&self, log: &dyn Log, layout: &Layout, event: &ExcursionEvent) -> io::Result<bool> {
        let (Stage::Confirmed(start), false) = (event.stage, layout.stays.is_empty()) else { return Ok(false) };
        let stay = self.plan.relabels.stay(&event.sensor);
        let is_over = stay.iter().all(|&no| layout.sensors[usize::from(no)].retired.is_some());
        let monitor = || layout.monitors.iter().find(|it| it.rule == event.rule && it.sensors.contains(&event.sensor));
        let Some(monitor) = is_over.then(monitor).flatten() else { return Ok(false) };
        let last = match log.tip_at(event.at) {
            Err(error) if is_gone(&error) => None,
            tip => self.plan.relabels.newest(event.sensor, &tip?.last),
        };
        let Some(last) = last else { return Ok(false) };
        let (in_time, mut readings) = (last.time + 1..start + monitor.terms.held_for, vec![last.reading()]);
        log.batches(last.logged_at - 1, event.at, &mut |_, batch| {
            readings.extend(batch.others.iter().filter_map(|record| match *record {
                Record::Pending { reading, doubt: Doubt::Left } => {
                    (stay.contains(&reading.sensor) && in_time.contains(&reading.time)).then_some(reading)
                }
                _ => None,
            }));
            ControlFlow::Continue(())
        })?;
        readings.sort_by_key(|it| it.time);
        Ok(readings.windows(2).any(|pair| !monitor.predicate.holds(pair[1], Some(Sample::from(pair[0])))))
    }
}
