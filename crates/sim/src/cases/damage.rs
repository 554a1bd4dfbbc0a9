//! Damage to readings that are covered already.

use tiertrack_protocol::time::Duration;
use tiertrack_query::Millis;

use super::after;
use super::fixtures::{
    WARM, all_rows, count, demand_promises, excursion_starts, hushed, now, plan, put_query, put_rule, read, running,
    source,
};
use crate::action::Action;
use crate::clock::HOUR;
use crate::excursions::Rule;
use crate::plan::Plan;
use crate::question::{Aggregate, Condition, Question};

/// Damage in the simulation takes the mirror too. It comes once the depot has been quiet for so much longer.
fn damage_the_last_minute(quiet_for: Millis) {
    let max = Question { aggregate: Aggregate::Max, every: None, ..count(0) };
    let mut world = hushed(Plan { questions: [("q0".into(), max), ("q1".into(), count(HOUR))].into(), ..plan() });
    [1000, 2000, 3000].into_iter().for_each(|value| read(&mut world, 0, value, 3000));
    world.run_for(quiet_for).unwrap();
    assert_eq!(all_rows(&mut world, 0)[0].value, Some(3.0));
    after(&mut world, Action::Damage { depot: 1, percent: 50, batches: 1 }, 40_000);
    let is_reset = source(&mut world).reset_at.is_some();
    assert!(
        !is_reset && all_rows(&mut world, 0)[0].value == Some(3.0),
        "damage to covered readings has changed an answer"
    );
}

#[test]
fn damage_to_both_copies_of_the_last_minute_changes_no_answer_once_the_depot_is_quiet() {
    damage_the_last_minute(15_000);
}

#[test]
fn damage_to_the_last_minute_changes_no_answer() {
    damage_the_last_minute(0);
}

#[test]
fn a_new_query_counts_a_reading_that_was_destroyed_at_its_depot() {
    let mut world = hushed(plan());
    read(&mut world, 55_000, 1000, 15_000);
    after(&mut world, Action::Damage { depot: 1, percent: 0, batches: 1 }, 10_000);
    assert_eq!(source(&mut world).reset_at, None);
    let time = now(&world);
    put_query(&mut world, time, count(10_000));
    demand_promises(&mut world, 60_000);
    let total: f64 = all_rows(&mut world, 1).iter().filter_map(|row| row.value).sum();
    assert_eq!((total, source(&mut world).reset_at), (1.0, None));
}

fn damage_the_start_of_a_run(quiet_for: Millis) {
    let mut world = hushed(plan());
    put_rule(&mut world, 15_000);
    world.run_for(5000).unwrap();
    let start = now(&world);
    read(&mut world, 0, WARM, quiet_for);
    after(&mut world, Action::Damage { depot: 1, percent: 0, batches: 1 }, 15_000);
    (0..4).for_each(|_| read(&mut world, 0, WARM, 10_000));
    assert_eq!(source(&mut world).readings, 5);
    assert_eq!(excursion_starts(&world), [start], "an excursion does not start with its run");
}

#[test]
fn damage_to_the_covered_start_of_a_run_leaves_its_excursion_once_the_depot_is_quiet() {
    damage_the_start_of_a_run(18_000);
}

#[test]
fn damage_to_the_covered_start_of_a_run_leaves_its_excursion() {
    damage_the_start_of_a_run(5000);
}

#[test]
fn new_roots_do_not_reset_a_damaged_and_trimmed_depot_for_nothing() {
    let damage = [94, 100].into_iter().flat_map(|first| [0, 90, 95, 100].map(|second| (first, second)));
    for ((first, second), wait) in damage.flat_map(|damage| [32_000, 32_700, 33_400].map(|wait| (damage, wait))) {
        let mut plan = Plan { retention: 0, has_archive: true, ..plan() };
        plan.questions.insert("q1".into(), Question { every: None, ..count(0) });
        plan.tuning.archive_every = Duration::from_secs(20);
        plan.rules.insert("x".into(), Rule { condition: Condition::Between(-100, 100), held_for: 5000 });
        let mut world = running(plan);
        world.run_for(wait).unwrap();
        after(&mut world, Action::Damage { depot: 1, percent: first, batches: 1 }, 64_000);
        after(&mut world, Action::Damage { depot: 1, percent: second, batches: 3 }, 45_000);
        after(&mut world, Action::RestoreRoots, 0);
        demand_promises(&mut world, 30_000);
    }
}
