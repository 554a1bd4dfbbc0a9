//! Plans in which saving bytes could cost progress: width that holds a row, and a hub that is short of budget.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tiertrack_protocol::Tuning;
use tiertrack_protocol::inquiry::Inquiry;
use tiertrack_protocol::time::Duration;

use super::fixtures::{count, now, put_query};
use super::{HOME, after, assert_all_fresh_through, calm};
use crate::action::Action;
use crate::gap::Gap;
use crate::net::Host;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::world::World;

/// Two hubs and three roots, with sensors that all have this temper.
fn network(depots: usize, limit_ppm: u64, temper: Temper, questions: impl IntoIterator<Item = Question>) -> World {
    network_of(2, depots, limit_ppm, temper, questions)
}

pub fn network_of(
    hubs: usize,
    depots: usize,
    limit_ppm: u64,
    temper: Temper,
    questions: impl IntoIterator<Item = Question>,
) -> World {
    let questions: BTreeMap<_, _> = questions.into_iter().zip(0..).map(|(it, no)| (format!("q{no}"), it)).collect();
    let tuning = Tuning { limit_ppm, ..Tuning::default() };
    let mut world = World::new(Plan { roots: 3, tuning, questions, ..calm(hubs, depots) }, false).unwrap();
    (0..depots).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper }, 0));
    world.run_for(60_000).unwrap();
    world
}

fn latest(aggregate: Aggregate, condition: Option<Condition>, bound: Bound) -> Question {
    Question {
        aggregate,
        every: None,
        over: None,
        held_for: None,
        ranking: None,
        forms: crate::forms::Forms::NONE,
        condition,
        group_by: Vec::new(),
        bound,
    }
}

/// Exact sums for each depot, which all change at every beat.
pub fn costly() -> impl Iterator<Item = Question> {
    let conditions = (-2..=6).flat_map(|low| (low + 1..=6).map(move |high| Condition::Between(low, high)));
    let sum = |it| Question { group_by: vec![Column::Depot], ..latest(Aggregate::Sum, Some(it), Bound::Absolute(0.0)) };
    conditions.map(sum)
}

fn has_held_row(world: &World) -> bool {
    world.shown.0.answers.iter().flat_map(|answer| &answer.rows).any(|row| row.held)
}

#[test]
fn a_flood_of_drill_downs_stays_within_the_limit_and_makes_nobody_stale() {
    let hottest = latest(Aggregate::Max, None, Bound::Absolute(0.5));
    let mut world = network(4, Tuning::default().limit_ppm, Temper::Walk, [hottest]);
    let (inquiry, mut ids) = (Inquiry::Units { query: "q0".into(), group: BTreeMap::new() }, 0..);
    for _ in 0..1500 {
        for root in &mut world.control.roots {
            let (now, sessions) = (root.clock.now(world.now), root.sessions.as_mut().unwrap());
            sessions.inquiry_results(now, &world.control.state);
            sessions.inquire(now, &world.control.state, ids.next().unwrap(), &inquiry, Duration::ZERO).ok();
        }
        world.run_for(100).unwrap();
        assert!(world.shown.0.sources.iter().all(|source| !source.stale));
    }
}

/// The dead hub's width stays with the absent depot, while the number of open doors, and so each bound, comes and goes.
#[test]
fn a_row_whose_bound_shrinks_is_not_held_by_a_depot_that_was_away_when_its_hub_died() {
    for phase in (0..16_000).step_by(2000) {
        let open = || Some(Condition::Value(Ordering::Equal, 1));
        let questions = [Aggregate::Sum, Aggregate::Avg].map(|it| latest(it, open(), Bound::Percent(1.0)));
        let mut world = network(8, 20_000, Temper::Door, questions);
        world.run_for(phase).unwrap();
        after(&mut world, Action::Unplug { node: Node::Depot(0) }, 3000);
        after(&mut world, Action::Kill { node: HOME }, 5000);
        for _ in 0..60 {
            world.run_for(1000).unwrap();
            assert!(!has_held_row(&world), "{phase}");
        }
    }
}

/// The first hub's depots move to the second, but for one. The third seems well for 15 s, but cannot narrow.
#[test]
fn width_that_one_hub_has_yet_to_give_up_is_not_granted_to_another() {
    for phase in (0..4000).step_by(500) {
        let questions = BTreeMap::from([("q0".to_owned(), latest(Aggregate::Avg, None, Bound::Absolute(1.0)))]);
        let mut world = World::new(Plan::quiet(&[12, 0, 12], 2, questions), false).unwrap();
        (0..24).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
        world.run_for(40_000 + phase).unwrap();
        after(&mut world, Action::Unplug { node: Node::Depot(0) }, 0);
        after(&mut world, Action::Pause { node: Node::Hub(2) }, 0);
        (12..24).for_each(|depot| after(&mut world, Action::Pause { node: Node::Depot(depot) }, 0));
        after(&mut world, Action::Kill { node: HOME }, 0);
        for _ in 0..14 {
            world.run_for(1000).unwrap();
            assert!(!has_held_row(&world), "{phase}");
        }
    }
}

#[test]
fn a_throttled_hub_parks_an_absent_depot_within_a_minute() {
    let mut world = network(60, 5000, Temper::Walk, costly());
    after(&mut world, Action::Unplug { node: Node::Depot(0) }, 60_000);
    let status = world.relays[0].process.as_ref().unwrap().status();
    assert!(world.shown.0.throttled.contains(&"h0".into()) && status.members == 59, "{status:?}");
}

/// Its old hub comes back and takes it to be gone, and then its new hub dies. The simulation fails as soon as the copy is welcomed.
#[test]
fn a_copy_does_not_take_the_place_of_a_depot_whose_move_is_waiting_for_budget() {
    for (away, gap) in [(8000, 0), (8000, 8000), (20_000, 0), (20_000, 8000)] {
        let mut world = network_of(3, 60, 2500, Temper::Walk, costly());
        world.plan.tolerated = vec![Gap::ThrottledBelowThreeQuarters];
        after(&mut world, Action::Cut { node: HOME, other: None, delay: None, deaf: true, mute: false }, away);
        after(&mut world, Action::Mend { node: HOME }, gap);
        (0..60).step_by(10).for_each(|depot| world.switch_on_copy(depot, None).unwrap());
        world.run_for(11_000).unwrap();
        world.stop(Node::Hub(1), Host::Dead);
        world.run_for(40_000).unwrap_or_else(|error| panic!("after {away} and {gap} ms: {error:#}"));
    }
}

#[test]
fn a_throttled_hub_replaces_a_link_that_it_has_lost() {
    let mut world = network(60, 5000, Temper::Walk, costly());
    let linked =
        |world: &World| (0..3).map(Node::Root).filter(|&root| world.net.is_linked(HOME, root)).collect::<Vec<_>>();
    let leader = Node::Root(world.control.leader.unwrap());
    let node = linked(&world).into_iter().find(|&root| root != leader).unwrap();
    after(&mut world, Action::Kill { node }, 5000);
    after(&mut world, Action::Start { node }, 30_000);
    assert!(world.shown.0.throttled.contains(&"h0".into()) && linked(&world).len() == 2);
}

/// Its depots are nearly stale by the time that it finds a root, and its handshakes have used up much of the budget.
#[test]
fn a_hub_that_is_back_reports_at_once_or_is_named() {
    for resets in 1..8 {
        let mut world = network(30, 14_000, Temper::Walk, costly());
        let status = |world: &World| world.relays[0].process.as_ref().unwrap().status();
        let (roots, before) = ((0..3).map(Node::Root), world.shown.0.sources[0].covered_to);
        roots.clone().for_each(|node| after(&mut world, Action::Pause { node }, 0));
        (0..resets).for_each(|_| after(&mut world, Action::Reset { node: HOME }, 6000 / resets));
        assert!(!status(&world).throttled);
        roots.for_each(|node| after(&mut world, Action::Start { node }, 0));
        while status(&world).root.is_none() {
            world.run_for(10).unwrap();
        }
        world.run_for(300).unwrap();
        assert!(status(&world).throttled || world.shown.0.sources[0].covered_to > before, "{resets}");
    }
}

/// The simulated handshake is a fifth dearer than one without loss. The oracle holds the hub to its part of the limit.
#[test]
fn a_hub_whose_links_keep_breaking_stays_within_its_budget() {
    for seed in 0..12 {
        let mut world = World::new(Plan { roots: 3, seed, ..calm(1, 2) }, false).unwrap();
        world.run_for(65_000).unwrap();
        let gap = 1000 + 150 * seed as i64;
        (0..57_999 / gap).for_each(|_| after(&mut world, Action::Reset { node: HOME }, gap));
        world.run_for(20_000).unwrap();
    }
}

/// It needs seven tenths of the limit. The oracle sees to it that the limit holds.
#[test]
fn a_busy_hub_is_hardly_slowed_even_when_leaders_change() {
    let mut world = network_of(1, 60, 16_800, Temper::Walk, costly());
    let throttled_seconds = |world: &mut World, seconds| {
        let second = |_: &u32| {
            world.run_for(1000).unwrap();
            assert_all_fresh_through(world, HOME);
            !world.shown.0.throttled.is_empty()
        };
        (0..seconds).filter(second).count()
    };
    let before = throttled_seconds(&mut world, 120);
    after(&mut world, Action::Depose, 10_000);
    let (next, later) = (throttled_seconds(&mut world, 180), throttled_seconds(&mut world, 120));
    assert!(before <= 12 && next <= 12 && later <= 12, "{before} {next} {later}");
}

/// The other hub is back with the root first, and is asked to take them all.
#[test]
fn depots_stay_at_home_when_their_hub_is_a_second_later_than_another_in_finding_the_root() {
    let (mut world, root) = (super::network(2, 8), Node::Root(0));
    after(&mut world, Action::Kill { node: root }, 1500);
    after(&mut world, Action::Start { node: root }, 0);
    after(&mut world, Action::Cut { node: HOME, other: Some(root), delay: Some(400), deaf: false, mute: false }, 2500);
    after(&mut world, Action::Mend { node: HOME }, 0);
    for _ in 0..10 {
        world.run_for(1000).unwrap();
        assert!(world.shown.0.sources.iter().all(|source| source.hub == HOME.to_string()));
    }
}

/// Each restore has every hub dial three times, and the new roots know nothing of the minute. The oracle holds it to the limit.
#[test]
fn roots_that_are_restored_again_and_again_do_not_take_ingress_over_the_limit() {
    for gap in [1500, 2000, 2500, 3000, 4000] {
        let mut world = World::new(Plan { roots: 3, ..Plan::quiet(&[2, 1], 2, BTreeMap::new()) }, false).unwrap();
        after(&mut world, Action::Heal, 20_000);
        after(&mut world, Action::BackupRoots, 5000);
        (0..50_000 / gap).for_each(|_| after(&mut world, Action::RestoreRoots, gap));
    }
}

/// The state's clock stands still meanwhile, so the minute before the outage once counted for a minute after it.
#[test]
fn what_was_sent_before_the_roots_were_down_does_not_hold_up_reports_afterwards() {
    for stop in [|node| Action::Kill { node }, |node| Action::Pause { node }] {
        let mut world = network_of(1, 60, 10_000, Temper::Walk, costly());
        assert!(!world.shown.0.throttled.is_empty());
        (0..60).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Still }, 0));
        (0..3).map(Node::Root).for_each(|node| after(&mut world, stop(node), 0));
        world.run_for(70_000).unwrap();
        (0..3).map(Node::Root).for_each(|node| after(&mut world, Action::Start { node }, 0));
        world.run_for(15_000).unwrap();
        assert_all_fresh_through(&world, HOME);
        assert!(world.shown.0.throttled.is_empty());
    }
}

/// Two roots refuse at first, as when they are started after the one that was restored. Each restore once cost a hub three handshakes.
#[test]
fn a_busy_network_is_current_soon_after_each_of_three_restores() {
    for (hubs, phase) in [(1, 0), (1, 2000), (1, 4000), (2, 6000)] {
        let questions = costly().zip(0..).map(|(it, no)| (format!("q{no}"), it)).collect();
        let mut world = World::new(Plan { roots: 3, ..Plan::quiet(&vec![14; hubs], 2, questions) }, false).unwrap();
        (0..14 * hubs).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
        world.run_for(30_000).unwrap();
        after(&mut world, Action::BackupRoots, 40_000 + phase);
        for _ in 0..3 {
            after(&mut world, Action::RestoreRoots, 0);
            (1..3).map(Node::Root).for_each(|node| after(&mut world, Action::Kill { node }, 0));
            world.run_for(1000).unwrap();
            (1..3).map(Node::Root).for_each(|node| after(&mut world, Action::Start { node }, 0));
            world.run_for(6000).unwrap();
            assert!(world.shown.0.sources.iter().all(|source| !source.stale), "{hubs} hubs, at {}", world.now);
            world.run_for(8000).unwrap();
        }
        world.run_for(20_000).unwrap();
    }
}

/// Each new link costs it a handshake, for which it soon has to save up.
#[test]
fn a_throttled_hub_is_named_while_it_saves_up_for_a_handshake() {
    let mut world = network_of(1, 60, 5000, Temper::Walk, costly());
    for _ in 0..6 {
        while world.relays[0].process.as_ref().unwrap().status().root.is_none() {
            world.run_for(500).unwrap();
            assert!(!world.shown.0.throttled.is_empty() || !world.shown.0.sources[0].stale, "at {}", world.now);
        }
        world.run_for(3000).unwrap();
        (0..3).map(Node::Root).for_each(|node| after(&mut world, Action::Kill { node }, 0));
        (0..3).map(Node::Root).for_each(|node| after(&mut world, Action::Start { node }, 0));
        world.run_for(500).unwrap();
    }
}

/// The root hears first of a process that has died since, so the next has to dial again, and then waits as a passing copy would.
#[test]
fn a_depot_whose_reset_began_late_for_want_of_budget_is_not_stale_with_no_hub_named() {
    for (resets, wait) in [4, 6, 8].into_iter().flat_map(|resets| [0, 6000, 12_000, 18_000].map(|wait| (resets, wait)))
    {
        let (mut plan, node) = (calm(1, 2), Node::Depot(1));
        plan.tuning.limit_ppm = 6000;
        let mut world = World::new(plan, false).unwrap();
        world.run_for(70_000).unwrap();
        after(&mut world, Action::Wipe { depot: 1 }, 0);
        (0..resets).for_each(|_| after(&mut world, Action::Reset { node: HOME }, 1500));
        after(&mut world, Action::Start { node }, 3000 + wait);
        after(&mut world, Action::Reboot { depot: 1, error: 0 }, 80_000);
    }
}

/// Its debt for dials outlasts each run.
#[test]
fn a_lone_throttled_hub_is_named_while_it_saves_up_after_a_restart() {
    let mut world = network_of(1, 60, 5000, Temper::Walk, costly());
    for _ in 0..6 {
        after(&mut world, Action::Kill { node: HOME }, 0);
        after(&mut world, Action::Start { node: HOME }, 500);
        while world.relays[0].process.as_ref().unwrap().status().root.is_none() {
            world.run_for(500).unwrap();
            assert!(!world.shown.0.throttled.is_empty() || !world.shown.0.sources[0].stale, "at {}", world.now);
        }
        world.run_for(3000).unwrap();
    }
}

/// What the old roots last said of their minute has waited in the hub's socket, and is long out of date when it is read.
#[test]
fn a_hub_that_wakes_after_a_restore_does_not_pass_off_an_old_minute_as_the_last() {
    let (mut world, node) = (World::new(Plan { roots: 3, ..calm(2, 8) }, false).unwrap(), Node::Hub(1));
    world.run_for(20_000).unwrap();
    (0..40).for_each(|_| after(&mut world, Action::Reset { node: HOME }, 1500));
    assert!(world.ingress.is_in_use(world.now));
    after(&mut world, Action::Pause { node }, 5000);
    after(&mut world, Action::BackupRoots, 0);
    (0..3).map(Node::Root).for_each(|node| after(&mut world, Action::Pause { node }, 0));
    world.run_for(70_000).unwrap();
    after(&mut world, Action::Start { node }, 1);
    after(&mut world, Action::RestoreRoots, 1);
    let (_, age) = world.relays[1].process.as_ref().unwrap().minute();
    assert!(age >= Duration::from_secs(60), "it was said {age:?} ago");
    world.run_for(15_000).unwrap();
    assert_all_fresh_through(&world, HOME);
    assert!(world.shown.0.throttled.is_empty());
}

#[test]
fn hubs_spread_over_the_roots_again_after_those_have_restarted() {
    let mut world = World::new(Plan { roots: 3, ..Plan::quiet(&[1; 6], 2, calm(1, 1).questions) }, false).unwrap();
    let roots =
        |world: &World| Vec::from_iter(world.relays.iter().map(|it| it.process.as_ref().unwrap().status().root));
    world.run_for(150_000).unwrap();
    let before = roots(&world);
    for node in (0..3).map(Node::Root) {
        after(&mut world, Action::Kill { node }, 15_000);
        after(&mut world, Action::Start { node }, 15_000);
    }
    assert_ne!(roots(&world), before);
    for _ in 0..200 {
        world.run_for(1000).unwrap();
        assert!(world.shown.0.throttled.is_empty() && world.shown.0.sources.iter().all(|source| !source.stale));
    }
    assert_eq!(roots(&world), before);
}

/// Routine reports take about half of the limit, so there is some to spare.
#[test]
fn a_busy_network_sends_standbys_configs_only_once_edits_have_paused() {
    let mut world = network(60, 16_000, Temper::Walk, costly());
    world.run_for(70_000).unwrap();
    let (time, node) = (now(&world), Node::Hub(1));
    put_query(&mut world, time, count(60_000));
    after(&mut world, Action::Kill { node }, 0);
    after(&mut world, Action::Start { node }, 50_000);
    let prepared = |world: &World| world.relays[1].process.as_ref().unwrap().standbys_with_configs();
    assert!((35.0..60.0).contains(&world.ingress.percent(world.now)), "{}%", world.ingress.percent(world.now));
    assert_eq!(prepared(&world), 0);
    world.run_for(30_000).unwrap();
    assert_eq!(prepared(&world), 60);
}
