//! Plans in which another disk counts readings in a depot's place, and the depot returns with some of the same.

use tiertrack_protocol::answers::Source;
use tiertrack_protocol::rejections::Reason;
use tiertrack_query::{Millis, Reading, Time};

use super::budget::{costly, network_of};
use super::resets::{
    BACKUP, CUT, DEPOT, MEND, RESTORE, START, network, play, send, set_hubs_disks, with_a_rule_for_warmth,
};
use super::{HOME, after};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::hub_disks::DiskFault;
use crate::net::Host;
use crate::roster::Node;
use crate::sensors::Temper;
use crate::trial::come_to_rest;
use crate::world::World;

const COPY_ON: Action = Action::Displace { depot: 1 };

fn send_at(world: &mut World, times: impl IntoIterator<Item = Time>, value: i64) {
    let batch = Vec::from_iter(times.into_iter().map(|time| Reading { sensor: 0, time, value }));
    world.send(1, &batch).unwrap();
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
fn a_reading_is_in_conflict_if_a_copy_counted_another_value_for_its_time() {
    let mut world = displaced(false, &[vec![2, 3]], 1000);
    assert_eq!(world.shown.0.sources[1].rejecting, [Reason::Conflict]);
    let source = at_rest(&mut world);
    assert_eq!((source.readings, source.lost.len(), world.unstored(1)), (11, 0, 0), "{source:?}");
}

#[test]
fn a_depots_readings_count_among_however_many_a_copy_has_counted() {
    for batches in [vec![vec![2, 6], Vec::from_iter(9..30_000)], vec![[2].into_iter().chain(4..30_000).collect()]] {
        let source = at_rest(&mut displaced(false, &batches, 9000));
        assert_eq!((source.readings, source.pending, source.lost.len()), (30_000, 0, 0), "{source:?}");
    }
}

/// The depot counts three batches while the archive is away and no hub has room, so they are a hole for the old copy that is put in its
/// place. That is then sent those with these numbers.
fn sent_again(numbers: &[i64], value: i64, meanwhile: &[(Action, Millis)]) -> World {
    sent_again_in_part(numbers, (value, 3), meanwhile)
}

/// The copy is sent only so many of each batch's three readings.
fn sent_again_in_part(numbers: &[i64], (value, count): (i64, usize), meanwhile: &[(Action, Millis)]) -> World {
    let mut world = network(false);
    set_hubs_disks(&mut world, DiskFault::Full);
    let start = EPOCH + world.now;
    let batch = |world: &mut World, number: i64, value, count: usize| {
        let reading = |(sensor, late)| Reading { sensor, time: start + 10 * number + late, value };
        let batch = [(0, 0), (1, 1), (1, 2)].map(reading);
        world.send(1, &batch[..count]).unwrap();
    };
    after(&mut world, Action::ArchiveDown { millis: 60_000 }, 0);
    for number in 0..3 {
        batch(&mut world, number, 9000, 3);
        world.run_for(4000).unwrap();
    }
    after(&mut world, CUT, 0);
    play(&mut world, meanwhile);
    play(&mut world, &[(RESTORE, 0), (START, 15_000)]);
    numbers.iter().for_each(|&number| batch(&mut world, number, value, count));
    set_hubs_disks(&mut world, DiskFault::Well);
    after(&mut world, MEND, 60_000);
    world
}

/// Nine have counted in the hole, and so many are pending.
#[track_caller]
fn assert_pending(world: &mut World, pending: u32) {
    let source = at_rest(world);
    assert_eq!((source.readings, source.pending, source.lost.len()), (9, pending, 0), "{source:?}");
    assert!(source.hole.is_some() && source.broke_at.is_some(), "{source:?}");
}

#[test]
fn what_an_old_copy_is_sent_again_from_a_hole_is_pending_whatever_its_value() {
    for (numbers, value, off_for) in
        [(&[0, 1, 2][..], 9000, 0), (&[0, 2], 9000, 0), (&[1, 2], 9000, 100_000), (&[0, 1, 2], 1000, 0)]
    {
        assert_pending(&mut sent_again(numbers, value, &[(CUT, off_for)]), 3 * numbers.len() as u32);
    }
}

#[test]
fn an_image_from_the_middle_of_a_report_archives_the_rest_of_it_when_it_is_sent_that_again() {
    let mut world = network(false);
    let time = EPOCH + world.now;
    after(&mut world, Action::ArchiveDown { millis: 60_000 }, 0);
    send_at(&mut world, [time], 9000);
    after(&mut world, BACKUP, 2);
    send_at(&mut world, [time + 1], 9000);
    play(&mut world, &[(MEND, 10_000), (CUT, 0), (RESTORE, 0), (START, 15_000)]);
    send_at(&mut world, [time + 1], 9000);
    after(&mut world, MEND, 60_000);
    assert_eq!((at_rest(&mut world).readings, world.unstored(1)), (2, 0));
}

/// Where the hub stays down, the copy goes to one that was watching it.
#[test]
fn what_an_old_copy_is_sent_again_from_a_hole_is_pending_though_its_hub_restarts_or_fails() {
    let restart = [(Action::Kill { node: HOME }, 0), (Action::Start { node: HOME }, 0)];
    for meanwhile in [&restart[..], &restart[..1]] {
        let mut world = sent_again(&[0, 1, 2], 9000, meanwhile);
        after(&mut world, Action::Start { node: HOME }, 0);
        assert_pending(&mut world, 9);
    }
}

#[test]
fn part_of_a_report_that_is_sent_again_from_a_hole_is_pending() {
    assert_pending(&mut sent_again_in_part(&[0, 1, 2], (9000, 2), &[]), 6);
}

/// The depot's own readings are too close together for any rule. The one that damage destroys is the first after the copy's.
#[test]
fn a_run_does_not_carry_on_across_what_another_disk_counted_when_the_next_reading_is_lost() {
    let mut world = with_a_rule_for_warmth(None);
    after(&mut world, CUT, 0);
    send(&mut world, 0, [0]);
    play(&mut world, &[(BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 30_000)]);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (RESTORE, 0), (START, 200_000), (CUT, 5000)]);
    send(&mut world, 0, [0]);
    world.run_for(5000).unwrap();
    let logged_at = world.oracle.truths[1].covered_to;
    world.stop(DEPOT, Host::Off);
    world.damage_between(1, logged_at + 4000, EPOCH + world.now - 3000).unwrap();
    after(&mut world, START, 10_000);
    send(&mut world, 0, [0]);
    after(&mut world, MEND, 30_000);
    let source = at_rest(&mut world);
    assert_eq!((source.readings, source.lost.len()), (3, 1), "{source:?}");
}

/// The depot logs warm readings that are so old in an outage. An empty disk then has its place, and counts a cool one.
/// Returns whether each excursion that is listed in the end was cut.
fn excursions_after_a_cool_reading_elsewhere(mut world: World, ages: &[Millis], meanwhile: Action) -> Vec<bool> {
    after(&mut world, CUT, 0);
    send(&mut world, 0, ages.iter().copied());
    play(&mut world, &[(BACKUP, 0), (Action::Wipe { depot: 1 }, 0), (MEND, 0), (START, 30_000)]);
    let now = EPOCH + world.now;
    send_at(&mut world, [now], 0);
    play(&mut world, &[(meanwhile, 20_000), (RESTORE, 0), (START, 90_000)]);
    at_rest(&mut world);
    let record = world.control.state.excursions();
    let listed = record.newest_first(None, false);
    listed.filter(|(id, _)| id.depot == 1 && id.rule >= 6).map(|(_, it)| it.is_cut).collect()
}

/// The cool reading is over the rule's time after the warm one.
#[test]
fn a_slow_sensors_run_is_ended_and_confirmed_by_a_reading_that_another_disk_has_counted() {
    assert_eq!(excursions_after_a_cool_reading_elsewhere(with_a_rule_for_warmth(Some(60_000)), &[0], MEND), [false]);
}

#[test]
fn an_excursion_in_an_outage_is_ended_by_another_disks_reading_even_if_that_has_heard_of_a_relabel() {
    for meanwhile in [MEND, Action::Relabel { depot: 1, sensor: 0 }] {
        let world = with_a_rule_for_warmth(None);
        assert_eq!(excursions_after_a_cool_reading_elsewhere(world, &[12_000, 0], meanwhile), [false], "{meanwhile:?}");
    }
}

/// Restored roots say nothing of when a disk heard of a change of fleet, so it takes them to have had theirs all along.
#[test]
fn an_old_copy_lists_an_excursion_under_old_labels_though_the_roots_have_been_restored() {
    let mut world = with_a_rule_for_warmth(None);
    play(&mut world, &[(BACKUP, 0), (Action::Relabel { depot: 1, sensor: 0 }, 20_000), (Action::BackupRoots, 5000)]);
    play(&mut world, &[(CUT, 0), (RESTORE, 0), (Action::RestoreRoots, 0), (START, 15_000)]);
    send(&mut world, 0, [12_000, 0]);
    after(&mut world, MEND, 60_000);
    at_rest(&mut world);
    let record = world.control.state.excursions();
    assert_eq!(record.newest_first(None, false).filter(|(id, _)| id.depot == 1 && id.rule >= 6).count(), 1);
}

/// An old image of a depot that is cut off runs for long enough to be given its place. The depot then gets that back.
fn assert_a_passing_copy_costs_nothing(world: &mut World) {
    play(world, &[(COPY_ON, 11_000), (Action::StopCopy { depot: 1 }, 5000), (Action::Heal, 30_000)]);
    let source = at_rest(world);
    assert_eq!((source.broke_at, source.pending, source.lost.len()), (None, 0, 0), "{source:?}");
}

#[test]
fn a_copy_that_is_on_for_a_moment_costs_nothing_while_the_budget_is_short() {
    let mut world = network_of(2, 60, 4000, Temper::Still, costly());
    play(&mut world, &[(BACKUP, 30_000), (CUT, 60_000)]);
    for (temper, millis) in [(Temper::Wild, 40_000), (Temper::Still, 12_000)] {
        (0..60).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper }, 0));
        world.run_for(millis).unwrap();
    }
    assert_a_passing_copy_costs_nothing(&mut world);
}

#[test]
fn a_copy_that_is_on_for_a_moment_costs_nothing_just_after_its_depot_has_restarted() {
    let mut world = network(true);
    play(&mut world, &[(MEND, 10_000), (Action::Kill { node: DEPOT }, 15_000), (START, 5000), (CUT, 8000)]);
    assert_a_passing_copy_costs_nothing(&mut world);
}

/// The hub sees the depot's link close, and the root is off for most of the silence that follows. With its
/// neighbour away too, the depot is not parked.
#[test]
fn a_copy_that_is_on_for_a_moment_costs_nothing_just_after_the_roots_have_restarted() {
    let (mut world, root) = (network(true), Node::Root(0));
    play(&mut world, &[(MEND, 10_000), (Action::Kill { node: DEPOT }, 100), (CUT, 0), (START, 0)]);
    after(&mut world, Action::cut(Node::Depot(0), None), 0);
    play(&mut world, &[(Action::Kill { node: root }, 10_000), (Action::Start { node: root }, 4000)]);
    assert_a_passing_copy_costs_nothing(&mut world);
}

#[test]
fn a_copy_that_is_on_for_a_moment_costs_nothing_though_it_fits_restored_roots() {
    let mut world = network(true);
    play(&mut world, &[(Action::BackupRoots, 5000), (BACKUP, 0), (CUT, 0), (Action::RestoreRoots, 30_000)]);
    assert_a_passing_copy_costs_nothing(&mut world);
}

/// The second process asks through a hub whose words take long, and the root refuses it when it has long been dead.
#[test]
fn a_depot_that_restarts_twice_behind_a_slow_link_is_not_named_as_copied() {
    let (mut world, reboot) = (super::network(2, 2), Action::Reboot { depot: 0, error: 0 });
    let (node, other) = (Node::Hub(0), Some(Node::Root(0)));
    let slow = Action::Cut { node, other, delay: Some(6000), deaf: false, mute: false };
    play(&mut world, &[(slow, 3000), (reboot, 500), (reboot, 30_000)]);
}

#[test]
fn a_new_disks_readings_cost_the_root_no_more_than_any_others() {
    let mut world = network(false);
    send(&mut world, 0, [0]);
    play(&mut world, &[(MEND, 10_000), (Action::Wipe { depot: 1 }, 0), (START, 60_000)]);
    let send_erratic = |world: &mut World, count: i64| {
        let start = EPOCH + world.now - 50_000;
        send_at(world, (0..count).map(|no| start + no * 50_000 / count + no * no % 7), 9000);
    };
    send_erratic(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (Action::Reset { node: DEPOT }, 90_000)]);
    let before = world.ingress.percent(world.now);
    send_erratic(&mut world, 1900);
    world.run_for(10_000).unwrap();
    assert_eq!(world.shown.0.sources[1].readings, 6901);
    let rise = world.ingress.percent(world.now) - before;
    assert!(rise < 3.0, "they have taken: {rise}% of the limit");
}
