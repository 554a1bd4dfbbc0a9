//! Pairs of events that random plans bring together only once in a hundred thousand seeds or so.

use std::cmp::Ordering;

use fastrand::Rng;
use tiertrack_query::Reading;

use super::{after, calm, network};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::excursions::Rule;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::trial::come_to_rest;
use crate::world::World;

const DEPOT: Node = Node::Depot(0);

fn with_count(plan: Plan, every: Option<i64>, condition: Condition) -> World {
    let (aggregate, condition, bound) = (Aggregate::Count, Some(condition), Bound::Absolute(0.0));
    let (over, held_for, ranking, group_by) = Default::default();
    let question =
        Question { aggregate, every, over, held_for, ranking, condition, group_by, bound, forms: Default::default() };
    World::new(Plan { questions: [("q0".to_owned(), question)].into(), ..plan }, false).unwrap()
}

fn play(world: &mut World, actions: &[(Action, i64)]) {
    actions.iter().for_each(|&(action, millis)| after(world, action, millis));
}

fn restart(world: &mut World, node: Node, millis: i64) {
    play(world, &[(Action::Kill { node }, 0), (Action::Start { node }, millis)]);
}

/// Sends the first depot a reading that is dated so far `ahead`, and lets time pass.
fn read(world: &mut World, sensor: u16, ahead: i64, millis: i64) {
    let batch = [Reading { sensor, time: EPOCH + world.now + ahead, value: 1 }];
    world.send(0, &batch).unwrap();
    world.run_for(millis).unwrap();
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

/// The restored disk lacks a covered reading, but logs as many of its own, and has the newest since that was dated ahead.
#[test]
fn a_restored_disk_with_as_many_readings_as_were_covered_does_not_pass_for_the_lost_one() {
    let mut world = World::new(Plan { has_archive: true, ..calm(1, 1) }, false).unwrap();
    world.feeding = false;
    world.run_for(10_000).unwrap();
    read(&mut world, 0, 50_000, 5000);
    after(&mut world, Action::Backup { depot: 0 }, 0);
    read(&mut world, 1, 0, 5000);
    play(&mut world, &[(Action::Restore { depot: 0 }, 0), (Action::cut(DEPOT, None), 0)]);
    after(&mut world, Action::Start { node: DEPOT }, 3000);
    read(&mut world, 1, 0, 0);
    after(&mut world, Action::Mend { node: DEPOT }, 20_000);
    restart(&mut world, DEPOT, 120_000);
    // The covered reading that it lacks is archived from its hub's copy.
    assert!(world.shown.0.sources[0].reset_at.is_some());
    assert_eq!((world.store.found, world.store.excused), (3, 0));
}

/// The process that dies has asked at the second hub, whose link to the root fails before the refusal comes.
#[test]
fn a_refusal_that_is_lost_with_a_hubs_link_does_not_make_a_dead_process_a_copy() {
    let (home, other) = (Node::Hub(0), Node::Hub(1));
    for delay in (0..3000).step_by(250) {
        let mut world = network(2, 1);
        play(&mut world, &[(Action::Unplug { node: DEPOT }, 0), (Action::cut(DEPOT, Some(home)), 0)]);
        play(&mut world, &[(Action::Start { node: DEPOT }, 2000), (Action::Unplug { node: DEPOT }, 0)]);
        play(&mut world, &[(Action::Mend { node: DEPOT }, 0), (Action::Start { node: DEPOT }, delay)]);
        let deaf = Action::Cut { node: other, other: None, delay: None, deaf: true, mute: false };
        play(&mut world, &[(deaf, 12_000), (Action::Mend { node: other }, 30_000)]);
    }
}

#[test]
fn a_query_leaves_out_a_sensor_that_was_known_to_be_retired_when_a_rule_was_put() {
    let mut world = network(1, 2);
    play(&mut world, &[(Action::RelabelDepot { depot: 0 }, 10_000), (rule_that_always_holds(), 10_000)]);
    // A reading from the future is in the first window of the query, but no retired sensor has one.
    read(&mut world, 0, 59_000, 5000);
    after(&mut world, Action::PutQuery { number: 5, seed: 314_879 }, 30_000);
}

/// Two disks are lost in a row. The first hub is heard late, once the third disk has acknowledged an older reading.
#[test]
fn a_late_report_from_a_lost_disk_takes_nothing_from_its_successor() {
    let hubs = [Node::Hub(0), Node::Hub(1)];
    let mute = |node| Action::Cut { node, other: Some(Node::Root(0)), delay: None, deaf: false, mute: true };
    let start_empty = |world: &mut World| {
        play(world, &[(Action::Wipe { depot: 0 }, 0), (Action::Start { node: DEPOT }, 0)]);
        while !world.sites[0].process.as_ref().unwrap().is_admitted() {
            world.run_for(1).unwrap();
        }
    };
    // The root hears of the adoption in time, or does not.
    for delay in (0..400).step_by(10) {
        let mut world = network(2, 1);
        world.feeding = false;
        world.run_for(20_000).unwrap();
        start_empty(&mut world);
        world.run_for(delay).unwrap();
        after(&mut world, mute(hubs[0]), 0);
        read(&mut world, 0, 0, 2200);
        after(&mut world, Action::cut(DEPOT, Some(hubs[0])), 0);
        start_empty(&mut world);
        after(&mut world, mute(hubs[1]), 0);
        read(&mut world, 1, -19_000, 0);
        play(&mut world, &[(Action::Mend { node: hubs[0] }, 4000), (Action::Heal, 40_000)]);
        come_to_rest(&mut world).unwrap_or_else(|error| panic!("after {delay} ms: {error:#}"));
    }
}

/// The simulation checks that each receipt's log time is true.
#[test]
fn restarts_in_quick_succession_do_not_carry_log_time_ahead() {
    for (phase, gap) in (0..2000).step_by(250).flat_map(|phase| [(phase, 300), (phase, 700)]) {
        let mut world = network(1, 1);
        after(&mut world, Action::Silence { depot: 0, millis: 7000 }, 5000 + phase);
        (0..6).for_each(|_| restart(&mut world, DEPOT, gap));
        world.run_for(10_000).unwrap();
    }
}

/// The archive stops at a minute that lies in the lost range. A new rule then reads the log back to there.
#[test]
fn a_trim_that_waits_for_the_archive_does_not_end_inside_a_lost_range() {
    let mut world = World::new(Plan { has_archive: true, retention: 0, ..calm(1, 1) }, false).unwrap();
    world.run_for(50_000).unwrap();
    after(&mut world, Action::cut(DEPOT, None), 20_000);
    after(&mut world, Action::Damage { depot: 0, percent: 80, batches: 8 }, 0);
    play(&mut world, &[(Action::Mend { node: DEPOT }, 35_000), (Action::ArchiveDown { millis: HOUR }, 150_000)]);
    after(&mut world, rule_that_always_holds(), 20_000);
    let source = &world.shown.0.sources[0];
    assert!(matches!(source.lost[..], [(from, to)] if (from..to).contains(&source.archived_to.unwrap())), "{source:?}");
    assert_eq!(source.reset_at, None);
}
