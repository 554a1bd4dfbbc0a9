//! Finding where fetched records meet a log. Two logs that have one mark in common are the same up to it.
//!
//! What cannot be read counts as not shared. That only makes a fetch longer.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tiertrack_query::{Log, Mark, Stretch, Time};
use tiertrack_records::fetch::{End, split_after};

/// A log's mark at the end of each of some log times.
pub type Marks = BTreeMap<Time, Mark>;

/// At `from`, and at each later log time up to `to` that has records.
pub fn marks_in_log(log: &dyn Log, from: Time, to: Time) -> Marks {
    let mut marks = Marks::from_iter(log.tip_at(from).ok().map(|tip| (from, tip.mark)));
    let mut note = |parent: Mark, batch: &tiertrack_query::Batch| {
        marks.insert(batch.logged_at, parent.after(batch));
        ControlFlow::Continue(())
    };
    if log.batches(from, to, &mut note).is_err() {
        marks.clear();
    }
    marks
}

pub fn marks_in(stretches: &[Stretch]) -> Marks {
    let mut marks = Marks::new();
    for stretch in stretches {
        stretch.batches.iter().fold(stretch.parent, |parent, batch| {
            marks.insert(batch.logged_at, parent.after(batch));
            parent.after(batch)
        });
    }
    marks
}

/// If stretches that follow `start` meet the log with these marks, leaves only what comes after that, and returns its log time.
pub fn drop_shared(stretches: &mut Vec<Stretch>, start: End, log: &Marks) -> Option<Time> {
    let mut candidates = marks_in(stretches).into_iter().rev().chain([(start.time, start.mark)]);
    let (time, mark) = candidates.find(|(time, mark)| mark.count > 0 && log.get(time) == Some(mark))?;
    let rest = std::mem::take(stretches).into_iter().map(|stretch| split_after(stretch, mark.count).1);
    stretches.extend(rest.filter(|stretch| !stretch.is_empty()));
    Some(time)
}

/// A log time, up to that of `end`, at which the log had its mark.
pub fn time_in_log(log: &dyn Log, end: End) -> Option<Time> {
    // It is usually recent, and recent times are cheap to look at.
    let (mut least, mut most, mut stride) = (0, end.time, 0);
    while least <= most && end.mark.count > 0 {
        let time = (most - stride).max(least.midpoint(most));
        match log.tip_at(time).map(|tip| tip.mark) {
            Ok(mark) if mark.count == end.mark.count => return (mark == end.mark).then_some(time),
            Ok(mark) if mark.count > end.mark.count => most = time - 1,
            _ => least = time + 1,
        }
        stride = stride.saturating_mul(8).clamp(1000, end.time.max(1000));
    }
    None
}
