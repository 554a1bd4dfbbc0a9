//! Cursors, and what the roots keep of each depot's log and of who holds its place.

use tiertrack_query::{Mark, Time, Version};

use super::{Step, Steps};
use crate::depot::{mark_of_cursor, new_mark};
use crate::{Error, Value};

pub const STEPS: Steps = &[
    ("State", Step::Drop(&["departing", "remnants"])),
    ("Holds", Step::Drop(&["remnants"])),
    ("Holds", Step::Rewrite(name_coverage)),
    ("Depot", Step::Rewrite(move_reset_to_cursor)),
    ("Depot", Step::Drop(&["chronicle", "next_floor_at"])),
    ("LossHistory", Step::Drop(&["reset_at", "may_recount"])),
    ("Cursor", Step::Rewrite(break_at_floor)),
    ("Cursor", Step::Drop(&["floor", "losses"])),
    ("ReportedState", Step::Drop(&["lasts"])),
    ("message_Request", Step::Drop(&["is_new"])),
    ("Ownership", Step::Rewrite(vacate)),
    ("Applicant", Step::Rename("was_cut_off", "has_waiting")),
];

/// No process of an earlier release can report again.
fn vacate(ownership: &mut Value) -> Result<(), Error> {
    *ownership = Value::record([]);
    Ok(())
}

/// It also lends the cursor the `last_mark` before its floor.
fn move_reset_to_cursor(depot: &mut Value) -> Result<(), Error> {
    let reset_at: Option<Time> = depot.copy("losses.reset_at")?;
    depot.set("reported.cursor.reset_at", reset_at)?;
    if let Some(era) = depot.get("chronicle.past")?.items().last() {
        let (marks, floor): (Vec<(Mark, Time)>, _) = (era.copy("marks")?, era.copy("floor.logged_at")?);
        let last = marks.last().map(|&(mark, _)| new_mark(mark, floor));
        depot.set("reported.cursor.last_mark", last.map(|it| Value::from_iter([it.count, it.boot])))?;
    }
    // Release 0.2.0 kept no list of them.
    if depot.get("losses.last_words")?.items().next().is_none() {
        let forgotten: Vec<(Version, Time)> = depot.copy("losses.forgotten")?;
        let last = reset_at.zip(forgotten.last()).map(|(at, &(_, newest))| Value::from_iter([at, newest]));
        depot.set("losses.last_words", Value::from_iter(last))?;
    }
    Ok(())
}

/// Counting started afresh at a floor, as it does at a break.
fn break_at_floor(cursor: &mut Value) -> Result<(), Error> {
    let floor: Time = cursor.copy("floor.logged_at")?;
    cursor.set("broke_at", (floor >= 0).then_some(floor))?;
    let mark = cursor.take("last_mark").map_or(Ok(None), Value::read)?;
    let Mark { count, boot } = mark_of_cursor(cursor.copy("mark")?, floor, mark);
    cursor.set("mark", Value::record([("count", count.into()), ("boot", boot.into())]))?;
    cursor.set("damaged_files", cursor.get("losses.damaged_files")?.clone())
}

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
