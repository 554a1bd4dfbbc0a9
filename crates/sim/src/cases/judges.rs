//! The oracle must complain of what an honest network never does. Each test shows it something false, after a true run.

use tiertrack_depot::Receipt;
use tiertrack_query::{Millis, Reading, Time};

use super::fixtures::count;
use super::resets::play;
use super::{HOME, after, calm, network};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::gap::Gap;
use crate::plan::Plan;
use crate::question::{Bound, Question};
use crate::roster::Node;
use crate::truth::{DepotTruth, Excuses};
use crate::world::World;

const BACKUP: Action = Action::Backup { depot: 0 };
const RESTORE: Action = Action::Restore { depot: 0 };
const WIPE: Action = Action::Wipe { depot: 0 };
const START: Action = Action::Start { node: Node::Depot(0) };

fn played(actions: &[(Action, Millis)]) -> World {
    let mut world = network(1, 1);
    actions.iter().for_each(|&(action, millis)| after(&mut world, action, millis));
    world
}

/// The gaps that it takes to excuse the rejection of a reading, or `None` if none does.
fn rejection(truth: &DepotTruth, reading: Reading, gaps: Vec<tiertrack_query::Gap>) -> Option<Vec<Gap>> {
    let (mut truth, receipt) = (truth.clone(), Receipt { rejected: vec![(0, String::new())], ..Receipt::default() });
    let may = Excuses { sensor_for: &|it| Some(it.sensor.into()), clock: EPOCH + 60_000, gaps };
    truth.receipt(&[reading], &receipt, 1, 0, may).ok().map(|()| Vec::from_iter(truth.gaps))
}

#[test]
fn an_empty_disk_may_reject_nothing_newer_than_all_that_is_covered_and_its_doubt_is_counted() {
    let mut world = network(1, 1);
    world.feeding = false;
    let newest = EPOCH + world.now + 5000;
    let batch = [(0, newest - 500), (1, newest)].map(|(sensor, time)| Reading { sensor, time, value: 0 });
    world.send(0, &batch).unwrap();
    world.run_for(10_000).unwrap();
    after(&mut world, WIPE, 0);
    let verdict = |time: Time| rejection(&world.oracle.truths[0], Reading { sensor: 0, time, value: 1 }, Vec::new());
    let verdicts = [newest - 500, newest, newest + 1].map(verdict);
    assert_eq!(verdicts, [Some(vec![]), Some(vec![Gap::RejectedInDoubt]), None]);
}

#[test]
fn a_duplicate_may_be_rejected_only_if_its_own_batch_is_gone() {
    let world = network(1, 1);
    let (truth, logged) = (&world.oracle.truths[0], world.oracle.truths[0].facts[10].logged);
    let gone_to = |to| vec![tiertrack_query::Gap { after: -1, to, newest: -1, end: Default::default() }];
    let verdicts = [logged.logged_at, logged.logged_at - 1].map(|to| rejection(truth, logged.reading, gone_to(to)));
    assert_eq!(verdicts, [Some(vec![]), None]);
}

#[test]
fn restored_roots_are_told_of_a_lost_disk_only_once() {
    let lost_disk = [(Action::BackupRoots, 5000), (BACKUP, 20_000), (RESTORE, 0), (START, 30_000)];
    let mut world = played(&[&lost_disk[..], &[(Action::RestoreRoots, 45_000)]].concat());
    let (mut source, cursor) = (world.shown.0.sources[0].clone(), world.control.state.cursor(0));
    assert!(source.reset_at.is_some());
    (source.reset_at, source.covered_to) = (source.covered_to, source.covered_to.map(|to| to + 1));
    let complaint = world.oracle.truths[0].follow(&source, cursor).unwrap_err();
    assert!(complaint.to_string().starts_with("a reset without a lost disk"), "{complaint}");
}

#[test]
fn an_old_copy_excuses_the_archive_only_of_what_it_lacks() {
    let world = played(&[(BACKUP, 20_000), (RESTORE, 0)]);
    let truth = &world.oracle.truths[0];
    let verdicts = [0, truth.facts.len() - 1].map(|no| truth.may_have_lost(&truth.facts[no].logged, true));
    assert_eq!(verdicts, [None, Some(None)]);
}

#[test]
fn a_retired_depots_window_that_does_not_settle_is_counted_as_a_gap() {
    let has_gap = |bound| {
        let question = Question { bound: Bound::Absolute(bound), ..count(30_000) };
        let mut world = World::new(Plan { questions: [("q0".into(), question)].into(), ..calm(1, 2) }, false).unwrap();
        world.run_for(70_000).unwrap();
        let node = Node::Depot(1);
        play(&mut world, &[(Action::Unplug { node }, 3000), (Action::Kill { node: HOME }, 0)]);
        play(&mut world, &[(Action::Start { node: HOME }, 25_000), (Action::Retire { node }, 45_000)]);
        world.oracle.gaps.contains(&Gap::UnsettledAfterRetirement)
    };
    assert_eq!([0.0, 40.0].map(has_gap), [false, true]);
}

/// A step of a catch-up that ends within 3 s of a reading from before the start cannot vouch for that reading's sensor.
#[test]
fn a_report_that_does_not_confirm_in_keeps_no_depot_fresh() {
    let world = network(1, 1);
    let (source, cursor) = (&world.shown.0.sources[0], world.control.state.cursor(0));
    let confirmed_at = |vouches| {
        let mut truth = world.oracle.truths[0].clone();
        truth.reported(cursor, (world.now + 1, vouches), false, None);
        truth.follow(source, cursor).unwrap();
        truth.confirmed_at
    };
    assert_eq!([true, false].map(confirmed_at), [Some(world.now + 1), world.oracle.truths[0].confirmed_at]);
}
