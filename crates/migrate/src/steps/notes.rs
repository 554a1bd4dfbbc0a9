//! Up to release 0.5.0, whether a note counted was worked out from its date whenever that was asked.

use tiertrack_query::Time;

use super::{Step, Steps};
use crate::{Error, Value};

pub const STEPS: Steps = &[("Excursion", Step::Rewrite(judge_notes))];

/// As the list did. Whether a maintenance held a note needs the catalog, so `State::end_release_0_5` sees to that.
fn judge_notes(excursion: &mut Value) -> Result<(), Error> {
    if excursion.get("alerts").is_err() {
        let none = ["renewed_at", "repeated_at", "noticed_at"].map(|field| (field, None::<Time>.into()));
        let flags = ["has_alerted", "is_excused"].map(|field| (field, false.into()));
        excursion.set("alerts", Value::record(none.into_iter().chain(flags)))?;
    }
    let seen_at: Vec<(Time, Option<Time>)> = excursion.take("notes_seen_at").map_or(Ok(Vec::new()), Value::read)?;
    let repeated_at: Option<Time> = excursion.take("alerts.repeated_at")?.read()?;
    let noticed_at: Option<Time> = excursion.take("alerts.noticed_at")?.read()?;
    let renewed_at: Option<Time> = excursion.copy("alerts.renewed_at")?;
    let dates: Vec<Time> =
        excursion.get("acknowledgements")?.items().map(|it| it.copy("at")).collect::<Result<_, _>>()?;
    let counts_at = |at: Time| seen_at.iter().find(|it| it.0 == at).map_or(Some(at), |it| it.1);
    let newest = [("Taken", dates.into_iter().filter_map(counts_at).max()), ("Repeated", repeated_at)];
    let answer = newest.into_iter().find(|(_, at)| at.is_some() && *at >= renewed_at.max(noticed_at));
    let answer = answer
        .map(|(weight, at)| Value::record([("after", at.into()), ("weight", Value::variant(weight, Value::UNIT))]));
    excursion.set("alerts.answer", answer)?;
    excursion.set("alerts.freed_at", noticed_at)?;
    excursion.set("alerts.worsened_at", renewed_at)
}
