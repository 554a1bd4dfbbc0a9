//! Harm that outlasts the thief, since nobody can tell these lies from the truth. SECURITY.md lists it.

use tiertrack_protocol::message::{HubToRoot, MemberReport};
use tiertrack_query::{Mark, Reading};

use super::attacks::{ToRoot, under_attack};
use super::forger::Lies;
use super::*;
use crate::clock::{EPOCH, HOUR};

/// Two depots, whose sensors say nothing until they are told to. Its one query is the day's highest value.
pub(super) fn hushed() -> World {
    hushed_under(THIEF_DEPOT)
}

pub(super) fn hushed_under(thief: Node) -> World {
    hushed_at(&[2], thief)
}

/// With so many depots at each hub.
pub(super) fn hushed_at(hubs: &[usize], thief: Node) -> World {
    let highest = Question { aggregate: Aggregate::Max, every: Some(DAY), ..Plan::history_question() };
    let highest = Question { group_by: Vec::new(), condition: None, bound: Bound::Absolute(0.0), ..highest };
    let mut world = World::new(Plan::quiet(hubs, 2, [("highest".into(), highest)].into()), false).unwrap();
    (world.feeding, world.forger) = (false, Some(Forger::new(thief)));
    world.run_for(20_000).unwrap();
    world
}

pub(super) fn act(world: &mut World, actions: &[Action], millis: Millis) {
    actions.iter().try_for_each(|&action| world.act(action)).and_then(|()| world.run_for(millis)).unwrap();
}

pub(super) fn read(world: &mut World, value: i64) {
    world.send(0, &[Reading { sensor: 0, time: EPOCH + world.now, value }]).and_then(|()| world.run_for(3000)).unwrap();
}

pub(super) fn answers(world: &mut World) -> Answers {
    world.control.answers(world.now, Some(0)).unwrap()
}

fn in_each_report(mut lie: impl FnMut(&mut MemberReport)) -> impl Lies {
    ToRoot(move |message: &mut HubToRoot| {
        if let HubToRoot::Report(report) = message {
            report.members.iter_mut().for_each(&mut lie);
        }
    })
}

#[test]
#[should_panic(expected = "a whole log has a hole")]
fn known_issue_a_false_report_makes_a_hole_for_good() {
    let nobodys = Mark { boot: 7, count: 1_000_000 };
    let mut world = under_attack(THIEF_HUB, in_each_report(move |member| member.cursor.mark = nobodys.into()));
    recover(&mut world).unwrap();
    assert_eq!(answers(&mut world).sources[0].broke_at, None, "a whole log has a hole");
}

#[test]
#[should_panic(expected = "it is shown as archived")]
fn known_issue_a_hub_can_claim_to_have_archived_what_it_has_not() {
    let mut world = network(THIEF_HUB, 1, false).unwrap();
    world.forger().lies = Some(Box::new(in_each_report(|member| member.cursor.archival.to = member.cursor.time)));
    act(&mut world, &[Action::ArchiveDown { millis: HOUR }], 40_000);
    let source = answers(&mut world).sources.remove(0);
    assert!(source.readings > 0);
    assert!(source.archived_to < Some(EPOCH + 20_000), "it is shown as archived: {source:?}");
}

/// One sensor reads in every millisecond of two minutes.
#[test]
#[should_panic(expected = "the whole flood is kept")]
fn known_issue_nothing_bounds_what_a_send_token_can_log() {
    let mut world = hushed();
    for _ in 0..120 {
        let second = (EPOCH + world.now..).take(1000).map(|time| Reading { sensor: 0, time, value: time % 7919 });
        world.send(0, &Vec::from_iter(second)).and_then(|()| world.run_for(1000)).unwrap();
    }
    assert!(world.sites[0].disk().tip().readings() < 120_000, "the whole flood is kept");
}
