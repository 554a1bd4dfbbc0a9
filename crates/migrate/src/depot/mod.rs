//! A depot's folder. Its note and its totals are converted. Its segments are read as they are, unless it was reset or has lost
//! readings, and then they are rewritten.

mod cuts;
mod eras;
mod rewriting;

use std::io;
use std::io::ErrorKind::StorageFull;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use tiertrack_depot::SavedConfig;
use tiertrack_log::{Directory, DiskLog};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::message::Home;
use tiertrack_query::{Evaluator, Log, SavedEvaluator, Time, is_gone};

use self::eras::Eras;
pub(crate) use self::eras::{mark_of_cursor, new_mark};
use self::rewriting::Rewriting;
use crate::shape::Shape;
use crate::{Error, Release, SHAPES, Value, decode};

const NOTE_OF_0_4: u8 = 8;
/// Release 0.4.0 wrote the same, with fewer variants.
const TOTALS_OF_0_5: u8 = 6;
const TOTALS_OF_0_6: u8 = 7;
/// Far more than the minute between two saves, and the reports that were on their way.
const COPIED_PAST_TOTALS: Time = 3_600_000;

/// Opens a depot's log, after converting what is of an earlier release. Says whether anything was. It may be interrupted anywhere.
pub fn open(folder: &Path) -> io::Result<(DiskLog, bool)> {
    let mut log = DiskLog::open(folder)?;
    let mut note = log.note().map(stored_note).transpose()?.flatten();
    let saved = log.totals()?.unwrap_or_default();
    let (totals, are_totals_recent) =
        (stored_totals(&saved)?, matches!(saved[..], [TOTALS_OF_0_5 | TOTALS_OF_0_6, ..]));
    if note.is_none() && totals.is_none() {
        return Ok((log, false));
    }
    tracing::info!("converting the files of an earlier release");
    if let Some(note) = note.as_mut().filter(|_| log.note().is_some_and(|it| it.first() <= Some(&NOTE_OF_0_4))) {
        note.set("left_unsigned_to", copied_to(saved))?;
    }
    // Since 0.4.0, the segments are already as this release would have written them. Totals are converted only once they are.
    if are_totals_recent || log.note().is_some_and(|note| note.first() >= Some(&NOTE_OF_0_4)) {
        return replace_note_and_totals(&mut log, note, totals).map(|()| (log, true));
    }
    let gaps = log.gaps();
    for (after, to) in cuts::find(&Directory::inspect(folder)?)? {
        if !gaps.iter().any(|gap| gap.after < to && after < gap.to) {
            log.note_cut(after, to)?;
        }
    }
    if let Some(note) = &note {
        let eras = Eras::read(note, totals.as_ref().and_then(|it| it.items().next()))?;
        if past_damage(&mut log, |log| rewriting::is_needed(log, &eras))? {
            rewrite(log, note.clone(), totals, &eras)?;
            return Ok((DiskLog::open(folder)?, true));
        }
    }
    replace_note_and_totals(&mut log, note, totals).map(|()| (log, true))
}

/// How far copies of a log may go. Totals were saved for each minute that the roots had confirmed, and not while a depot was cut off.
fn copied_to(saved: Vec<u8>) -> Option<Time> {
    let ((_format, cursor), _): ((u8, Cursor), _) = postcard::take_from_bytes(&totals(saved)).ok()?;
    Some(cursor.time.saturating_add(COPIED_PAST_TOTALS))
}

/// Each is replaced by a rename, and says itself which release it is of. On a full disk, the depot runs on what is in memory.
fn replace_note_and_totals(log: &mut DiskLog, note: Option<Value>, totals: Option<Value>) -> io::Result<()> {
    let (note, totals) = (note.map(new_note).transpose()?, totals.map(Value::read::<Totals>).transpose()?);
    let totals = totals.map(|(cursor, evaluator)| (cursor.time, tiertrack_depot::totals_to_bytes(cursor, &evaluator)));
    let saved = totals.as_ref().map_or(Ok(()), |(time, totals)| save_totals(log, *time, totals));
    match saved.and_then(|()| note.as_ref().map_or(Ok(()), |note| log.save_note(note))) {
        Err(error) if error.kind() == StorageFull => log.stand_in(note, totals.map(|(_, totals)| totals)),
        outcome => outcome?,
    }
    Ok(())
}

fn save_totals(log: &mut DiskLog, time: Time, totals: &[u8]) -> io::Result<()> {
    match log.save_totals(time, totals) {
        // The depot would not use them either.
        Err(error) if is_gone(&error) => Ok(()),
        outcome => outcome,
    }
}

fn rewrite(mut log: DiskLog, mut note: Value, totals: Option<Value>, eras: &Eras) -> io::Result<()> {
    tracing::info!(
        "rewriting the log, since it was reset or has lost readings; a million readings take about a second"
    );
    // A fleet ends where its last readings count.
    for end in note.get_mut("fleets")?.items_mut().filter_map(|fleet| fleet.items_mut().nth(1)) {
        *end = (eras.moved(end.clone().read::<Time>()?.saturating_add(1)) - 1).into();
    }
    let (note, totals) = (new_note(note)?, totals.map(Value::read::<Totals>).transpose()?);
    let saved = totals.as_ref().map(|(cursor, it)| (cursor.time, tiertrack_depot::totals_to_bytes(*cursor, it)));
    let evaluator = totals.and_then(|(_, evaluator)| Evaluator::load(evaluator).ok());
    past_damage(&mut log, |log| log.batches(-1, Time::MAX, &mut |_, _| ControlFlow::Continue(())))?;
    let outcome = log.rewrite(|old, new| {
        Rewriting { old, new, eras, saved_lasts: &|sensor| evaluator.as_ref()?.last(sensor) }.run()?;
        saved.map_or(Ok(()), |(time, totals)| save_totals(new, time, &totals))?;
        new.save_note(&note)
    });
    outcome.map_err(|error| match error.kind() {
        StorageFull => io::Error::new(
            StorageFull,
            "the log must be rewritten for this release, and the disk has no room for a second copy of it. Nothing has been \
             changed. Make room, as by removing the files named `*.copy` and `*.damaged`, and start again",
        ),
        _ => error,
    })
}

/// Reads again, for as long as that finds damage to set aside.
fn past_damage<T>(log: &mut DiskLog, read: impl Fn(&DiskLog) -> io::Result<T>) -> io::Result<T> {
    loop {
        match read(log) {
            Err(error) if log.recover(&error)? => {}
            outcome => return outcome,
        }
    }
}

/// Whether a folder has a note that no earlier release can read. It changes nothing.
pub fn is_converted(folder: &Path) -> bool {
    note_in(folder).is_some_and(|bytes| note(&bytes) == Ok(None))
}

/// The hubs that a depot of an earlier release has learned of, with its home first. It changes nothing.
pub fn homes(folder: &Path) -> Vec<Home> {
    note_in(folder).and_then(|bytes| stored_note(&bytes).ok()??.copy("homes").ok()).unwrap_or_default()
}

fn note_in(folder: &Path) -> Option<Vec<u8>> {
    let draft = Directory::inspect(folder).and_then(|folder| DiskLog::draft(Arc::new(folder)));
    draft.ok()?.note().map(<[u8]>::to_vec)
}

/// A note in this release's format, if it is in an earlier one's.
pub fn note(old: &[u8]) -> Result<Option<Vec<u8>>, Error> {
    stored_note(old)?.map(new_note).transpose()
}

fn stored_note(old: &[u8]) -> Result<Option<Value>, Error> {
    let value = match old.split_first() {
        Some((10, bytes)) => Release::V0_6.decode("SavedConfig", bytes),
        Some((9, bytes)) => Release::V0_5.decode("SavedConfig", bytes),
        Some((&NOTE_OF_0_4, bytes)) => Release::V0_4.decode("SavedConfig", bytes),
        Some((7, bytes)) => Release::V0_3.decode("SavedConfig", bytes),
        Some((6, bytes)) => Release::V0_2.decode("SavedConfig", bytes),
        Some((5, bytes)) => first_note(bytes),
        // It ended before `names`, and an empty list is one zero.
        Some((4, bytes)) => first_note(&[bytes, &[0]].concat()),
        _ => return Ok(None),
    };
    value.map(Some).map_err(|error| error.within("note"))
}

fn new_note(stored: Value) -> Result<Vec<u8>, Error> {
    Ok(stored.read::<SavedConfig>().map_err(|error| error.within("note"))?.converted().to_bytes())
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

type Totals = (Cursor, SavedEvaluator);

/// Totals in this release's format. Any that cannot be read are given back as they are, and a depot ignores those.
pub fn totals(old: Vec<u8>) -> Vec<u8> {
    let read = stored_totals(&old).ok().flatten().and_then(|stored| stored.read::<Totals>().ok());
    read.map_or(old, |(cursor, evaluator)| tiertrack_depot::totals_to_bytes(cursor, &evaluator))
}

fn stored_totals(old: &[u8]) -> Result<Option<Value>, Error> {
    match old.split_first() {
        Some((&TOTALS_OF_0_6, bytes)) => Release::V0_6.decode("Totals", bytes).map(Some),
        Some((&TOTALS_OF_0_5, bytes)) => Release::V0_5.decode("Totals", bytes).map(Some),
        Some((5, bytes)) => Release::V0_3.decode("Totals", bytes).map(Some),
        Some((4, bytes)) => Release::V0_2.decode("Totals", bytes).map(Some),
        _ => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// What the converted note of a sample's depot says, and the last time of its log.
    fn left_unsigned_to(sample: &str) -> (Option<Time>, Time) {
        let (from, copy) = (
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../tiertrack/tests/samples").join(sample),
            tempfile::tempdir().unwrap(),
        );
        for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
        let log = open(copy.path()).unwrap().0;
        let note: SavedConfig = postcard::from_bytes(&log.note().unwrap()[1..]).unwrap();
        (note.left_unsigned_to, log.last_time().unwrap())
    }

    #[test]
    fn a_depot_of_a_release_that_signed_nothing_notes_how_far_its_copies_may_go() {
        for sample in ["0.3.0/network/d1", "0.4.0/network/d1"] {
            let (noted, end) = left_unsigned_to(sample);
            assert!(
                noted.is_some_and(|it| (end..=end + COPIED_PAST_TOTALS).contains(&it)),
                "{sample}: {noted:?}, {end}"
            );
        }
        assert_eq!(left_unsigned_to("0.5.0/network/d1").0, None);
    }
}
