//! Checks a few snapshots' rows alone, for a fleet too large to have every answer recorded.

use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;

use super::api::Frame;
use super::fleet::Fleet;
use super::history::History;
use super::observer::Event;
use super::questions::{Definition, Question};
use super::record::Form;
use super::sent::Reading;
use super::truth::Truth;
use super::violation::Violations;
use super::{Ms, Observer, observer, ranking, rows};

/// Each snapshot must have been asked for after the one before it came. `logged` gives one depot's distinct readings, by log time.
/// Returns what is wrong, and how many rows were checked.
pub fn judge(
    fleet: &Arc<Fleet>,
    definitions: Vec<Definition>,
    snapshots: impl Iterator<Item = Result<Frame>>,
    logged: impl Fn(usize) -> Vec<(Ms, Vec<Reading>)> + Sync,
) -> Result<(Violations, usize)> {
    let mut observer = Observer::new(fleet.clone(), definitions)?;
    // At a pace of one in each millisecond, it keeps them all.
    observer.begin(0, observer::SNAPSHOTS);
    for frame in snapshots {
        let frame = frame?;
        observer.observe(Event::Asking { client: 0, at: frame.time, from: None })?;
        observer.observe(Event::Received { client: 0, root: 0, form: Form::Reply, at: frame.time, frame })?;
    }
    let watched = observer.finish();
    let questions = Question::compile_all(fleet, &watched.definitions)?;
    let truth = Truth::new(fleet, &questions, &watched);
    let add = |depot| truth.add(depot, &History::new(logged(depot), Vec::new()));
    (0..fleet.depots.len()).into_par_iter().try_for_each(add)?;

    let mut found = watched.violations.clone();
    for (snapshot, truths) in watched.snapshots.iter().zip(truth.finish()) {
        rows::check_values(&questions, snapshot, &truths, &mut found);
        ranking::check(&questions, snapshot, &truths.ranked, &mut found);
    }
    Ok((found, watched.snapshots.iter().map(|snapshot| snapshot.rows.len()).sum()))
}
