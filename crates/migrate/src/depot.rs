//! A depot's folder. Its segments are read as they are, so only its note and its totals are converted.

use std::io;
use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
use std::path::Path;
use std::sync::Arc;

use tiertrack_depot::SavedConfig;
use tiertrack_log::{Directory, DiskLog};
use tiertrack_protocol::Cursor;
use tiertrack_query::{Log, SavedEvaluator, Time, is_gone};

use crate::shape::Shape;
use crate::{Error, Release, SHAPES, Value, decode};

/// Converts what is of an earlier release, and says whether anything was. Each file is replaced by a rename, and says itself
/// which release it is of, so this may be interrupted anywhere. On a full disk, the depot runs on what is in memory.
pub fn convert(log: &mut DiskLog) -> io::Result<bool> {
    let note = log.note().map(note).transpose()?.flatten();
    let totals = log.totals().as_deref().map(totals).transpose()?.flatten();
    if note.is_none() && totals.is_none() {
        return Ok(false);
    }
    tracing::info!("converting the files of an earlier release");
    let save = |log: &mut DiskLog| {
        match totals.as_ref().map_or(Ok(()), |(time, totals)| log.save_totals(*time, totals)) {
            // The depot would not use them either.
            Err(error) if is_gone(&error) => {}
            outcome => outcome?,
        }
        note.as_ref().map_or(Ok(()), |note| log.save_note(note))
    };
    match save(log) {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge) => {
            log.stand_in(note, totals.map(|(_, totals)| totals))
        }
        outcome => outcome?,
    }
    Ok(true)
}

/// Whether a folder has a note that no earlier release can read. It changes nothing.
pub fn is_converted(folder: &Path) -> bool {
    let draft = Directory::inspect(folder).and_then(|folder| DiskLog::draft(Arc::new(folder)));
    draft.is_ok_and(|log| log.note().is_some_and(|bytes| note(bytes) == Ok(None)))
}

/// A note in this release's format, if it is in an earlier one's.
pub fn note(old: &[u8]) -> Result<Option<Vec<u8>>, Error> {
    let value = match old.split_first() {
        Some((7, bytes)) => Release::V0_3.decode("SavedConfig", bytes),
        Some((6, bytes)) => Release::V0_2.decode("SavedConfig", bytes),
        Some((5, bytes)) => first_note(bytes),
        // It ended before `names`, and an empty list is one zero.
        Some((4, bytes)) => first_note(&[bytes, &[0]].concat()),
        _ => return Ok(None),
    };
    let note = value.and_then(Value::read::<SavedConfig>).map_err(|error| error.within("note"))?;
    Ok(Some(note.converted().to_bytes()))
}

/// Those of 0.1.0 are from before fleets had versions, periods and mappings.
fn first_note(bytes: &[u8]) -> Result<Value, Error> {
    let (mut old, mut note) =
        (Release::V0_1.decode("Note5", bytes)?, decode::zero(&SHAPES, &Shape::Named("SavedConfig")));
    let mut sensors = Vec::new();
    for old in old.get_mut("sensors")?.items_mut() {
        let mut sensor = decode::zero(&SHAPES, &Shape::Named("Sensor"));
        ["name", "added", "retired"].into_iter().try_for_each(|field| sensor.set(field, old.take(field)?))?;
        sensors.push(sensor);
    }
    old.set("sensors", Value::List(sensors))?;
    for (holder, fields) in
        [("config.layout", &["version", "sensors", "measures", "predicates"][..]), ("config", &["tokens", "revoked"])]
    {
        fields.iter().try_for_each(|field| note.get_mut(holder)?.set(field, old.take(field)?))?;
    }
    ["floor", "restore_id", "names"].into_iter().try_for_each(|field| note.set(field, old.take(field)?))?;
    Ok(note)
}

fn totals(old: &[u8]) -> Result<Option<(Time, Vec<u8>)>, Error> {
    let value = match old.split_first() {
        Some((5, bytes)) => Release::V0_3.decode("Totals", bytes)?,
        Some((4, bytes)) => Release::V0_2.decode("Totals", bytes)?,
        _ => return Ok(None),
    };
    let (cursor, evaluator): (Cursor, SavedEvaluator) = value.read()?;
    Ok(Some((cursor.time, tiertrack_depot::totals_to_bytes(cursor, &evaluator))))
}
