//! Corrections to the fleet that random plans seldom meet.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tiertrack_query::{Profile, Reading};

use super::{HOME, after, calm, network};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::excursions::Rule;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question, Ranking};
use crate::roster::{KINDS, Node};
use crate::world::World;

/// The oracle checks each step's `fleet` against the receipts on either side of it, and each row against that.
#[test]
fn a_long_catch_up_is_under_the_old_fleet_until_it_reaches_the_change() {
    let mut questions = (0..).map(|seed| Question::random(&mut Rng::with_seed(seed)));
    let questions = questions.by_ref().filter(|it| it.every.is_none_or(|every| every == 10_000)).take(12);
    let questions = BTreeMap::from_iter(questions.zip(0..).map(|(question, no)| (format!("q{no}"), question)));
    let (mut world, node) = (World::new(Plan { questions, ..calm(1, 1) }, false).unwrap(), Node::Depot(0));
    world.run_for(20_000).unwrap();
    super::debts::run_up_debts(&mut world, 0);
    after(&mut world, Action::Relabel { depot: 0, sensor: 0 }, 1000);
    after(&mut world, Action::Outage { millis: 5 * HOUR }, 0);
    after(&mut world, Action::Mend { node }, 0);
    let mut steps = BTreeSet::new();
    for _ in 0..6000 {
        world.run_for(50).unwrap();
        steps.insert((world.shown.0.sources[0].fleet, world.shown.0.sources[0].covered_to));
    }
    assert!(steps.iter().filter(|step| step.0 == 0).count() > 1, "it caught up in one step");
    assert_eq!(steps.last().unwrap().0, 1);
}

/// One depot for each of two hubs, with a sensor each that says nothing until it is told to.
fn hushed(questions: BTreeMap<String, Question>, period: Option<i64>) -> World {
    let mut plan = Plan::quiet(&[1, 1], 1, questions);
    plan.rules.insert("x0".into(), Rule { condition: Condition::Value(Ordering::Greater, 1), held_for: 5000 });
    plan.roster.depots[0].sensors[0].profiles = vec![(Some(0), Profile { period, ..Profile::default() })];
    let mut world = World::new(plan, false).unwrap();
    world.feeding = false;
    world.run_for(20_000).unwrap();
    world
}

/// Sends a reading of a depot's nth device, and lets time pass.
fn read(world: &mut World, (depot, sensor): (usize, u16), value: i64, millis: i64) {
    let batch = [Reading { sensor, time: EPOCH + world.now, value }];
    world.send(depot, &batch).unwrap();
    world.run_for(millis).unwrap();
}

/// While its depot is away, a door stands open twice, and the second time it is still open when the depot hears of the change.
#[test]
fn a_run_is_judged_by_the_period_that_it_was_logged_under() {
    for (had_period, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, node) = (hushed(BTreeMap::new(), had_period.then_some(14_000)), Node::Depot(0));
        after(&mut world, Action::cut(node, None), 1000);
        [9000, 0, 9000].into_iter().for_each(|value| read(&mut world, (0, 0), value, 8000));
        after(&mut world, Action::SetProfile { depot: 0, sensor: 0, seed: if had_period { 0 } else { 5 } }, 1000);
        after(&mut world, Action::Mend { node }, 0);
        while restarts && world.sites[0].process.as_ref().unwrap().layout().unwrap().fleet == 0 {
            world.run_for(1).unwrap();
        }
        let restart = |world: &mut World| {
            after(world, Action::Kill { node }, 0);
            after(world, Action::Start { node }, 0);
        };
        for _ in 0..2 {
            restarts.then(|| restart(&mut world));
            world.run_for(40_000).unwrap();
        }
        read(&mut world, (0, 0), 0, 10_000);
        let record = world.control.state.excursions();
        let have_ended = Vec::from_iter(record.newest_first(None, false).map(|(_, it)| it.end.is_some()));
        assert_eq!(have_ended, vec![true; if had_period { 2 } else { 1 }], "{had_period}, {restarts}");
    }
}

#[test]
fn a_sensor_that_counts_at_two_depots_has_both_values_in_its_row() {
    let cases =
        [(Aggregate::Count, 2.0), (Aggregate::Sum, 7.0), (Aggregate::Avg, 3.5), (Aggregate::Percentile(0.5), 2.0)];
    for (aggregate, truth) in cases {
        let is_percentile = matches!(aggregate, Aggregate::Percentile(_));
        let question = Question {
            aggregate,
            every: None,
            over: None,
            held_for: None,
            ranking: (!is_percentile).then_some(Ranking { limit: 1, descending: true }),
            condition: Some(Condition::Between(-2, 6)),
            group_by: vec![Column::Sensor],
            bound: Bound::Absolute(if is_percentile { 0.5 } else { 0.0 }),
            forms: Default::default(),
        };
        let mut world = hushed([("q0".to_owned(), question)].into(), None);
        read(&mut world, (0, 0), 2000, 5000);
        after(&mut world, Action::cut(Node::Depot(0), None), 0);
        after(&mut world, Action::MoveSensor { depot: 0, sensor: 0, to: 1 }, 10_000);
        read(&mut world, (1, 1), 5000, 10_000);
        let is_near = |world: &World, truth: f64| {
            let mut rows = world.shown.0.answers[0].rows.iter().filter(|row| row.group["sensor"] == "s0-0");
            rows.any(|row| !row.held && row.value.is_some_and(|value| (value - truth).abs() <= 0.5))
        };
        assert!(is_near(&world, truth), "{:?}", world.shown.0.answers);
        after(&mut world, Action::Mend { node: Node::Depot(0) }, 40_000);
        assert!(is_near(&world, 5.0) || is_near(&world, 1.0), "{:?}", world.shown.0.answers);
    }
}

/// Its hub is dead, so the depot cannot be parted from the others there, and is still in `sources` when it is brought back.
#[test]
fn a_depot_that_is_brought_back_before_it_was_let_go_is_not_reset() {
    let (mut world, node) = (network(1, 3), Node::Depot(1));
    after(&mut world, Action::Unplug { node: HOME }, 30_000);
    after(&mut world, Action::Retire { node }, 5000);
    assert!(world.oracle.roster.depots[1].retired && world.shown.0.sources.len() == 3);
    after(&mut world, Action::BringBack { node }, 5000);
    after(&mut world, Action::cut(node, None), 0);
    after(&mut world, Action::Start { node: HOME }, 30_000);
    after(&mut world, Action::Mend { node }, 40_000);
    assert!(world.shown.0.sources.iter().all(|it| !it.stale && it.reset_at.is_none()), "{:?}", world.shown.0.sources);
}

/// No window was open at the depot, so it has trimmed the readings of this hour. None of those is under the new label.
#[test]
fn a_relabel_that_gives_a_trimmed_depot_its_first_part_in_a_window_causes_no_reset() {
    let question = Question {
        aggregate: Aggregate::Count,
        every: Some(HOUR),
        over: None,
        held_for: None,
        ranking: None,
        forms: crate::forms::Forms::NONE,
        condition: Some(Condition::Is(Column::Kind, KINDS[1])),
        group_by: Vec::new(),
        bound: Bound::Absolute(0.0),
    };
    let plan = Plan { retention: 0, ..Plan::quiet(&[1], 1, [("q0".to_owned(), question)].into()) };
    assert_eq!(plan.roster.depots[0].sensors[0].labels.kind, KINDS[0]);
    let mut world = World::new(plan, false).unwrap();
    world.run_for(200_000).unwrap();
    assert!(world.sites[0].disk().trimmed);
    after(&mut world, Action::Relabel { depot: 0, sensor: 0 }, 20_000);
    assert!(world.shown.0.answers[0].rows.last().unwrap().value > Some(0.0), "{:?}", world.shown.0.answers);
    assert_eq!(world.shown.0.sources[0].reset_at, None);
}

/// Its hub is paused, so the root has not let it go by the time that it is back. The reading is dated in the new query's windows.
#[test]
fn a_reading_counts_in_a_query_that_was_added_while_its_depot_was_briefly_retired() {
    let (mut world, node) = (network(1, 2), Node::Depot(1));
    let batch = [tiertrack_query::Reading { sensor: 0, time: super::EPOCH + world.now + 30_000, value: 1000 }];
    world.send(1, &batch).unwrap();
    world.feeding = false;
    world.run_for(5000).unwrap();
    after(&mut world, Action::Pause { node: HOME }, 5000);
    after(&mut world, Action::Retire { node }, 1000);
    // A sum for each depot, in windows of 10 s.
    after(&mut world, Action::PutQuery { number: 1, seed: 992_149 }, 2000);
    after(&mut world, Action::BringBack { node }, 2000);
    after(&mut world, Action::Start { node: HOME }, 60_000);
}

/// The oracle sees to it that the window is not said to have had no readings.
#[test]
fn retiring_a_depot_does_not_empty_a_window_that_was_open_when_its_disk_was_lost() {
    let (condition, group_by) = (Some(Condition::Value(Ordering::Greater, 5)), vec![Column::Depot]);
    let (aggregate, every, bound) = (Aggregate::Count, Some(30_000), Bound::Absolute(0.0));
    let question = Question {
        aggregate,
        every,
        over: None,
        held_for: None,
        ranking: None,
        condition,
        group_by,
        bound,
        forms: Default::default(),
    };
    let mut world = hushed([("q0".to_owned(), question)].into(), None);
    world.run_for(61_000 - world.now % 30_000).unwrap();
    let batch = [Reading { sensor: 0, time: EPOCH + world.now, value: 0 }];
    world.send(1, &batch).unwrap();
    world.run_for(8000).unwrap();
    after(&mut world, Action::Wipe { depot: 1 }, 1000);
    after(&mut world, Action::Start { node: Node::Depot(1) }, 35_000);
    after(&mut world, Action::Retire { node: Node::Depot(1) }, 20_000);
}

#[test]
fn a_window_that_a_fast_sensor_read_into_before_its_depot_was_retired_had_a_reading() {
    let (condition, group_by) = (Some(Condition::Value(Ordering::Greater, 5)), vec![Column::Depot]);
    let (aggregate, every, bound) = (Aggregate::Count, Some(10_000), Bound::Absolute(0.0));
    let question = Question {
        aggregate,
        every,
        over: None,
        held_for: None,
        ranking: None,
        condition,
        group_by,
        bound,
        forms: Default::default(),
    };
    let mut world = hushed([("q0".to_owned(), question)].into(), None);
    let batch = [Reading { sensor: 0, time: EPOCH + world.now + 35_000, value: 0 }];
    world.send(1, &batch).unwrap();
    world.run_for(5000).unwrap();
    after(&mut world, Action::Retire { node: Node::Depot(1) }, 60_000);
}

/// The first depot is slow to hear, and says that its sensor read only when the window ends. The oracle checks `no_readings`.
#[test]
fn a_window_that_a_retired_sensor_read_into_is_not_empty_once_the_rows_other_depots_are_retired() {
    let (condition, group_by) = (Some(Condition::Value(Ordering::Greater, 5)), Vec::new());
    let (aggregate, every, bound) = (Aggregate::Count, Some(30_000), Bound::Absolute(0.0));
    let question = Question {
        aggregate,
        every,
        over: None,
        held_for: None,
        ranking: None,
        condition,
        group_by,
        bound,
        forms: Default::default(),
    };
    let (mut world, node) = (hushed([("q0".to_owned(), question)].into(), None), Node::Depot(0));
    after(&mut world, Action::cut(node, None), 0);
    after(&mut world, Action::RetireSensor { depot: 0, sensor: 0 }, 2000);
    after(&mut world, Action::Retire { node: Node::Depot(1) }, 0);
    world.run_for(61_000 - world.now % 30_000).unwrap();
    read(&mut world, (0, 0), 0, 0);
    after(&mut world, Action::Mend { node }, 15_000);
    after(&mut world, Action::cut(node, None), 30_000);
    after(&mut world, Action::Mend { node }, 30_000);
}

/// The roots' backup has the change, but no report of the depot under it. The old copy's first report ends where it was made.
#[test]
fn restored_roots_are_told_when_a_fleet_that_they_know_came_into_force() {
    for depot in [0, 1] {
        let mut world = network(1, 2);
        let node = Node::Depot(1);
        after(&mut world, Action::cut(node, None), 500);
        after(&mut world, Action::Relabel { depot, sensor: 0 }, 100);
        after(&mut world, Action::BackupRoots, 0);
        after(&mut world, Action::Mend { node }, 30_000);
        after(&mut world, Action::Backup { depot: 1 }, 20_000);
        after(&mut world, Action::Restore { depot: 1 }, 0);
        after(&mut world, Action::RestoreRoots, 0);
        after(&mut world, Action::Start { node }, 60_000);
        assert_eq!(world.shown.0.sources[1].fleet, 1);
    }
}

/// The old copy has the first of two changes, and other roots made the second. Both are of one history.
#[test]
fn a_sources_fleet_is_right_after_a_second_restore_if_its_depot_had_another_than_the_backup() {
    let (mut world, node) = (network(1, 2), Node::Depot(1));
    let unheard = Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: Some(6000), deaf: false, mute: true };
    after(&mut world, unheard, 0);
    after(&mut world, Action::Relabel { depot: 0, sensor: 0 }, 4000);
    after(&mut world, Action::Backup { depot: 1 }, 0);
    after(&mut world, Action::cut(node, None), 0);
    after(&mut world, Action::BackupRoots, 0);
    after(&mut world, Action::Mend { node: HOME }, 0);
    after(&mut world, Action::RestoreRoots, 20_000);
    after(&mut world, Action::Relabel { depot: 0, sensor: 1 }, 100);
    after(&mut world, Action::BackupRoots, 0);
    after(&mut world, Action::Mend { node }, 40_000);
    after(&mut world, Action::Restore { depot: 1 }, 0);
    after(&mut world, Action::RestoreRoots, 0);
    after(&mut world, Action::Start { node }, 60_000);
}

/// The old copy has the first of two changes, and the backup has both.
#[test]
fn restored_roots_are_told_when_an_earlier_fleet_of_theirs_came_into_force() {
    let (mut world, node) = (network(1, 2), Node::Depot(1));
    let unheard = Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: Some(6000), deaf: false, mute: true };
    after(&mut world, unheard, 0);
    after(&mut world, Action::Relabel { depot: 0, sensor: 0 }, 4000);
    after(&mut world, Action::Backup { depot: 1 }, 0);
    after(&mut world, Action::Relabel { depot: 0, sensor: 1 }, 100);
    after(&mut world, Action::BackupRoots, 0);
    after(&mut world, Action::Mend { node: HOME }, 40_000);
    after(&mut world, Action::Restore { depot: 1 }, 0);
    after(&mut world, Action::RestoreRoots, 0);
    after(&mut world, Action::Start { node }, 60_000);
}

/// A door stands open throughout. It gains and loses its period, the other sensor is relabelled, and the depot is cut off and restarts.
#[test]
fn with_the_note_deleted_every_value_at_every_cursor_is_the_same() {
    let mut plan = Plan::quiet(&[1], 2, calm(1, 1).questions);
    plan.rules.insert("x0".into(), Rule { condition: Condition::Value(Ordering::Greater, 1), held_for: 5000 });
    let mut world = World::new(plan, false).unwrap();
    world.feeding = false;
    world.run_for(20_000).unwrap();
    let profile = |seed| Action::SetProfile { depot: 0, sensor: 0, seed };
    let (depot, relabel) = (Node::Depot(0), Action::Relabel { depot: 0, sensor: 1 });
    for action in [
        profile(5),
        relabel,
        Action::cut(depot, None),
        profile(0),
        Action::Mend { node: depot },
        Action::Kill { node: depot },
        relabel,
        Action::Start { node: depot },
        profile(5),
    ] {
        after(&mut world, action, 8000);
        for (sensor, value) in [(0, 0), (0, 9000), (1, 4000)] {
            read(&mut world, (0, sensor), value, 2000);
        }
    }
    let facts = &tiertrack_query::Log::tip(world.sites[0].log()).facts;
    assert!(facts.heard.len() >= 5 && facts.period_changes.len() >= 2, "{facts:?}");
    let cursors = world.oracle.truths[0].reports().len() as u64;
    assert!(cursors > 40);
    assert_eq!(world.check_values_without_notes(usize::MAX).unwrap(), cursors);
}

#[test]
fn a_batch_that_is_sent_newest_first_counts_whole() {
    let mut world = hushed(BTreeMap::new(), None);
    let warm =
        |age: i64| Reading { sensor: 0, time: EPOCH + world.now - 1000 * age, value: if age == 0 { 0 } else { 9000 } };
    let batch = Vec::from_iter((0..10).chain([4]).map(warm));
    world.send(0, &batch).unwrap();
    world.run_for(5000).unwrap();
    assert_eq!(world.shown.0.sources[0].readings, 10);
    let runs =
        Vec::from_iter(world.control.state.excursions().newest_first(None, false).map(|(id, it)| (id.start, it.end)));
    assert_eq!(runs, [(batch[9].time, Some(batch[0].time))]);
}

#[test]
fn a_batch_loggers_rejection_is_shown_until_its_next_upload() {
    let mut plan = Plan::quiet(&[1], 1, BTreeMap::new());
    let profile = Profile { uploads_every: Some(600_000), valid_max: Some(5000), ..Profile::default() };
    plan.roster.depots[0].sensors[0].profiles = vec![(Some(0), profile)];
    let mut world = World::new(plan, false).unwrap();
    world.feeding = false;
    world.run_for(20_000).unwrap();
    read(&mut world, (0, 0), 9000, 600_000);
    assert!(!world.shown.0.sources[0].rejecting.is_empty());
}
