//! The oracle must complain of what an honest network never does. Each test shows it something false, after a true run.

use tiertrack_depot::{Incoming, Receipt};
use tiertrack_protocol::Cursor;
use tiertrack_protocol::answers::Source;
use tiertrack_query::{Millis, Reading};

use super::fixtures::count;
use super::resets::play;
use super::{HOME, after, calm, network};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::gap::Gap;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::question::{Bound, Question};
use crate::receipts::Exchange;
use crate::roster::Node;
use crate::trial::guard;
use crate::truth::{DepotTruth, Report};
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

/// The kind of complaint, if there is one.
fn complaint<T>(verdict: anyhow::Result<T>) -> String {
    guard(|| verdict).err().map(|violation| violation.kind).unwrap_or_default()
}

#[test]
fn trouble_on_another_link_of_a_hub_excuses_no_hole() {
    let may_have_a_hole = |other| {
        let mut world = network(1, 2);
        play(&mut world, &[(Action::cut(HOME, Some(other)), 0), (WIPE, 0), (START, 0)]);
        world.newest_in_lasting_hole(0).unwrap().is_some()
    };
    assert_eq!([Node::Depot(0), Node::Depot(1), Node::Root(0)].map(may_have_a_hole), [true, false, false]);
}

/// The depot can reach only the second hub, which watches the first and has lost its own copy.
#[test]
fn a_copy_that_a_hub_in_reach_may_read_from_another_excuses_no_hole() {
    let (mut world, watcher) = (network(2, 1), Node::Hub(1));
    let lose = Action::HubDisk { hub: 1, fault: DiskFault::Lost };
    play(
        &mut world,
        &[(Action::cut(HOME, Some(Node::Depot(0))), 0), (WIPE, 0), (Action::Kill { node: watcher }, 0), (lose, 0)],
    );
    play(&mut world, &[(Action::Start { node: watcher }, 0)]);
    assert_eq!(world.newest_in_lasting_hole(0).unwrap(), None);
    play(&mut world, &[(Action::cut(HOME, Some(watcher)), 0)]);
    assert!(world.newest_in_lasting_hole(0).unwrap().is_some());
}

/// What the oracle says if the depot answers so to one reading, and logs nothing.
fn answered(world: &World, reading: Reading, receipt: Receipt) -> String {
    let (entry, clock) = (&world.oracle.roster.depots[0], EPOCH + world.now);
    let exchange = Exchange {
        batch: &[reading],
        receipt: &receipt,
        lines: &[],
        newest_number: &|_| None,
        entry,
        clock,
        at: world.now,
    };
    complaint(exchange.check(&world.oracle.ledger, &mut Default::default()))
}

/// What it says if the root shows this.
fn shown(world: &World, truth: &mut DepotTruth, source: &Source, cursor: Cursor) -> String {
    complaint(truth.follow(source, cursor, &world.oracle.roster.depots[0], &mut world.oracle.ledger.clone()))
}

#[test]
fn whatever_the_disk_only_a_second_value_may_be_rejected_and_only_the_same_is_a_duplicate() {
    for world in [played(&[]), played(&[(WIPE, 0)])] {
        let counted = world.oracle.truths[0].facts[10].logged.reading;
        let readings = [counted, Reading { time: counted.time + 1, ..counted }, Reading { value: 123_456, ..counted }];
        let rejected = readings
            .map(|it| answered(&world, it, Receipt { rejected: vec![(0, String::new())], ..Receipt::default() }));
        assert_eq!(rejected, ["a good reading was rejected", "a good reading was rejected", ""]);
        let duplicate = readings.map(|it| answered(&world, it, Receipt { duplicate: 1, ..Receipt::default() }));
        assert_eq!(duplicate, ["", "a new reading was not logged", "a new reading was not logged"]);
    }
}

#[test]
fn a_reading_that_nobody_sent_may_not_be_logged() {
    let mut world = network(1, 1);
    let (site, made_up) = (&mut world.sites[0], Incoming { sensor: "s0-0", time: EPOCH + world.now + 1, value: 0 });
    site.process.as_mut().unwrap().ingest(site.clock.now(world.now), [Ok(made_up)]).unwrap();
    assert_eq!(complaint(world.run_for(5000)), "a reading was logged that was never sent");
}

#[test]
fn a_reset_needs_a_lost_disk() {
    let world = played(&[]);
    let source = Source { reset_at: world.shown.0.sources[0].covered_to, ..world.shown.0.sources[0].clone() };
    let (mut truth, cursor) = (world.oracle.truths[0].clone(), world.control.state.cursor(0));
    assert_eq!(shown(&world, &mut truth, &source, cursor), "a reset without a lost disk");
}

#[test]
fn restored_roots_are_told_of_a_lost_disk_only_once() {
    let lost_disk = [(Action::BackupRoots, 5000), (BACKUP, 20_000), (RESTORE, 0), (START, 30_000)];
    let world = played(&[&lost_disk[..], &[(Action::RestoreRoots, 45_000)]].concat());
    let source = Source { reset_at: world.shown.0.sources[0].covered_to, ..world.shown.0.sources[0].clone() };
    let (mut truth, cursor) = (world.oracle.truths[0].clone(), world.control.state.cursor(0));
    assert_eq!(shown(&world, &mut truth, &source, cursor), "a reset without a lost disk");
}

#[test]
fn the_log_of_an_old_image_does_not_go_on_from_the_covered_one() {
    let world = played(&[(BACKUP, 20_000), (Action::cut(Node::Depot(0), None), 0), (RESTORE, 0), (START, 60_000)]);
    let (truth, tip) = (&world.oracle.truths[0], world.sites[0].read_to);
    assert!(tip.count > truth.mark().count);
    assert_eq!(complaint(truth.events.written.between(truth.mark(), tip)), "two logs were mixed");
    assert_eq!(complaint(world.check_survivors_count()), "an acknowledged reading was never counted");
}

#[test]
fn a_hole_is_excused_only_once_the_plan_has_destroyed_or_hidden_every_copy() {
    let (stop, start) = ((Action::Kill { node: HOME }, 0), (Action::Start { node: HOME }, 0));
    let lose = (Action::HubDisk { hub: 0, fault: DiskFault::Lost }, 0);
    let plans = [&[(WIPE, 0)][..], &[stop, lose, start], &[(WIPE, 0), stop], &[(WIPE, 0), stop, lose, start]];
    assert_eq!(plans.map(|plan| played(plan).newest_in_lasting_hole(0).unwrap().is_some()), [false, false, true, true]);
}

#[test]
fn an_old_copy_excuses_the_archive_only_of_what_it_lacks() {
    let world = played(&[(BACKUP, 20_000), (RESTORE, 0)]);
    let truth = &world.oracle.truths[0];
    let verdicts = [0, truth.facts.len() - 1].map(|no| truth.may_have_lost(&truth.facts[no].logged, true));
    assert_eq!(verdicts, [false, true]);
}

#[test]
fn a_retired_depots_window_that_does_not_settle_is_counted_as_a_gap() {
    let has_gap = |bound| {
        let question = Question { bound: Bound::Absolute(bound), ..count(30_000) };
        let mut world = World::new(Plan { questions: [("q0".into(), question)].into(), ..calm(1, 2) }, false).unwrap();
        play(&mut world, &[(Action::HubDisk { hub: 0, fault: crate::hub_disks::DiskFault::Full }, 70_000)]);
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
        truth.reported(Report { cursor, from: None, at: world.now + 1, vouches, disk: 0, lacks_log: false });
        assert_eq!(shown(&world, &mut truth, source, cursor), "");
        truth.confirmed_at
    };
    assert_eq!([true, false].map(confirmed_at), [Some(world.now + 1), world.oracle.truths[0].confirmed_at]);
}
