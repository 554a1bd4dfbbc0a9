//! Plans in which another disk counts readings in a depot's place, and the depot returns with some of the same.

use tiertrack_protocol::answers::Source;
use tiertrack_query::{Millis, Reading, Time};

use super::after;
use super::budget::{costly, network_of};
use super::resets::{BACKUP, CUT, DEPOT, MEND, RESTORE, START, network, play, send, with_a_rule_for_warmth};
use crate::sim::action::Action;
use crate::sim::clock::EPOCH;
use crate::sim::net::Host;
use crate::sim::sensors::Temper;
use crate::sim::trial::come_to_rest;
use crate::sim::world::World;

const COPY_ON: Action = Action::Displace { depot: 1 };
const COPY_OFF: Action = Action::StopCopy { depot: 1 };

fn send_at(world: &mut World, times: impl IntoIterator<Item = Time>, value: i64) {
    let batch = Vec::from_iter(times.into_iter().map(|time| Reading { sensor: 0, time, value }));
    let oracle = &mut world.oracle;
    world.sites[1].send(world.now, &batch, &oracle.roster.depots[1], &mut oracle.truths[1], false).unwrap();
}

/// The depot logs ten readings in an outage. Then a copy has its place, and is sent `batches` of readings with these numbers.
/// The archive is away meanwhile.
fn displaced(is_copy_fresh: bool, batches: &[Vec<i64>], value: i64) -> World {
    let mut world = network(false);
    send(&mut world, 0, [0]);
    play(&mut world, &[(if is_copy_fresh { BACKUP } else { MEND }, 10_000), (CUT, 15_000)]);
    let (start, copy) = (EPOCH + world.now, world.sites[1].backup.clone());
    send_at(&mut world, (1..=10).map(|number| start + number), 9000);
    after(&mut world, BACKUP, 0);
    let original = std::mem::replace(&mut world.sites[1].backup, copy);
    play(&mut world, &[(Action::ArchiveDown { millis: 100_000 }, 0), (RESTORE, 0), (MEND, 0), (START, 30_000)]);
    assert_eq!(world.shown.0.sources[1].reset_at.is_none(), is_copy_fresh);
    for batch in batches {
        send_at(&mut world, batch.iter().map(|number| start + number), value);
        world.run_for(5000).unwrap();
    }
    world.sites[1].backup = original;
    play(&mut world, &[(RESTORE, 0), (START, 30_000)]);
    world
}

fn at_rest(world: &mut World) -> Source {
    come_to_rest(world).unwrap();
    world.shown.0.sources[1].clone()
}

#[test]
fn all_that_a_depot_logged_between_the_readings_of_a_copy_counts_once_and_what_both_had_is_archived() {
    for is_copy_fresh in [false, true] {
        let mut world = displaced(is_copy_fresh, &[vec![2, 3], vec![6], vec![9]], 9000);
        let source = at_rest(&mut world);
        assert_eq!((source.readings, source.lost.len(), world.unstored(1)), (11, 0, 0), "{source:?}");
    }
}

#[test]
fn a_reading_is_in_doubt_and_is_not_archived_if_a_copy_counted_another_value_for_its_time() {
    let mut world = displaced(false, &[vec![2, 3]], 1000);
    let source = at_rest(&mut world);
    assert_eq!((source.readings, source.lost.len(), world.unstored(1)), (11, 1, 2), "{source:?}");
}

#[test]
fn a_tally_that_ends_early_still_settles_what_is_older_than_its_end() {
    let mut world = displaced(false, &[vec![2, 6], Vec::from_iter(9..30_000)], 9000);
    let source = at_rest(&mut world);
    assert_eq!((source.readings, source.lost.len()), (7 + 29_991, 1), "{source:?}");
}

/// A tally has room for 20,000 readings.
#[test]
#[should_panic(expected = "a reading is in doubt")]
fn known_issue_a_depot_doubts_its_readings_among_those_that_a_copy_counted_after_its_tally() {
    let mut world = displaced(false, &[[2].into_iter().chain(4..30_000).collect()], 9000);
    let source = at_rest(&mut world);
    assert!(source.readings == 30_000, "a reading is in doubt: {source:?}");
}

/// The depot's own readings are too close together for any rule. The one that damage destroys is the first after the copy's.
#[test]
fn a_run_does_not_carry_on_across_what_another_disk_counted_when_the_next_reading_is_lost() {
    let mut world = with_a_rule_for_warmth();
    after(&mut world, CUT, 0);
    send(&mut world, 0, [0]);
    play(&mut world, &[(BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 30_000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 200_000), (CUT, 5000)]);
    send(&mut world, 0, [0]);
    world.run_for(5000).unwrap();
    let logged_at = world.oracle.truths[1].covered_to;
    world.stop(DEPOT, Host::Off);
    let gap = world.sites[1].disk().damage(logged_at + 4000, EPOCH + world.now - 3000).unwrap();
    world.oracle.truths[1].damaged(gap, false);
    after(&mut world, START, 10_000);
    send(&mut world, 0, [0]);
    after(&mut world, MEND, 30_000);
    let source = at_rest(&mut world);
    assert_eq!((source.readings, source.lost.len()), (3, 1), "{source:?}");
}

/// Whether a copy that is on for `millis` moves the depot's cursor.
fn is_counted(world: &mut World, millis: Millis) -> bool {
    let before = world.control.state.cursor(1).time;
    play(world, &[(COPY_ON, millis), (COPY_OFF, 3000)]);
    world.control.state.cursor(1).time != before
}

#[test]
fn a_copy_that_is_on_for_a_moment_resets_nothing_while_the_budget_is_short() {
    let mut world = network_of(2, 10, 20_000, Temper::Walk, costly());
    play(&mut world, &[(MEND, 30_000), (BACKUP, 30_000), (CUT, 90_000)]);
    assert!(!is_counted(&mut world, 11_000));
}

#[test]
fn a_copy_that_is_on_for_a_moment_resets_nothing_just_after_its_depot_has_restarted() {
    let mut world = network(true);
    play(&mut world, &[(MEND, 10_000), (Action::Kill { node: DEPOT }, 15_000), (START, 5000), (CUT, 8000)]);
    assert!(!is_counted(&mut world, 11_000));
}

#[test]
fn a_copy_that_is_on_for_a_moment_is_not_counted_by_restored_roots_that_it_fits() {
    let mut world = network(true);
    play(&mut world, &[(Action::BackupRoots, 5000), (BACKUP, 0), (CUT, 0), (Action::RestoreRoots, 30_000)]);
    assert!(!is_counted(&mut world, 11_000));
}
