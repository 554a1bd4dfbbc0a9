//! Long overloads with no fault. The oracle sees to it that nobody is stale unless the limit is in use, and that all catch up.

use super::calm;
use crate::plan::Plan;
use crate::trial;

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
