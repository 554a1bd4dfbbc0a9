//! The union of several sections, in little memory.

use std::iter::Peekable;

use tiertrack_series::{LONGEST_RUN, Point};

use crate::object::{Builder, Coverage, Object, Section};
use crate::{Error, Result};

/// The readings in one run of each section that is being merged: 64 MB, and enough for the hours of any day.
const MOST_HELD: u64 = 32 * LONGEST_RUN as u64;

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

/// Sections that have all that these objects have of a depot, and the objects whose part cannot be read and is left out.
/// There is one section, unless that would take too much memory.
pub(crate) fn merge(objects: &[Object], depot: &str) -> (Vec<Builder>, Vec<(Object, Error)>) {
    let sections = objects.iter().flat_map(|object| object.sections.iter().map(move |section| (object, section)));
    let mut sections: Vec<_> = sections.filter(|(_, section)| section.depot == depot).collect();
    let (mut merged, mut unreadable) = (Vec::new(), Vec::new());
    while !sections.is_empty() {
        let mut held = 0;
        let fitting = sections.iter().take_while(|(_, section)| {
            held += section.blocks.iter().map(|block| block.readings).max().unwrap_or(0).min(LONGEST_RUN as u64);
            held <= MOST_HELD
        });
        let count = fitting.count();
        match merge_sections(&sections[..count], depot) {
            Ok(builder) => {
                merged.push(builder);
                sections.drain(..count);
            }
            Err((place, error)) => unreadable.push((sections.remove(place).0.clone(), error)),
        }
    }
    (merged, unreadable)
}

/// It holds one run of each at a time. An error comes with the place of the section that has it.
fn merge_sections(sections: &[(&Object, &Section)], depot: &str) -> std::result::Result<Builder, (usize, Error)> {
    let (mut coverage, mut inputs) = (Coverage::default(), Vec::new());
    for (object, section) in sections {
        coverage.add(&section.coverage);
        inputs.push(object.runs(section).peekable());
    }
    let (mut builder, mut union) = (Builder::default(), Union::default());
    builder.begin_section(depot, coverage.bounded());
    while let Some((input, _)) = earliest(&mut inputs) {
        let (sensor, points) = inputs[input].next().expect("it has a run").map_err(|error| (input, error))?;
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
