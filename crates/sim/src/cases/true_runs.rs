//! The list is the true runs, though log is out of reach for a while, or a backlog meets a move, an edit or an old image.

use std::ops::Range;

use tiertrack_query::{Log, Reading, SensorNo, Time};
use tiertrack_root::Trouble;

use super::fixtures::{
    BACKUP, COLD, CUT, DEPOT, MEND, RESTORE, START, WARM, WIPE, delete_rule, demand_promises, hushed, now, plan, play,
    put_rule, read, would_raise,
};
use super::listings::{finish_looking_back, put, slow_to_look_back};
use super::{HOME, calm};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::gap::Gap;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::question::{Column, Condition};
use crate::roster::Node;
use crate::trial::come_to_rest;
use crate::world::World;

const HOLDER: Node = Node::Hub(1);

/// Each that is not withdrawn, oldest first, in seconds after a time. It has its extremes exactly.
fn listed(world: &World, since: Time) -> Vec<(Time, Option<Time>)> {
    let (record, seconds) = (world.control.state.excursions(), |time: Time| (time - since) / 1000);
    let all = record.newest_first(None, false).map(|(id, it)| it.extent(id));
    let all = all.filter(|it| it.withdrawn.is_none() && !it.has_only_bounds);
    let mut all = Vec::from_iter(all.map(|it| (seconds(it.start), it.end.map(seconds))));
    all.sort_unstable();
    all
}

fn listed_at_rest(world: &mut World, since: Time) -> Vec<(Time, Option<Time>)> {
    come_to_rest(world).unwrap_or_else(|error| panic!("{error:#}"));
    listed(world, since)
}

fn stay_warm(world: &mut World, seconds: u32) {
    (0..seconds).for_each(|_| read(world, 0, WARM, 1000));
}

/// Its depot has trimmed the start of a run of 400 s, and the only hub that still has that is down. Returns that start.
fn with_a_run_out_of_reach(prepare: impl Fn(&mut World)) -> (World, Time) {
    let mut world = hushed(Plan { retention: 0, true_clocks: true, roster: calm(2, 2).roster, ..plan() });
    prepare(&mut world);
    let start = now(&world);
    stay_warm(&mut world, 400);
    assert!(world.sites[1].log().gaps()[0].to > start + 100_000);
    let [kill, kill_holder] = [HOME, HOLDER].map(|node| Action::Kill { node });
    let lose = Action::HubDisk { hub: 0, fault: DiskFault::Lost };
    play(&mut world, &[(kill_holder, 0), (kill, 0), (lose, 0), (Action::Start { node: HOME }, 20_000)]);
    (world, start)
}

/// The depot starts again before that hub does.
fn bring_into_reach(world: &mut World) {
    play(world, &[(Action::Kill { node: DEPOT }, 1000), (START, 30_000), (Action::Start { node: HOLDER }, 0)]);
}

/// A rule has been put that needs the start of that run, and its look back has done without.
fn with_a_recheck_owed(last_value: i64) -> (World, Time) {
    let (mut world, start) = with_a_run_out_of_reach(|_| {});
    put_rule(&mut world, 350_000);
    stay_warm(&mut world, 5);
    read(&mut world, 0, last_value, 60_000);
    assert_eq!((listed(&world, start), world.shown.0.sources[1].looking_back), (vec![], false));
    assert!(is_shown_as_unread(&world, start));
    (world, start)
}

fn is_shown_as_unread(world: &World, start: Time) -> bool {
    let unread = world.shown.0.sources[1].unread;
    assert_eq!(world.control.state.depots_lacking_runs(), Vec::from_iter(unread.map(|times| (1, times))));
    unread.is_some_and(|(from, to)| from <= start + 425_000 && start <= to)
}

fn assert_is_paid(mut world: World, start: Time, runs: &[(Time, Option<Time>)]) {
    assert_eq!(listed_at_rest(&mut world, start), runs);
    assert_eq!(world.shown.0.sources[1].unread, None);
}

#[test]
fn a_run_that_a_look_back_missed_for_a_gap_is_listed_when_that_has_come() {
    let (mut world, start) = with_a_recheck_owed(COLD);
    bring_into_reach(&mut world);
    assert_is_paid(world, start, &[(0, Some(425))]);
}

#[test]
fn a_recheck_that_is_owed_outlives_its_depots_disk() {
    let (mut world, start) = with_a_recheck_owed(COLD);
    play(&mut world, &[(WIPE, 0), (Action::Start { node: HOLDER }, 0), (START, 60_000)]);
    assert_is_paid(world, start, &[(0, Some(425))]);
}

#[test]
fn a_recheck_that_is_owed_outlives_its_sensor() {
    let (mut world, start) = with_a_recheck_owed(COLD);
    play(&mut world, &[(Action::RetireSensor { depot: 1, sensor: 0 }, 20_000)]);
    assert!(is_shown_as_unread(&world, start));
    bring_into_reach(&mut world);
    assert_is_paid(world, start, &[(0, Some(425))]);
}

#[test]
fn a_recheck_that_is_owed_when_its_rule_ends_is_shown_for_good() {
    let (mut world, start) = with_a_recheck_owed(COLD);
    let trouble = Trouble::Unread("d1".into());
    assert!(!would_raise(&mut world, &trouble));
    delete_rule(&mut world);
    play(&mut world, &[(MEND, 20_000)]);
    assert!(would_raise(&mut world, &trouble));
    bring_into_reach(&mut world);
    assert_eq!(listed_at_rest(&mut world, start), []);
    assert!(is_shown_as_unread(&world, start));
    assert_eq!(world.control.state.runs_given_up_since(now(&world)).count(), 0, "its alarm would stand for good");
}

#[test]
fn a_run_that_a_recheck_has_opened_ends_though_its_depot_starts_again_from_earlier_totals() {
    let (mut world, start) = with_a_recheck_owed(WARM);
    play(&mut world, &[(Action::Start { node: HOLDER }, 0)]);
    while listed(&world, start).is_empty() {
        assert!(now(&world) < start + 900_000);
        play(&mut world, &[(MEND, 500)]);
    }
    play(&mut world, &[(Action::Kill { node: DEPOT }, 1000), (START, 15_000)]);
    let end = (now(&world) - start) / 1000;
    read(&mut world, 0, COLD, 5000);
    assert_is_paid(world, start, &[(0, Some(end))]);
}

#[test]
fn a_run_that_was_listed_without_a_gap_is_corrected_when_that_has_come() {
    let (mut world, start) = with_a_run_out_of_reach(|world| {
        put_rule(world, 5000);
        demand_promises(world, 5000);
    });
    world.send(1, &[Reading { sensor: 0, time: start + 389_500, value: COLD }]).unwrap();
    read(&mut world, 0, COLD, 90_000);
    assert_eq!(listed(&world, start), [(390, Some(420))]);
    assert!(world.oracle.gaps.contains(&Gap::RunBesideUnreadLog));
    bring_into_reach(&mut world);
    assert_is_paid(world, start, &[(0, Some(389)), (390, Some(420))]);
}

#[test]
fn the_last_report_under_a_rule_waits_for_the_log_that_a_recheck_needs() {
    let (mut world, start) = with_a_run_out_of_reach(|world| {
        put_rule(world, 5000);
        demand_promises(world, 5000);
    });
    world.send(1, &[Reading { sensor: 0, time: start + 389_500, value: COLD }]).unwrap();
    read(&mut world, 0, COLD, 6000);
    assert!(is_shown_as_unread(&world, start));
    world.progress.is_patient = true;
    delete_rule(&mut world);
    play(&mut world, &[(Action::Start { node: HOLDER }, 30_000)]);
    assert_is_paid(world, start, &[(0, Some(389)), (390, Some(420))]);
}

#[test]
fn a_look_back_that_tells_again_of_a_new_sensors_first_reading_does_not_cut_its_run() {
    let mut world = slow_to_look_back(plan());
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 5000), (Action::AddSensor { depot: 1 }, 5000)]);
    let start = now(&world);
    for second in 0..20 {
        world.send(1, &[Reading { sensor: 2, time: now(&world), value: WARM }]).unwrap();
        play(&mut world, &[(if second == 10 { Action::Reset { node: DEPOT } } else { MEND }, 1000)]);
    }
    assert_eq!(listed_at_rest(&mut finish_looking_back(world), start), [(0, None)]);
}

#[test]
fn an_old_images_part_of_a_run_stays_listed_when_it_is_joined_to_a_cut_one() {
    let mut world = hushed(Plan { true_clocks: true, ..plan() });
    let kind = world.plan.roster.depots[1].sensors[0].labels.kind;
    put(&mut world, Condition::And([Condition::Is(Column::Kind, kind), Condition::Between(-100, 100)].into()), 5000);
    demand_promises(&mut world, 5000);
    let start = now(&world);
    stay_warm(&mut world, 10);
    play(&mut world, &[(BACKUP, 0), (Action::Relabel { depot: 1, sensor: 0 }, 10_000)]);
    play(&mut world, &[(CUT, 0), (RESTORE, 0), (START, 10_000)]);
    stay_warm(&mut world, 20);
    play(&mut world, &[(MEND, 40_000)]);
    assert_eq!(Vec::from_iter(listed(&world, start).iter().map(|it| it.0)), [0, 30]);
    read(&mut world, 0, WARM, 5000);
    world.send(1, &[Reading { sensor: 0, time: start + 45_500, value: WARM + 1000 }]).unwrap();
    assert_eq!(listed_at_rest(&mut world, start), [(0, Some(52))]);
}

/// After a live reading, a backlog of 600 s with two runs has paused in the first. Returns its start.
fn in_mid_backlog() -> (World, Time) {
    let mut world = hushed(Plan { true_clocks: true, ..plan() });
    put_rule(&mut world, 15_000);
    demand_promises(&mut world, 700_000);
    let start = now(&world) - 600_000;
    read(&mut world, 0, COLD, 1000);
    send_backlog(&mut world, (1, 0), start, 0..100);
    assert_eq!(listed(&world, start), [(60, Some(600))]);
    (world, start)
}

fn send_backlog(world: &mut World, (depot, sensor): (usize, SensorNo), start: Time, seconds: Range<Time>) {
    let value = |at| if (60..110).contains(&at) || (300..345).contains(&at) { WARM } else { COLD };
    let batch = Vec::from_iter(seconds.map(|at| Reading { sensor, time: start + 1000 * at, value: value(at) }));
    world.send(depot, &batch).unwrap();
    demand_promises(world, 15_000);
}

/// The second in the id of each excursion that has an alert.
fn paging(world: &World, since: Time) -> Vec<Time> {
    Vec::from_iter(world.control.state.pages().owed(now(world)).map(|it| (it.0.start - since) / 1000))
}

#[test]
fn the_rest_of_a_backlog_is_listed_and_pages_at_the_depot_that_its_sensor_has_moved_to() {
    let (mut world, start) = in_mid_backlog();
    play(&mut world, &[(Action::MoveSensor { depot: 1, sensor: 0, to: 0 }, 15_000)]);
    send_backlog(&mut world, (0, 2), start, 100..600);
    assert_eq!(listed_at_rest(&mut world, start), [(60, Some(600)), (300, Some(345))]);
    assert!(paging(&world, start).contains(&300));
}

#[test]
fn the_rest_of_a_backlog_is_listed_and_pages_under_a_rule_whose_condition_has_been_edited() {
    let (mut world, start) = in_mid_backlog();
    put(&mut world, Condition::Between(-50, 50), 15_000);
    demand_promises(&mut world, 15_000);
    send_backlog(&mut world, (1, 0), start, 100..600);
    assert_eq!(listed_at_rest(&mut world, start), [(60, Some(110)), (60, Some(600)), (300, Some(345))]);
    assert!(paging(&world, start).contains(&300));
}

/// Restored roots have a cursor from before the sensor, which is past the rule's end in the log and does not say so.
#[test]
fn a_rule_that_ended_while_a_depot_had_no_sensors_lists_no_run_of_its_first() {
    let mut plan = Plan { true_clocks: true, ..plan() };
    plan.roster.depots[1].sensors.clear();
    let mut world = hushed(plan);
    put_rule(&mut world, 5000);
    demand_promises(&mut world, 5000);
    delete_rule(&mut world);
    play(&mut world, &[(Action::AddHub, 10_000), (Action::BackupRoots, 0), (Action::AddSensor { depot: 1 }, 5000)]);
    stay_warm(&mut world, 10);
    play(&mut world, &[(Action::RestoreRoots, 40_000)]);
    assert_eq!(listed_at_rest(&mut world, 0), []);
}

/// A run of 20 s from before the founding comes as history. Returns how many are imported and how many page, once `finish` has been done.
fn import(mut world: World, finish: fn(World) -> World) -> (u64, usize) {
    let old = [(0, WARM), (10, WARM), (20, WARM), (30, COLD)];
    let old = old.map(|(at, value)| Reading { sensor: 0, time: EPOCH - 100_000 + 1000 * at, value });
    world.send_as(DEPOT, &old, true).unwrap();
    read(&mut world, 0, COLD, 1000);
    play(&mut world, &[(MEND, 0)]);
    let mut world = finish(world);
    assert_eq!(listed_at_rest(&mut world, EPOCH), [(-100, Some(-70))]);
    (world.count_excursions(|it| it.is_imported), paging(&world, EPOCH).len())
}

#[test]
fn history_pages_nobody_though_two_versions_of_its_rule_are_in_force() {
    let mut world = hushed(Plan { true_clocks: true, ..plan() });
    put_rule(&mut world, 5000);
    read(&mut world, 0, COLD, 5000);
    play(&mut world, &[(CUT, 1000)]);
    put_rule(&mut world, 8000);
    assert_eq!(import(world, |it| it), (1, 0));
}

#[test]
fn history_pages_nobody_though_a_look_back_or_its_preview_finds_it() {
    for mut world in [hushed(Plan { true_clocks: true, ..plan() }), slow_to_look_back(plan())] {
        read(&mut world, 0, COLD, 5000);
        play(&mut world, &[(CUT, 1000)]);
        put_rule(&mut world, 5000);
        assert_eq!(import(world, finish_looking_back), (1, 0));
    }
}

/// Its events go under the number of the sensor's newest reading, which is still the old one.
#[test]
fn history_pages_nobody_though_its_sensor_has_just_been_relabelled() {
    for has_new_rule in [false, true] {
        let mut world = slow_to_look_back(plan());
        put_rule(&mut world, 5000);
        let mut world = finish_looking_back(world);
        read(&mut world, 0, COLD, 5000);
        play(&mut world, &[(Action::Relabel { depot: 1, sensor: 0 }, 10_000), (CUT, 1000)]);
        if has_new_rule {
            put_rule(&mut world, 8000);
        }
        assert_eq!(import(world, finish_looking_back), (1, 0), "{has_new_rule}");
    }
}

/// Nothing followed the readings that split its run while it was gone, so it cannot be corrected piece by piece.
#[test]
fn a_rule_that_is_deleted_and_put_again_leaves_its_old_excursion_as_it_was() {
    let mut world = hushed(Plan { true_clocks: true, ..plan() });
    put_rule(&mut world, 5000);
    demand_promises(&mut world, 5000);
    let start = now(&world);
    stay_warm(&mut world, 60);
    read(&mut world, 0, COLD, 10_000);
    delete_rule(&mut world);
    for at in [30_500, 10_500] {
        demand_promises(&mut world, 10_000);
        world.send(1, &[Reading { sensor: 0, time: start + at, value: COLD }]).unwrap();
        demand_promises(&mut world, 10_000);
        put_rule(&mut world, 5000);
    }
    assert!(listed_at_rest(&mut world, start).contains(&(0, Some(60))), "{:?}", listed(&world, start));
}

#[test]
#[should_panic(expected = "an excursion is too long")]
fn known_issue_a_move_in_mid_backlog_leaves_an_excursion_too_long() {
    let (mut world, start) = in_mid_backlog();
    play(&mut world, &[(Action::MoveSensor { depot: 1, sensor: 0, to: 0 }, 15_000)]);
    send_backlog(&mut world, (0, 2), start, 100..600);
    assert!(!listed_at_rest(&mut world, start).contains(&(60, Some(600))), "an excursion is too long");
}
