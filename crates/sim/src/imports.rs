//! Operators who import files of old readings, and who have depots read a sensor's past again.
//!
//! Neither changes what the true runs are, so the judges of excursions make no allowance for them. What is left to judge is `imported`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Extent, Millis, Reading, Record, SensorNo, Time};

use super::action::Action;
use super::clock::EPOCH;
use super::net::Host;
use super::pick;
use super::plan::Plan;
use super::roster::Node;
use super::truth::Logged;
use super::world::World;

/// The founding is dated within this of [`EPOCH`], unless the roots' clocks are wrong.
const FOUNDED_WITHIN: Millis = 5000;

impl Plan {
    /// One in five of the seeds with rules has some of each, just when something else is happening.
    pub fn with_imports(mut self) -> Plan {
        let rng = &mut Rng::with_seed(self.seed ^ 0x0019_9027);
        if self.rules.is_empty() || self.seed % 5 != 2 {
            return self;
        }
        for _ in 0..rng.u32(2..7) {
            let (at, near) = rng.choice(&self.steps).map_or((20_000, None), |step| (step.0, depot_of(step.1)));
            let depot =
                near.filter(|&it| it < self.roster.depots.len()).unwrap_or(rng.usize(0..self.roster.depots.len()));
            let (sensor, seed) = (rng.usize(0..2), rng.u64(..));
            let recheck = Action::Recheck { depot, sensor, millis: pick(rng, &[3000, 30_000, 300_000]) };
            let (import, misuse) = (Action::Import { depot, sensor, seed }, Action::CallItHistory { depot });
            let action = pick(rng, &[recheck, recheck, import, import, misuse]);
            self.steps.push((at + pick(rng, &[0, 300, 4000, 15_000]), action));
        }
        self.steps.sort_by_key(|step| step.0);
        self
    }
}

fn depot_of(action: Action) -> Option<usize> {
    use Action::{Damage, Mend, MoveSensor, Relabel, Restore, Start, Wipe};
    match action {
        Start { node } | Mend { node } | Action::Cut { node, .. } => node.depot(),
        Wipe { depot } | Restore { depot } | Damage { depot, .. } | Relabel { depot, .. } => Some(depot),
        MoveSensor { to, .. } => Some(to),
        _ => None,
    }
}

impl World {
    fn can_be_sent_to(&self, depot: usize, sensor: usize) -> bool {
        self.net.host(Node::Depot(depot)) == Host::Up && sensor < self.oracle.roster.depots[depot].sensors.len()
    }

    /// A file of 30 readings from before the founding goes in three batches, newest first. A device has one value for each time.
    pub fn import(&mut self, depot: usize, sensor: usize, seed: u64) -> Result<()> {
        let newest = (EPOCH - 2 * FOUNDED_WITHIN) / 2000 - Rng::with_seed(seed).i64(0..40);
        let reading = |no: Time| {
            let value = 1000 * Rng::with_seed((no / 6) as u64 ^ self.plan.seed).i64(-3..8) + no % 3;
            Reading { sensor: sensor as SensorNo, time: 2000 * no, value }
        };
        for batch in Vec::from_iter((newest - 30..newest).map(reading)).rchunks(10) {
            if self.can_be_sent_to(depot, sensor) {
                self.send_as(Node::Depot(depot), batch, true)?;
                self.survives_its_write(depot);
            }
        }
        Ok(())
    }

    pub fn recheck(&mut self, depot: usize, sensor: usize, millis: Millis) -> Result<()> {
        if !self.can_be_sent_to(depot, sensor) || self.now < self.sites[depot].warm_at {
            return Ok(());
        }
        let (name, site) = (&self.oracle.roster.depots[depot].sensors[sensor].name, &mut self.sites[depot]);
        let (now, from) = (site.clock.now(self.now), EPOCH + self.now - millis);
        let outcome = site.process.as_mut().map(|it| it.recheck(now, name, (from, from + millis * 2 / 3)));
        self.note(format_args!("d{depot} rechecks: {outcome:?}"));
        self.read_disk(Node::Depot(depot))?;
        self.survives_its_write(depot);
        Ok(())
    }

    /// "An excursion that only such batches have listed or changed has `imported: true`, if it ended before its sensor's name was first in the fleet."
    pub fn check_imports(&self) -> Result<()> {
        let record = self.control.state.excursions();
        for (id, it) in record.newest_first(None, false).filter(|it| self.is_judged() && !it.1.is_withdrawn()) {
            let (truth, extent) = (&self.oracle.truths[id.depot as usize], it.extent(id));
            if !it.is_imported && !extent.ends_by(EPOCH - FOUNDED_WITHIN) {
                continue;
            }
            let is_mark = |mark| truth.events.written.get(mark).is_some_and(|it| it.record == Err(Record::History));
            let marked = BTreeSet::from_iter(truth.log.iter().filter(|it| is_mark(it.1)).map(|it| it.0));
            let first_of_stay = |no: SensorNo| self.oracle.roster.depots[id.depot as usize].first_of_stay(no.into());
            let own = truth.facts.iter().map(|it| it.logged);
            let own = own.filter(|it| first_of_stay(it.reading.sensor) == first_of_stay(id.sensor));
            let mut own = Vec::from_iter(own.map(|it| Posted::of(it, marked.contains(&it.logged_at))));
            own.sort_by_key(|it| it.time);
            let old = &own[..own.partition_point(|it| it.time < EPOCH - FOUNDED_WITHIN)];
            let is_right = match it.is_imported {
                // Every device reads from the moment that it is in the fleet.
                true => extent.ends_by(EPOCH + FOUNDED_WITHIN) && history_had_the_last_word(&own, extent),
                // In any other order than newest first, it may have been a part of a run that live readings changed.
                false => !(old.iter().all(|it| it.is_history) && old.is_sorted_by_key(|it| -it.logged_at)),
            };
            ensure!(is_right, "an excursion is wrongly taken for history, or for none: {id:?}, {extent:?}");
        }
        Ok(())
    }
}

/// A reading that counts.
struct Posted {
    time: Time,
    value: i64,
    logged_at: Time,
    is_history: bool,
}

impl Posted {
    fn of(Logged { reading, logged_at, .. }: Logged, is_history: bool) -> Posted {
        Posted { time: reading.time, value: reading.value, logged_at, is_history }
    }
}

/// An excursion is not as it stands until its first reading, its extremes and its end have come. So history must have brought the last of
/// those, or a later reading in it or just before it. `stay` is in order of time.
fn history_had_the_last_word(stay: &[Posted], extent: Extent) -> bool {
    let first = stay.partition_point(|it| it.time < extent.start);
    let last = stay.partition_point(|it| Some(it.time) <= extent.end);
    let run = || stay[first..last].iter().filter(|it| Some(it.time) < extent.end);
    let came_at = |value| run().filter(|it| Some(it.value) == value).map(|it| it.logged_at).min();
    let extremes = [run().map(|it| it.value).min(), run().map(|it| it.value).max()].map(came_at);
    let edges = stay[first..last].iter().filter(|it| it.time == extent.start || Some(it.time) == extent.end);
    let shaped_at = edges.map(|it| it.logged_at).chain(extremes.into_iter().flatten()).max();
    stay[first.saturating_sub(1)..last].iter().any(|it| it.is_history && Some(it.logged_at) >= shaped_at)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of the run from 2 to 6. One reading is live, and is logged after the rest.
    fn may_be_imported(live: Time) -> bool {
        let stay = [0, 0, 8, 9, 7, 8, 0, 0].into_iter().zip(0..).map(|(value, time)| {
            let is_history = time != live;
            Posted { time, value, logged_at: if is_history { 100 } else { 200 }, is_history }
        });
        let extent = Extent {
            start: 2,
            end: Some(6),
            is_cut: false,
            extremes: Default::default(),
            explained_until: None,
            has_only_bounds: false,
            withdrawn: None,
            is_imported: true,
        };
        history_had_the_last_word(&Vec::from_iter(stay), extent)
    }

    #[test]
    fn a_run_is_no_import_if_a_live_reading_gave_it_its_start_an_extreme_or_its_end() {
        assert_eq!(Vec::from_iter((0..8).filter(|&live| !may_be_imported(live))), [2, 3, 4, 6]);
    }
}
