//! What has changed since release 0.5.0. Values of earlier releases take these steps too, and may lack a field that 0.5.0 had.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("Body", Step::Rewrite(pass_over_question_of_time))];

/// Depots asked when a fleet had been applied, which changed nothing at the roots. Nor does a `CannotRevive` that is sent to them.
fn pass_over_question_of_time(body: &mut Value) -> Result<(), Error> {
    if body.of_variant("WantApplied").or(body.of_variant("Applied")).is_some() {
        *body = Value::variant("CannotRevive", Value::UNIT);
    }
    Ok(())
}
