//! Corrections to the fleet that random plans seldom meet.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;

use super::{after, calm};
use crate::sim::action::Action;
use crate::sim::clock::HOUR;
use crate::sim::plan::Plan;
use crate::sim::question::Question;
use crate::sim::roster::Node;
use crate::sim::world::World;

/// The oracle checks each step's `fleet` against the receipts on either side of it, and each row against that.
#[test]
fn a_long_catch_up_is_under_the_old_fleet_until_it_reaches_the_change() {
    let mut questions = (0..).map(|seed| Question::random(&mut Rng::with_seed(seed)));
    let questions = questions.by_ref().filter(|it| it.every.is_none_or(|every| every == 10_000)).take(12);
    let questions = BTreeMap::from_iter(questions.zip(0..).map(|(question, no)| (format!("q{no}"), question)));
    let (mut world, node) = (World::new(Plan { questions, ..calm(1, 1) }, false).unwrap(), Node::Depot(0));
    world.run_for(20_000).unwrap();
    after(&mut world, Action::cut(node, None), 0);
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
