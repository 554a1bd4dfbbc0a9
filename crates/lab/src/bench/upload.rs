//! `storm --variant history`: one depot's gateway comes online, and uploads weeks of once-a-minute readings.
//!
//! The depot is sent nothing before that. The upload takes the place of the first
//! seconds of its trace, one request for each, so it is recorded and replayed like any other batch.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;

use super::plan::{Dice, Plan, Variant};
use super::schedule::{Planned, Target, WARM_UP};
use tiertrack_check::Ms;
use tiertrack_check::fleet::Fleet;

pub const MINUTE: Ms = 60_000;
/// Three days, which for 40 sensors is 172,800 readings of the 250,000 that a request may have.
const MINUTES_PER_REQUEST: Ms = 3 * 1440;
/// Coldway's mean.
const SENSORS: usize = 40;

#[derive(Clone, Copy)]
pub struct Upload {
    pub depot: usize,
    /// When it begins, counted from the start of the load.
    pub at: Ms,
    minutes: Ms,
}

impl Upload {
    /// Chooses a depot of the mean size whose link does not drop.
    pub fn draw(fleet: &Fleet, plan: &Plan, schedule: &[Planned]) -> Option<Upload> {
        plan.variant.filter(|variant| *variant == Variant::History)?;
        let mut rng = plan.dice(Dice::Faults, 0);
        let is_steady = |depot: &usize| schedule.iter().all(|planned| planned.target != Target::Depot(*depot));
        let mut depots: Vec<_> = (0..fleet.depots.len()).filter(is_steady).collect();
        depots.shuffle(&mut rng);
        let depot = depots.into_iter().min_by_key(|&depot| fleet.depots[depot].sensors.len().abs_diff(SENSORS))?;
        Some(Upload { depot, at: WARM_UP + rng.random_range(0..4000), minutes: Ms::from(plan.history_days) * 1440 })
    }

    /// The minutes that stand in for this second of the trace, counted from the start of the load, and so negative.
    pub fn part(&self, second: u32) -> Option<Range<Ms>> {
        let first = Ms::from(second) * MINUTES_PER_REQUEST - self.minutes;
        (first < 0).then(|| first..(first + MINUTES_PER_REQUEST).min(0))
    }
}
