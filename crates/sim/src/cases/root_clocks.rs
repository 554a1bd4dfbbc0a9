//! Plans in which roots' clocks are wrong, or step. [`crate::timekeeping`] checks the time and the alarm throughout.

use tiertrack_query::Millis;
use tiertrack_root::{ClockVerdict, NoTime, Selection, SelectionError, Subject, Trouble};

use super::resets::play;
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR, YEAR};
use crate::pick;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

fn network(roots: usize, hubs: usize) -> World {
    let mut world = World::new(Plan { roots, true_clocks: false, ..calm(hubs, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

fn restart(world: &mut World, node: Node, error: Millis, millis: Millis) {
    after(world, Action::Kill { node }, 0);
    after(world, Action::SetClock { node, error }, 0);
    after(world, Action::Start { node }, millis);
}

fn reboot(world: &mut World, node: Node, error: Millis, millis: Millis) {
    after(world, Action::Unplug { node }, 0);
    restart(world, node, error, millis);
}

fn error_of_time(world: &mut World) -> Millis {
    world.control.time(world.now) - (EPOCH + world.now)
}

/// The nodes that the alarm `clock` names.
fn named(world: &World) -> Vec<String> {
    let wrong = world.control.judge_clocks(world.now).into_iter().filter(|it| matches!(it.1, ClockVerdict::Wrong(_)));
    let name = |trouble: &Trouble| match trouble.describe().subject {
        Subject::Root(name) | Subject::Hub(name) | Subject::Depot(name) => name.to_owned(),
        Subject::Row(_) => unreachable!("a row has no clock"),
    };
    wrong.map(|(trouble, _)| name(&trouble)).collect()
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
        assert_eq!(named(&world), ["r1"]);
    }
}

#[test]
fn a_lone_roots_wrong_clock_is_named_and_then_followed_whatever_its_hubs_say() {
    for (error, restarts) in [(15_000, true), (-40_000, true), (HOUR, true), (HOUR, false), (-DAY, false)] {
        let (mut world, node) = (network(1, 2), Node::Root(0));
        match restarts {
            true => restart(&mut world, node, error, 480_000),
            false => after(&mut world, Action::SetClock { node, error }, 480_000),
        }
        assert_true_time(&mut world);
        assert_eq!(named(&world), ["r0"]);
        world.run_for(120_000).unwrap();
        assert!((error_of_time(&mut world) - error).abs() < 2000);
        assert_eq!(named(&world)[..2], ["h0", "h1"]);
    }
}

#[test]
fn a_step_is_followed_within_ten_minutes_through_elections_and_restarts() {
    let mut world = network(3, 2);
    (0..2).for_each(|root| after(&mut world, Action::SetClock { node: Node::Root(root), error: HOUR }, 0));
    for root in (0..3).cycle().take(12) {
        assert!(world.now > 520_000 || error_of_time(&mut world).abs() < 2000);
        play(
            &mut world,
            &[(Action::Kill { node: Node::Root(root) }, 2000), (Action::Start { node: Node::Root(root) }, 48_000)],
        );
    }
    assert!((error_of_time(&mut world) - HOUR).abs() < 2000);
}

#[test]
fn a_root_that_was_down_through_a_step_does_not_bring_the_old_time_back() {
    let (mut world, roots) = (network(3, 2), [0, 1, 2].map(Node::Root));
    after(&mut world, Action::Kill { node: roots[2] }, 3000);
    roots.into_iter().for_each(|node| after(&mut world, Action::SetClock { node, error: HOUR }, 0));
    after(&mut world, Action::AcceptClock { root: 0 }, 40_000);
    (0..2).for_each(|root| reboot(&mut world, roots[root], HOUR, 0));
    after(&mut world, Action::Start { node: roots[2] }, 10_000);
    assert!((error_of_time(&mut world) - HOUR).abs() < 2000);
}

/// The same seed is run twice. The second time, every hub's and depot's clock is stepped at random.
#[test]
fn no_hubs_or_depots_clock_has_any_effect_on_the_time() {
    for seed in 0..12 {
        let errors = |is_scrambled: bool| {
            let mut world =
                World::new(Plan { seed, roots: [1, 3][seed as usize % 2], true_clocks: true, ..calm(3, 3) }, false)
                    .unwrap();
            (world.plan.true_clocks, world.feeding) = (false, false);
            let (rng, mut errors) = (&mut fastrand::Rng::with_seed(seed), Vec::new());
            for _ in 0..6 {
                let error = pick(rng, &[-YEAR, -HOUR, 8000, HOUR, 3 * DAY, YEAR]);
                let others = world.nodes().into_iter().filter(|node| !matches!(node, Node::Root(_)) && is_scrambled);
                others.for_each(|node| after(&mut world, Action::SetClock { node, error }, 0));
                let (error, wait) = (pick(rng, &[0, 0, 40_000, -HOUR]), pick(rng, &[20_000, 20_000, 620_000]));
                let fault = pick(rng, &[restart, reboot]);
                (0..world.plan.roots).for_each(|root| fault(&mut world, Node::Root(root), error, 0));
                world.run_for(wait).unwrap();
                errors.push(error_of_time(&mut world));
            }
            errors
        };
        let (plain, scrambled) = (errors(false), errors(true));
        assert!(plain.iter().zip(&scrambled).all(|(a, b)| (a - b).abs() <= 50), "{plain:?} and {scrambled:?}");
    }
}

#[test]
fn a_lone_root_that_reboots_years_out_has_no_time_until_its_clock_is_right() {
    for error in [-EPOCH, -3 * YEAR, YEAR] {
        let (mut world, node) = (network(1, 2), Node::Root(0));
        reboot(&mut world, node, error, 700_000);
        assert!(matches!(world.control.why_no_time(), Some(NoTime::TooFar(_))));
        after(&mut world, Action::SetClock { node, error: 0 }, 30_000);
        assert_true_time(&mut world);
    }
}

/// A root that is nearly a day behind leads while one hub is up, and one that is years out leads next. No two agree, so neither has a time.
#[test]
fn a_wrong_time_is_not_passed_from_leader_to_leader() {
    for down_for in [0, 70_000] {
        let mut world = network(3, 2);
        let [first, second, third] = [0, 1, 2].map(Node::Root);
        for node in [Node::Hub(1), first, second, third] {
            after(&mut world, Action::Unplug { node }, 0);
        }
        world.run_for(down_for).unwrap();
        reboot(&mut world, first, -DAY + HOUR, 0);
        reboot(&mut world, second, 10 * YEAR, 0);
        for leader in [0, 1] {
            make_lead(&mut world, leader);
            world.run_for(30_000).unwrap();
            assert!(matches!(world.control.why_no_time(), Some(NoTime::NoMajority(_))));
        }
        reboot(&mut world, first, 0, 0);
        after(&mut world, Action::Heal, 70_000);
        assert_true_time(&mut world);
    }
}

#[test]
fn no_rule_is_dated_by_the_wrong_clock_of_a_root_that_has_restarted() {
    for error in [40_000, HOUR] {
        let mut world = network(1, 2);
        restart(&mut world, Node::Root(0), error, 0);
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
        let snapshot =
            tiertrack_root::Reader::default().for_answer(&world.control.state, &Selection::default(), time, &[clock]);
        snapshot.map(|snapshot| snapshot.sources().all().sources.iter().any(|source| source.stale))
    };
    assert_eq!([stale(heard), stale(present)], [Err(SelectionError::UnknownLeader), Ok(false)]);
}

/// The depot starts with an empty log while the root is 40 s slow, and the root's clock is then put right.
#[test]
fn a_depot_that_took_a_roots_slow_time_hears_of_its_correction_before_answers_show_it() {
    let (mut world, root, depot) = (network(1, 2), Node::Root(0), 0);
    play(
        &mut world,
        &[(Action::Unplug { node: root }, 43_000), (Action::Wipe { depot }, 0), (Action::cut(HOME, None), 800)],
    );
    play(&mut world, &[(Action::SetClock { node: root, error: -40_000 }, 500), (Action::Start { node: root }, 500)]);
    play(&mut world, &[(Action::Start { node: Node::Depot(depot) }, 26_000), (Action::Mend { node: HOME }, 0)]);
    after(&mut world, Action::SetClock { node: root, error: 0 }, 600_000);
    assert_true_time(&mut world);
}

/// A report made in that moment says so, and the next takes it back. The oracle allows for that, though no tick saw the wrong clock.
#[test]
fn a_depot_whose_clock_is_wrong_between_two_ticks_is_named_only_until_its_next_report() {
    let (node, mut was_named) = (Node::Depot(0), false);
    let mut world = network(1, 1);
    for _ in 0..20 {
        world.run_for(50_000).unwrap();
        after(&mut world, Action::SetClock { node, error: HOUR }, 100);
        after(&mut world, Action::SetClock { node, error: 0 }, 1000);
        was_named |= named(&world) == ["d0"];
        world.run_for(3000).unwrap();
        assert!(named(&world).is_empty());
    }
    assert!(was_named);
}

/// The root's clock is an hour ahead, and that of one of its two hubs an hour behind. The oracle has depots current in time.
#[test]
fn depots_follow_a_root_that_boots_ahead_where_no_two_clocks_agree() {
    for down_for in (70_000..82_000).step_by(500).chain([20_000]) {
        let mut world = network(1, 2);
        after(&mut world, Action::SetClock { node: HOME, error: -HOUR }, 0);
        after(&mut world, Action::Unplug { node: Node::Root(0) }, down_for);
        reboot(&mut world, Node::Root(0), HOUR, 45_000);
        assert!((error_of_time(&mut world) - HOUR).abs() < 2000);
        assert_eq!(named(&world)[..2], ["h0", "h1"]);
    }
}

/// The roots' horizon stands still while they are off, so only the depots can then vouch for their logs.
#[test]
fn depots_that_followed_a_fast_time_still_report_once_it_is_put_right() {
    for boots_fast in [true, false] {
        let (mut world, node) = (network(1, 2), Node::Root(0));
        match boots_fast {
            true => reboot(&mut world, node, HOUR, 60_000),
            false => after(&mut world, Action::SetClock { node, error: HOUR }, 660_000),
        }
        assert!(world.control.state.cursor(0).time > EPOCH + HOUR);
        after(&mut world, Action::Unplug { node }, 100_000);
        let corrected_at = EPOCH + HOUR + world.now;
        reboot(&mut world, node, 0, 90_000);
        world.look(true).unwrap();
        for source in &world.shown.0.sources {
            assert!(!source.stale && source.covered_to > Some(corrected_at), "{source:?}");
        }
    }
}

/// Everything is off for so long. Then the root, the two hubs and the two depots boot, each with this error and after this delay, or
/// stay off. Returns it after 150 s, and the greatest error of the root's time from 20 s on.
fn after_a_stop(off_for: Millis, boots: [Option<(Millis, Millis)>; 5]) -> (World, Millis) {
    let mut world = network(1, 2);
    (world.has_own_checker, world.feeding) = (true, false);
    world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    world.now += off_for;
    let mut greatest = 0;
    for elapsed in (0..150_000).step_by(1000) {
        for (node, boot) in [Node::Root(0), HOME, Node::Hub(1), Node::Depot(0), Node::Depot(1)].into_iter().zip(boots) {
            if let Some((error, _)) = boot.filter(|&(_, delay)| delay == elapsed) {
                play(&mut world, &[(Action::SetClock { node, error }, 0), (Action::Start { node }, 0)]);
            }
        }
        world.run_for(1000).unwrap();
        if elapsed >= 20_000 {
            greatest = greatest.max(error_of_time(&mut world).abs());
        }
    }
    (world, greatest)
}

const TRUE: Option<(Millis, Millis)> = Some((0, 0));

/// A machine with no battery carries on from where it stopped.
#[test]
fn no_hubs_or_depots_whose_clocks_stood_still_overrule_a_true_root() {
    for off_for in [62_000, 100_000, HOUR] {
        let stood_still = Some((-off_for, 0));
        for other_hub in [None, Some((0, 25_000)), Some((-YEAR, 0)), stood_still] {
            let late = Some((0, 25_000));
            for depots in
                [[TRUE; 2], [stood_still, TRUE], [stood_still, late], [stood_still; 2], [TRUE, None], [None; 2]]
            {
                let (world, error) = after_a_stop(off_for, [TRUE, stood_still, other_hub, depots[0], depots[1]]);
                let named = named(&world);
                assert!(
                    error < 2000 && named[0] == "h0",
                    "{error} and {named:?}, with {off_for}, {other_hub:?} and {depots:?}"
                );
            }
        }
    }
}

/// It looks just like an hour's stop beside a hub whose clock stood still.
#[test]
fn a_lone_root_that_boots_ahead_is_believed_and_the_hub_that_differs_is_named() {
    let ahead = Some((HOUR, 0));
    for depots in [[TRUE, TRUE], [ahead, TRUE], [ahead, Some((0, 20_000))], [None, None]] {
        let (world, error) = after_a_stop(5000, [ahead, TRUE, None, depots[0], depots[1]]);
        let named = named(&world);
        assert!((error - HOUR).abs() < 2000 && named[0] == "h0", "{error} and {named:?}, with {depots:?}");
    }
}

#[test]
fn a_lone_hub_neither_holds_a_true_root_back_nor_moves_a_wrong_one_on() {
    let (stood_still, thief) = (Some((-30 * DAY, 0)), Some((3 * DAY, 0)));
    for (off_for, root, hub) in [(30 * DAY, 0, stood_still), (60_000, -3 * YEAR, thief)] {
        let mut world = after_a_stop(off_for, [Some((root, 0)), hub, None, None, None]).0;
        assert!(world.control.why_no_time().is_some(), "one hub has set the root's time");
        play(
            &mut world,
            &[(Action::SetClock { node: Node::Root(0), error: 0 }, 0), (Action::AcceptClock { root: 0 }, 30_000)],
        );
        let own = world.control.roots[0].clock.now(world.now).wall.to_time();
        assert!((world.control.time(world.now) - own).abs() < 100 && named(&world) == ["h0"]);
    }
}
