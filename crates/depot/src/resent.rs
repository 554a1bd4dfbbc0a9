//! Finds the readings on a disk that a hub's [trail](tiertrack_protocol::Trail) proves to have counted from another.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;

use tiertrack_query::{Logged, Reading, Replayed, SensorNo, Time};

use super::elsewhere::Stretches;
use super::numbering::Numbering;
use super::settlement::Search;
use tiertrack_protocol::trail::{Footprint, hash};
use tiertrack_protocol::{Era, Trail};

/// A disk that has logged more than this by itself is not searched.
const MOST_READINGS: u64 = 2_000_000;

/// This log is the same as the other up to `shared_to`, which may be in the middle of a report.
pub(super) fn find(
    search: &Search,
    shared_to: Time,
    numbering: &Numbering,
    (trail, eras): (&Trail, &[Era]),
) -> io::Result<Stretches> {
    let (log, sensors) = (search.log, &numbering.layout.sensors);
    let Some(era) = eras.iter().find(|era| era.floor == trail.floor) else { return Ok(Stretches::default()) };
    let after =
        trail.steps.iter().map(|step| step.time).rfind(|&time| (0..shared_to).contains(&time)).unwrap_or(shared_to);
    if !(1..=MOST_READINGS).contains(&log.tip().mark.count.saturating_sub(search.near(after)?.1.mark.count)) {
        return Ok(Stretches::default());
    }
    let steps = Vec::from_iter(trail.steps.iter().map(|step| (step, step.lasts())));
    let mut found = vec![Vec::new(); steps.len() + 1];
    log.replay(after, log.last_time().unwrap_or(-1), &mut |logged_at, batch| {
        for replayed @ Replayed { reading, .. } in
            batch.iter().filter(|it| usize::from(it.reading.sensor) < sensors.len())
        {
            let numbers = numbering.all_of_name(&sensors[usize::from(reading.sensor)].name);
            let is_before = |(step, lasts): &(&Footprint, BTreeMap<SensorNo, Time>)| {
                let own = numbers.iter().filter_map(|&no| lasts.get(&numbering.at_root(no)?)).min();
                *own.unwrap_or(&step.newest) < reading.time
            };
            found[steps.partition_point(is_before)].push((logged_at, *replayed));
        }
        ControlFlow::Continue(())
    })?;
    // A hub also has reports that never reached the root, and those that it then left out.
    let has_counted = |after: Time, step: &Footprint| {
        step.time <= era.end
            && era.marks.iter().any(|(mark, _)| mark.boot == step.mark.boot && mark.count >= step.mark.count)
            && era.harm.spares(after, step.time)
    };
    let hash_of = |(_, it): &(Time, Replayed)| hash(&sensors[usize::from(it.reading.sensor)].name, it.reading);
    let proven = steps.windows(2).zip(found.into_iter().skip(1)).filter(|(pair, readings)| {
        has_counted(pair[0].0.time, pair[1].0)
            && pair[1].0.sum == readings.iter().map(hash_of).reduce(u32::wrapping_add)
    });
    let mut resent = Stretches::default();
    for (logged_at, Replayed { reading: Reading { sensor, time, value }, previous }) in proven.flat_map(|it| it.1) {
        resent.add(sensor, Logged { logged_at, time, value }, |last| previous.is_some_and(|it| it.time == last));
    }
    Ok(resent)
}
