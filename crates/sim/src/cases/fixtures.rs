//! A small network, and ways to act on its second depot, that many cases share.

use tiertrack_depot::Incoming;
use tiertrack_protocol::answers::{Row, Source};
use tiertrack_query::{Log, Millis, Reading, Time};
use tiertrack_root::{Change, Command};

use super::{after, calm};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::excursions::Rule;
use crate::hub_disks::DiskFault;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Condition, Question};
use crate::roster::Node;
use crate::world::World;

pub(super) const ROOT: Node = Node::Root(0);
pub(super) const DEPOT: Node = Node::Depot(1);
pub(super) const CUT: Action = Action::Cut { node: DEPOT, other: None, delay: None, deaf: false, mute: false };
pub(super) const MEND: Action = Action::Mend { node: DEPOT };
pub(super) const START: Action = Action::Start { node: DEPOT };
pub(super) const BACKUP: Action = Action::Backup { depot: 1 };
pub(super) const RESTORE: Action = Action::Restore { depot: 1 };
pub(super) const WIPE: Action = Action::Wipe { depot: 1 };
/// These satisfy the rule of [`put_rule`], and do not.
pub(super) const WARM: i64 = 0;
pub(super) const COLD: i64 = -900_000;

/// One hub and two depots, which count their readings each minute.
pub(super) fn plan() -> Plan {
    Plan { true_clocks: false, questions: [("q0".into(), count(60_000))].into(), ..calm(1, 2) }
}

pub(super) fn count(every: Millis) -> Question {
    let (over, held_for, ranking, condition, group_by) = Default::default();
    let (aggregate, every, bound) = (Aggregate::Count, Some(every), Bound::Absolute(0.0));
    Question { aggregate, every, over, held_for, ranking, condition, group_by, bound, forms: Default::default() }
}

pub(super) fn running(plan: Plan) -> World {
    let mut world = World::new(plan, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

/// Its sensors say nothing until they are told to.
pub(super) fn hushed(plan: Plan) -> World {
    let mut world = World::new(plan, false).unwrap();
    world.feeding = false;
    world.run_for(20_000).unwrap();
    world
}

pub(super) fn play(world: &mut World, actions: &[(Action, Millis)]) {
    actions.iter().for_each(|&(action, millis)| after(world, action, millis));
}

/// Gives a depot an empty disk. To make a hole, every hub gets one too.
pub(super) fn wipe(world: &mut World, depot: usize, makes_a_hole: bool) {
    after(world, Action::Wipe { depot }, 0);
    for hub in (0..world.relays.len()).filter(|_| makes_a_hole) {
        let (node, lose) = (Node::Hub(hub), Action::HubDisk { hub, fault: DiskFault::Lost });
        play(world, &[(Action::Kill { node }, 0), (lose, 0), (Action::Start { node }, 0)]);
    }
}

pub(super) fn now(world: &World) -> Time {
    EPOCH + world.now
}

pub(super) fn source(world: &mut World) -> Source {
    world.control.answers(world.now, None).unwrap().sources.remove(1)
}

pub(super) fn all_rows(world: &mut World, query: usize) -> Vec<Row> {
    world.control.answers(world.now, Some(0)).unwrap().answers.remove(query).rows
}

/// Has the depot log a reading of its first sensor, dated this far ahead, and lets time pass.
pub(super) fn read(world: &mut World, ahead: Millis, value: i64, millis: Millis) {
    let before = world.sites[1].disk().tip().readings();
    let batch = [Reading { sensor: 0, time: now(world) + ahead, value }];
    let verdict = world.send(1, &batch);
    assert!(verdict.is_ok() || world.has_own_checker, "{verdict:?}");
    assert_eq!(world.sites[1].disk().tip().readings(), before + 1, "the depot did not log it");
    world.run_for(millis).unwrap();
}

pub(super) fn rejects_a_true_reading(world: &mut World) -> bool {
    let reading = Incoming { sensor: "s1-0", time: now(world), value: 0 };
    let site = &mut world.sites[1];
    !site.process.as_mut().unwrap().ingest(site.clock.now(world.now), [Ok(reading)]).unwrap().rejected.is_empty()
}

pub(super) fn change(world: &mut World, time: Time, change: Change, edit: Edit) {
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, Some(edit));
    world.run_for(20).unwrap();
}

pub(super) fn put_query(world: &mut World, time: Time, question: Question) {
    let put = Change::PutQuery { name: "q1".into(), text: question.text() };
    change(world, time, put, Edit::Put("q1".into(), question));
}

pub(super) fn put_rule(world: &mut World, held_for: Millis) {
    let (time, rule) = (world.control.time(world.now), Rule { condition: Condition::Between(-100, 100), held_for });
    change(world, time, Change::PutRule { name: "x".into(), text: rule.text() }, Edit::Rule("x".into(), Some(rule)));
}

pub(super) fn delete_rule(world: &mut World) {
    let time = world.control.time(world.now);
    change(world, time, Change::DeleteRule { name: "x".into() }, Edit::Rule("x".into(), None));
}

/// A network with a rule, whose depot has just been cut off.
pub(super) fn cut_off_under_a_rule() -> World {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (CUT, 1000)]);
    world
}

pub(super) fn have_excursion(world: &mut World) {
    [COLD, WARM, WARM, COLD].into_iter().for_each(|value| read(world, 0, value, 10_000));
}

pub(super) fn excursion_starts(world: &World) -> Vec<Time> {
    world.control.state.excursions().newest_first(None, false).map(|(id, _)| id.start).collect()
}

/// Lets time pass under the oracle, whose complaint is the panic's message.
pub(super) fn demand_promises(world: &mut World, millis: Millis) {
    world.run_for(millis).unwrap_or_else(|error| panic!("{error:#}"));
}

/// An operator stops every wait for this hub.
pub(super) fn give_up_on(world: &mut World, hub: Node, millis: Millis) {
    let change = Change::GiveUpOnHubs(vec![hub.to_string()]);
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time: 0, change }, None);
    demand_promises(world, millis);
}

/// Whether a leader that judges alarms for the next six seconds raises this one.
pub(super) fn would_raise(world: &mut World, trouble: &tiertrack_root::Trouble) -> bool {
    let mut judge = tiertrack_root::alarms::Judge::default();
    (0..7).any(|_| {
        world.run_for(1000).unwrap();
        world.control.judge_round(world.now, &mut judge).unwrap().raise.iter().any(|it| it.0 == *trouble)
    })
}
