//! What has changed since release 0.5.0. Values of earlier releases take these steps too, and may lack a field that 0.5.0 had.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps =
    &[("Body", Step::Rewrite(pass_over_former_bodies)), ("Placement", Step::Drop(&["calls_home"]))];

/// Depots asked when a fleet had been applied, and were told of revivals that were refused. Neither changed anything at the roots, and
/// nor does a revival of no sensors.
fn pass_over_former_bodies(body: &mut Value) -> Result<(), Error> {
    if ["WantApplied", "Applied", "CannotRevive"].into_iter().any(|name| body.of_variant(name).is_some()) {
        *body = Value::variant("Revive", Value::List(Vec::new()));
    }
    Ok(())
}
