//! Plans in which damage cuts a log back, so that it goes on as if it had never had a reading, and a backup that has it is then put back.

use std::ops::ControlFlow;

use fastrand::Rng;
use tiertrack_depot::Incoming;
use tiertrack_query::{Log, Millis, Time};

use super::calm;
use super::fixtures::{count, source};
use super::resets::{BACKUP, CUT, DEPOT, MEND, RESTORE, START, network, play};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, YEAR};
use crate::net::Host;
use crate::plan::Plan;
use crate::question::{Aggregate, Question};
use crate::roster::Node;
use crate::world::World;

/// The oracle has no model of such damage, so these go by the count of readings.
fn unjudged() -> (World, Time) {
    let mut world = network(false);
    world.has_own_checker = true;
    let start = EPOCH + world.now;
    (world, start)
}

/// Sends a reading, as a gateway that had no answer may do again. Returns its log time, if it is taken.
fn send(world: &mut World, time: Time) -> Option<Time> {
    send_of(world, 0, time)
}

fn send_of(world: &mut World, sensor: usize, time: Time) -> Option<Time> {
    let site = &mut world.sites[1];
    let depot = site.process.as_mut().unwrap();
    let sensor = depot.layout().unwrap().sensors[sensor].name.clone();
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

const REBOOT: Action = Action::Reboot { depot: 1, error: 0 };

/// The backup ends with the second and third readings, which damage takes before they are covered. The depot is still cut off.
fn forget_a_backups_last_readings(between: &[(Action, Millis)]) -> (World, Time) {
    let (mut world, start) = unjudged();
    play(&mut world, &[(CUT, 0)]);
    send(&mut world, start + 1);
    play(&mut world, between);
    let logged = [2, 3].map(|number| send(&mut world, start + number).unwrap());
    play(&mut world, &[(BACKUP, 0)]);
    world.stop(DEPOT, Host::Off);
    world.sites[1].disk().damage_at_end(logged[0] - 1, logged[1]).unwrap();
    play(&mut world, &[(START, 5000)]);
    (world, start)
}

/// How many readings count once the backup has been put back, and has been sent all four.
fn put_back(world: &mut World, start: Time) -> u64 {
    play(world, &[(MEND, 40_000), (RESTORE, 0), (START, 40_000)]);
    (1..=4).for_each(|number| _ = send(world, start + number));
    world.control.state.cursor(1).readings
}

#[test]
fn a_backup_brings_back_just_those_of_its_last_readings_that_the_damaged_log_did_not_take_again() {
    let reboot = [(REBOOT, 5000)];
    for sent in [&[][..], &[4], &[2], &[3], &[3, 4], &[2, 3, 4]] {
        for (before, after) in [(&[][..], &[][..]), (&reboot, &[]), (&[], &reboot), (&[], &[(MEND, 30_000), reboot[0]])]
        {
            let (mut world, start) = forget_a_backups_last_readings(before);
            sent.iter().for_each(|number| _ = send(&mut world, start + number).unwrap());
            play(&mut world, after);
            assert_eq!(put_back(&mut world, start), 4, "{sent:?} {before:?} {after:?}");
            assert_eq!(put_back(&mut world, start), 4, "once more: {sent:?} {before:?} {after:?}");
        }
    }
}

#[test]
fn a_backups_last_reading_is_not_the_latest_if_a_newer_one_counted_after_damage_took_it() {
    let (mut world, start) = forget_a_backups_last_readings(&[]);
    let newest = send(&mut world, start + 4).unwrap();
    assert_eq!(put_back(&mut world, start), 4);
    let name = &world.oracle.roster.depots[1].sensors[0].name;
    let answers = world.control.answers(world.now, None).unwrap();
    assert!(answers.sources[1].silent.get(name) == Some(&Some(newest)), "an older reading is the latest");
}

#[test]
fn a_backup_brings_back_its_last_readings_though_the_depot_has_been_off_since() {
    let (mut world, start) = forget_a_backups_last_readings(&[]);
    send(&mut world, start + 4);
    play(&mut world, &[(MEND, 30_000), (Action::Kill { node: DEPOT }, 60_000), (START, 15_000)]);
    send(&mut world, start + 5);
    assert_eq!(put_back(&mut world, start), 5);
}

/// The backup has a later reading in common with the damaged log, but that is another sensor's.
#[test]
fn a_backup_brings_back_a_sensors_last_reading_from_before_the_end_of_what_it_shares() {
    for is_sent_again in [false, true] {
        let (mut world, start) = unjudged();
        play(&mut world, &[(CUT, 0)]);
        let logged = [1, 2].map(|number| send(&mut world, start + number));
        send_of(&mut world, 1, start + 3);
        play(&mut world, &[(BACKUP, 0)]);
        damage(&mut world, logged[1]);
        [2, 4].into_iter().skip(usize::from(!is_sent_again)).for_each(|number| _ = send(&mut world, start + number));
        play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
        assert_eq!(world.control.state.cursor(1).readings, 4, "{is_sent_again}");
    }
}

/// The nth reading's value is 4 to the power of n, so each digit of the sum says how often one has counted.
#[test]
fn no_mixture_of_forgetting_sending_again_and_backups_counts_a_reading_twice() {
    for seed in 0..150 {
        let sum = Question { aggregate: Aggregate::Sum, ..count(DAY) };
        let plan =
            Plan { true_clocks: false, retention: 30 * DAY, questions: [("q0".into(), sum)].into(), ..calm(1, 2) };
        let (mut world, mut rng, mut sent) = (World::new(plan, false).unwrap(), Rng::with_seed(seed), 0);
        (world.feeding, world.has_own_checker) = (false, true);
        play(&mut world, &[(MEND, 20_000), (BACKUP, 0), (CUT, 0)]);
        let (start, mut story) = (EPOCH + world.now, Vec::new());
        for _ in 0..30 {
            let turn = rng.u8(..15);
            story.push(turn);
            match turn {
                0..=6 => {
                    sent = (sent + u32::from(turn < 4)).clamp(1, 19);
                    let number = sent - if turn < 4 { 0 } else { rng.u32(..sent.min(4)) };
                    let site = &mut world.sites[1];
                    let depot = site.process.as_mut().unwrap();
                    let sensor = depot.layout().unwrap().sensors[usize::from(number % 3 == 0)].name.clone();
                    let reading =
                        Incoming { sensor: &sensor, time: start + Time::from(number), value: 4_i64.pow(number) };
                    drop(depot.ingest(site.clock.now(world.now), [Ok(reading)]));
                    world.run_for(1000).unwrap();
                }
                7 => play(&mut world, &[(BACKUP, 0)]),
                8 => play(&mut world, &[(REBOOT, 3000)]),
                9 => play(&mut world, &[(MEND, 40_000), (CUT, 0)]),
                10 => play(&mut world, &[(MEND, 40_000), (CUT, 0), (RESTORE, 0), (START, 3000)]),
                11 => play(&mut world, &[(MEND, 40_000)]),
                14 => play(&mut world, &[(MEND, 40_000), (Action::Wipe { depot: 1 }, 0), (START, 40_000)]),
                _ => {
                    play(&mut world, &[(BACKUP, 0)][..rng.usize(..2)]);
                    world.stop(DEPOT, Host::Off);
                    let (disk, mut times) = (world.sites[1].disk(), Vec::new());
                    let mut note = |logged_at, _: &[_]| {
                        times.push(logged_at);
                        ControlFlow::Continue(())
                    };
                    disk.replay(-1, Time::MAX, &mut note).unwrap();
                    if let Some(&from) = times.iter().rev().nth(rng.usize(..3)) {
                        disk.damage_at_end(from - 1, from + rng.i64(..3000));
                    }
                    play(&mut world, &[(START, 3000)]);
                }
            }
        }
        play(&mut world, &[(MEND, 60_000)]);
        let rows = world.control.answers(world.now, None).unwrap().answers.remove(0).rows;
        let sum = rows.iter().filter_map(|row| row.value).map(|value| (value * 1000.0).round() as u64).sum::<u64>();
        assert_eq!(
            u64::from(sum.count_ones()),
            world.control.state.cursor(1).readings,
            "seed {seed}: {sum:b} {story:?}"
        );
    }
}

#[test]
fn a_backup_brings_back_its_last_readings_though_another_disk_has_had_its_place_since() {
    let (mut world, start) = forget_a_backups_last_readings(&[]);
    send(&mut world, start + 4);
    play(&mut world, &[(MEND, 30_000), (Action::Wipe { depot: 1 }, 0), (START, 40_000)]);
    let time = EPOCH + world.now;
    send(&mut world, time).unwrap();
    assert_eq!([(); 2].map(|()| put_back(&mut world, start)), [5, 5]);
}

#[test]
fn a_backup_brings_back_its_last_readings_after_a_long_outage_with_another_start() {
    let (mut world, start) = forget_a_backups_last_readings(&[]);
    let site = &mut world.sites[1];
    let depot = site.process.as_mut().unwrap();
    let sensor = depot.layout().unwrap().sensors[0].name.clone();
    let batch = (4..=12_000).map(|number| Ok(Incoming { sensor: &sensor, time: start + number, value: 9000 }));
    assert_eq!(depot.ingest(site.clock.now(world.now), batch).unwrap().accepted, 11_997);
    play(&mut world, &[(REBOOT, 5000)]);
    assert!(put_back(&mut world, start) == 12_000, "a reading on the disk does not count");
}

/// The other sensor's readings are covered before the restart, or are not, or both.
#[test]
fn a_backup_brings_back_its_last_readings_though_the_depot_restarted_before_their_sensor_read_again() {
    for (sent, (covered, uncovered)) in
        [&[4][..], &[3, 4]].into_iter().flat_map(|it| [(it, (0, 0)), (it, (1, 0)), (it, (1, 1))])
    {
        let (mut world, start) = forget_a_backups_last_readings(&[]);
        play(&mut world, &[(MEND, 30_000)]);
        (0..covered).for_each(|_| _ = send_of(&mut world, 1, start + 5).unwrap());
        play(&mut world, &[(REBOOT, 10_000), (CUT, 0)]);
        (0..uncovered).for_each(|_| _ = send_of(&mut world, 1, start + 6).unwrap());
        play(&mut world, &[(MEND, 0), (REBOOT, 10_000)]);
        sent.iter().for_each(|number| _ = send(&mut world, start + number).unwrap());
        assert_eq!(put_back(&mut world, start), 4 + covered + uncovered, "{sent:?} {covered} {uncovered}");
    }
}

/// The depot's only reading is destroyed before it is covered, and the depot is then off for a minute.
fn cut_off_the_end(world: &mut World) {
    play(world, &[(MEND, 20_000), (CUT, 0)]);
    let logged_at = send(world, EPOCH + world.now).unwrap();
    play(world, &[(Action::Kill { node: DEPOT }, 0), (MEND, 60_000)]);
    world.sites[1].disk().damage_at_end(logged_at - 1, logged_at).unwrap();
}

fn end_of_loss(world: &mut World) -> Option<Time> {
    source(world).lost.last().map(|range| range.1)
}

#[test]
fn readings_that_a_slow_clock_dates_within_a_cut_are_logged_again_after_it() {
    let mut world = World::new(Plan { true_clocks: false, ..calm(2, 2) }, false).unwrap();
    let booted_at = boot_slow_with_an_open_cut(&mut world);
    play(&mut world, &[(CUT, 3000)]);
    assert!(send(&mut world, booted_at - 50_000).unwrap() < booted_at - 40_000);
    play(&mut world, &[(MEND, 60_000)]);
    let end = end_of_loss(&mut world);
    assert!(end >= Some(booted_at), "the range ends before the loss does");
    let source = source(&mut world);
    assert!(source.readings == 1 && source.silent["s1-0"] > end, "{source:?}");
}

/// A root that has rebooted years out has no time to give its hubs for their depots, until its clock is put right.
#[test]
fn a_cut_runs_to_the_present_though_the_depot_and_the_root_both_boot_without_the_time() {
    for [hub, late_hub] in [[0, 1], [1, 0]].map(|hubs| hubs.map(Node::Hub)) {
        let mut world = World::new(Plan { true_clocks: false, ..calm(2, 2) }, false).unwrap();
        (world.feeding, world.has_own_checker) = (false, true);
        cut_off_the_end(&mut world);
        play(&mut world, &[hub, late_hub].map(|node| (Action::Kill { node }, 0)));
        let booted_at = EPOCH + world.now;
        play(&mut world, &[Node::Root(0), DEPOT].map(|node| (Action::BootYearsOut { node, error: -3 * YEAR }, 0)));
        play(&mut world, &[(Action::Start { node: hub }, 10_000), (Action::Start { node: late_hub }, 0)]);
        play(&mut world, &[(Action::SetClock { node: Node::Root(0), error: 0 }, 50_000)]);
        assert!(end_of_loss(&mut world) >= Some(booted_at), "the range ends before the loss does");
        assert!(world.control.state.cursor(1).time > booted_at + 50_000);
    }
}

/// The depot has been off for a minute, and boots with a clock that stood still for most of that. Returns the true time then.
fn boot_slow_with_an_open_cut(world: &mut World) -> Time {
    (world.feeding, world.has_own_checker) = (false, true);
    cut_off_the_end(world);
    play(world, &[(Action::Reboot { depot: 1, error: -50_000 }, 0)]);
    EPOCH + world.now
}

#[test]
fn a_cut_runs_to_the_present_though_the_depot_boots_with_a_slow_clock() {
    let mut world = World::new(Plan { true_clocks: false, ..calm(2, 2) }, false).unwrap();
    let booted_at = boot_slow_with_an_open_cut(&mut world);
    world.run_for(60_000).unwrap();
    assert!(end_of_loss(&mut world) >= Some(booted_at - 1000), "the range ends before the loss does");
    assert!(world.control.state.cursor(1).time > booted_at + 50_000);
}

/// Damage takes the last three of four readings before they are covered, and the newest is sent again. The roots are backed up.
/// Returns how many count once the depot's backup has brought the others back, and the roots' has then been restored.
fn counted_after_both_backups() -> u64 {
    let (mut world, start) = unjudged();
    play(&mut world, &[(CUT, 0)]);
    let logged = [1, 2, 3, 4].map(|number| send(&mut world, start + number).unwrap());
    play(&mut world, &[(BACKUP, 0)]);
    world.stop(DEPOT, Host::Off);
    world.sites[1].disk().damage_at_end(logged[1] - 1, logged[3]).unwrap();
    play(&mut world, &[(MEND, 0), (START, 40_000)]);
    send(&mut world, start + 4).unwrap();
    assert_eq!(world.control.state.cursor(1).readings, 2);
    let snapshot = world.control.state.snapshot();
    play(&mut world, &[(RESTORE, 0), (START, 40_000)]);
    assert_eq!(world.control.state.cursor(1).readings, 4);
    play(&mut world, &[(Action::Kill { node: Node::Root(0) }, 0)]);
    world.control.restore(world.now, &snapshot, Some(77)).unwrap();
    play(&mut world, &[(Action::Start { node: Node::Root(0) }, 120_000)]);
    assert!(!world.control.answers(world.now, None).unwrap().sources[1].stale);
    world.control.state.cursor(1).readings
}

#[test]
fn readings_that_a_backup_brought_back_still_count_after_the_roots_are_restored() {
    assert_eq!(counted_after_both_backups(), 4);
}

/// The first cut leaves the later readings in a branch, and they are logged again. The second takes one of those.
#[test]
fn a_reading_that_a_branch_gives_back_keeps_its_log_time_and_is_not_listed_as_lost() {
    let (mut world, start) = unjudged();
    play(&mut world, &[(CUT, 0)]);
    let logged = [1, 2, 3, 4, 5].map(|number| send(&mut world, start + number).unwrap());
    for time in [logged[1], logged[2]] {
        world.stop(DEPOT, Host::Off);
        world.sites[1].disk().damage_at_end(time - 1, time).unwrap();
        play(&mut world, &[(START, 2000)]);
    }
    play(&mut world, &[(MEND, 40_000)]);
    let shown = source(&mut world);
    assert_eq!((shown.readings, shown.lost), (4, vec![(logged[1], logged[1])]));
    assert_eq!(world.sites[1].disk().tip_at(logged[2]).unwrap().readings(), 2);
}

#[test]
fn a_cut_that_joins_a_gap_lists_both_as_lost() {
    let (mut world, start) = unjudged();
    play(&mut world, &[(CUT, 0)]);
    let logged = [1, 2, 3].map(|number| send(&mut world, start + number).unwrap());
    world.stop(DEPOT, Host::Off);
    world.sites[1].disk().damage(logged[1] - 1, logged[1]).unwrap();
    damage(&mut world, Some(logged[2]));
    let lost = source(&mut world).lost;
    assert_eq!(logged.map(|time| lost.iter().any(|it| (it.0..=it.1).contains(&time))), [false, true, true]);
}

/// The cut reaches back to a reading that the image has too, so it might have taken the image's cursor as well.
#[test]
fn a_damaged_disk_shows_a_reset_if_an_image_was_covered_past_its_damage() {
    let (mut world, start) = unjudged();
    let swap = Action::Swap { depot: 1 };
    let shared = send(&mut world, start + 1).unwrap();
    play(&mut world, &[(CUT, 0), (BACKUP, 0)]);
    let destroyed = send(&mut world, start + 2).unwrap();
    world.stop(DEPOT, Host::Off);
    world.sites[1].disk().damage_at_end(shared - 1, destroyed).unwrap();
    play(&mut world, &[(START, 2000)]);
    send(&mut world, start + 3);
    play(&mut world, &[(swap, 0), (MEND, 0), (START, 30_000), (swap, 0), (START, 30_000)]);
    let shown = source(&mut world);
    assert!(shown.readings == 2 && shown.reset_at.is_some(), "{shown:?}");
}
