//! Excursions, acknowledgements and tokens.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("Excursion", Step::Rewrite(list_the_note))];

/// An excursion had only its last note.
fn list_the_note(excursion: &mut Value) -> Result<(), Error> {
    let last = excursion.take("acknowledged")?;
    excursion.set("acknowledgements", Value::from_iter(last.items().cloned()))
}
