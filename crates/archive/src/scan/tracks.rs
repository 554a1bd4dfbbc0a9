//! Puts one sensor's readings in order, and drops repeats.

use std::ops::Range;
use std::sync::Arc;

use tiertrack_query::Time;
use tiertrack_series::Point;

use super::Stretch;
use crate::Subject;

/// Readings that are in order and all different. There is at least one.
pub(super) type Run = (Arc<Subject>, Vec<Point>);

#[derive(Default)]
pub(super) struct Track {
    /// A block that is yet to come may have readings among these.
    held: Vec<Run>,
    /// The last reading so far of each stay.
    lasts: Vec<(Arc<Subject>, Point)>,
}

impl Track {
    /// Takes one block's runs, and adds to `out` all of the period that is before `horizon`.
    pub fn take(&mut self, runs: Vec<Run>, horizon: Time, period: &Range<Time>, out: &mut Vec<Stretch>) {
        self.held.extend(runs);
        let mut due = Vec::from_iter(self.held.extract_if(.., |run| run.1[0].time < horizon));
        for (subject, points) in &mut due {
            let rest = points.split_off(points.partition_point(|point| point.time < horizon));
            self.held.extend((!rest.is_empty()).then(|| (subject.clone(), rest)));
        }
        for (subject, mut points) in in_order(due) {
            let known = self.lasts.iter().position(|(other, _)| subject.is_in_stay_of(other));
            let (earlier, previous) = known.map(|place| self.lasts.swap_remove(place)).unzip();
            self.lasts.push((subject.clone(), points[points.len() - 1]));
            points.truncate(points.partition_point(|point| point.time < period.end));
            let early = points.partition_point(|point| point.time < period.start);
            let previous = points.drain(..early).next_back().or(previous);
            let previous_subject = earlier.filter(|it| early == 0 && !Arc::ptr_eq(it, &subject));
            out.extend((!points.is_empty()).then_some(Stretch { subject, previous, previous_subject, points }));
        }
    }
}

/// Runs overlap only where readings came late or were stored twice. Otherwise none is looked into.
fn in_order(mut runs: Vec<Run>) -> Vec<Run> {
    if runs.is_sorted_by(|a, b| a.1[a.1.len() - 1] < b.1[0]) {
        return runs;
    }
    let each = runs
        .iter_mut()
        .zip(0..)
        .flat_map(|(run, place)| std::mem::take(&mut run.1).into_iter().map(move |it| (it, place)));
    let mut all: Vec<(Point, usize)> = each.collect();
    all.sort_by_key(|it| it.0);
    all.dedup_by_key(|it| it.0);
    let alike = all.chunk_by(|a, b| Arc::ptr_eq(&runs[a.1].0, &runs[b.1].0));
    alike.map(|some| (runs[some[0].1].0.clone(), some.iter().map(|it| it.0).collect())).collect()
}
