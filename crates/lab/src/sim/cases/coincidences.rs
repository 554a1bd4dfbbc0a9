//! Pairs of events that random plans bring together only once in a hundred thousand seeds or so.

use std::cmp::Ordering;

use fastrand::Rng;

use super::{after, calm};
use crate::sim::action::Action;
use crate::sim::clock::HOUR;
use crate::sim::excursions::Rule;
use crate::sim::plan::Plan;
use crate::sim::question::{Aggregate, Bound, Column, Condition, Question};
use crate::sim::roster::Node;
use crate::sim::sensors::Temper;
use crate::sim::trial::come_to_rest;
use crate::sim::world::World;

const DEPOT: Node = Node::Depot(0);

fn with_count(plan: Plan, every: Option<i64>, condition: Condition) -> World {
    let (aggregate, condition, bound) = (Aggregate::Count, Some(condition), Bound::Absolute(0.0));
    let (over, held_for, ranking, group_by) = Default::default();
    let question = Question { aggregate, every, over, held_for, ranking, condition, group_by, bound };
    World::new(Plan { questions: [("q0".to_owned(), question)].into(), ..plan }, false).unwrap()
}

fn play(world: &mut World, actions: &[(Action, i64)]) {
    actions.iter().for_each(|&(action, millis)| after(world, action, millis));
}

fn restart(world: &mut World, node: Node, millis: i64) {
    play(world, &[(Action::Kill { node }, 0), (Action::Start { node }, millis)]);
}

fn damage(percent: u8) -> (Action, i64) {
    (Action::Damage { depot: 0, percent, batches: 1 }, 0)
}

/// Every reading of the first four depots satisfies it.
fn rule_that_always_holds() -> Action {
    let always = |&seed: &u64| Rule::random(&mut Rng::with_seed(seed)).text().when == "region = 'north'";
    Action::PutRule { number: 0, seed: (0..).find(always).unwrap() }
}

/// The totals count a reading that was damaged later, and that roots which start anew therefore leave out.
#[test]
fn totals_that_were_saved_under_other_roots_are_not_carried_on_from() {
    let mut world = with_count(calm(1, 1), Some(HOUR), Condition::Is(Column::Region, "north"));
    world.run_for(20_000).unwrap();
    play(&mut world, &[(Action::cut(DEPOT, None), 20_000), damage(80), (Action::Mend { node: DEPOT }, 30_000)]);
    play(&mut world, &[damage(10), (damage(10).0, 10_000), (Action::RestoreRoots, 0)]);
    while world.oracle.truths[0].covered_to < 0 {
        world.run_for(1).unwrap();
    }
    restart(&mut world, DEPOT, 40_000);
    come_to_rest(&mut world).unwrap();
}

#[test]
fn a_new_layout_needs_no_damaged_reading_whose_previous_is_known() {
    let mut world = with_count(calm(1, 1), None, Condition::Previous(Ordering::Less, 5));
    world.run_for(20_000).unwrap();
    play(&mut world, &[(Action::Silence { depot: 0, millis: HOUR }, 150_000), damage(100)]);
    after(&mut world, rule_that_always_holds(), 40_000);
    assert_eq!(world.shown.0.sources[0].reset_at, None);
}

/// The restart starts from totals that were saved before the rule, and so from over a day after the run began.
#[test]
fn a_restart_adds_no_reading_from_before_an_excursions_start_to_its_extremes() {
    for minutes in 1500..1520 {
        let mut world = World::new(calm(1, 1), false).unwrap();
        after(&mut world, Action::SetTemper { depot: 0, temper: Temper::Still }, 0);
        after(&mut world, Action::UploadHistory { depot: 0, minutes }, 50_000);
        after(&mut world, rule_that_always_holds(), 5000);
        restart(&mut world, DEPOT, 60_000);
    }
}

#[test]
fn a_period_that_comes_after_a_rule_has_ended_confirms_nothing_under_it() {
    let mut plan = calm(1, 2);
    plan.rules.insert("x0".into(), Rule { condition: Condition::Is(Column::Region, "north"), held_for: 19_000 });
    let mut world = World::new(plan, false).unwrap();
    world.run_for(5000).unwrap();
    after(&mut world, Action::Silence { depot: 0, millis: HOUR }, 30_000);
    // An absent depot keeps the ended rule in every layout.
    play(&mut world, &[(Action::cut(Node::Depot(1), None), 0), (Action::DeleteRule { number: 0 }, 20_000)]);
    after(&mut world, Action::SetProfile { depot: 0, sensor: 0, seed: 5 }, 20_000);
    assert!(world.control.state.excursions().newest_first(None, false).all(|(id, _)| id.depot == 1));
}
