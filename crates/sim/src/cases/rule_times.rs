//! Where a rule begins and ends at a depot that is quiet, cut off or slow to hear. [`crate::rule_times`] checks each place too.

use tiertrack_query::{Millis, Profile, Time};
use tiertrack_root::{Change, Command};

use super::fixtures::{COLD, WARM, delete_rule, have_excursion, hushed, plan, put_rule, read};
use super::resets::play;
use super::{HOME, after};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::excursions::Rule;
use crate::oracle::Edit;
use crate::question::Condition;
use crate::roster::Node;
use crate::world::World;

const DEPOT: Node = Node::Depot(1);
const CUT: Action = Action::Cut { node: DEPOT, other: None, delay: None, deaf: false, mute: false };
const MEND: Action = Action::Mend { node: DEPOT };

/// Oldest first, each with its start and its end after `from`, and whether it was cut.
fn listed(world: &World, from: Time) -> Vec<(Millis, Option<Millis>, bool)> {
    let record = world.control.state.excursions();
    let all =
        record.newest_first(None, false).map(|(id, it)| (id.start - from, it.end.map(|end| end - from), it.is_cut));
    Vec::from_iter(all).into_iter().rev().collect()
}

/// The depot's first sensor reads only now and then.
fn with_a_door() -> World {
    let mut plan = plan();
    plan.true_clocks = true;
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period: Some(HOUR), ..Profile::default() })];
    hushed(plan)
}

#[test]
fn a_period_confirms_a_run_before_its_rule_ends_though_nothing_more_is_logged_in_the_outage() {
    let mut world = with_a_door();
    put_rule(&mut world, 20_000);
    play(&mut world, &[(MEND, 10_000), (CUT, 1000)]);
    let opened = EPOCH + world.now;
    read(&mut world, 0, WARM, 30_000);
    delete_rule(&mut world);
    play(&mut world, &[(CUT, 30_000), (MEND, 30_000)]);
    assert_eq!(listed(&world, opened), [(0, Some(30_000), true)]);
}

/// The retirement has cut the run, so no period is left to confirm anything between that and the rule's end.
#[test]
fn a_rule_that_is_deleted_while_a_depot_is_retired_ends_there_at_the_retirement() {
    let mut world = with_a_door();
    put_rule(&mut world, 20_000);
    play(&mut world, &[(MEND, 10_000)]);
    let opened = EPOCH + world.now;
    read(&mut world, 0, WARM, 30_000);
    after(&mut world, Action::Retire { node: DEPOT }, 10_000);
    delete_rule(&mut world);
    play(&mut world, &[(MEND, 10_000), (Action::BringBack { node: DEPOT }, 30_000)]);
    let all = listed(&world, opened);
    assert!(matches!(all[..], [(0, Some(28_000..=32_000), true)]), "{all:?}");
}

#[test]
fn a_new_rule_lists_no_value_that_has_stopped_standing() {
    let mut world = with_a_door();
    read(&mut world, 0, WARM, 30_000);
    read(&mut world, 0, COLD, 10_000);
    put_rule(&mut world, 20_000);
    world.run_for(30_000).unwrap();
    assert_eq!(listed(&world, 0), []);
}

#[test]
fn a_new_rule_lists_a_value_that_stands_whether_or_not_it_has_lasted_by_since() {
    for open_for in [10_000, 30_000] {
        let mut world = with_a_door();
        let opened = EPOCH + world.now;
        read(&mut world, 0, WARM, open_for);
        put_rule(&mut world, 20_000);
        world.run_for(60_000 - open_for - 20).unwrap();
        read(&mut world, 0, COLD, 10_000);
        assert_eq!(listed(&world, opened), [(0, Some(60_000), false)]);
    }
}

/// The link drops again before any report of that visit has counted, and the depot restarts.
#[test]
fn a_rule_ends_where_its_depot_first_heard_though_that_is_reported_much_later() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (CUT, 1000)]);
    have_excursion(&mut world);
    delete_rule(&mut world);
    after(&mut world, MEND, 0);
    let has_heard =
        |world: &World| world.sites[1].process.as_ref().unwrap().layout().unwrap().monitors[0].terms.ended.is_some();
    while !has_heard(&world) {
        world.run_for(1).unwrap();
    }
    play(&mut world, &[(CUT, 0), (Action::Reboot { depot: 1, error: 0 }, 5000)]);
    assert_eq!(listed(&world, 0), []);
    have_excursion(&mut world);
    after(&mut world, MEND, 40_000);
    assert_eq!((world.control.state.cursor(1).readings, listed(&world, 0).len()), (8, 1));
}

#[test]
fn a_depot_whose_hub_is_slow_to_hear_of_a_deletion_is_covered_no_further_without_it() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    let deaf = Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: Some(5000), deaf: true, mute: false };
    play(&mut world, &[(MEND, 10_000), (deaf, 0)]);
    delete_rule(&mut world);
    let (deleted_at, version) = (EPOCH + world.now, world.control.state.catalog().version);
    for _ in 0..200 {
        world.run_for(100).unwrap();
        let cursor = world.control.state.cursor(1);
        assert!(cursor.version >= version || cursor.time < deleted_at + 3000, "{cursor:?}");
    }
}

/// In one outage, the rule is replaced by a wider one. The first run is the same under both, and the second goes on under the wider.
#[test]
fn a_run_that_a_rule_and_its_replacement_end_differently_is_listed_under_both() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (CUT, 1000)]);
    let wider = Rule { condition: Condition::Between(-200, 100), held_for: 5000 };
    let (time, change) = (world.control.time(world.now), Change::PutRule { name: "x".into(), text: wider.text() });
    world.control.administer(
        world.now,
        Command::Admin { who: "operator".into(), time, change },
        Some(Edit::Rule("x".into(), Some(wider))),
    );
    world.run_for(5000).unwrap();
    let from = EPOCH + world.now;
    [WARM, WARM, COLD, WARM, WARM, -150_000, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
    after(&mut world, MEND, 30_000);
    assert_eq!(
        listed(&world, from),
        [(0, Some(20_000), false), (30_000, Some(50_000), false), (30_000, Some(60_000), false)]
    );
}
