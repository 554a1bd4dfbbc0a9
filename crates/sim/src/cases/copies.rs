//! Two processes with one depot's key, and which of them has its place.

use super::budget::{costly, network_of};
use super::{HOME, after, calm, network};
use crate::action::Action;
use crate::gap::Gap;
use crate::net::Host;
use crate::plan::Plan;
use crate::roster::Node;
use crate::sensors::Temper;
use crate::trial::come_to_rest;
use crate::world::World;

/// Whether the original has the place.
fn is_reporting(world: &World, depot: usize) -> bool {
    let site = &world.sites[depot];
    site.process.as_ref().unwrap().status(site.clock.now(world.now)).hub.is_some()
}

/// Runs a copy of the first depot for a while, and waits for the alarm.
fn copy_raises_alarm(world: &mut World, runs_for: i64) -> bool {
    world.switch_on_copy(0, None).unwrap();
    let off_at = world.now + runs_for;
    let mut is_named = false;
    while world.now < off_at + 90_000 {
        world.run_for(1000).unwrap();
        is_named |= world.control.state.copied_depots().any(|name| name == "d0");
        if world.now == off_at {
            world.stop(Node::Copy(0), Host::Dead);
        }
    }
    is_named
}

#[test]
fn a_copy_does_not_displace_a_depot_that_is_sending_a_backlog() {
    for (hubs, can_reach_home) in [(1, true), (2, true), (2, false)] {
        let mut homes = vec![0; hubs];
        homes[0] = 2;
        let questions = [("history".to_owned(), Plan::history_question())];
        let mut world = World::new(Plan::quiet(&homes, 2, questions.into()), false).unwrap();
        after(&mut world, Action::UploadHistory { depot: 0, minutes: 60_000 }, 15_000);
        if !can_reach_home {
            after(&mut world, Action::cut(Node::Copy(0), Some(HOME)), 0);
        }
        assert!(world.shown.0.sources[0].stale, "the backlog has gone too quickly");
        assert!(copy_raises_alarm(&mut world, 20_000), "{hubs} hubs");
        assert_eq!(world.shown.0.sources[0].reset_at, None);
    }
}

#[test]
fn a_copy_costs_a_depot_nothing_though_its_disk_is_full() {
    let mut world = network(2, 2);
    after(&mut world, Action::Backup { depot: 0 }, 5000);
    after(&mut world, Action::FillDisk { depot: 0 }, 30_000);
    assert!(copy_raises_alarm(&mut world, 60_000));
    after(&mut world, Action::Heal, 0);
    come_to_rest(&mut world).unwrap();
}

/// "A depot may be stale while its link carries what it must fetch." The oracle limits how long that is.
#[test]
fn a_depot_is_stale_only_briefly_while_a_copy_takes_its_turn_over_a_slow_link() {
    let stale = [450, 500, 550, 600].map(is_stale_in_turns_with_latency);
    assert!(stale.contains(&true), "no link is slow enough to try the oracle's limit");
}

/// That happens before the copy has had any turn, in about one timing of three. In a few others it is shown as stale a little too soon.
#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_is_stale_if_it_is_moved_while_every_link_is_slow() {
    for error in (0..72).step_by(6).filter_map(|seed| take_turns(900, seed).err()) {
        assert!(!error.to_string().starts_with("a depot with a path"), "{error}");
    }
}

#[test]
fn a_depot_stays_fresh_while_it_and_a_copy_take_turns_over_ordinary_links() {
    assert_eq!([5, 50].map(is_stale_in_turns_with_latency), [false; 2]);
}

fn is_stale_in_turns_with_latency(latency: i64) -> bool {
    take_turns(latency, 0).unwrap().oracle.gaps.contains(&Gap::StaleAtChangeOfHands)
}

fn take_turns(latency: i64, seed: u64) -> anyhow::Result<World> {
    let mut plan = calm(2, 2);
    (plan.weather.latency, plan.seed) = (latency, seed);
    let mut world = World::new(plan, false)?;
    world.run_for(60_000)?;
    world.switch_on_copy(0, Some(world.now))?;
    after(&mut world, Action::FeedCopy { depot: 0 }, 0);
    world.run_for(300_000)?;
    assert!(world.shown.0.sources[0].reset_at.is_some());
    Ok(world)
}

/// It loses its disk just as the copy gets the place. Its 30 s begin once it has had a path for as long.
#[test]
fn a_depot_that_needs_a_config_takes_no_readings_in_its_copys_turn() {
    let mut plan = calm(2, 2);
    plan.weather.latency = 300;
    let mut world = World::new(plan, false).unwrap();
    world.run_for(60_000).unwrap();
    let original = world.control.state.holder_of(0);
    world.switch_on_copy(0, Some(world.now)).unwrap();
    after(&mut world, Action::FeedCopy { depot: 0 }, 0);
    while world.control.state.holder_of(0) == original {
        world.run_for(1000).unwrap();
    }
    after(&mut world, Action::Wipe { depot: 0 }, 0);
    after(&mut world, Action::Start { node: Node::Depot(0) }, 55_000);
    assert!(!world.oracle.gaps.contains(&Gap::NoIntakeInCopysTurn));
    world.run_for(8000).unwrap();
    assert!(world.oracle.gaps.contains(&Gap::NoIntakeInCopysTurn));
}

/// The hub speaks far less often than the copy runs.
#[test]
fn a_copy_that_runs_briefly_raises_an_alarm_however_short_the_budget() {
    for phase in (0..24_000).step_by(6000) {
        let mut world = network_of(2, 60, 1000, Temper::Walk, costly());
        world.plan.tolerated = vec![Gap::ThrottledBelowThreeQuarters];
        world.run_for(30_000 + phase).unwrap();
        assert!(copy_raises_alarm(&mut world, 12_000), "{phase}");
    }
}

/// Their hub has died, and the one that they have gone to takes minutes to say so and adopt them.
#[test]
fn a_copy_costs_no_reading_however_long_its_move_waits_for_budget() {
    for wait in [0, 30_000, 60_000] {
        let mut world = network_of(2, 60, 1000, Temper::Walk, costly());
        world.plan.tolerated = vec![Gap::ThrottledBelowThreeQuarters];
        while world.sites.iter().any(|site| !site.process.as_ref().unwrap().is_admitted()) {
            world.run_for(1000).unwrap();
        }
        after(&mut world, Action::Kill { node: HOME }, wait);
        (0..60).step_by(10).for_each(|depot| world.switch_on_copy(depot, None).unwrap());
        world.run_for(180_000).unwrap_or_else(|error| panic!("after {wait} ms: {error:#}"));
    }
}

#[test]
fn a_depot_with_no_readings_gets_its_place_back_from_a_copy_that_has_been_switched_off() {
    for has_asked in [false, true] {
        let mut world = World::new(Plan::quiet(&[2, 0], 0, Default::default()), false).unwrap();
        world.run_for(30_000).unwrap();
        let node = Node::Depot(1);
        after(&mut world, Action::cut(node, Some(HOME).filter(|_| has_asked)), 0);
        after(&mut world, Action::Reboot { depot: 1, error: 0 }, 4000);
        after(&mut world, Action::cut(node, None), 15_000);
        after(&mut world, Action::Displace { depot: 1 }, 20_000);
        after(&mut world, Action::Mend { node }, 20_000);
        after(&mut world, Action::StopCopy { depot: 1 }, 40_000);
    }
}

#[test]
fn a_depot_that_restored_roots_have_refused_gets_its_place_back() {
    let mut world = World::new(Plan::quiet(&[2], 0, Default::default()), false).unwrap();
    world.run_for(20_000).unwrap();
    after(&mut world, Action::BackupRoots, 5000);
    after(&mut world, Action::cut(Node::Depot(1), None), 0);
    after(&mut world, Action::Reboot { depot: 1, error: 0 }, 5000);
    after(&mut world, Action::RestoreRoots, 15_000);
    after(&mut world, Action::Displace { depot: 1 }, 20_000);
    after(&mut world, Action::Mend { node: Node::Depot(1) }, 20_000);
    after(&mut world, Action::StopCopy { depot: 1 }, 40_000);
}

#[test]
fn a_depot_with_no_readings_that_restarts_while_a_copy_has_its_place_gets_it_back() {
    for is_restored in [false, true] {
        let mut world = World::new(Plan::quiet(&[2, 0], 0, Default::default()), false).unwrap();
        world.run_for(20_000).unwrap();
        after(&mut world, Action::BackupRoots, 5000);
        after(&mut world, Action::cut(Node::Depot(1), None), 15_000);
        after(&mut world, Action::Displace { depot: 1 }, 20_000);
        after(&mut world, Action::Reboot { depot: 1, error: 0 }, 1000);
        after(&mut world, Action::Mend { node: Node::Depot(1) }, 25_000);
        after(&mut world, Action::StopCopy { depot: 1 }, 0);
        after(&mut world, if is_restored { Action::RestoreRoots } else { Action::Heal }, 45_000);
    }
}

/// It loses power, so its hub sees no link close, and it can then reach only another hub.
#[test]
fn a_dead_holder_gives_way_while_its_hub_is_throttled() {
    let mut world = network_of(2, 60, 5000, Temper::Walk, costly());
    let (node, time) = (Node::Depot(0), world.shown.0.time);
    after(&mut world, Action::cut(node, Some(HOME)), 0);
    after(&mut world, Action::Unplug { node }, 0);
    after(&mut world, Action::Start { node }, 0);
    while !is_reporting(&world, 0) {
        world.run_for(500).unwrap();
    }
    assert!(world.shown.0.time - time < 40_000, "after {} ms", world.shown.0.time - time);
}

#[test]
fn a_copy_does_not_keep_the_place_that_restored_roots_have_given_it() {
    let (mut world, node) = (network(2, 1), Node::Depot(0));
    after(&mut world, Action::BackupRoots, 5000);
    after(&mut world, Action::StartCopy { depot: 0 }, 40_000);
    after(&mut world, Action::cut(Node::Copy(0), None), 0);
    after(&mut world, Action::RestoreRoots, 10_000);
    after(&mut world, Action::Kill { node }, 0);
    after(&mut world, Action::Mend { node: Node::Copy(0) }, 20_000);
    after(&mut world, Action::Start { node }, 45_000);
    assert!(!world.shown.0.sources[0].stale && is_reporting(&world, 0));
}

/// The root gives the place to a copy while the depot is cut off, and its word of that is lost with the hub's link.
#[test]
fn a_hub_that_has_missed_a_place_does_not_go_on_speaking_for_the_wrong_process() {
    let (mut world, node, root) = (network(2, 1), Node::Depot(0), Some(Node::Root(0)));
    after(&mut world, Action::Pause { node }, 0);
    after(&mut world, Action::Reset { node }, 20);
    after(&mut world, Action::Displace { depot: 0 }, 0);
    while !world.control.is_about_to_hear_a_request() {
        assert!(world.now < 60_000);
        world.run_for(1).unwrap();
    }
    after(&mut world, Action::Cut { node: HOME, other: root, delay: None, deaf: true, mute: false }, 100);
    after(&mut world, Action::StopCopy { depot: 0 }, 0);
    after(&mut world, Action::Reset { node: HOME }, 0);
    after(&mut world, Action::Heal, 40_000);
    after(&mut world, Action::Kill { node: HOME }, 10_000);
    super::assert_all_fresh_through(&world, Node::Hub(1));
}

/// The root places the dead process at a hub where its idle link still stands.
#[test]
fn a_dead_holder_that_was_being_moved_gives_way_while_the_budget_is_short() {
    for failure in [Action::Pause { node: HOME }, Action::Kill { node: HOME }] {
        let (mut world, node) = (network_of(3, 30, 4666, Temper::Walk, costly()), Node::Depot(0));
        world.run_for(60_000).unwrap();
        let died_at = world.now;
        after(&mut world, Action::Unplug { node }, 0);
        after(&mut world, failure, 8000);
        after(&mut world, Action::Start { node: HOME }, 0);
        after(&mut world, Action::Start { node }, 0);
        while !is_reporting(&world, 0) {
            world.run_for(500).unwrap();
        }
        assert!(world.now - died_at < 45_000, "after {} ms", world.now - died_at);
    }
}

/// The last report of the process that died is resent by its kernel, and reaches the hub while the next is rebuilding.
#[test]
fn a_dead_processs_last_report_that_comes_very_late_keeps_no_new_disk_stale() {
    let offs = |mended| (3000..11_000).step_by(400).map(move |off| (off, mended));
    for (off, mended) in (16_000..22_000).step_by(400).flat_map(offs) {
        let (mut world, node) = (network(6, 1), Node::Depot(0));
        (1..5).for_each(|hub| after(&mut world, Action::Unplug { node: Node::Hub(hub) }, 0));
        after(&mut world, Action::cut(HOME, None), 2300);
        after(&mut world, Action::Wipe { depot: 0 }, off);
        after(&mut world, Action::Start { node }, mended - off);
        after(&mut world, Action::Mend { node: HOME }, 30_000);
    }
}

/// The second depot's log has been trimmed past the roots' backup, so it must fetch that if they are restored.
fn trimmed_past_a_backup() -> World {
    let mut world = World::new(Plan { retention: 0, ..calm(1, 2) }, false).unwrap();
    world.run_for(20_000).unwrap();
    after(&mut world, Action::BackupRoots, 180_000);
    world
}

fn restore_roots(world: &mut World) {
    after(world, Action::RestoreRoots, 40_000);
    assert!(!world.shown.0.sources[1].stale && world.shown.0.sources[1].broke_at.is_none());
}

fn run_a_copy(world: &mut World) {
    after(world, Action::StartCopy { depot: 1 }, 30_000);
    assert_eq!(world.control.state.copied_depots().count(), 1);
}

/// The copy has its place meanwhile.
fn pause_the_original(world: &mut World) {
    let node = Node::Depot(1);
    world.act(Action::Pause { node }).and_then(|()| world.run_for(60_000)).unwrap_or_else(|error| panic!("{error:#}"));
    after(world, Action::Start { node }, 120_000);
    assert!(!world.shown.0.sources[1].stale && is_reporting(world, 1));
    come_to_rest(world).unwrap();
    assert_eq!((world.shown.0.sources[1].broke_at, world.shown.0.sources[1].pending), (None, 0));
}

#[test]
fn a_copy_costs_nothing_after_its_depot_has_fetched_what_it_had_trimmed() {
    let mut world = trimmed_past_a_backup();
    restore_roots(&mut world);
    run_a_copy(&mut world);
    pause_the_original(&mut world);
}

/// The restored roots have never heard of either process.
#[test]
fn a_copy_that_was_refused_before_a_restore_costs_nothing_after_it() {
    for phase in (0..5000).step_by(1000) {
        let mut world = trimmed_past_a_backup();
        after(&mut world, Action::Reboot { depot: 1, error: 0 }, 40_000);
        run_a_copy(&mut world);
        after(&mut world, Action::cut(Node::Copy(1), None), phase);
        restore_roots(&mut world);
        after(&mut world, Action::Mend { node: Node::Copy(1) }, 40_000);
        pause_the_original(&mut world);
    }
}

#[test]
fn a_copy_that_starts_soon_after_a_lost_disk_costs_nothing() {
    let mut world = network(1, 2);
    after(&mut world, Action::Wipe { depot: 1 }, 0);
    after(&mut world, Action::Start { node: Node::Depot(1) }, 60_000);
    run_a_copy(&mut world);
    pause_the_original(&mut world);
}

/// For each second, whether the original has the place.
fn places(world: &mut World, seconds: usize) -> Vec<bool> {
    (0..seconds).map(|_| world.run_for(1000).map(|()| is_reporting(world, 1)).unwrap()).collect()
}

fn longest_turn(places: &[bool], of_original: bool) -> usize {
    places.chunk_by(bool::eq).filter(|turn| turn[0] == of_original).map(<[bool]>::len).max().unwrap_or(0)
}

#[test]
fn a_depot_and_a_copy_that_are_both_sent_readings_take_turns_and_all_count() {
    let mut world = network(2, 2);
    run_a_copy(&mut world);
    after(&mut world, Action::FeedCopy { depot: 1 }, 0);
    let places = places(&mut world, 600);
    for of_original in [false, true] {
        assert!((60..80).contains(&longest_turn(&places, of_original)), "{}", longest_turn(&places, of_original));
    }
    assert_eq!(world.control.state.copied_depots().count(), 1);
    come_to_rest(&mut world).unwrap();
    assert_eq!((world.shown.0.sources[1].broke_at, world.shown.0.sources[1].pending), (None, 0));
}

#[test]
fn a_copy_that_is_sent_nothing_has_one_short_turn() {
    let mut world = network(2, 2);
    after(&mut world, Action::StartCopy { depot: 1 }, 0);
    let places = places(&mut world, 600);
    let without = places.iter().filter(|has_place| !**has_place).count();
    assert!((1..30).contains(&without) && longest_turn(&places, false) == without, "{without} s");
}
