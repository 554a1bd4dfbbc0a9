//! Plans in which a log goes on after damage as if it had never had a reading, and a backup that has it is then put back.

use tiertrack_protocol::depot::Incoming;
use tiertrack_query::Time;

use super::resets::{BACKUP, CUT, DEPOT, MEND, RESTORE, START, network, play};
use crate::sim::clock::EPOCH;
use crate::sim::net::Host;
use crate::sim::world::World;

/// The oracle has no model of such damage, so these go by the count of readings.
fn unjudged() -> (World, Time) {
    let mut world = network(false);
    world.has_own_checker = true;
    let start = EPOCH + world.now;
    (world, start)
}

/// Sends a reading, as a gateway that had no answer may do again. Returns its log time, if it is taken.
fn send(world: &mut World, time: Time) -> Option<Time> {
    let site = &mut world.sites[1];
    let depot = site.process.as_mut().unwrap();
    let sensor = depot.layout().unwrap().sensors[0].name.clone();
    let receipt = depot.ingest(site.clock.now(world.now), [Ok(Incoming { sensor: &sensor, time, value: 9000 })]);
    world.run_for(5000).unwrap();
    receipt.unwrap().logged_at
}

fn damage(world: &mut World, logged_at: Option<Time>) {
    world.stop(DEPOT, Host::Off);
    world.sites[1].disk().damage_at_end(logged_at.unwrap() - 1, logged_at.unwrap()).unwrap();
    play(world, &[(MEND, 0), (START, 40_000)]);
}

/// Nothing is listed as lost, since the damaged reading had counted.
#[test]
fn a_backup_counts_nothing_twice_after_damage_to_a_covered_reading() {
    let (mut world, start) = unjudged();
    let logged = [1, 2, 3].map(|number| send(&mut world, start + number));
    play(&mut world, &[(CUT, 0)]);
    [4, 5].into_iter().for_each(|number| _ = send(&mut world, start + number));
    play(&mut world, &[(BACKUP, 0)]);
    damage(&mut world, logged[1]);
    assert_eq!(world.control.state.cursor(1).readings, 5);
    play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
    assert_eq!(world.control.state.cursor(1).readings, 5);
}

#[test]
fn a_backup_that_lacks_as_many_readings_as_damage_took_is_not_taken_for_the_damaged_log() {
    let (mut world, start) = unjudged();
    play(&mut world, &[(CUT, 0)]);
    let logged = [1, 2, 3].map(|number| send(&mut world, start + number));
    play(&mut world, &[(BACKUP, 0)]);
    send(&mut world, start + 4);
    damage(&mut world, logged[1]);
    assert_eq!(world.control.state.cursor(1).readings, 3);
    play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
    assert_eq!(send(&mut world, start + 4), None, "it counts twice");
}

/// The short mark alone would have the two logs part before the last reading, which shows that none was taken again.
#[test]
fn a_backup_brings_back_forgotten_readings_though_it_has_fewer_after_them() {
    let (mut world, start) = unjudged();
    play(&mut world, &[(CUT, 0)]);
    let logged = [1, 2, 3, 4].map(|number| send(&mut world, start + number).unwrap());
    play(&mut world, &[(BACKUP, 0)]);
    world.stop(DEPOT, Host::Off);
    world.sites[1].disk().damage_at_end(logged[0], logged[2]).unwrap();
    play(&mut world, &[(MEND, 0), (START, 40_000)]);
    send(&mut world, start + 5);
    assert_eq!(world.control.state.cursor(1).readings, 3);
    play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
    assert_eq!([1, 2, 3, 4, 5].map(|number| send(&mut world, start + number)), [None; 5]);
    assert_eq!(world.control.state.cursor(1).readings, 5);
}

/// The backup ends with the second of three readings, which damage takes before it is covered.
fn put_back_after_a_forgotten_reading(is_sent_again: bool) -> u64 {
    let (mut world, start) = unjudged();
    play(&mut world, &[(CUT, 0)]);
    let logged = [1, 2].map(|number| send(&mut world, start + number));
    play(&mut world, &[(BACKUP, 0)]);
    damage(&mut world, logged[1]);
    [2, 3].into_iter().skip(usize::from(!is_sent_again)).for_each(|number| _ = send(&mut world, start + number));
    play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
    world.control.state.cursor(1).readings
}

#[test]
fn a_backup_does_not_bring_back_a_reading_that_the_damaged_log_took_again() {
    assert_eq!(put_back_after_a_forgotten_reading(true), 3);
}

/// For all that the backup knows, it was taken again.
#[test]
#[should_panic(expected = "a reading on the disk does not count")]
fn known_issue_a_backup_does_not_bring_back_a_last_reading_that_the_damaged_log_forgot() {
    assert!(put_back_after_a_forgotten_reading(false) == 3, "a reading on the disk does not count");
}
