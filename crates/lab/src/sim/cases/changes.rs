//! Operators' changes, which must disturb nothing that they do not touch.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::super::action::Action;
use super::super::plan::Plan;
use super::super::question::{Aggregate, Question};
use super::super::roster::Node;
use super::super::world::World;
use super::{HOME, after, assert_all_fresh_through, calm};

/// A network whose queries are different maxima and minima over `latest`. The root keeps those by measure, so deleting
/// one renumbers the rest.
fn with_extremes() -> World {
    let questions = (0..).map(|seed| Question::random(&mut Rng::with_seed(seed)));
    let extremes = questions.filter(|it| it.every.is_none() && matches!(it.aggregate, Aggregate::Max | Aggregate::Min));
    let questions: BTreeMap<_, _> = (0..10).map(|number| format!("q{number}")).zip(extremes).collect();
    let mut world = World::new(Plan { questions, ..calm(1, 4) }, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

fn changes() -> impl Iterator<Item = Action> {
    (0..8).flat_map(|number| {
        [
            Action::DeleteQuery { number },
            Action::ToggleToken { depot: 1 },
            Action::PutQuery { number: 10 + number, seed: number as u64 },
            Action::AddSensor { depot: number % 4 },
        ]
    })
}

#[test]
fn a_change_voids_no_report_and_every_depot_stays_within_a_beat() {
    let mut world = with_extremes();
    let terms = world.terms_begun;
    for change in changes() {
        after(&mut world, change, 0);
        for _ in 0..13 {
            world.run_for(100).unwrap();
            let answers = &world.shown.0;
            assert!(answers.sources.iter().all(|source| source.covered_to > Some(answers.time - 2500)), "{answers:?}");
        }
    }
    world.run_for(5000).unwrap();
    assert!(world.shown.0.answers.iter().flat_map(|answer| &answer.rows).all(|row| row.coverage.is_empty()));
    assert_eq!(world.terms_begun, terms);
}

/// The oracle checks every row after every command.
#[test]
fn reports_that_are_several_changes_behind_still_count() {
    let mut world = with_extremes();
    let (terms, other) = (world.terms_begun, Some(Node::Root(0)));
    after(&mut world, Action::Cut { node: HOME, other, delay: Some(300), deaf: false, mute: false }, 5000);
    changes().for_each(|change| after(&mut world, change, 350));
    world.run_for(8000).unwrap();
    assert_all_fresh_through(&world, HOME);
    assert_eq!(world.terms_begun, terms);
}
