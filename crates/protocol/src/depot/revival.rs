//! Readings that were listed as lost when damage destroyed them, and that a backup which is put back still has.
//!
//! They did not count where they were logged. But a damaged log may have forgotten them, and then taken them again from a gateway.
//! So one is **revived** only where that cannot have counted: the damaged log forgot nothing, or its sensor has a later reading in what
//! both logs have, or nothing that the damaged log took later was covered. It is then logged again, as an early reading is.
//!
//! Only the last era's losses are looked at. An earlier era's may have been revived already.

use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Log, Logged, Reading, SensorNo, Time};
use tiertrack_series::Ranges;

use super::Settlement;
use super::elsewhere::Stretches;
use crate::Era;

/// The readings to revive, and a log time before them all. This log has the same readings as `era` had up to `shared_to`, and
/// `settlement` is the one that the era was counted by. If `all_are_safe`, it is known that none was taken again and counted.
pub(super) fn find(
    log: &dyn Log,
    (era, settlement): (&Era, Option<&Settlement>),
    (shared_to, all_are_safe): (Time, bool),
) -> io::Result<Option<(Time, Stretches)>> {
    // A gap after the first of them would be listed a second time.
    let gaps = log.gaps().into_iter().filter(|gap| gap.after < shared_to).map(|gap| gap.to);
    let start = gaps.chain(settlement.map(Settlement::end)).fold(era.floor.logged_at, Time::max);
    let ranges = era.harm.damaged().map(|(from, to)| ((from - 1).max(start), to.min(shared_to)));
    let ranges = Ranges::from_iter(ranges);
    if ranges.is_empty() || era.is_settled && settlement.is_none() {
        return Ok(None);
    }
    let lasts = log.tip_at(shared_to)?.last;
    let is_safe = |sensor: SensorNo| {
        let last = lasts.get(usize::from(sensor)).copied().flatten();
        all_are_safe || last.is_some_and(|last| !era.harm.is_lost(last.logged_at))
    };
    let (mut first, mut revived) = (None::<Time>, Stretches::default());
    for (after, to) in ranges.iter() {
        log.replay(after, to, &mut |logged_at, batch| {
            for replayed in batch {
                let Reading { sensor, time, value } = replayed.reading;
                let would_have_counted =
                    settlement.map_or(era.floor.admits(logged_at, time), |it| time > it.floor_of(sensor));
                if would_have_counted && is_safe(sensor) {
                    let before = replayed.previous.map(|it| it.time);
                    revived.add(sensor, Logged { logged_at, time, value }, |last| Some(last) == before);
                    first.get_or_insert(logged_at);
                }
            }
            ControlFlow::Continue(())
        })?;
    }
    Ok(first.map(|first| (first - 1, revived)))
}
