//! A hub's totals and log must do to rebuild its depot, at any age, size or set of queries. There is no archive to make up for them.

use fastrand::Rng;
use tiertrack_protocol::answers::Source;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Reading};

use super::fixtures::{count, hushed, now, play, put_query};
use super::{HOME, after};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR};
use crate::forms::Forms;
use crate::plan::Plan;
use crate::question::Question;
use crate::roster::Node;
use crate::world::World;

const DEPOT: Node = Node::Depot(0);
/// Totals come 30 times as often here as they would, so this stands for a day and a quarter.
const KEPT: Millis = HOUR;

/// Each sensor has read once, and the hubs have the first totals.
fn network() -> World {
    let mut plan = Plan::quiet(&[1, 0], 3, [("q0".into(), Question { every: None, ..count(0) })].into());
    plan.tuning.archive_every = Duration::from_secs(2);
    let mut world = World::new(plan, false).unwrap();
    world.feeding = false;
    world.relays.iter_mut().for_each(|it| it.disk.limits.keep = std::time::Duration::from_millis(KEPT as u64));
    world.run_for(20_000).unwrap();
    read_all(&mut world);
    world.run_for(180_000).unwrap();
    world
}

fn read_all(world: &mut World) {
    let (time, mut rng) = (now(world), Rng::with_seed(world.now as u64));
    let read = |sensor| Reading { sensor, time: time - rng.i64(0..200), value: rng.i64(3000..5000) };
    world.send(0, &Vec::from_iter((0..3).map(read))).unwrap();
}

fn source(world: &World) -> &Source {
    &world.shown.0.sources[0]
}

#[track_caller]
fn run_until(world: &mut World, most: Millis, holds: impl Fn(&World) -> bool) {
    let began = world.now;
    while !holds(world) {
        assert!(world.now < began + most, "it has not happened: {:?}", world.cursor_of(0));
        world.run_for(10).unwrap();
    }
}

#[track_caller]
fn assert_rebuilt_after(world: &mut World, away: Millis) {
    play(world, &[(Action::Wipe { depot: 0 }, away), (Action::Start { node: DEPOT }, 0)]);
    let started = Some(now(world));
    run_until(world, 60_000, |world| source(world).covered_to > started);
    assert_eq!(source(world).broke_at, None, "one lost disk has made a break");
}

#[test]
fn a_depot_is_rebuilt_though_it_has_been_away_for_longer_than_hubs_keep_records() {
    let mut world = network();
    read_all(&mut world);
    world.run_for(10_000).unwrap();
    assert_rebuilt_after(&mut world, 2 * KEPT);
}

#[test]
fn a_guest_whose_link_never_lasts_an_hour_is_asked_for_totals() {
    let mut plan = Plan::quiet(&[1, 0], 3, Default::default());
    plan.tuning.archive_every = Duration::from_secs(2);
    let mut world = hushed(plan);
    after(&mut world, Action::Kill { node: HOME }, 0);
    world.feeding = true;
    (0..6)
        .for_each(|_| play(&mut world, &[(Action::Kill { node: DEPOT }, 0), (Action::Start { node: DEPOT }, 60_000)]));
    assert_rebuilt_after(&mut world, 0);
    let ask = tiertrack_records::fetch::Ask::NewestTotals { by: now(&world) };
    let found = world.relays[1].disk.durable().unwrap().fetch("d0", &tiertrack_store::Origins::All, ask);
    assert!(matches!(found, tiertrack_records::fetch::Answer::Totals(_)), "{found:?}");
}

/// The root has just covered a query whose open window has the depot's first readings. Hubs drop those while the depot is away.
fn with_a_new_querys_past() -> World {
    let mut world = network();
    after(&mut world, Action::Cut { node: DEPOT, other: None, delay: Some(150), deaf: false, mute: false }, 0);
    let (forms, time) = (Forms { from: Some(EPOCH - DAY), ..Forms::NONE }, world.control.time(world.now));
    put_query(&mut world, time, Question { forms, ..count(DAY) });
    run_until(&mut world, 10_000, |world| world.control.state.cursor(0).filling.filled.born > 0);
    world
}

#[test]
fn a_new_querys_past_outlives_the_disk_from_the_moment_that_it_is_said_to_be_copied() {
    let mut world = with_a_new_querys_past();
    let filled_at = Some(world.control.state.cursor(0).time);
    run_until(&mut world, 10_000, |world| world.control.state.cursor(0).copied_to >= filled_at);
    assert_rebuilt_after(&mut world, 2 * KEPT);
}

#[test]
fn a_new_querys_past_outlives_the_disk_from_the_moment_that_it_counts() {
    assert_rebuilt_after(&mut with_a_new_querys_past(), 2 * KEPT);
}
