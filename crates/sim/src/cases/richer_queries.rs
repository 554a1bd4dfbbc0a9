//! Rows that are made from many cells, when some of those have to be held.

use std::cmp::Ordering;

use tiertrack_protocol::answers::Row;
use tiertrack_root::{Change, Command};

use super::fixtures::{all_rows, now, play, put_query, wipe};
use super::{HOME, after, network};
use crate::action::Action;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question, Ranking};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::world::World;

const COUNT: Question = Question {
    aggregate: Aggregate::Count,
    every: None,
    over: None,
    held_for: None,
    ranking: None,
    forms: crate::forms::Forms::NONE,
    condition: None,
    group_by: Vec::new(),
    bound: Bound::Absolute(1.0),
};

fn rows(world: &World) -> &[Row] {
    &world.shown.0.answers.last().expect("there is a query").rows
}

/// As for the ranking below, the mean's bound shrinks. The count could go on, but a row has one coverage.
#[test]
fn a_row_with_several_aggregates_is_held_as_a_whole_and_freed_as_a_whole() {
    let forms =
        crate::forms::Forms { beside: vec![Aggregate::Avg, Aggregate::Distinct(Column::Sensor)], ..COUNT.forms };
    let question = Question { condition: Some(Condition::Value(Ordering::Greater, 1)), forms, ..COUNT };
    let mut world = World::new(Plan::quiet(&[12, 0], 6, [("q0".to_owned(), question)].into()), false).unwrap();
    (0..12).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
    world.run_for(60_000).unwrap();
    after(&mut world, Action::Unplug { node: Node::Depot(0) }, 0);
    after(&mut world, Action::Kill { node: HOME }, 15_000);
    (1..12).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Door }, 3000));
    world.run_for(30_000).unwrap();
    assert!(rows(&world)[0].held && rows(&world)[0].values.len() == 3, "{:?}", rows(&world));
    after(&mut world, Action::Start { node: Node::Depot(0) }, 40_000);
    assert!(!rows(&world)[0].held);
}

/// A dead hub leaves its width with the one depot that is away. The means are then over ever fewer readings, so their bounds
/// shrink until that is too much.
#[test]
fn a_ranking_is_held_as_a_whole_and_freed_as_a_whole() {
    let question = Question {
        aggregate: Aggregate::Avg,
        condition: Some(Condition::Value(Ordering::Greater, 1)),
        group_by: vec![Column::Kind],
        ranking: Some(Ranking { limit: 3, descending: true }),
        ..COUNT
    };
    let mut world = World::new(Plan::quiet(&[12, 0], 6, [("q0".to_owned(), question)].into()), false).unwrap();
    (0..12).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
    world.run_for(60_000).unwrap();
    after(&mut world, Action::Unplug { node: Node::Depot(0) }, 0);
    after(&mut world, Action::Kill { node: HOME }, 15_000);
    (1..12).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Door }, 3000));
    world.run_for(30_000).unwrap();
    assert!(rows(&world).len() == 3 && rows(&world).iter().all(|row| row.held), "{:?}", rows(&world));
    after(&mut world, Action::Start { node: Node::Depot(0) }, 40_000);
    assert!(!rows(&world).is_empty() && rows(&world).iter().all(|row| !row.held), "{:?}", rows(&world));
}

/// One depot is covered into the query's first window without having heard of it, and then loses its disk. By then the other
/// has filled several more windows. That window is unknowable only if no hub has the log.
#[test]
fn a_sliding_row_with_an_unknowable_window_is_held_until_that_has_slid_out() {
    let percentile =
        Question { aggregate: Aggregate::Percentile(0.5), condition: Some(Condition::Between(-2, 6)), ..COUNT };
    for (question, makes_a_hole) in [(COUNT, false), (COUNT, true), (percentile.clone(), false), (percentile, true)] {
        let question = Question { every: Some(10_000), over: Some(120_000), ..question };
        let mut world = network(1, 2);
        world.run_for(7000).unwrap();
        let time = world.control.time(world.now) - 10_000;
        wipe(&mut world, 0, makes_a_hole);
        let change = Change::PutQuery { name: "q1".into(), text: question.text() };
        let command = Command::Admin { who: "operator".into(), time, change };
        world.control.administer(world.now, command, Some(Edit::Put("q1".into(), question)));
        world.run_for(40_000).unwrap();
        after(&mut world, Action::Start { node: Node::Depot(0) }, 30_000);
        assert!(rows(&world)[0].held == makes_a_hole && rows(&world)[0].value.is_some(), "{:?}", rows(&world));
        world.run_for(110_000).unwrap();
        assert!(!rows(&world)[0].held && rows(&world)[0].stale_sources == 0, "{:?}", rows(&world));
    }
}

/// The oracle demands each of the image's readings in the percentile's rows.
#[test]
fn a_percentile_that_came_after_a_relabel_has_what_an_old_image_logs_under_the_old_labels() {
    let (mut world, node) = (network(1, 2), Node::Depot(1));
    after(&mut world, Action::Backup { depot: 1 }, 0);
    (0..2).for_each(|sensor| after(&mut world, Action::Relabel { depot: 1, sensor }, 15_000));
    let (aggregate, condition) = (Aggregate::Percentile(0.5), Some(Condition::Between(-400, 400)));
    let median =
        Question { aggregate, condition, every: Some(10_000), group_by: vec![Column::Depot, Column::Kind], ..COUNT };
    let time = world.control.time(world.now);
    put_query(&mut world, time, median);
    play(
        &mut world,
        &[(Action::Mend { node }, 15_000), (Action::cut(node, None), 0), (Action::Restore { depot: 1 }, 0)],
    );
    let window = now(&world) / 10_000 * 10_000 + 20_000;
    play(&mut world, &[(Action::Start { node }, 45_000), (Action::Mend { node }, 45_000)]);
    let is_its = |row: &Row| row.window == Some(window) && row.group["depot"] == "d1";
    assert!(all_rows(&mut world, 1).iter().any(|row| is_its(row) && row.settled && row.value.is_some()));
    crate::trial::come_to_rest(&mut world).unwrap();
}
