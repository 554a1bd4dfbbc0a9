//! A fleet that is corrected during a run, in steps that are known before it starts.
//!
//! Each relabelled or moved sensor is one more [`Sensor`], with the old name. The checker assumes that every step leaves
//! each depot with the same rows of labels, as it does if sensors swap them. Who can contribute to a row then never changes.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Ms;
use super::fleet::{Fleet, Sensor};
use super::sent::Reading;

pub const FILE: &str = "corrections.json";

/// Counts the corrections that have been made. The fleet starts at zero.
pub type Step = usize;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Correction {
    /// When it is made, from the start of the load.
    pub at: Ms,
    /// Each pair of sensors exchanges its labels, and so its depots too. No sensor is in two pairs of a run.
    pub swaps: Vec<[String; 2]>,
}

impl Fleet {
    /// Adds the sensors that the folder's corrections will make, if it has any.
    pub(super) fn with_corrections(self, dir: &Path) -> Result<Fleet> {
        let Ok(text) = std::fs::read_to_string(dir.join(FILE)) else { return Ok(self) };
        self.corrected(serde_json::from_str(&text)?)
    }

    fn corrected(mut self, corrections: Vec<Correction>) -> Result<Fleet> {
        self.corrections = corrections;
        for (correction, step) in self.corrections.clone().iter().zip(1..) {
            for [a, b] in &correction.swaps {
                let (a, b) = self.sensor(a).zip(self.sensor(b)).context("a correction names no sensor")?;
                for (own, other) in [(a, b), (b, a)] {
                    let Sensor { depot, mut labels, .. } = self.sensors[other].clone();
                    labels[0] = self.sensors[own].name().to_owned();
                    // A device stays where it is, so a sensor that moves takes over the other's readings.
                    let device = if depot == self.sensors[own].depot { own } else { other };
                    (self.sensors[own].steps.end, self.sensors[device].successor) = (step, Some(self.sensors.len()));
                    self.sensors[own].namesake = Some(self.sensors.len());
                    self.depots[depot].sensors.push(self.sensors.len());
                    self.sensors.push(Sensor {
                        depot,
                        labels,
                        steps: step..Step::MAX,
                        successor: None,
                        namesake: Some(own),
                    });
                }
            }
        }
        Ok(self)
    }

    /// Call with the reply to each correction, before the next is sent.
    pub fn note_version(&self, version: u64, moved_at: Option<Ms>) {
        self.versions.lock().expect("no thread panicked").push((version, moved_at));
    }

    pub fn moved_at(&self) -> Vec<Option<Ms>> {
        self.versions.lock().expect("no thread panicked").iter().map(|it| it.1).collect()
    }

    /// Call with the time that the audit log gives for each correction, in order.
    pub fn note_time(&self, time: Ms) {
        self.corrected_at.lock().expect("no thread panicked").push(time);
    }

    pub fn corrected_at(&self) -> Vec<Ms> {
        self.corrected_at.lock().expect("no thread panicked").clone()
    }

    /// Takes one depot's readings in log order, under the fleets of their receipts. "A reading has the labels that its sensor had at the
    /// reading's own time", and so has one that comes before a reading under the old labels.
    pub(super) fn give_own_labels<'a>(&self, corrected_at: &[Ms], readings: impl Iterator<Item = &'a mut Reading>) {
        let mut newest_under_old = HashMap::new();
        for reading in readings {
            let old = self.name_of(reading.sensor);
            let Some(new) = self.relabelled_as(old) else { continue };
            let (relabelled_at, newest) =
                (corrected_at.get(self.sensors[new].steps.start - 1), newest_under_old.entry(old).or_insert(Ms::MIN));
            if reading.sensor == old || Some(&reading.time) <= relabelled_at || reading.time < *newest {
                (reading.sensor, *newest) = (old, reading.time.max(*newest));
            }
        }
    }

    /// The first sensor to have had this one's name.
    pub fn name_of(&self, sensor: usize) -> usize {
        self.sensors[sensor].namesake.map_or(sensor, |other| other.min(sensor))
    }

    pub fn is_moved(&self, sensor: usize) -> bool {
        self.sensors[sensor].namesake.is_some_and(|other| self.sensors[other].depot != self.sensors[sensor].depot)
    }

    /// The sensor that carries on this one's stay under other labels.
    pub fn relabelled_as(&self, sensor: usize) -> Option<usize> {
        self.sensors[sensor].namesake.filter(|&other| other > sensor && !self.is_moved(sensor))
    }

    /// A version may be seen before the reply that names it. It can then only be that of the next step.
    pub fn step_of(&self, version: u64) -> Step {
        let earlier = self.versions.lock().expect("no thread panicked").partition_point(|known| known.0 < version);
        (usize::from(version > 0) + earlier).min(self.corrections.len())
    }

    /// The sensor whose readings a founding sensor's device gives in a step.
    pub fn fed_by(&self, device: usize, step: Step) -> usize {
        self.sensors[device].successor.filter(|&next| self.sensors[next].steps.contains(&step)).unwrap_or(device)
    }

    /// What a depot means by a name in a step: the sensor that has it then, or else one that is yet to arrive.
    pub fn sensor_at(&self, depot: usize, name: &str, step: Step) -> Option<usize> {
        let fits = |&id: &usize| self.sensors[id].depot == depot && step < self.sensors[id].steps.end;
        let later =
            || self.depots[depot].sensors.iter().copied().filter(|&id| self.sensors[id].name() == name).find(fits);
        self.sensor(name).filter(fits).or_else(later)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_has_the_old_labels_if_it_is_from_before_the_relabel_or_before_one_that_has_them() {
        let fleet = Fleet::parse("depot,hub\nd,h\n", "sensor,depot,kind\na,d,x\nb,d,y\n").unwrap();
        let fleet = fleet.corrected(vec![Correction { at: 0, swaps: vec![["a".into(), "b".into()]] }]).unwrap();
        let (old, new) = (0, fleet.relabelled_as(0).unwrap());
        let taken = [(new, 100), (new, 101), (old, 150), (new, 140), (new, 160)];
        let mut readings = taken.map(|(sensor, time)| Reading { sensor, time, value: 0.0 });
        fleet.give_own_labels(&[100], readings.iter_mut());
        assert_eq!(readings.map(|it| it.sensor), [old, new, old, old, new]);
    }
}
