//! Pending readings outlast whatever happens to their depot's disk, and are kept once.

use std::ops::ControlFlow;

use tiertrack_protocol::END_OF_TIME;
use tiertrack_protocol::inquiry::{Inquiry, InquiryResult};
use tiertrack_protocol::pending::{Chosen, PendingAction, PendingList};
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Batch, Log, Time};
use tiertrack_root::{Change, Command};

use super::after;
use super::budget::{costly, network_of};
use super::fixtures::{BACKUP, COLD, CUT, MEND, START, WIPE, hushed, now, play, read, wipe};
use super::loans::{NEW, OLD, at_rest, dump, move_truck, plan, send, tallies};
use crate::action::Action;
use crate::clock::HOUR;
use crate::plan::Plan;
use crate::sensors::Temper;
use crate::world::World;

const WAITED: i64 = 5000;

/// The new depot has kept a dump for so long, and the old one is cut off.
fn waiting() -> (World, Vec<(Time, i64)>) {
    waiting_in(Plan { true_clocks: false, ..plan() })
}

fn waiting_in(plan: Plan) -> (World, Vec<(Time, i64)>) {
    let mut world = hushed(plan);
    let dump = dump(&world);
    send(&mut world, 0, &dump[..4]);
    after(&mut world, Action::cut(OLD, None), 1000);
    move_truck(&mut world, (0, 1), 5000);
    after(&mut world, Action::Backup { depot: 1 }, 0);
    send(&mut world, 1, &dump);
    world.run_for(WAITED).unwrap();
    (world, dump)
}

#[test]
fn they_survive_a_restart_a_lost_disk_and_an_old_image_and_are_not_kept_twice() {
    for fault in [Action::Kill { node: NEW }, Action::Wipe { depot: 1 }, Action::Restore { depot: 1 }] {
        let (mut world, dump) = waiting();
        play(&mut world, &[(fault, 0), (Action::Start { node: NEW }, 30_000)]);
        assert_eq!(tallies(&world)[1], (0, 10), "{fault:?}");
        let receipt = send(&mut world, 1, &dump[..5]);
        assert_eq!((receipt.pending, receipt.logged_at), (5, None), "{fault:?}");
        after(&mut world, Action::Mend { node: OLD }, 30_000);
        assert_eq!(at_rest(&mut world), [(4, 0), (6, 0), (0, 0)], "{fault:?}");
    }
}

/// The depot restarts while it is cut off, so it cannot tell whose clock is wrong. The move makes it rebase before it can.
#[test]
fn one_from_the_future_waits_for_its_time_though_the_clock_is_confirmed_even_after_a_rebase() {
    for is_moved in [false, true] {
        let mut world = hushed(Plan { true_clocks: false, ..plan() });
        play(
            &mut world,
            &[(Action::cut(OLD, None), 0), (Action::Kill { node: OLD }, 0), (Action::Start { node: OLD }, 5000)],
        );
        is_moved.then(|| move_truck(&mut world, (0, 1), 5000));
        let time = now(&world);
        let receipt = send(&mut world, 0, &[(time, COLD), (time + HOUR / 12, COLD)]);
        assert_eq!((receipt.accepted, receipt.pending), (1, 1));
        after(&mut world, Action::Mend { node: OLD }, 40_000);
        assert_eq!(tallies(&world), [((!is_moved).into(), 1), (is_moved.into(), 0), (0, 0)]);
        assert!(world.shown.0.sources[0].rejecting.is_empty());
        world.run_for(HOUR / 12).unwrap();
        assert_eq!(tallies(&world), [(2 * u64::from(!is_moved), 0), (2 * u64::from(is_moved), 0), (0, 0)]);
    }
}

/// The oracle sees to it that no depot is stale meanwhile, and that the traffic limit holds.
#[test]
fn a_month_from_a_moved_logger_is_settled_in_minutes() {
    let mut world = hushed(plan());
    let month = Vec::from_iter((0..43_200).rev().map(|age| (now(&world) - age * 60_000, 4000 + age / 7 % 5 * 100)));
    month[..30_000].chunks(5000).for_each(|part| drop((send(&mut world, 0, part), world.run_for(60_000).unwrap())));
    move_truck(&mut world, (0, 1), 5000);
    assert_eq!(send(&mut world, 1, &month).pending, month.len());
    let start = world.now;
    while tallies(&world) != [(30_000, 0), (13_200, 0), (0, 0)] {
        assert!(world.now - start < 180_000, "{:?}", tallies(&world));
        world.run_for(1000).unwrap();
    }
    println!("settled after {} s", (world.now - start) / 1000);
}

/// The old depot takes a minute of readings before it hears. At every beat, queries would use three quarters of the limit or more.
fn assert_passed_on_with_nothing_to_spare(limit_ppm: u64) {
    let mut world = network_of(2, 60, limit_ppm, Temper::Walk, costly());
    after(&mut world, Action::cut(OLD, None), 1000);
    move_truck(&mut world, (0, 1), 60_000);
    after(&mut world, Action::Mend { node: OLD }, 0);
    let pending = Vec::from_iter((0..90).map(|_| (world.run_for(1000).unwrap(), tallies(&world)[0].1).1));
    println!("gone after {:?} s", pending.iter().rposition(|&it| it > 0));
    assert!(pending.iter().any(|&it| it > 50) && pending.ends_with(&[0]), "{limit_ppm}: {pending:?}");
    let status = world.control.state.status();
    // Over the lower limits even reports at every second beat leave nothing.
    assert!(status.share > if limit_ppm > 6000 { 0.5 } else { 0.7 } * status.limit, "{limit_ppm}");
}

#[test]
fn readings_are_passed_on_while_the_budget_has_nothing_to_spare() {
    [5000, 6000, 8000, 10_000].into_iter().for_each(assert_passed_on_with_nothing_to_spare);
}

#[test]
fn they_stay_when_their_sensor_moves_to_a_third_depot_and_end_though_they_have_counted_at_the_first() {
    let (mut world, _) = waiting();
    move_truck(&mut world, (1, 2), 30_000);
    assert_eq!(tallies(&world)[1..], [(0, 10), (0, 0)]);
    after(&mut world, Action::Mend { node: OLD }, 30_000);
    assert_eq!(at_rest(&mut world), [(4, 0), (6, 0), (0, 0)]);
}

/// Each of two depots hears that the other has taken them, one of them late.
#[test]
fn none_is_lost_if_their_sensor_comes_back_while_they_are_passed_on() {
    for (away, delay) in [(1500, 500), (3000, 1500), (4000, 1500), (6000, 2500), (8000, 2500)] {
        let (mut world, _) = waiting();
        after(&mut world, Action::Cut { node: NEW, other: None, delay: Some(delay), deaf: true, mute: false }, 0);
        move_truck(&mut world, (1, 2), away);
        move_truck(&mut world, (2, 1), 30_000);
        after(&mut world, Action::Heal, 30_000);
        assert_eq!(at_rest(&mut world), [(4, 0), (6, 0), (0, 0)], "{away} {delay}");
    }
}

#[test]
fn a_break_keeps_many_in_several_batches() {
    let (mut world, _) = waiting();
    let many = Vec::from_iter((1..=25_000).rev().map(|age| (now(&world) - HOUR - age, COLD)));
    many.chunks(5000).for_each(|part| drop((send(&mut world, 1, part), world.run_for(5000).unwrap())));
    after(&mut world, Action::Backup { depot: 1 }, 0);
    let live = (now(&world), COLD);
    send(&mut world, 1, &[live]);
    world.run_for(10_000).unwrap();
    wipe(&mut world, 1, true);
    play(&mut world, &[(Action::Restore { depot: 1 }, 0), (Action::Start { node: NEW }, 60_000)]);
    assert!(world.shown.0.sources[1].broke_at.is_some());
    assert_eq!(tallies(&world)[1].1, 25_010);
    let mut largest = 0;
    let mut measure = |_, batch: &Batch| {
        largest = largest.max(batch.len());
        ControlFlow::Continue(())
    };
    world.sites[1].log().batches(-1, Time::MAX, &mut measure).unwrap();
    assert!(largest <= 10_000, "{largest}");
}

/// The first time has counted at the old depot, and the second has not.
#[test]
fn a_value_that_is_pending_rejects_none_that_may_have_counted_and_the_first_still_stands() {
    let mut world = hushed(Plan { true_clocks: false, ..plan() });
    let [counted, new] = [2000, 1000].map(|age| now(&world) - age);
    send(&mut world, 0, &[(counted, 1)]);
    after(&mut world, Action::cut(OLD, None), 1000);
    move_truck(&mut world, (0, 1), 5000);
    for value in [2, 1, 1, 2] {
        let receipt = send(&mut world, 1, &[(counted, value), (new, value)]);
        assert_eq!((receipt.pending, receipt.rejected), (2, Vec::new()));
    }
    after(&mut world, Action::Mend { node: OLD }, 30_000);
    assert_eq!(send(&mut world, 1, &[(new, 2)]).duplicate, 1);
    assert_eq!(at_rest(&mut world), [(1, 0), (1, 0), (0, 0)]);
}

#[test]
fn a_loss_of_pending_readings_is_dated_before_they_were_logged() {
    let (mut world, _) = waiting_in(Plan { true_clocks: true, ..plan() });
    let logged_by = now(&world) - WAITED;
    world.run_for(60_000).unwrap();
    assert_eq!(tallies(&world)[1], (0, 10));
    wipe(&mut world, 1, true);
    after(&mut world, Action::Start { node: NEW }, 60_000);
    assert_eq!(tallies(&world)[1], (0, 0));
    let source = &world.shown.0.sources[1];
    assert!(source.reset_at.is_some_and(|at| (logged_by - 5000..logged_by).contains(&at)), "{logged_by}: {source:?}");
}

/// The disk logs while it is cut off, and another takes its place. It is damaged before it is put back. That other may be lost meanwhile too.
#[test]
fn a_loss_of_an_old_images_own_readings_is_dated_before_they_were_logged() {
    for is_reset_meanwhile in [false, true] {
        let (mut world, swap) = (hushed(Plan { true_clocks: false, ..plan() }), Action::Swap { depot: 1 });
        play(&mut world, &[(CUT, 0), (BACKUP, 5000)]);
        let logged_after = now(&world);
        (0..10).for_each(|_| read(&mut world, 0, COLD, 1000));
        let damage = Action::Damage { depot: 1, percent: 50, batches: 2 };
        play(&mut world, &[(damage, 5000), (swap, 0), (MEND, 0), (START, 30_000)]);
        read(&mut world, 0, COLD, 10_000);
        is_reset_meanwhile.then(|| play(&mut world, &[(WIPE, 0), (START, 30_000)]));
        play(&mut world, &[(swap, 0), (START, 60_000)]);
        let source = &world.shown.0.sources[1];
        assert_eq!(source.readings, 9);
        assert!(source.reset_at.is_some_and(|at| (logged_after..logged_after + 8000).contains(&at)), "{source:?}");
        at_rest(&mut world);
    }
}

/// Gives the order as the API does, and returns the depot's answer.
pub(super) fn accept(world: &mut World) -> PendingList {
    accept_at(world, NEW).expect("there is an answer")
}

/// There may be no answer while the budget is short.
pub(super) fn accept_at(world: &mut World, depot: crate::roster::Node) -> Option<PendingList> {
    let (depot, action, chosen) =
        (depot.name(), PendingAction::Accept, Chosen { sensor: None, from: 0, to: END_OF_TIME });
    let change = Change::SettlePending { depot: depot.clone(), action, chosen: chosen.clone() };
    let time = world.control.time(world.now);
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
    world.run_for(100).unwrap();
    let root = &mut world.control.roots[0];
    let (now, sessions) = (root.clock.now(world.now), root.sessions.as_mut().unwrap());
    // A depot obeys no order twice.
    sessions
        .inquire(now, &world.control.state, time as u64, &Inquiry::Pending { depot, action, chosen }, Duration::ZERO)
        .unwrap();
    world.run_for(6000).unwrap();
    let root = &mut world.control.roots[0];
    let results = root.sessions.as_mut().unwrap().inquiry_results(root.clock.now(world.now), &world.control.state);
    let [(_, InquiryResult::Pending(list))] = &results[..] else { panic!("the order has no result: {results:?}") };
    list.as_deref().cloned()
}

/// Four of the ten are covered at the old depot, and it has logged three more since it was cut off.
#[test]
fn accepted_readings_are_checked_against_a_hubs_copy_and_count_once_though_their_old_depot_comes_back() {
    let mut world = hushed(Plan { true_clocks: false, ..plan() });
    let dump = dump(&world);
    send(&mut world, 0, &dump[..4]);
    world.run_for(6000).unwrap();
    after(&mut world, Action::cut(OLD, None), 1000);
    send(&mut world, 0, &dump[4..7]);
    move_truck(&mut world, (0, 1), 5000);
    send(&mut world, 1, &dump);
    world.run_for(4000).unwrap();
    let list = accept(&mut world);
    assert_eq!((list.settled, list.unchecked, list.pending), (10, 0, 0));
    after(&mut world, Action::Mend { node: OLD }, 30_000);
    assert_eq!(at_rest(&mut world), [(4, 0), (6, 0), (0, 0)]);
}

/// A limit that docs/known-issues/limits.md states.
#[test]
fn accepted_readings_count_unchecked_if_nobody_has_their_old_depots_log() {
    let mut world = hushed(Plan { true_clocks: false, ..plan() });
    world.has_own_checker = true;
    let dump = dump(&world);
    send(&mut world, 0, &dump[..4]);
    world.run_for(6000).unwrap();
    wipe(&mut world, 0, true);
    move_truck(&mut world, (0, 1), 30_000);
    send(&mut world, 1, &dump);
    world.run_for(30_000).unwrap();
    let list = accept(&mut world);
    assert_eq!((list.settled, list.unchecked, list.pending), (10, 10, 0));
}
