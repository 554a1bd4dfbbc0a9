//! Cursors, and what the roots keep of each depot's log and of who holds its place.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps =
    &[("Holds", Step::Rewrite(name_coverage)), ("Applicant", Step::Rename("was_cut_off", "has_waiting"))];

/// Each depot's coverage was a time and a version.
fn name_coverage(holds: &mut Value) -> Result<(), Error> {
    for field in ["coverage", "before_sensors"] {
        let Ok(lists) = holds.get_mut(field) else { continue };
        for pair in lists.items_mut().flat_map(Value::items_mut) {
            *pair = Value::record(["time", "version"].into_iter().zip(pair.items().cloned()));
        }
    }
    Ok(())
}
