//! Readings that were listed as lost when damage destroyed them, and that a backup which is put back still has.
//!
//! They did not count where they were logged. But a damaged log may have forgotten them, and then taken them again from a gateway.
//! So one is **revived** only where that cannot have counted: the damaged log forgot nothing, or its sensor has a later reading in what
//! both logs have, or nothing that the damaged log took later was covered, or the root knows that what it took later does not
//! have this one. It is then logged again, as an early reading is.
//!
//! Only the losses of the last era that the backup has a part in are looked at. An earlier era's may have been revived already. A
//! later era was another disk's, and must be known not to have counted the reading either.

use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Log, Logged, Reading, SensorNo, Time};
use tiertrack_series::Ranges;

use super::Settlement;
use super::elsewhere::{Evidence, Stretches};
use tiertrack_protocol::Era;

/// An era whose losses this log may make good.
pub(super) struct Harmed<'a> {
    pub era: &'a Era,
    /// The one that it was counted by.
    pub settlement: Option<&'a Settlement>,
    /// By sensor, what each era since can have counted.
    pub later: Vec<&'a [Evidence]>,
}

/// The readings to revive, and a log time before them all. This log has the same readings as the era had up to `shared_to`. If
/// `all_are_safe`, it is known that none was taken again and counted, as it is of those that are `uncounted`.
pub(super) fn find(
    log: &dyn Log,
    harmed: &Harmed,
    (shared_to, all_are_safe): (Time, bool),
    uncounted: &Stretches,
) -> io::Result<Option<(Time, Stretches)>> {
    let ranges = lost_ranges(log, harmed, shared_to);
    if ranges.is_empty() {
        return Ok(None);
    }
    let lasts = log.tip_at(shared_to)?.last;
    let is_safe = |sensor: SensorNo, time| {
        let last = lasts.get(usize::from(sensor)).copied().flatten();
        all_are_safe
            || last.is_some_and(|last| !harmed.era.harm.is_lost(last.logged_at))
            || uncounted.holding(sensor, time).is_some()
    };
    pick(log, harmed, &ranges, is_safe, |_, _, _| true)
}

/// The lost readings, of those logged by `to`, that were not taken again. `taken` is by sensor, and says what can have been.
pub(super) fn uncounted(log: &dyn Log, harmed: &Harmed, to: Time, taken: &[Evidence]) -> io::Result<Stretches> {
    let is_clear =
        |sensor: SensorNo, from, to| taken.get(usize::from(sensor)).is_some_and(|it| !it.may_have_any(from, to));
    let found =
        pick(log, harmed, &lost_ranges(log, harmed, to), |sensor, time| is_clear(sensor, time, time), is_clear)?;
    Ok(found.map(|it| it.1).unwrap_or_default())
}

/// The log times up to `to` that damage kept from counting, as far as this log can make that good.
fn lost_ranges(log: &dyn Log, &Harmed { era, settlement, .. }: &Harmed, to: Time) -> Ranges {
    // A gap after the first of them would be listed a second time.
    let gaps = log.gaps().into_iter().filter(|gap| gap.after < to).map(|gap| gap.to);
    let start = gaps.chain(settlement.map(Settlement::end)).fold(era.floor.logged_at, Time::max);
    let ranges = era.harm.damaged().filter(|_| !era.is_settled || settlement.is_some());
    ranges.map(|range| ((range.0 - 1).max(start), range.1.min(to))).collect()
}

/// The safe readings of those ranges that would have counted, and a log time before them all.
fn pick(
    log: &dyn Log,
    &Harmed { era, settlement, ref later }: &Harmed,
    ranges: &Ranges,
    is_safe: impl Fn(SensorNo, Time) -> bool,
    may_join: impl Fn(SensorNo, Time, Time) -> bool,
) -> io::Result<Option<(Time, Stretches)>> {
    let is_clear_since = |sensor: SensorNo, from, to| {
        later.get(usize::from(sensor)).is_none_or(|eras| !eras.iter().any(|era| era.may_have_any(from, to)))
    };
    let (mut first, mut picked) = (None::<Time>, Stretches::default());
    for (after, to) in ranges.iter() {
        log.replay(after, to, &mut |logged_at, batch| {
            for replayed in batch {
                let Reading { sensor, time, value } = replayed.reading;
                let would_have_counted =
                    settlement.map_or(era.floor.admits(logged_at, time), |it| time > it.floor_of(sensor));
                if would_have_counted && is_safe(sensor, time) && is_clear_since(sensor, time, time) {
                    let before = replayed.previous.map(|it| it.time);
                    let follows = |last| {
                        Some(last) == before && may_join(sensor, last, time) && is_clear_since(sensor, last, time)
                    };
                    picked.add(sensor, Logged { logged_at, time, value }, follows);
                    first.get_or_insert(logged_at);
                }
            }
            ControlFlow::Continue(())
        })?;
    }
    Ok(first.map(|first| (first - 1, picked)))
}
