//! Plans in which a count or a value could go wrong: long absences, trimmed logs, and changes to queries and the fleet.

use std::collections::BTreeMap;

use fastrand::Rng;
use tiertrack_query::Reading;
use tiertrack_root::{Change, Command, Outcome};

use super::fixtures::wipe;
use super::{HOME, after, calm, network};
use crate::action::Action;
use crate::clock::{DAY, EPOCH};
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Question};
use crate::roster::Node;
use crate::trial;
use crate::world::World;

/// Random outages last three hours at most, to keep seeds quick.
#[test]
fn a_week_offline_is_caught_up_and_counted_exactly() {
    let every_minute = |seed| Some(Question::random(&mut Rng::with_seed(seed))).filter(|it| it.every == Some(60_000));
    let questions = (1..).filter_map(every_minute).take(4).zip(0..).map(|(it, no)| (format!("q{no}"), it)).collect();
    let plan = Plan { questions, steps: vec![(20_000, Action::Outage { millis: 7 * DAY })], ..calm(1, 2) };
    if let Err(violation) = trial::run(&plan, false) {
        panic!("{}", violation.details);
    }
}

/// The old hub wakes long afterwards to a heartbeat from before the change, and so takes itself to be up to date.
#[test]
fn a_hub_that_wakes_with_a_layout_that_lacks_a_sensor_is_refused_too() {
    let seed = seed_of(|it| it.every == Some(10_000) && it.condition.is_none() && it.bound == Bound::Absolute(0.0));
    let questions = BTreeMap::from([("q0".to_owned(), Question::random(&mut Rng::with_seed(seed)))]);
    for phase in (0..8000).step_by(500) {
        let mut world = World::new(Plan { questions: questions.clone(), ..calm(2, 2) }, false).unwrap();
        world.run_for(40_000).unwrap();
        let (depot, root) = (Node::Depot(0), Some(Node::Root(0)));
        // On waking, the hub parks whichever depot has been away longest.
        after(&mut world, Action::Unplug { node: Node::Depot(1) }, 2500);
        after(&mut world, Action::Reset { node: depot }, 0);
        after(&mut world, Action::Pause { node: depot }, 1000);
        after(&mut world, Action::Pause { node: HOME }, 4500);
        after(&mut world, Action::Cut { node: HOME, other: root, delay: Some(50_000), deaf: true, mute: false }, 0);
        after(&mut world, Action::AddSensor { depot: 0 }, 0);
        after(&mut world, Action::Start { node: depot }, 0);
        while world.sites[0].process.as_ref().unwrap().config().unwrap().layout.version == 0 {
            world.run_for(1).unwrap();
        }
        after(&mut world, Action::Unplug { node: Node::Hub(1) }, 35_000 + phase);
        after(&mut world, Action::Start { node: HOME }, 3000);
        after(&mut world, Action::Start { node: Node::Depot(1) }, 0);
        after(&mut world, Action::Mend { node: HOME }, 40_000);
        world.look(true).unwrap();
    }
}

#[test]
fn a_for_added_over_a_trimmed_log_counts_runs_that_began_before_the_trim() {
    let seed = seed_of(|it| it.held_for >= Some(15_000) && it.condition.is_none() && it.bound == Bound::Absolute(0.0));
    let mut world = World::new(Plan { retention: 0, questions: BTreeMap::new(), ..calm(1, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    after(&mut world, Action::Silence { depot: 0, millis: 200_000 }, 83_000);
    assert!(world.sites[1].disk().trimmed);
    after(&mut world, Action::PutQuery { number: 1, seed }, 30_000);
    assert!(world.shown.0.answers[0].rows.iter().all(|row| row.covered_to.is_some()));
}

fn seed_of(is_wanted: impl Fn(Question) -> bool) -> u64 {
    (0..).find(|&seed| is_wanted(Question::random(&mut Rng::with_seed(seed)))).unwrap()
}

/// Proposes a query with 10 s windows, which was asked for at `time`.
pub(super) fn put_windowed_query(world: &mut World, time: i64) {
    let seed = seed_of(|it| it.every == Some(10_000) && it.condition.is_none());
    let question = Question::random(&mut Rng::with_seed(seed));
    let change = Change::PutQuery { name: "q1".into(), text: question.text() };
    let command = Command::Admin { who: "operator".into(), time, change };
    world.control.administer(world.now, command, Some(Edit::Put("q1".into(), question)));
}

/// A hub that is cut off goes on taking reports under the old layout, past the end of the new query's first window.
#[test]
fn a_disk_lost_before_its_depot_hears_of_a_query_leaves_no_ended_window_held() {
    // The query was asked for in the last window and is committed late, at each phase of the beat before its first ends.
    for late in (8000..10_000).step_by(250) {
        let mut world = network(1, 2);
        let time = world.control.time(world.now) - 100;
        world.run_for(late).unwrap();
        after(&mut world, Action::cut(HOME, Some(Node::Root(0))), 0);
        put_windowed_query(&mut world, time);
        world.run_for(5000).unwrap();
        after(&mut world, Action::Wipe { depot: 0 }, 0);
        after(&mut world, Action::Mend { node: HOME }, 10_000);
        after(&mut world, Action::Start { node: Node::Depot(0) }, 60_000);
        world.look(true).unwrap();
        assert!(world.shown.1.current_rows && world.shown.0.sources[0].reset_at.is_some());
    }
}

/// Its first windows have ended before any depot hears of it, which random plans meet once in thousands of seeds.
#[test]
fn a_query_that_is_committed_late_is_filled_in_from_the_log() {
    let mut world = network(1, 2);
    let time = world.control.time(world.now);
    world.run_for(35_000).unwrap();
    put_windowed_query(&mut world, time);
    world.run_for(40_000).unwrap();
    world.look(true).unwrap();
    assert!(world.shown.0.answers[1].rows[0].settled);
}

#[test]
fn no_windowed_query_starts_in_a_past_that_depots_have_trimmed() {
    let mut world = World::new(Plan { true_clocks: false, retention: 0, ..calm(1, 2) }, false).unwrap();
    world.run_for(130_000).unwrap();
    after(&mut world, Action::SetClock { node: Node::Hub(0), error: -DAY }, 0);
    after(&mut world, Action::SetClock { node: Node::Root(0), error: -DAY }, 610_000);
    let seed = seed_of(|it| it.every == Some(60_000) && it.condition.is_none());
    let change = Change::PutQuery { name: "late".into(), text: Question::random(&mut Rng::with_seed(seed)).text() };
    let command = Command::Admin { who: "operator".into(), time: world.control.time(world.now), change };
    assert!(matches!(world.control.state.apply(command).outcome, Outcome::Refused(_)));
}

/// The first disk had a reading from the future, so after a hole one group's first window can never be known. The group that the
/// relabel starts has no reading that the query did not hear of.
#[test]
fn a_second_lost_disk_holds_no_window_for_what_the_first_had() {
    [false, true].into_iter().for_each(lose_two_disks);
}

fn lose_two_disks(makes_holes: bool) {
    let (aggregate, every, bound) = (Aggregate::Count, Some(30_000), Bound::Absolute(0.0));
    let (over, held_for, ranking, condition) = Default::default();
    let question = Question {
        aggregate,
        every,
        over,
        held_for,
        ranking,
        condition,
        group_by: vec![Column::Region],
        bound,
        forms: Default::default(),
    };
    let (mut world, node) = (network(1, 1), Node::Depot(0));
    let batch = [Reading { sensor: 0, time: EPOCH + world.now + 59_000, value: 1 }];
    world.send(0, &batch).unwrap();
    world.run_for(4000).unwrap();
    let lose_disk = |world: &mut World| {
        wipe(world, 0, makes_holes);
        after(world, Action::Start { node }, if makes_holes { 22_000 } else { 10_000 });
    };
    lose_disk(&mut world);
    let (time, change) = (world.control.time(world.now), Change::PutQuery { name: "q1".into(), text: question.text() });
    let command = Command::Admin { who: "operator".into(), time, change };
    world.control.administer(world.now, command, Some(Edit::Put("q1".into(), question)));
    world.run_for(10_000).unwrap();
    after(&mut world, Action::RelabelDepot { depot: 0 }, 60_000);
    lose_disk(&mut world);
    let rows = world.control.answers(world.now, Some(0)).unwrap().answers.remove(1).rows;
    assert!(
        rows.iter().any(|row| row.held) == makes_holes
            && rows.iter().all(|row| !row.held || row.group["region"] == "north"),
        "{rows:?}"
    );
}
