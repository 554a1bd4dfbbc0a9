//! Sensors that move to another depot, and perhaps back. The truck is the first sensor of the first depot.

use tiertrack_depot::{Incoming, Origin, Place, Receipt};
use tiertrack_query::{Log, Millis, Reading, SensorNo, Time};

use super::fixtures::{COLD, ROOT, WARM, count, excursion_starts, hushed, now, play, put_rule};
use super::{after, calm};
use crate::action::Action;
use crate::plan::Plan;
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const TRUCK: &str = "s0-0";
pub(super) const OLD: Node = Node::Depot(0);
pub(super) const NEW: Node = Node::Depot(1);

/// Three depots, each with a hub of its own.
pub(super) fn plan() -> Plan {
    let plan = Plan::quiet(&[1, 1, 1], 2, [("q0".into(), count(60_000))].into());
    Plan { weather: calm(1, 1).weather, ..plan }
}

fn number_at(world: &World, depot: usize) -> usize {
    world.oracle.roster.depots[depot].sensors.iter().rposition(|it| it.name == TRUCK).unwrap()
}

pub(super) fn move_truck(world: &mut World, (depot, to): (usize, usize), millis: Millis) {
    after(world, Action::MoveSensor { depot, sensor: number_at(world, depot), to }, millis);
}

pub(super) fn send(world: &mut World, depot: usize, readings: &[(Time, i64)]) -> Receipt {
    let sensor = number_at(world, depot) as SensorNo;
    let batch = Vec::from_iter(readings.iter().map(|&(time, value)| Reading { sensor, time, value }));
    world.send_to(Node::Depot(depot), &batch).unwrap().expect("the depot takes readings")
}

/// Ten readings, a second apart, that end five minutes ago. The first eight are an excursion.
pub(super) fn dump(world: &World) -> Vec<(Time, i64)> {
    (0..10).map(|n| (now(world) - 310_000 + n * 1000, if n < 8 { WARM } else { COLD })).collect()
}

/// For each depot in the fleet, how many readings count and how many are pending.
pub(super) fn tallies(world: &World) -> Vec<(u64, u32)> {
    world.shown.0.sources.iter().map(|it| (it.readings, it.pending)).collect()
}

/// The oracle demands every reading that was acknowledged, once.
pub(super) fn at_rest(world: &mut World) -> Vec<(u64, u32)> {
    come_to_rest(world).unwrap_or_else(|error| panic!("{error:#}"));
    tallies(world)
}

#[test]
fn a_dump_that_both_depots_get_counts_once_and_so_does_its_excursion() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    world.run_for(10_000).unwrap();
    let dump = dump(&world);
    send(&mut world, 0, &dump[..9]);
    move_truck(&mut world, (0, 1), 5000);
    assert_eq!(send(&mut world, 1, &dump).pending, 10);
    world.run_for(6000).unwrap();
    assert_eq!(tallies(&world), [(9, 0), (1, 0), (0, 0)]);
    assert_eq!(excursion_starts(&world), [dump[0].0]);
}

#[test]
fn the_old_depot_names_the_new_one_and_still_knows_a_duplicate() {
    let mut world = hushed(plan());
    let dump = dump(&world);
    send(&mut world, 0, &dump[..1]);
    move_truck(&mut world, (0, 1), 5000);
    move_truck(&mut world, (1, 2), 5000);
    let receipt = send(&mut world, 0, &dump[..2]);
    assert!(receipt.duplicate == 1 && receipt.rejected[0].1.ends_with(&Node::Depot(2).to_string()), "{receipt:?}");
}

#[test]
fn another_value_than_has_counted_at_the_old_depot_is_rejected() {
    let mut world = hushed(plan());
    let time = now(&world);
    send(&mut world, 0, &[(time, 1000)]);
    move_truck(&mut world, (0, 1), 5000);
    send(&mut world, 1, &[(time, 2000)]);
    world.run_for(10_000).unwrap();
    assert_eq!((tallies(&world), world.shown.0.sources[1].rejecting.len()), (vec![(1, 0), (0, 0), (0, 0)], 1));
}

/// Both depots get the dump. The old one also gets three live readings after the move, and the new one gets the second of those.
#[test]
fn what_a_depot_accepts_before_it_hears_of_a_move_is_passed_on() {
    let mut world = hushed(plan());
    let dump = dump(&world);
    after(&mut world, Action::cut(OLD, None), 1000);
    move_truck(&mut world, (0, 1), 20_000);
    let live = Vec::from_iter((0..3).map(|n| (now(&world) - 3000 + n * 1000, COLD)));
    assert_eq!(send(&mut world, 0, &[&dump[..], &live].concat()).accepted, 13);
    let receipt = send(&mut world, 1, &[&dump[..], &live[1..2]].concat());
    assert_eq!((receipt.accepted, receipt.pending), (1, 10));
    world.run_for(120_000).unwrap();
    assert_eq!(tallies(&world), [(0, 0), (1, 10), (0, 0)]);
    after(&mut world, Action::Mend { node: OLD }, 30_000);
    assert_eq!(at_rest(&mut world), [(10, 0), (3, 0), (0, 0)]);
    assert_eq!(world.shown.0.sources[0].reset_at, None);
}

/// The old depot's hub hears the root late, and goes on reporting the truck's readings to it.
#[test]
fn the_root_covers_nothing_at_the_old_depot_that_is_dated_after_the_move() {
    for delay in [500, 1500, 2500, 4000] {
        let (mut world, hub) = (hushed(plan()), Node::Hub(0));
        let slow = Action::Cut { node: hub, other: Some(ROOT), delay: Some(delay), deaf: true, mute: false };
        after(&mut world, slow, 0);
        move_truck(&mut world, (0, 1), 100);
        let mut accepted = 0;
        for _ in 0..60 {
            let reading = Reading { sensor: 0, time: now(&world) + 5000, value: COLD };
            accepted += world.send_to(OLD, &[reading]).unwrap().map_or(0, |receipt| receipt.accepted as u64);
            world.run_for(100).unwrap();
        }
        after(&mut world, Action::Mend { node: hub }, 60_000);
        assert!(accepted > 0 && at_rest(&mut world) == [(0, 0), (accepted, 0), (0, 0)], "{delay}");
    }
}

#[test]
fn a_reading_is_checked_against_every_depot_that_its_sensor_has_been_at() {
    let mut world = hushed(plan());
    let dump = dump(&world);
    send(&mut world, 0, &dump[..3]);
    move_truck(&mut world, (0, 1), 5000);
    send(&mut world, 1, &dump[2..6]);
    world.run_for(10_000).unwrap();
    move_truck(&mut world, (1, 2), 5000);
    send(&mut world, 2, &dump[..8]);
    world.run_for(10_000).unwrap();
    move_truck(&mut world, (2, 0), 5000);
    send(&mut world, 0, &dump);
    assert_eq!(at_rest(&mut world), [(5, 0), (3, 0), (2, 0)]);
}

#[test]
fn a_depot_that_never_heard_that_its_sensor_was_lent_counts_only_what_the_borrower_has_not() {
    let mut world = hushed(plan());
    after(&mut world, Action::cut(OLD, None), 1000);
    let mut readings = vec![(now(&world), COLD)];
    move_truck(&mut world, (0, 1), 10_000);
    readings.extend([(now(&world) - 1000, COLD), (now(&world), COLD)]);
    send(&mut world, 1, &readings[2..]);
    move_truck(&mut world, (1, 0), 10_000);
    readings.push((now(&world), COLD));
    assert_eq!(send(&mut world, 0, &readings).accepted, 4);
    after(&mut world, Action::Mend { node: OLD }, 30_000);
    assert_eq!(at_rest(&mut world), [(3, 0), (1, 0), (0, 0)]);
}

/// The truck's second depot has reported four readings, and has three more when it is cut off. Its hubs' copies answer for it.
#[test]
fn retiring_the_old_depot_ends_the_wait_and_it_counts_nothing_twice_when_it_is_brought_back() {
    let (mut world, node) = (hushed(plan()), Node::Depot(2));
    move_truck(&mut world, (0, 2), 320_000);
    let dump = dump(&world);
    send(&mut world, 2, &dump[..4]);
    world.run_for(5000).unwrap();
    after(&mut world, Action::cut(node, None), 1000);
    send(&mut world, 2, &dump[4..7]);
    move_truck(&mut world, (2, 1), 5000);
    send(&mut world, 1, &dump[..6]);
    world.run_for(60_000).unwrap();
    assert_eq!(tallies(&world)[1], (0, 6));
    after(&mut world, Action::Retire { node }, 30_000);
    assert_eq!(tallies(&world), [(0, 0), (2, 0)]);
    play(&mut world, &[(Action::BringBack { node }, 5000), (Action::Mend { node }, 30_000)]);
    assert_eq!(at_rest(&mut world), [(0, 0), (3, 0), (4, 0)]);
}

#[test]
fn a_depot_that_has_reported_the_move_need_not_be_reached_again() {
    let mut world = hushed(plan());
    let dump = dump(&world);
    send(&mut world, 0, &dump[..4]);
    move_truck(&mut world, (0, 1), 10_000);
    after(&mut world, Action::Unplug { node: OLD }, 120_000);
    send(&mut world, 1, &dump);
    world.run_for(10_000).unwrap();
    assert_eq!(tallies(&world), [(4, 0), (6, 0), (0, 0)]);
}

#[test]
fn readings_that_only_an_old_image_has_are_passed_on_after_the_release() {
    let mut world = hushed(plan());
    let dump = dump(&world);
    after(&mut world, Action::cut(OLD, None), 1000);
    send(&mut world, 0, &dump);
    play(&mut world, &[(Action::Backup { depot: 0 }, 0), (Action::Wipe { depot: 0 }, 60_000)]);
    play(&mut world, &[(Action::Mend { node: OLD }, 0), (Action::Start { node: OLD }, 30_000)]);
    move_truck(&mut world, (0, 1), 5000);
    send(&mut world, 1, &dump[..4]);
    world.run_for(10_000).unwrap();
    play(&mut world, &[(Action::Restore { depot: 0 }, 0), (Action::Start { node: OLD }, 30_000)]);
    assert_eq!(at_rest(&mut world), [(0, 0), (10, 0), (0, 0)]);
}

/// A reading waits at the first depot's broker while the truck is lent and given back. The borrower's hub merges its reports.
#[test]
fn a_lent_sensors_queue_counts_when_it_is_back() {
    let mut world = hushed(plan());
    let queued = now(&world);
    move_truck(&mut world, (0, 1), 10_000);
    after(&mut world, Action::Kill { node: ROOT }, 0);
    let lent = now(&world);
    send(&mut world, 1, &[(lent, COLD)]);
    play(&mut world, &[(Action::Mend { node: NEW }, 5000), (Action::Start { node: ROOT }, 20_000)]);
    move_truck(&mut world, (1, 0), 10_000);
    let (id, site) = (world.oracle.roster.depots[0].sensors[0].id, &mut world.sites[0]);
    world.oracle.ledger.send((id, queued), COLD);
    let queue = [queued, lent].map(|time| Ok(Incoming { sensor: TRUCK, time, value: COLD }));
    site.process.as_mut().unwrap().ingest_from(site.clock.now(world.now), Origin::Broker, queue, true).unwrap();
    world.run_for(10_000).unwrap();
    assert_eq!(tallies(&world), [(1, 0), (1, 0), (0, 0)]);
}

#[test]
fn a_sensor_that_is_brought_back_where_it_was_keeps_the_time_of_its_last_move() {
    let mut world = hushed(plan());
    after(&mut world, Action::cut(OLD, None), 1000);
    move_truck(&mut world, (0, 1), 10_000);
    let time = now(&world);
    send(&mut world, 0, &[(time, COLD)]);
    play(&mut world, &[(Action::Retire { node: NEW }, 5000), (Action::BringBack { node: NEW }, 5000)]);
    after(&mut world, Action::Mend { node: OLD }, 30_000);
    assert_eq!(at_rest(&mut world), [(0, 0), (1, 0), (0, 0)]);
}

#[test]
fn a_sensor_that_is_retired_after_its_move_has_no_earlier_readings_kept() {
    let mut world = hushed(plan());
    let dump = dump(&world);
    move_truck(&mut world, (0, 1), 5000);
    let sensor = number_at(&world, 1);
    after(&mut world, Action::RetireSensor { depot: 1, sensor }, 5000);
    assert_eq!(send(&mut world, 1, &dump).rejected.len(), 10);
}

/// The reading kept its number in a rebase, and so called for another, without end.
#[test]
fn a_sensor_that_was_once_retired_can_be_lent_while_its_depot_is_cut_off() {
    let mut world = hushed(plan());
    after(&mut world, Action::RetireSensor { depot: 0, sensor: 0 }, 5000);
    play(&mut world, &[(Action::BringBackSensor { depot: 0, sensor: 0 }, 5000), (Action::cut(OLD, None), 1000)]);
    let sensor = number_at(&world, 0) as SensorNo;
    move_truck(&mut world, (0, 1), 5000);
    move_truck(&mut world, (1, 0), 5000);
    world.send_to(OLD, &[Reading { sensor, time: now(&world), value: COLD }]).unwrap();
    after(&mut world, Action::Mend { node: OLD }, 30_000);
    assert_eq!(at_rest(&mut world), [(1, 0), (0, 0), (0, 0)]);
}

/// The reading is from while the truck was away, so it cannot count in its first stay.
#[test]
fn a_pending_reading_counts_in_the_last_stay_of_a_sensor_that_came_back_and_was_retired() {
    let mut world = hushed(plan());
    after(&mut world, Action::cut(OLD, None), 0);
    let truck = number_at(&world, 0) as SensorNo;
    move_truck(&mut world, (0, 1), 5000);
    world.send(0, &[Reading { sensor: truck, time: now(&world), value: COLD }]).unwrap();
    play(&mut world, &[(Action::cut(NEW, None), 0), (Action::Mend { node: OLD }, 20_000)]);
    move_truck(&mut world, (1, 0), 10_000);
    let retire = Action::RetireSensor { depot: 0, sensor: number_at(&world, 0) };
    play(&mut world, &[(retire, 10_000), (Action::Mend { node: NEW }, 40_000)]);
    assert_eq!(at_rest(&mut world), [(1, 0), (0, 0), (0, 0)]);
}

#[test]
fn a_brokers_repeat_counts_once_though_its_sensor_was_moved_and_then_retired() {
    let mut world = hushed(plan());
    world.has_own_checker = true;
    let time = now(&world);
    send(&mut world, 0, &[(time, COLD)]);
    move_truck(&mut world, (0, 1), 10_000);
    let sensor = number_at(&world, 1);
    after(&mut world, Action::RetireSensor { depot: 1, sensor }, 10_000);
    let site = &mut world.sites[1];
    let queue = [time, time + 1].map(|time| Ok(Incoming { sensor: TRUCK, time, value: COLD }));
    site.process.as_mut().unwrap().ingest_from(site.clock.now(world.now), Origin::Broker, queue, true).unwrap();
    world.run_for(30_000).unwrap();
    let sources = world.control.answers(world.now, None).unwrap().sources;
    assert_eq!(Vec::from_iter(sources.iter().map(|it| (it.readings, it.pending))), [(1, 0), (1, 0), (0, 0)]);
}

#[test]
fn an_offered_reading_stays_its_owners_though_the_next_owner_has_moved_the_sensor_away() {
    let mut world = hushed(plan());
    world.has_own_checker = true;
    let before = now(&world);
    after(&mut world, Action::RetireSensor { depot: 0, sensor: 0 }, 10_000);
    after(&mut world, Action::BringBackSensor { depot: 0, sensor: 0 }, 10_000);
    let (since, next_owners) = (now(&world), number_at(&world, 0) as SensorNo);
    // It waits for a broker's queue, so the stay is not released yet.
    world.sites[0].process.as_mut().unwrap().note_queue_taken(0);
    move_truck(&mut world, (0, 1), 3000);
    let place = world.sites[0].process.as_ref().unwrap().place(TRUCK, before, Origin::Offered);
    assert_eq!(place, Place::Under(next_owners));
    let site = &mut world.sites[0];
    let branch = [before, since].map(|time| Reading { sensor: 0, time, value: COLD });
    site.process.as_mut().unwrap().offer(site.clock.now(world.now), Origin::Offered, None, &branch).unwrap();
    let last_time = |no: SensorNo| site.disk().tip().last[usize::from(no)].map(|it| it.time);
    assert_eq!([0, next_owners].map(last_time), [Some(before), Some(since)]);
}
