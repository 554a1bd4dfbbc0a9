//! Minutes in which the data needs several times the traffic limit, and then their end.
//!
//! A report is then too large for one grant, and the longer it waits the larger it gets. Promise 6 allows depots to be stale
//! meanwhile only while the limit is really in use, and the network must catch up afterwards.

use fastrand::Rng;
use tiertrack_protocol::Tuning;
use tiertrack_query::Millis;

use super::action::Action;
use super::pick;
use super::plan::{Ending, Plan};
use super::question::{Aggregate, Bound, Column, Condition, Question};
use super::sensors::Temper;

/// Above the numbers of the queries that other actions put and delete.
const FIRST_NUMBER: usize = 100;

impl Question {
    /// Exact, for each sensor and every 10 s. Each number gives another measure.
    pub fn dear(number: usize) -> Question {
        let aggregate = [Aggregate::Avg, Aggregate::Max, Aggregate::Min, Aggregate::Sum][number % 4].clone();
        let condition = Some(Condition::Between(-2, 6 - (number / 4 % 8) as i64));
        let (every, group_by, bound) = (Some(10_000), vec![Column::Sensor], Bound::Absolute(0.0));
        Question {
            aggregate,
            every,
            over: None,
            held_for: None,
            ranking: None,
            condition,
            group_by,
            bound,
            forms: Default::default(),
        }
    }
}

impl Plan {
    /// One seed in a hundred has such a world, in which its own faults come during the overload.
    pub fn with_overload(&self) -> Option<Plan> {
        let (mut plan, rng) = (self.clone(), &mut Rng::with_seed(self.seed ^ 0x07e2_10ad));
        (plan.ending == Ending::Healed && rng.u32(0..70) == 0).then_some(())?;
        let (hubs, depots) = (plan.roster.hubs.len(), plan.roster.depots.len());
        for sensor in 0..pick(rng, &[100, 200]) * hubs {
            plan.roster.add_sensor(sensor % depots);
        }
        plan.steps.retain(|step| !matches!(step.1, Action::Outage { .. } | Action::SetTemper { .. }));
        let delay = rng.i64(0..120_000);
        plan.steps.iter_mut().for_each(|step| step.0 += delay);
        Some(plan.overloaded(rng.usize(8..=16), rng.i64(100_000..200_000)))
    }

    /// Begins with so many dear queries over restless sensors, and deletes them this much later.
    pub fn overloaded(mut self, queries: usize, lasts: Millis) -> Plan {
        (self.tuning.limit_ppm, self.unruly_sensors) = (Tuning::default().limit_ppm, false);
        let restless =
            (0..self.roster.depots.len()).map(|depot| (0, Action::SetTemper { depot, temper: Temper::Walk }));
        self.steps.extend(restless);
        for (number, at) in (FIRST_NUMBER..).zip((lasts..).step_by(1000)).take(queries) {
            self.questions.insert(format!("q{number}"), Question::dear(number));
            self.steps.push((at, Action::DeleteQuery { number }));
        }
        self.steps.sort_by_key(|step| step.0);
        self
    }
}
