//! New queries that have a `from`. The judges check each row against its coverage all along.

use std::sync::Arc;

use tiertrack_protocol::answers::Row;
use tiertrack_query::{Evaluator, FillPass, Filled, Floor, Log, MemoryLog, Reading, Time, is_gone};
use tiertrack_root::Selection;

use super::fixtures::{MEND, all_rows, count, hushed, now, plan, play, put_query, read};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::forms::Forms;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::question::{Aggregate, Column, Question};
use crate::roster::Node;
use crate::world::World;

/// After five minutes of readings, most of which have been trimmed unless the logs `are_kept`.
fn world(are_kept: bool) -> World {
    let plan = Plan::quiet(&[4, 0], 6, [("q0".to_owned(), count(60_000))].into());
    let mut world = World::new(Plan { retention: if are_kept { plan.retention } else { 0 }, ..plan }, false).unwrap();
    world.run_for(300_000).unwrap();
    world
}

fn rows(world: &World, from: Time) -> Vec<Row> {
    let (selection, time) = (Selection { from: Some(from), ..Selection::default() }, world.shown.0.time);
    let answers = world.control.state.read_snapshot(&selection, time, &[]).unwrap().answers().answers;
    answers.into_iter().max_by_key(|answer| answer.id).unwrap().rows
}

#[test]
fn past_windows_are_filled_in_by_portions_through_a_hubs_death_and_no_depot_is_stale_for_it() {
    let mut world = world(true);
    let beside =
        vec![Aggregate::Min, Aggregate::Max, Aggregate::Avg, Aggregate::Rise, Aggregate::Weighted, Aggregate::Kinetic];
    let (forms, time) = (Forms { from: Some(EPOCH), beside, ..Forms::NONE }, world.control.time(world.now));
    put_query(&mut world, time, Question { group_by: vec![Column::Sensor], forms, ..count(10_000) });
    let is_filled = |world: &World, ago| rows(world, time - ago)[0].covered_to.is_some();
    while !is_filled(&world, 100_000) {
        world.run_for(500).unwrap();
        assert!(world.shown.0.sources.iter().all(|source| !source.stale) && world.now < 330_000);
    }
    assert!(!is_filled(&world, 290_000), "the oldest windows come last");
    after(&mut world, Action::Kill { node: HOME }, 30_000);
    let rows = rows(&world, EPOCH);
    assert!(rows[0].window == Some(EPOCH) && rows.iter().all(|row| row.settled || row.window > Some(time)), "{rows:?}");
}

#[test]
fn a_new_sliding_row_fetches_its_whole_length_and_does_not_wait_for_a_depot_that_is_away() {
    let (mut world, away) = (world(false), Node::Depot(0));
    after(&mut world, Action::Unplug { node: away }, 0);
    let time = world.control.time(world.now);
    put_query(&mut world, time, Question { over: Some(240_000), ..count(10_000) });
    world.run_for(15_000).unwrap();
    let without = rows(&world, 0).remove(0);
    assert!(without.coverage.values().eq([&None]) && without.value > Some(3.0 * 6.0 * 200.0), "{without:?}");
    after(&mut world, Action::Start { node: away }, 20_000);
    let whole = rows(&world, 0).remove(0);
    assert!(whole.coverage.is_empty() && whole.value > without.value, "{whole:?}");
}

/// A neighbour that is welcomed anew reports at once, so its hub's grants come between the others' amendments and their next reports.
#[test]
fn a_past_counts_once_though_it_is_granted_before_the_first_report_under_its_query() {
    for phase in 0..10 {
        let mut world = World::new(Plan { questions: [].into(), ..calm(1, 3) }, false).unwrap();
        world.run_for(60_000 + phase * 200).unwrap();
        let time = world.control.time(world.now);
        put_query(&mut world, time, Question { over: Some(30_000), ..count(10_000) });
        play(&mut world, &[(MEND, 1000), (Action::AddSensor { depot: 0 }, 1000)]);
        let (forms, time) = (Forms { from: Some(EPOCH), ..Forms::NONE }, world.control.time(world.now));
        put_query(&mut world, time, Question { forms, ..count(10_000) });
        play(&mut world, &[(MEND, 100), (Action::AddSensor { depot: 0 }, 20_000)]);
        assert!(rows(&world, EPOCH).iter().all(|row| row.settled || row.window > Some(time)));
    }
}

/// A depot's log is so just after it has been rebuilt from totals.
#[test]
fn a_past_needs_a_gap_though_no_reading_has_been_logged_since() {
    let mut world = hushed(Plan { questions: [].into(), ..plan() });
    let (forms, time) = (Forms { from: Some(EPOCH), ..Forms::NONE }, world.control.time(world.now));
    put_query(&mut world, time, Question { forms, ..count(10_000) });
    let (layout, mut log) = (Arc::new(world.control.state.catalog().compiler().layout(1)), MemoryLog::new());
    log.append(EPOCH + 5000, 1, &[Reading { sensor: 0, time: EPOCH + 5000, value: 1 }]).unwrap();
    log.append(time, 1, &[]).unwrap();
    let present = Evaluator::at(&log, layout.filled_to(Filled::NONE), Floor::NONE, time).unwrap();
    log.trim(time).unwrap();
    let mut pass = FillPass::next(&log, &present, &layout, (Filled::NONE, 0)).unwrap().unwrap();
    assert!(pass.work(&log, time, 1000).is_err_and(|error| is_gone(&error)), "{:?}", log.gaps());
}

/// The report that passes over the hole changes nothing else.
#[test]
fn a_past_window_that_is_in_a_hole_is_held_and_does_not_settle() {
    let mut world = hushed(Plan { questions: [].into(), ..plan() });
    (0..3).for_each(|_| read(&mut world, 0, 1, 10_000));
    let (lose, damage) =
        (Action::HubDisk { hub: 0, fault: DiskFault::Lost }, Action::Damage { depot: 1, percent: 50, batches: 1 });
    play(
        &mut world,
        &[(Action::Kill { node: HOME }, 0), (lose, 0), (damage, 0), (Action::Start { node: HOME }, 60_000)],
    );
    let (forms, time) = (Forms { from: Some(EPOCH), ..Forms::NONE }, world.control.time(world.now));
    put_query(&mut world, time, Question { forms, ..count(60_000) });
    world.run_for(20_000).unwrap();
    let first = rows(&world, EPOCH).remove(0);
    assert!(first.window == Some(EPOCH) && first.held && !first.settled, "{first:?}");
}

/// Only the archive has the first minutes of the log, and it is about to be down for two.
fn with_the_archive_down() -> World {
    let plan = Plan { retention: 0, has_archive: true, ..Plan::quiet(&[1], 2, [].into()) };
    let mut world = World::new(plan, false).unwrap();
    world.run_for(300_000).unwrap();
    let lose = Action::HubDisk { hub: 0, fault: DiskFault::Lost };
    play(&mut world, &[(Action::Kill { node: HOME }, 0), (lose, 0), (Action::Start { node: HOME }, 30_000)]);
    // The judges would demand a current row while the only copy is out of reach.
    world.has_own_checker = true;
    after(&mut world, Action::ArchiveDown { millis: 120_000 }, 0);
    world
}

fn shows_its_whole_past(world: &mut World, query: usize) -> bool {
    let (ended, rows) = (Some(now(world) - 20_000), all_rows(world, query));
    let of_its_start = rows.iter().filter(|row| row.window == rows[0].window);
    of_its_start.filter_map(|row| row.value).sum::<f64>() > 0.0
        && rows.iter().all(|row| row.settled || row.window > ended)
}

#[test]
fn a_past_waits_for_an_archive_that_gives_errors() {
    let mut world = with_the_archive_down();
    after(&mut world, Action::CountThePast { number: 0 }, 100_000);
    assert!(!shows_its_whole_past(&mut world, 0));
    world.run_for(400_000).unwrap();
    assert!(shows_its_whole_past(&mut world, 0));
}

#[test]
fn what_one_querys_past_has_done_without_is_sought_again_for_the_next() {
    let mut world = with_the_archive_down();
    play(&mut world, &[(Action::CountThePast { number: 0 }, 5000), (Action::CountThePast { number: 1 }, 100_000)]);
    assert!(all_rows(&mut world, 0)[0].held, "the first has held up the second");
    world.run_for(400_000).unwrap();
    assert!(shows_its_whole_past(&mut world, 1) && all_rows(&mut world, 0)[0].held);
}

#[test]
#[should_panic(expected = "it is held though its hub is back")]
fn known_issue_a_new_querys_past_does_without_a_hub_that_is_silent() {
    let mut world = hushed(Plan { questions: [].into(), true_clocks: false, has_archive: false, ..calm(2, 2) });
    after(&mut world, Action::cut(HOME, Some(Node::Hub(1))), 5000);
    (0..3).for_each(|_| read(&mut world, 0, 1, 10_000));
    let damage = Action::Damage { depot: 1, percent: 50, batches: 1 };
    play(&mut world, &[(Action::Kill { node: HOME }, 0), (Action::Mend { node: HOME }, 0), (damage, 60_000)]);
    let (forms, time) = (Forms { from: Some(EPOCH), ..Forms::NONE }, world.control.time(world.now));
    put_query(&mut world, time, Question { forms, ..count(60_000) });
    // The judges would demand a current row while the only copy is out of reach.
    world.has_own_checker = true;
    world.run_for(60_000).unwrap();
    after(&mut world, Action::Start { node: HOME }, 60_000);
    let first = rows(&world, EPOCH).remove(0);
    assert!(!first.held, "it is held though its hub is back: {first:?}");
    assert!(first.settled && first.value == Some(3.0), "{first:?}");
}
