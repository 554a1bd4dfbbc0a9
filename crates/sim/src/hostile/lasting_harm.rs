//! Harm that outlasts the thief, since nobody can tell these lies from the truth. SECURITY.md lists it.

use tiertrack_protocol::message::{DepotToHub, HubToRoot, MemberReport};
use tiertrack_protocol::relay::{Body, Parcel, Point, Relayed};
use tiertrack_query::{Base, Mark, Reading};
use tiertrack_records::fetch::{Totals, TotalsPart};

use super::attacks::{Follows, ToHub, ToRoot, under_attack};
use super::forger::Lies;
use super::*;
use crate::clock::{EPOCH, HOUR};

/// Two depots, whose sensors say nothing until they are told to. Its one query is the day's highest value.
fn hushed() -> World {
    let highest = Question { aggregate: Aggregate::Max, every: Some(DAY), ..Plan::history_question() };
    let highest = Question { group_by: Vec::new(), condition: None, bound: Bound::Absolute(0.0), ..highest };
    let mut world = World::new(Plan::quiet(&[2], 2, [("highest".into(), highest)].into()), false).unwrap();
    (world.feeding, world.forger) = (false, Some(Forger::new(THIEF_DEPOT)));
    world.run_for(20_000).unwrap();
    world
}

fn act(world: &mut World, actions: &[Action], millis: Millis) {
    actions.iter().try_for_each(|&action| world.act(action)).and_then(|()| world.run_for(millis)).unwrap();
}

fn read(world: &mut World, value: i64) {
    world.send(0, &[Reading { sensor: 0, time: EPOCH + world.now, value }]).and_then(|()| world.run_for(3000)).unwrap();
}

fn answers(world: &mut World) -> Answers {
    world.control.answers(world.now, Some(0)).unwrap()
}

fn in_each_report(mut lie: impl FnMut(&mut MemberReport)) -> impl Lies {
    ToRoot(move |message: &mut HubToRoot| {
        if let HubToRoot::Report(report) = message {
            report.members.iter_mut().for_each(&mut lie);
        }
    })
}

/// The thief runs an image of the depot, and none of its reports reaches the root. The real disk is then put back.
#[test]
#[should_panic(expected = "a planted reading counts")]
fn known_issue_a_record_that_a_thief_left_at_a_hub_counts_after_the_thief_has_gone() {
    let (mut world, root, hub) = (hushed(), Node::Root(0), Node::Hub(0));
    act(&mut world, &[Action::Backup { depot: 0 }, Action::Pause { node: root }], 0);
    read(&mut world, 25_000);
    act(&mut world, &[Action::Restore { depot: 0 }, Action::Kill { node: hub }, Action::Kill { node: root }], 0);
    act(&mut world, &[root, hub].map(|node| Action::Start { node }), 30_000);
    assert_eq!(answers(&mut world).sources[0].readings, 0);
    act(&mut world, &[Action::Start { node: THIEF_DEPOT }], 60_000);
    assert_eq!(answers(&mut world).sources[0].readings, 0, "a planted reading counts");
}

#[test]
#[should_panic(expected = "the highest reading is forgotten")]
fn known_issue_a_rebuilt_depot_believes_totals_that_a_thief_planted() {
    let mut world = hushed();
    read(&mut world, 25_000);
    let [truth, lie] = [25_000_i64, 9000].map(|value| postcard::to_stdvec(&value).unwrap());
    world.forger().lies = Some(Box::new(ToHub(move |message: &mut DepotToHub| {
        let DepotToHub::Totals(part) = message else { return };
        let (totals, mut base) = (part.clone().into_totals().unwrap(), Base::from_bytes(&part.bytes).unwrap());
        let bytes = base.totals.as_mut().unwrap();
        while let Some(at) = bytes.windows(truth.len()).position(|it| it == truth) {
            bytes[at..at + lie.len()].copy_from_slice(&lie);
        }
        *part = TotalsPart::whole(Totals { bytes: base.to_bytes(), ..totals });
    })));
    while world.forger().forged == 0 {
        assert!(world.now < 3 * HOUR, "it has sent no totals");
        read(&mut world, 4000);
    }
    world.forger().lies = None;
    let highest = |world: &mut World| answers(world).answers[0].rows.iter().find_map(|row| row.value);
    assert_eq!(highest(&mut world), Some(25.0));
    act(&mut world, &[Action::Heal], 30_000);
    act(&mut world, &[Action::Wipe { depot: 0 }, Action::Start { node: THIEF_DEPOT }], 60_000);
    read(&mut world, 10_000);
    act(&mut world, &[], 30_000);
    assert_eq!(highest(&mut world), Some(25.0), "the highest reading is forgotten");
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

#[test]
#[should_panic(expected = "it counts at another depot")]
fn known_issue_a_stolen_depot_key_passes_on_false_readings_of_a_sensor_that_has_left() {
    let mut world = hushed();
    act(&mut world, &[Action::MoveSensor { depot: 0, sensor: 0, to: 1 }], HOUR);
    let parcel = Parcel::pack(&[("s0-0", Point { time: EPOCH + world.now, value: 25_000 })]);
    let mut lie = Some(DepotToHub::Relayed(Relayed { peer: 1, id: 1, body: Body::Pass(parcel) }));
    world.forger().lies = Some(Box::new(Follows(move |_: &DepotToHub| lie.take())));
    world.run_for(60_000).unwrap();
    assert_eq!(answers(&mut world).sources[1].readings, 0, "it counts at another depot");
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
