//! Up to release 0.5.0, whether a note counted was worked out from its date whenever that was asked.

use tiertrack_query::Time;

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[
    ("Excursion", Step::Rewrite(keep_note_dates)),
    ("Body", Step::Rewrite(bundle)),
    ("DepotWord", Step::Rewrite(bundle)),
];

/// Each note went to the roots alone.
fn bundle(body: &mut Value) -> Result<(), Error> {
    if let Some(note) = body.of_variant("Note") {
        *body = Value::variant("Notes", Value::List(vec![note.clone()]));
    }
    Ok(())
}

/// To judge them needs the catalog, so `State::end_release_0_5` sees to that.
fn keep_note_dates(excursion: &mut Value) -> Result<(), Error> {
    if excursion.get("alerts").is_err() {
        let none = ["renewed_at", "repeated_at", "noticed_at"].map(|field| (field, None::<Time>.into()));
        let flags = ["has_alerted", "is_excused"].map(|field| (field, false.into()));
        excursion.set("alerts", Value::record(none.into_iter().chain(flags)))?;
    }
    let seen_at = excursion.take("notes_seen_at").unwrap_or(Value::List(Vec::new()));
    let dates = Value::record([("seen_at", seen_at), ("repeated_at", excursion.take("alerts.repeated_at")?)]);
    let has_notes = excursion.get("acknowledgements")?.items().next().is_some();
    excursion.set("note_dates", has_notes.then_some(dates))?;
    let (noticed_at, renewed_at) = (excursion.take("alerts.noticed_at")?, excursion.get("alerts.renewed_at")?.clone());
    excursion.set("alerts.freed_at", noticed_at)?;
    excursion.set("alerts.worsened_at", renewed_at)
}
