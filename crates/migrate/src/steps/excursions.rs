//! Excursions, acknowledgements and tokens.

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("Excursion", Step::Rewrite(list_the_note)), ("State", Step::Rewrite(move_id_scheme))];

/// An excursion had only its last note.
fn list_the_note(excursion: &mut Value) -> Result<(), Error> {
    let last = excursion.take("acknowledged")?;
    excursion.set("acknowledgements", Value::from_iter(last.items().cloned()))
}

/// It was in the record of excursions. Depots now write ids too, and are told of it from the catalog.
fn move_id_scheme(state: &mut Value) -> Result<(), Error> {
    // Release 0.2.0 had none.
    let Ok(numbered_to) = state.take("excursions.numbered_to") else { return Ok(()) };
    let rule_numbers = state.take("excursions.rule_numbers")?;
    state.set("catalog.rules.ids", Value::record([("numbered_to", numbered_to), ("rule_numbers", rule_numbers)]))
}
