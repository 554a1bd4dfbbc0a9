//! A sensor's `previous` has the number that it was logged under.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("Latest", Step::Rewrite(number_previous))];

/// Each is taken for its own number's. Loading puts right the one that came before a relabel.
fn number_previous(latest: &mut Value) -> Result<(), Error> {
    for (sensor, previous) in (0..).zip(latest.get_mut("previous")?.items_mut()) {
        if let Value::Option(Some(logged)) = previous {
            **logged = Value::record([("sensor", Value::Int(sensor)), ("logged", (**logged).clone())]);
        }
    }
    Ok(())
}
