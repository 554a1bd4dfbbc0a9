//! What a depot would open with, worked out by a hub from the copy of its log, for one that will never speak again.

use tiertrack_protocol::fetch::Fetched;
use tiertrack_protocol::message::WantValues;
use tiertrack_query::{Evaluator, Floor, Layout, Log, MeasureNo, MemoryLog, Record, Spans};

use super::rebase::replayable;
use super::snapshots::{ConvertTotals, Snapshots};

/// `None` if what was fetched is not enough. It may take a second or two, and the copy may be a thief's.
pub fn values_from_copy(
    WantValues { cursor, config, .. }: &WantValues,
    fetched: Fetched,
    convert: ConvertTotals,
) -> Option<Spans<MeasureNo>> {
    let mut log = MemoryLog::new();
    let (base, batches) = replayable(&log, fetched, convert).ok()??;
    log.rebase(-1, Some(&base).filter(|base| base.time >= 0), &batches).ok()?;
    log.append(cursor.time.max(log.last_time().unwrap_or(0)), 0, &[]).ok()?;
    let (snapshots, layout) =
        (Snapshots::load(&log), config.layout.looked_back_to(cursor.looked_back()).filled_to(cursor.filling.filled));

    // A log of an earlier release may number its sensors in a way of its own, which only its depot knows.
    let is_numbered_alike = |own: &Layout| own.sensors.iter().zip(&layout.sensors).all(|it| it.0.name == it.1.name);
    let is_inherited = batches.iter().flat_map(|batch| &batch.others).any(|it| matches!(it, Record::Inherited(_)));
    if !snapshots.at_or_before(cursor.time).map_or(!is_inherited, |saved| is_numbered_alike(saved.0.layout())) {
        return None;
    }
    let evaluator = match snapshots.rewind(&log, &layout, *cursor).ok()? {
        Some(evaluator) => evaluator,
        None => Evaluator::at(&log, layout, Floor { logged_at: cursor.broke_at.unwrap_or(-1), time: -1 }, cursor.time)
            .ok()?,
    };
    evaluator.opened_under(&log, cursor.version, cursor.fleet).ok()
}
