//! The union of several sections, in little memory.

use std::iter::Peekable;

use tiertrack_series::{LONGEST_RUN, Point};

use crate::Result;
use crate::object::{Builder, Coverage, Object, Section};

/// One sensor's readings from runs that may overlap, given out in order and each once.
#[derive(Default)]
pub(crate) struct Union(Vec<Point>);

impl Union {
    pub fn add(&mut self, points: Vec<Point>) {
        self.0.extend(points);
    }

    /// Takes those before `time`. The caller knows that none of them is still to come.
    pub fn take_before(&mut self, time: i64) -> Vec<Point> {
        self.0.sort();
        self.0.dedup();
        let rest = self.0.split_off(self.0.partition_point(|point| point.time < time));
        std::mem::replace(&mut self.0, rest)
    }
}

/// One section with all that these objects have of a depot. It holds one run of each at a time.
pub(crate) fn merge(objects: &[Object], depot: &str) -> Result<Builder> {
    let (mut coverage, mut inputs) = (Coverage::default(), Vec::new());
    for object in objects {
        for section in object.sections.iter().filter(|section: &&Section| section.depot == depot) {
            coverage.add(&section.coverage);
            inputs.push(object.runs(section).peekable());
        }
    }
    let (mut builder, mut union) = (Builder::default(), Union::default());
    builder.begin_section(depot, coverage);
    while let Some((input, _)) = earliest(&mut inputs) {
        let (sensor, points) = inputs[input].next().expect("it has a run")?;
        union.add(points);
        match earliest(&mut inputs).and_then(|(_, next)| next).filter(|(next, _)| *next == sensor) {
            Some((_, time)) if union.0.len() >= LONGEST_RUN => builder.push(&sensor, &union.take_before(time)),
            Some(_) => {}
            None => builder.push(&sensor, &union.take_before(i64::MAX)),
        }
    }
    Ok(builder)
}

/// The input whose next run comes first, with that run's sensor and first time. An error has neither, and comes before all.
fn earliest<I>(inputs: &mut [Peekable<I>]) -> Option<(usize, Option<(&str, i64)>)>
where
    I: Iterator<Item = Result<(String, Vec<Point>)>>,
{
    let starts = inputs.iter_mut().enumerate().filter_map(|(place, input)| {
        Some((place, input.peek()?.as_ref().ok().map(|(sensor, points)| (sensor.as_str(), points[0].time))))
    });
    starts.min_by_key(|&(_, start)| start)
}
