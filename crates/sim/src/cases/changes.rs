//! Operators' changes, which must disturb nothing that they do not touch.

use std::collections::BTreeMap;

use fastrand::Rng;

use super::super::action::Action;
use super::super::excursions::Rule;
use super::super::plan::Plan;
use super::super::question::{Aggregate, Question};
use super::super::roster::Node;
use super::super::world::World;
use super::{HOME, after, assert_all_fresh_through, calm, network};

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

/// Every reading of these depots satisfies the rule, and has for longer than its `for`. So the first that is logged after
/// `since` confirms an excursion, and the oracle demands it with the report that covers that reading.
fn put_rule_at_every_phase(delay: Option<i64>, check: impl Fn(&World, u64)) {
    let always = |&seed: &u64| Rule::random(&mut Rng::with_seed(seed)).text().when == "region = 'north'";
    let (seed, other) = ((0..).find(always).unwrap(), Some(Node::Root(0)));
    for phase in (0..2000).step_by(125) {
        let mut world = network(1, 4);
        let terms = world.terms_begun;
        world.run_for(phase).unwrap();
        if delay.is_some() {
            after(&mut world, Action::Cut { node: HOME, other, delay, deaf: true, mute: false }, 0);
        }
        after(&mut world, Action::PutRule { number: 0, seed }, 6000);
        after(&mut world, Action::Mend { node: HOME }, 6000);
        assert_eq!(world.control.state.excursions().open().count(), 8);
        check(&world, terms);
    }
}

#[test]
fn a_new_rule_reaches_every_depot_before_its_since_and_voids_no_report() {
    put_rule_at_every_phase(None, |world, terms| assert_eq!(world.terms_begun, terms));
}

#[test]
fn a_hub_that_hears_late_of_a_rule_covers_nothing_past_its_since_without_it() {
    put_rule_at_every_phase(Some(5000), |_, _| {});
}
