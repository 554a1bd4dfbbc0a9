//! Plans in which one root's clock is wrong, and every other machine's is true.

use tiertrack_query::Millis;
use tiertrack_root::{Selection, SelectionError};

use super::resets::play;
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR, YEAR};
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

fn network(roots: usize, hubs: usize) -> World {
    let mut world = World::new(Plan { roots, true_clocks: false, ..calm(hubs, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

fn reboot(world: &mut World, node: Node, error: Millis, millis: Millis) {
    after(world, Action::Kill { node }, 0);
    after(world, Action::SetClock { node, error }, 0);
    after(world, Action::Start { node }, millis);
}

fn make_lead(world: &mut World, root: usize) {
    while world.control.leader != Some(root) {
        after(world, Action::Depose, 3000);
    }
}

/// At every root, and in every depot's log.
#[track_caller]
fn assert_true_time(world: &mut World) {
    world.look(true).unwrap();
    let (at, now) = (world.now, EPOCH + world.now);
    let errors = Vec::from_iter(world.control.roots.iter_mut().map(|root| root.time(at) - now));
    assert!(errors.iter().all(|error| error.abs() < 2000), "{errors:?}");
    for source in &world.shown.0.sources {
        assert!(!source.stale && (-5000..2000).contains(&(source.covered_to.unwrap() - now)), "{source:?} at {now}");
    }
}

#[test]
fn a_root_with_a_wrong_clock_shows_the_true_time_whether_it_follows_or_leads() {
    for (error, hubs) in [(15_000, 1), (-15_000, 2), (HOUR, 2), (-DAY, 1)] {
        let mut world = network(3, hubs);
        make_lead(&mut world, 0);
        reboot(&mut world, Node::Root(1), error, 5000);
        assert_true_time(&mut world);
        // Each is longer than a root takes to believe a step.
        world.run_for(700_000).unwrap();
        assert_true_time(&mut world);
        make_lead(&mut world, 1);
        world.run_for(700_000).unwrap();
        assert_true_time(&mut world);
    }
}

#[test]
fn a_lone_roots_wrong_clock_is_overruled_by_its_hubs_for_as_long_as_it_is_wrong() {
    for (error, is_at_boot) in [(15_000, true), (-40_000, true), (HOUR, true), (HOUR, false)] {
        let (mut world, node) = (network(1, 2), Node::Root(0));
        match is_at_boot {
            true => reboot(&mut world, node, error, 40_000),
            false => after(&mut world, Action::SetClock { node, error }, 40_000),
        }
        assert_true_time(&mut world);
        world.run_for(700_000).unwrap();
        assert_true_time(&mut world);
    }
}

#[test]
fn a_lone_root_never_believes_a_step_that_its_only_hub_has_not_made() {
    for error in [HOUR, -DAY] {
        let mut world = network(1, 1);
        after(&mut world, Action::SetClock { node: Node::Root(0), error }, 700_000);
        assert_true_time(&mut world);
        assert!(world.oracle.gaps.is_empty());
    }
}

/// A root that is a day behind leads while one hub is up, and may pass its time to one that is years out. That one leads next,
/// and the first comes back with a true clock. Returns whether the wrong time was passed on.
fn lead_with_wrong_clocks_in_turn(down_for: Millis) -> bool {
    let mut world = network(3, 2);
    let [first, second, third] = [0, 1, 2].map(Node::Root);
    for node in [Node::Hub(1), first, second, third] {
        after(&mut world, Action::Unplug { node }, 0);
    }
    world.run_for(down_for).unwrap();
    reboot(&mut world, first, -DAY + HOUR, 0);
    reboot(&mut world, second, 10 * YEAR, 0);
    make_lead(&mut world, 0);
    world.run_for(30_000).unwrap();
    let was_passed_on = world.control.roots[1].time(world.now) < EPOCH - HOUR;
    make_lead(&mut world, 1);
    reboot(&mut world, first, 0, 0);
    after(&mut world, Action::Heal, 70_000);
    assert_true_time(&mut world);
    was_passed_on
}

/// After so long the one hub's clock no longer fits the recorded time, and so breaks no tie.
#[test]
fn a_wrong_time_that_was_passed_from_leader_to_leader_ends_when_the_clocks_are_true() {
    assert!(lead_with_wrong_clocks_in_turn(70_000), "the wrong time was not passed on");
}

#[test]
fn a_wrong_time_is_not_passed_on_if_a_hubs_clock_fits_the_recorded_time() {
    assert!(!lead_with_wrong_clocks_in_turn(0));
}

#[test]
fn no_rule_is_dated_by_a_clock_that_is_about_to_be_overruled() {
    for error in [40_000, HOUR] {
        let mut world = network(1, 2);
        reboot(&mut world, Node::Root(0), error, 0);
        let since = loop {
            after(&mut world, Action::PutRule { number: 9, seed: 1 }, 50);
            if let Some((_, rule)) = world.control.state.catalog().rules.named("x9") {
                break rule.terms.since.unwrap();
            }
        };
        assert!((since - (EPOCH + world.now)).abs() < 3000, "{since} at {}", EPOCH + world.now);
    }
}

#[test]
fn a_restarted_root_does_not_fall_silent_as_its_time_passes_a_depot_that_left_with_its_clock_ahead() {
    let mut world = network(1, 2);
    after(&mut world, Action::Reboot { depot: 0, error: 70_000 }, 15_000);
    after(&mut world, Action::Kill { node: Node::Depot(0) }, 20_000);
    reboot(&mut world, Node::Root(0), 0, 20_000);
    assert!(world.shown.0.sources[0].covered_to > Some(EPOCH + world.now + 10_000));
    for _ in 0..60 {
        world.run_for(1000).unwrap();
        assert!(world.control.can_judge(world.now));
    }
}

/// A read barrier passed under one leader, and the next one's reports were applied before the state was read.
#[test]
fn a_root_that_has_not_heard_the_new_leaders_clock_does_not_show_its_depots_as_stale() {
    let mut world = World::new(Plan { roots: 3, ..calm(1, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    let heard = world.control.leader_clock(world.now);
    after(&mut world, Action::Depose, 5000);
    let (time, present) = (world.control.time(world.now), world.control.leader_clock(world.now));
    let stale = |clock| {
        let snapshot = world.control.state.read_for_answer(&Selection::default(), time, &[clock]);
        snapshot.map(|snapshot| snapshot.sources().sources.iter().any(|source| source.stale))
    };
    assert_eq!([stale(heard), stale(present)], [Err(SelectionError::UnknownLeader), Ok(false)]);
}

/// The depot starts with an empty log while the root is 40 s slow, and the hub that could outvote the root is away.
#[test]
fn a_depot_that_took_a_roots_slow_time_hears_of_its_correction_before_answers_show_it() {
    let (mut world, root, depot) = (network(1, 2), Node::Root(0), 0);
    play(
        &mut world,
        &[(Action::Kill { node: root }, 43_000), (Action::Wipe { depot }, 0), (Action::cut(HOME, None), 800)],
    );
    play(&mut world, &[(Action::SetClock { node: root, error: -40_000 }, 500), (Action::Start { node: root }, 500)]);
    play(&mut world, &[(Action::Start { node: Node::Depot(depot) }, 26_000), (Action::Mend { node: HOME }, 90_000)]);
    assert_true_time(&mut world);
}

/// The root's clock is an hour ahead, and that of one of its two hubs an hour behind.
fn boot_among_clocks_that_all_differ(down_for: Millis) -> World {
    let mut world = network(1, 2);
    after(&mut world, Action::SetClock { node: HOME, error: -HOUR }, 0);
    after(&mut world, Action::Kill { node: Node::Root(0) }, down_for);
    reboot(&mut world, Node::Root(0), HOUR, 45_000);
    world
}

#[test]
fn where_no_two_clocks_agree_at_boot_the_one_that_fits_the_recorded_time_is_taken() {
    assert_true_time(&mut boot_among_clocks_that_all_differ(20_000));
}

/// Everything is off for so long. The root boots with a true clock, one hub carries on from where it stopped, and the other is a year
/// behind. Each depot boots with this error, or stays off. Returns the error of the root's time then.
fn error_beside_a_hub_whose_clock_stood_still(off_for: Millis, depots: [Option<Millis>; 2]) -> Millis {
    let mut world = network(1, 2);
    (world.has_own_checker, world.feeding) = (true, false);
    world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    world.now += off_for;
    let depots = (0..).zip(depots).filter_map(|(depot, error)| Some((Node::Depot(depot), error?)));
    for (node, error) in [(Node::Root(0), 0), (HOME, -off_for), (Node::Hub(1), -YEAR)].into_iter().chain(depots) {
        play(&mut world, &[(Action::SetClock { node, error }, 0), (Action::Start { node }, 0)]);
    }
    world.run_for(90_000).unwrap();
    world.control.time(world.now) - (EPOCH + world.now)
}

#[test]
fn a_hub_whose_clock_stood_still_overrules_no_true_root_unless_the_logs_stood_still_too() {
    for off_for in [62_000, 100_000, HOUR] {
        for depots in [[Some(0); 2], [Some(-off_for), Some(0)], [Some(0), None], [None; 2]] {
            let error = error_beside_a_hub_whose_clock_stood_still(off_for, depots);
            assert!(error.abs() < 2000, "a true clock is overruled by {error} after {off_for}, with {depots:?}");
        }
    }
}

/// To every node, this looks like a short stop after which the root has booted an hour ahead.
#[test]
#[should_panic(expected = "a true clock is overruled")]
fn known_issue_a_true_root_is_overruled_if_a_hubs_clock_and_every_depots_stood_still() {
    let error = error_beside_a_hub_whose_clock_stood_still(HOUR, [Some(-HOUR); 2]);
    assert!(error.abs() < 2000, "a true clock is overruled");
}

/// Everything is off for so long. Then the root, the two hubs and the two depots boot, each with this error and after this delay, or
/// stay off. Returns the greatest error of the root's time from 20 s after its boot to 150 s, and the last.
fn errors_after_a_stop(off_for: Millis, boots: [Option<(Millis, Millis)>; 5]) -> (Millis, Millis) {
    let mut world = network(1, 2);
    (world.has_own_checker, world.feeding) = (true, false);
    world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    world.now += off_for;
    let (mut greatest, mut last) = (0, 0);
    for elapsed in (0..150_000).step_by(1000) {
        for (node, boot) in [Node::Root(0), HOME, Node::Hub(1), Node::Depot(0), Node::Depot(1)].into_iter().zip(boots) {
            if let Some((error, _)) = boot.filter(|&(_, delay)| delay == elapsed) {
                play(&mut world, &[(Action::SetClock { node, error }, 0), (Action::Start { node }, 0)]);
            }
        }
        world.run_for(1000).unwrap();
        if elapsed >= 20_000 {
            last = (world.control.time(world.now) - (EPOCH + world.now)).abs();
            greatest = greatest.max(last);
        }
    }
    (greatest, last)
}

const TRUE: Option<(Millis, Millis)> = Some((0, 0));
const STOOD_STILL: Option<(Millis, Millis)> = Some((-HOUR, 0));

#[test]
fn the_only_hub_that_is_up_does_not_overrule_a_root_that_every_log_agrees_with() {
    for other_hub in [None, Some((0, 25_000))] {
        for other_depot in [TRUE, None] {
            let errors = errors_after_a_stop(HOUR, [TRUE, STOOD_STILL, other_hub, TRUE, other_depot]);
            assert!(errors.0 < 2000, "a true clock is overruled by {errors:?}, with {other_hub:?} and {other_depot:?}");
        }
    }
}

#[test]
fn the_only_hub_that_is_up_overrules_a_root_that_boots_ahead_though_one_log_is_as_far_ahead() {
    let ahead = Some((HOUR, 0));
    for depots in [[TRUE, TRUE], [ahead, TRUE], [None, None]] {
        let errors = errors_after_a_stop(5000, [ahead, TRUE, None, depots[0], depots[1]]);
        assert!(errors.0 < 2000, "{errors:?} with {depots:?}");
    }
}

/// To every node, this looks like a short stop after which the root and one depot have booted an hour ahead.
#[test]
#[should_panic(expected = "a true clock is overruled")]
fn known_issue_the_only_hub_that_is_up_overrules_a_true_root_if_its_clock_and_one_depots_stood_still() {
    let (_, last) = errors_after_a_stop(HOUR, [TRUE, STOOD_STILL, None, STOOD_STILL, TRUE]);
    assert!(last < 2000, "a true clock is overruled");
}

/// The logs are weighed only once, as the poll at boot closes.
#[test]
#[should_panic(expected = "a true clock stays overruled")]
fn known_issue_a_true_depot_that_boots_late_does_not_put_an_overruled_root_right() {
    let (_, last) = errors_after_a_stop(HOUR, [TRUE, STOOD_STILL, Some((-YEAR, 0)), STOOD_STILL, Some((0, 25_000))]);
    assert!(last < 2000, "a true clock stays overruled");
}

/// The root waits for a majority that never comes, and its depots then take as long again to follow its own clock.
#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_depots_are_slow_to_follow_a_root_that_boots_ahead_where_no_two_clocks_agree() {
    (70_000..82_000).step_by(500).for_each(|down_for| drop(boot_among_clocks_that_all_differ(down_for)));
}
