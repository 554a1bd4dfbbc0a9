//! Excursions that the roots list from readings which were logged after the end of their rule.
//!
//! "A rule lists every run that is confirmed from its `since` to its end, in true time", though a move may hold its readings up for longer.
//! These are judged apart, so they cannot stand in for any that the log before the end demands.

use anyhow::{Result, ensure};
use tiertrack_query::Extent;
use tiertrack_root::ExcursionId;

use super::{Ruling, Scene};

impl Ruling {
    pub(super) fn judge_belated(&self, id: ExcursionId, extent: Extent, scene: &Scene) -> Result<()> {
        let (entry, truth) = (&scene.roster.depots[id.depot as usize], &scene.truths[id.depot as usize]);
        let first = entry.first_of_stay(id.sensor.into());
        let (sensor, mut all) = (&entry.sensors[first], scene.roster.depots.iter().flat_map(|it| &it.sensors));
        let has_moved = all.any(|it| it.id == sensor.id && it.moved_at.is_some());
        let is_in_time = |(version, at)| sensor.added < Some(version) && extent.start + self.rule.held_for <= at;
        ensure!(has_moved && self.ended.is_some_and(is_in_time), "a run is listed after its rule: {id:?}, {extent:?}");

        let is_true = truth.stays.iter().filter(|stay| stay.first_number == first).any(|stay| {
            let readings = Vec::from_iter(stay.by_time.iter().map(|&index| truth.facts[index].logged.reading));
            readings.iter().position(|it| it.time == extent.start).is_some_and(|place| {
                let (reading, earlier) = (readings[place], readings[..place].iter().map(|it| Some(it.value)));
                let labels = &entry.sensors[usize::from(reading.sensor)].labels;
                // Any earlier reading may have been its `previous` when it was listed.
                earlier.chain([None]).any(|it| self.rule.condition.holds(labels, reading.value, it) == Some(true))
            })
        });
        ensure!(is_true && extent.end.is_some(), "a belated excursion is of no run: {id:?}, {extent:?}");
        Ok(())
    }
}
