//! A moved sensor's reading counts once in the whole network, and at its new depot if it is dated after `moved_at`.

use std::collections::BTreeMap;

use super::Ms;
use super::corrections::Step;
use super::fleet::Fleet;
use super::history::History;
use super::violation::{Kind, Violations};
use super::witness::Witness;

/// By a sensor's name and a reading's time.
#[derive(Default)]
pub struct Moved(BTreeMap<(usize, Ms), Fate>);

#[derive(Debug, Default)]
struct Fate {
    /// The values that were acknowledged, in thousandths.
    sent: Vec<i64>,
    /// Some disk that acknowledged it was not lost in time to excuse it.
    is_due: bool,
    /// The sensors that it counts under, each with its value.
    counted: Vec<(usize, i64)>,
}

impl Moved {
    pub fn add(&mut self, witness: &Witness, history: &History) {
        let fleet = witness.fleet;
        let is_moved = |sensor: usize| fleet.is_moved(fleet.name_of(sensor));
        for (place, batch) in witness.sent.batches.iter().enumerate() {
            for reading in batch.taken.iter().filter(|it| is_moved(it.sensor)) {
                let fate = self.0.entry((fleet.name_of(reading.sensor), reading.time)).or_default();
                fate.sent.push(reading.thousandths());
                fate.is_due |= !witness.may_have_lost(place);
            }
        }
        for reading in history.batches.iter().flat_map(|batch| &batch.1).filter(|it| is_moved(it.sensor)) {
            let fate = self.0.entry((fleet.name_of(reading.sensor), reading.time)).or_default();
            fate.counted.push((reading.sensor, reading.thousandths()));
        }
    }

    /// `moved_at` has one for each correction.
    pub fn check(&self, fleet: &Fleet, moved_at: &[Option<Ms>], found: &mut Violations) {
        for (&(name, time), fate) in &self.0 {
            let left_at = |sensor: usize| match fleet.sensors[sensor].steps.end {
                Step::MAX => None,
                step => moved_at.get(step - 1).copied().flatten(),
            };
            let flaw = match fate.counted[..] {
                [] if fate.is_due => "counts nowhere",
                [(_, value)] if !fate.sent.contains(&value) => "was never acknowledged",
                [(sensor, _)] if left_at(sensor).is_some_and(|at| time > at) => "counts at the depot that it had left",
                [] | [_] => continue,
                _ => "counts twice",
            };
            found.add(Kind::Count, time, || format!("{} at {time} {flaw}: {fate:?}", fleet.sensors[name].name()));
        }
    }
}
