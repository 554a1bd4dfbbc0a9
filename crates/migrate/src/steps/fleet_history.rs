//! The roots keep the fleet's past with the catalog, for depots that were cut off.

use super::{Step, Steps};
use crate::{Error, Value};

/// It moves the catalog, so it comes after every other step of the state.
pub const STEPS: Steps = &[("State", Step::Rewrite(give_the_catalog_its_history))];

/// Earlier releases kept only the times.
fn give_the_catalog_its_history(state: &mut Value) -> Result<(), Error> {
    let history = Value::record(state.get("timeline.fleets").ok().map(|times| ("applied", times.clone())));
    let catalog = state.take("catalog")?;
    state.set("catalog", Value::record([("catalog", catalog), ("history", history)]))
}
