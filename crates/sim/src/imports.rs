//! Operators who import files of old readings, and who have depots read a sensor's past again.
//!
//! Neither changes what the true runs are, so the judges of excursions make no allowance for them. What is left to judge is `imported`.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use fastrand::Rng;
use tiertrack_query::{Millis, Reading, Record, SensorNo, Time};

use super::action::Action;
use super::clock::EPOCH;
use super::net::Host;
use super::pick;
use super::plan::Plan;
use super::roster::Node;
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
            let mut old = Vec::from_iter(own.filter(|it| it.reading.time < EPOCH - FOUNDED_WITHIN));
            old.sort_by_key(|it| it.reading.time);
            let is_right = match it.is_imported {
                // Every device reads from the moment that it is in the fleet.
                true => extent.ends_by(EPOCH + FOUNDED_WITHIN) && old.iter().any(|it| marked.contains(&it.logged_at)),
                // In any other order than newest first, it may have been a part of a run that live readings changed.
                false => {
                    !(old.iter().all(|it| marked.contains(&it.logged_at)) && old.is_sorted_by_key(|it| -it.logged_at))
                }
            };
            ensure!(is_right, "an excursion is wrongly taken for history, or for none: {id:?}, {extent:?}");
        }
        Ok(())
    }
}
