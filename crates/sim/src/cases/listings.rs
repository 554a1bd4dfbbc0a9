//! Plans in which an excursion was missed, made up or misstated, because of how its depot came to tell of it. The oracle checks each listing.

use std::cmp::Ordering;

use tiertrack_depot::Pace;
use tiertrack_protocol::Tuning;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Profile, Reading, Time};
use tiertrack_root::Change;

use super::fixtures::{COLD, CUT, DEPOT, MEND, START, WARM, WIPE, change, hushed, now, plan, play, put_rule, read};
use crate::action::Action;
use crate::excursions::Rule;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Column, Condition};
use crate::trial::come_to_rest;
use crate::world::World;

pub(super) fn put(world: &mut World, condition: Condition, held_for: Millis) {
    put_as(world, "x", condition, held_for);
}

fn put_as(world: &mut World, name: &str, condition: Condition, held_for: Millis) {
    let (time, rule) = (world.control.time(world.now), Rule { condition, held_for });
    change(world, time, Change::PutRule { name: name.into(), text: rule.text() }, Edit::Rule(name.into(), Some(rule)));
}

pub(super) fn read_late(world: &mut World, time: Time) {
    world.send(1, &[Reading { sensor: 0, time, value: WARM }]).and_then(|()| world.run_for(5000)).unwrap();
}

/// The starts of the first sensor's excursions at rest, newest first.
pub(super) fn starts(mut world: World) -> Vec<Time> {
    come_to_rest(&mut world).unwrap_or_else(|error| panic!("{error:#}"));
    let record = world.control.state.excursions();
    record.newest_first(None, false).filter(|it| it.0.sensor == 0).map(|(id, it)| it.start(id)).collect()
}

/// Its depots get nowhere in looking back, so all that they tell of a new rule is a preview.
pub(super) fn slow_to_look_back(plan: Plan) -> World {
    let look_back = Pace { passes: 0, before_report: 0, ..Pace::default() };
    hushed(Plan { look_back, true_clocks: true, ..plan })
}

pub(super) fn finish_looking_back(mut world: World) -> World {
    world.sites.iter_mut().for_each(|site| site.look_back = Pace::default());
    let reboot = |depot| Action::Reboot { depot, error: 0 };
    play(&mut world, &[(MEND, 20_000), (reboot(0), 0), (reboot(1), 20_000)]);
    world
}

#[test]
fn a_period_confirms_no_run_that_a_relabel_has_cut_though_the_same_report_has_a_later_reading() {
    let mut plan = plan();
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period: Some(60_000), ..Profile::default() })];
    let (kind, mut world) = (plan.roster.depots[1].sensors[0].labels.kind, hushed(plan));
    put(&mut world, Condition::Is(Column::Kind, kind), 19_000);
    world.run_for(5000).unwrap();
    read(&mut world, 0, WARM, 1000);
    play(&mut world, &[(Action::Relabel { depot: 1, sensor: 0 }, 8000), (CUT, 20_000)]);
    read(&mut world, 0, WARM, 1000);
    play(&mut world, &[(MEND, 40_000)]);
    assert_eq!(starts(world), [0; 0]);
}

#[test]
fn a_run_keeps_its_start_at_a_depot_that_is_rebuilt_from_totals_that_are_older_than_its_rule() {
    // The hub then takes totals every two minutes.
    let tuning = Tuning { archive_every: Duration::from_secs(2), ..Tuning::default() };
    let mut world = World::new(Plan { tuning, ..plan() }, false).unwrap();
    world.run_for(150_000).unwrap();
    let kind = world.plan.roster.depots[1].sensors[0].labels.kind;
    put(&mut world, Condition::Is(Column::Kind, kind), 180_000);
    play(&mut world, &[(MEND, 5000), (WIPE, 0), (START, 60_000)]);
    let first = world.oracle.truths[1].facts[0].logged.reading.time;
    assert_eq!(starts(world), [first]);
}

#[test]
fn a_late_reading_that_confirms_a_run_while_its_depot_looks_back_does_not_join_it_to_the_next() {
    let mut world = slow_to_look_back(plan());
    [(COLD, 10_000), (WARM, 1000), (WARM, 5000)].into_iter().for_each(|it| read(&mut world, 0, it.0, it.1));
    put_rule(&mut world, 5000);
    world.run_for(5000).unwrap();
    let first = now(&world) - 18_000;
    read_late(&mut world, first);
    read(&mut world, 0, COLD, 3000);
    let second = now(&world);
    [7000, 7000, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 6000));
    assert_eq!(starts(finish_looking_back(world)), [second, first]);
}

#[test]
fn an_end_that_a_look_back_tells_again_adds_nothing_to_the_extremes_of_a_later_run() {
    let mut world = slow_to_look_back(plan());
    put(&mut world, Condition::Or([Condition::Between(0, 5), Condition::Previous(Ordering::Greater, 5)].into()), 5000);
    world.run_for(5000).unwrap();
    let first = now(&world) + 2000;
    [(3000, 10_000), (6000, 1000), (6000, 1000)].into_iter().for_each(|it| read(&mut world, 0, it.0, it.1));
    world.send(1, &[first - 1000, first].map(|time| Reading { sensor: 0, time, value: 6000 })).unwrap();
    assert_eq!(starts(finish_looking_back(world)), [first]);
}

/// The old rule's run begins with the first reading after the new one, and so does the preview of the new one's.
#[test]
fn a_run_is_no_repeat_of_another_rules_whose_start_is_still_being_looked_for() {
    let rules = [("x".to_owned(), Rule { condition: Condition::Between(5, 100), held_for: 5000 })].into();
    let mut world = slow_to_look_back(Plan { rules, ..plan() });
    let first = now(&world);
    read(&mut world, 0, WARM, 10_000);
    play(&mut world, &[(CUT, 1000)]);
    let second = now(&world);
    (0..2).for_each(|_| read(&mut world, 0, 7000, 6000));
    put_rule(&mut world, 6000);
    read(&mut world, 0, COLD, 1000);
    assert_eq!(starts(finish_looking_back(world)), [second, first]);
}

#[test]
fn a_run_is_no_repeat_of_one_that_has_been_widened_from_the_same_start() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    let second = now(&world);
    (0..2).for_each(|_| read(&mut world, 0, 7000, 6000));
    read_late(&mut world, second - 3000);
    play(&mut world, &[(CUT, 0)]);
    put(&mut world, Condition::Between(5, 100), 5000);
    world.run_for(3000).unwrap();
    [7000, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 1000));
    play(&mut world, &[(MEND, 40_000)]);
    assert_eq!(starts(world), [second, second - 3000]);
}

/// The restored roots cover nothing, so the rule starts at the beginning of the log. Their history shows that the sensor had left by then.
#[test]
fn a_rule_that_is_put_after_a_restore_need_not_list_a_sensor_that_was_retired_long_before() {
    let mut world = hushed(plan());
    (0..2).for_each(|_| read(&mut world, 0, WARM, 6000));
    play(
        &mut world,
        &[(Action::RetireSensor { depot: 1, sensor: 0 }, 10_000), (Action::PutQuery { number: 3, seed: 1 }, 10_000)],
    );
    play(&mut world, &[(CUT, 0), (Action::RestoreRoots, 15_000)]);
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 40_000)]);
    assert!(starts(world).len() <= 1);
}

#[test]
fn a_rebuilt_depot_fetches_what_it_logged_under_a_new_rule_before_it_reports() {
    let tuning = Tuning { archive_every: Duration::from_secs(2), ..Tuning::default() };
    let mut world =
        World::new(Plan { tuning, look_back: Pace { passes: 0, ..Pace::default() }, ..plan() }, false).unwrap();
    world.run_for(60_000).unwrap();
    let kind = world.plan.roster.depots[1].sensors[0].labels.kind;
    put(&mut world, Condition::Is(Column::Kind, kind), 100_000);
    let slow = Action::Cut { node: DEPOT, other: None, delay: Some(600), deaf: false, mute: false };
    play(&mut world, &[(MEND, 90_000), (WIPE, 15_000), (slow, 0), (START, 60_000)]);
    assert_eq!(starts(finish_looking_back(world)).len(), 1);
}

#[test]
fn a_depot_stays_fresh_while_rules_come_faster_than_it_can_look_back_for_them() {
    let look_back = Pace { slice: 8, passes: 1, before_report: 1, rest: Duration::from_millis(300) };
    let mut world = World::new(Plan { look_back, ..plan() }, false).unwrap();
    world.run_for(120_000).unwrap();
    let kind = world.plan.roster.depots[1].sensors[0].labels.kind;
    for held_for in (100_000..112_000).step_by(1000) {
        put(&mut world, Condition::Is(Column::Kind, kind), held_for);
        world.run_for(1200).unwrap();
    }
    assert!(world.shown.0.sources.iter().all(|it| !it.stale));
    assert!(!starts(finish_looking_back(world)).is_empty());
}

#[test]
fn a_depot_stays_fresh_while_a_second_rule_is_previewed_before_the_first_has_been_decided() {
    let look_back = Pace { slice: 8, passes: 1, before_report: 1, rest: Duration::from_millis(300) };
    let mut world = hushed(Plan { look_back, ..plan() });
    (0..1200).for_each(|_| read(&mut world, 0, WARM, 300));
    for (name, held_for, millis) in [("x", 300_000, 1200), ("y", 350_000, 40_000)] {
        put_as(&mut world, name, Condition::Between(5, 100), held_for);
        world.run_for(millis).unwrap();
    }
    assert!(world.shown.0.sources.iter().all(|it| !it.stale));
}

/// The roots are told an open excursion's extremes only at checkpoints.
#[test]
fn an_excursion_keeps_a_peak_from_just_before_its_depot_restarts() {
    for wait in (0..30_000).step_by(5000) {
        let mut world = hushed(plan());
        put_rule(&mut world, 5000);
        world.run_for(5000 + wait).unwrap();
        [WARM, WARM, WARM, WARM, 50_000, WARM, WARM, WARM]
            .into_iter()
            .for_each(|value| read(&mut world, 0, value, 3000));
        play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 10_000)]);
        read(&mut world, 0, COLD, 10_000);
        assert_eq!(world.count_excursions(|it| it.end.is_some() && it.extremes.max == 50_000), 1, "after {wait} ms");
    }
}
