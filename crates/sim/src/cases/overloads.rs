//! Long overloads with no fault. The oracle sees to it that nobody is stale unless the limit is in use, and that all catch up.

use tiertrack_protocol::Tuning;
use tiertrack_query::Millis;

use super::calm;
use crate::action::Action;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question};
use crate::sensors::Temper;
use crate::trial;

/// Above the numbers of the queries that other actions put and delete.
const FIRST_NUMBER: usize = 100;

impl Question {
    /// Exact, for each sensor and every 10 s. Each number gives another measure.
    pub fn dear(number: usize) -> Question {
        let aggregate = [Aggregate::Avg, Aggregate::Max, Aggregate::Min, Aggregate::Sum][number % 4].clone();
        let condition = Some(Condition::Between(-2, 6 - (number / 4 % 8) as i64));
        let (every, group_by, bound) = (Some(10_000), vec![Column::Sensor], Bound::Absolute(0.0));
        Question { aggregate, every, over: None, held_for: None, ranking: None, condition, group_by, bound }
    }
}

impl Plan {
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

/// Each hub has four depots of so many `sensors`.
fn overload(hubs: usize, sensors: usize, queries: usize) {
    let plan = Plan::quiet(&vec![4; hubs], sensors, calm(1, 1).questions).overloaded(queries, 240_000);
    let summary = trial::run(&plan, false).unwrap_or_else(|violation| panic!("{}", violation.details));
    assert!(summary.exercised["throttled_snapshots"] > 300, "the limit was hardly needed");
}

#[test]
fn reports_go_on_through_minutes_of_overload() {
    overload(2, 50, 24);
}

#[test]
fn a_lone_hub_keeps_the_limit_in_use_through_an_overload() {
    overload(1, 100, 6);
}

#[test]
fn reports_that_each_need_much_of_a_minute_go_on() {
    overload(1, 200, 4);
}
