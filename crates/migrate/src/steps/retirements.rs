//! The stage of a depot's retirement, which releases up to 0.5.0 kept as three fields.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("Depot", Step::Rewrite(name_the_stage))];

/// One that had turned up is a source, as it was then.
fn name_the_stage(depot: &mut Value) -> Result<(), Error> {
    let is_let_go: bool = depot.take("released")?.read()?;
    let was_shut: bool = depot.take("is_shut").map_or(Ok(false), Value::read)?;
    let values = depot.take("last_values").unwrap_or(Value::Option(None));
    let stage = match (is_let_go, was_shut) {
        (true, _) => Value::variant("LetGo", Value::record([("was_shut", was_shut.into()), ("values", values)])),
        (false, true) => Value::variant("Shut", Value::UNIT),
        (false, false) => Value::variant("Listed", Value::UNIT),
    };
    let fields = [("stage", stage), ("latest_from", 0_u32.into()), ("is_in_ledger", false.into())];
    depot.set("retirement", Value::record(fields))
}
