//! Moves that used to start too late, or be undone. Each is tried at many phases of the beat, and nobody may be stale.

use tiertrack_protocol::Now;
use tiertrack_protocol::time::Duration;

use super::{HOME, after, calm};
use crate::action::Action;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::world::World;

/// Tries `faults` on a network at rest, with no excuse for a double fault.
pub(super) fn at_each_phase(plan: &Plan, faults: impl Fn(&mut World)) {
    for phase in (0..4000).step_by(250) {
        let plan = Plan { seed: phase as u64, ..plan.clone() };
        let mut world = World::new(plan, false).unwrap();
        world.run_for(40_000 + phase).unwrap();
        faults(&mut world);
    }
}

#[test]
fn a_depot_that_restarts_finds_the_hub_that_replaced_all_those_it_was_started_with() {
    let mut world = World::new(calm(1, 2), false).unwrap();
    world.run_for(20_000).unwrap();
    after(&mut world, Action::AddHub, 10_000);
    (0..2).for_each(|depot| after(&mut world, Action::Rehome { depot, hub: 1 }, 90_000));
    after(&mut world, Action::Kill { node: HOME }, 30_000);
    after(&mut world, Action::Reboot { depot: 1, error: 0 }, 20_000);
    super::assert_all_fresh_through(&world, Node::Hub(1));
}

/// The root has no hub for them any more, and they have not yet found that out.
#[test]
fn depots_leave_a_hub_that_is_cut_off_just_after_it_has_restarted() {
    at_each_phase(&calm(3, 4), |world| {
        after(world, Action::Kill { node: HOME }, 0);
        after(world, Action::Start { node: HOME }, 0);
        let members = |world: &World| world.relays[0].process.as_ref().unwrap().status().members;
        let is_welcomed = |world: &World| {
            let status = world.sites[0].process.as_ref().unwrap().status(world.sites[0].clock.now(world.now));
            status.hub.is_some()
        };
        world.run_for(20).unwrap();
        while !is_welcomed(world) && members(world) == 0 {
            world.run_for(1).unwrap();
        }
        after(world, Action::cut(HOME, Some(Node::Root(0))), 30_000);
    });
}

#[test]
fn depots_are_not_sent_home_to_a_hub_that_hears_slowly() {
    at_each_phase(&Plan { commit_delay: 300, ..calm(3, 4) }, |world| {
        after(world, Action::Kill { node: HOME }, 0);
        after(world, Action::Start { node: HOME }, 10_000);
        after(world, Action::Pause { node: HOME }, 8000);
        after(world, Action::Start { node: HOME }, 2000);
        after(world, Action::Cut { node: HOME, other: None, delay: Some(1500), deaf: true, mute: false }, 150_000);
    });
}

/// The hubs have little credit, so they are slow to say that the real depot stands by there too.
#[test]
fn a_copy_that_is_refused_at_a_hub_does_not_keep_the_real_depot_from_moving_there() {
    for limit_ppm in [3600, 4000, 4400] {
        let mut plan = calm(2, 4);
        plan.tuning.limit_ppm = limit_ppm;
        at_each_phase(&plan, |world| {
            world.run_for(60_000).unwrap();
            world.switch_on_copy(0, None).unwrap();
            world.run_for(40_000).unwrap();
            after(world, Action::cut(HOME, Some(Node::Root(0))), 0);
            let is_moved = |world: &World, depot: usize| world.shown.0.sources[depot].hub == "h1";
            while !is_moved(world, 1) {
                world.run_for(100).unwrap();
            }
            world.run_for(3000).unwrap();
            assert!(is_moved(world, 0) || !world.shown.0.throttled.is_empty(), "{limit_ppm}");
        });
    }
}

/// The first disk's interval takes all of the bound, so the second must be given none until that window has ended.
#[test]
fn a_row_is_not_held_when_two_disks_are_lost_in_one_window() {
    let (aggregate, bound, group_by) = (Aggregate::Count, Bound::Absolute(3.0), vec![Column::Depot]);
    let question = Question { aggregate, bound, group_by, every: Some(60_000), ..Plan::history_question() };
    for second_life in (0..6000).step_by(1000) {
        let mut plan = Plan::quiet(&[2], 2, [("q0".to_owned(), question.clone())].into());
        plan.tuning.predict = false;
        let mut world = World::new(plan, false).unwrap();
        after(&mut world, Action::SetTemper { depot: 0, temper: Temper::Walk }, 63_000);
        for life in [second_life, 120_000] {
            after(&mut world, Action::Wipe { depot: 0 }, 0);
            after(&mut world, Action::Kill { node: HOME }, 0);
            after(&mut world, Action::Start { node: HOME }, 0);
            after(&mut world, Action::Start { node: Node::Depot(0) }, 0);
            // The new disk is granted its part before it has a reading in the window.
            after(&mut world, Action::Silence { depot: 0, millis: 25_000 }, 24_000);
            let readings = world.shown.0.sources[0].readings;
            while world.shown.0.sources[0].readings == readings {
                world.run_for(100).unwrap();
            }
            world.run_for(life).unwrap();
        }
    }
}

/// Its reports are stuck on the way up, but a change of queries has its hub welcome it again.
#[test]
fn a_welcome_from_a_hub_that_cannot_hear_does_not_call_off_a_move() {
    for wait in [2500, 3500] {
        at_each_phase(&calm(2, 1), |world| {
            let node = Node::Depot(0);
            after(world, Action::Cut { node, other: Some(HOME), delay: None, deaf: false, mute: true }, wait);
            for number in 1..4 {
                after(world, Action::PutQuery { number, seed: 992_149 }, 1200);
            }
            world.run_for(15_000).unwrap();
        });
    }
}

/// The root places it at the second hub first, and at the third when nothing comes of that.
#[test]
fn a_place_that_comes_late_does_not_take_a_depot_from_the_hub_that_it_has_found_since() {
    at_each_phase(&calm(3, 1), |world| {
        let (node, other) = (Node::Hub(1), Some(Node::Root(0)));
        after(world, Action::Cut { node, other, delay: Some(13_000), deaf: true, mute: false }, 0);
        world.progress.interrupt(world.now, |_| true);
        after(world, Action::Kill { node: HOME }, 0);
        for _ in 0..200 {
            world.run_for(100).unwrap();
            let status = world.sites[0].process.as_ref().unwrap().status(Now::from_millis(0, 0));
            assert!(world.shown.0.sources[0].hub != "h2" || status.hub.as_deref() == Some("h2"), "at {}", world.now);
        }
    });
}

/// Its own hub comes back while the root's answer is on its way to the other.
fn take_back_a_request(seed: u64) {
    for cut_for in (3000..7000).step_by(250) {
        let mut world = super::fixtures::running(Plan { seed, ..calm(2, 1) });
        let (node, other) = (Node::Depot(0), Some(Node::Root(0)));
        after(&mut world, Action::Cut { node: Node::Hub(1), other, delay: Some(2800), deaf: true, mute: false }, 0);
        after(
            &mut world,
            Action::Cut { node, other: Some(HOME), delay: Some(cut_for), deaf: false, mute: true },
            cut_for,
        );
        after(&mut world, Action::Mend { node }, 0);
        let (mended_at, mut is_back) = (world.shown.0.time, false);
        for _ in 0..100 {
            world.run_for(100).unwrap();
            let hub = world.sites[0].process.as_ref().unwrap().status(Now::from_millis(0, 0)).hub;
            assert!(!is_back || hub.as_deref() == Some("h0"), "it has left its home again: {cut_for}");
            is_back |= hub.as_deref() == Some("h0") && world.shown.0.sources[0].covered_to > Some(mended_at - 2000);
        }
    }
}

#[test]
fn a_depot_that_has_taken_back_its_request_is_not_moved_to_a_slow_hub() {
    (0..8).for_each(take_back_a_request);
}

/// Its restarts have used up the budget, so it has no second link.
#[test]
fn a_hub_that_is_waiting_for_credit_finds_another_root_when_its_own_stops() {
    for phase in (0..3000).step_by(1000) {
        let mut plan = Plan { roots: 3, ..calm(1, 4) };
        plan.tuning.limit_ppm = 6000;
        let mut world = World::new(plan, false).unwrap();
        let status = |world: &World| world.relays[0].process.as_ref().unwrap().status();
        while !status(&world).throttled || status(&world).root.is_none() {
            after(&mut world, Action::Kill { node: HOME }, 100);
            after(&mut world, Action::Start { node: HOME }, 1000 + phase);
        }
        let node: Node = status(&world).root.unwrap().parse().unwrap();
        after(&mut world, Action::Pause { node }, 7000);
        assert!((0..3).map(Node::Root).any(|root| root != node && world.net.is_linked(HOME, root)), "{phase}");
    }
}

/// Its depots would find out only when they next report.
#[test]
fn depots_do_not_wait_on_a_hub_whose_machine_has_rebooted() {
    let mut plan = calm(2, 3);
    plan.tuning.beat = Duration::from_secs(3);
    at_each_phase(&plan, |world| {
        let time = world.shown.0.time;
        after(world, Action::Unplug { node: HOME }, 0);
        after(world, Action::Start { node: HOME }, 1200);
        assert!(world.shown.0.sources.iter().all(|source| source.covered_to > Some(time)));
    });
}

/// Its depots' standby hubs are as deaf, so nothing that the root says can reach them.
#[test]
fn a_hub_whose_credit_runs_out_unanswered_sends_its_depots_looking() {
    for phase in (0..12_000).step_by(1500) {
        let mut world = super::network(4, 2);
        world.run_for(phase).unwrap();
        world.progress.interrupt(world.now, |_| true);
        for node in (0..3).map(Node::Hub) {
            after(
                &mut world,
                Action::Cut { node, other: Some(Node::Root(0)), delay: None, deaf: true, mute: false },
                0,
            );
        }
        while !world.relays[0].process.as_ref().unwrap().status().throttled {
            world.run_for(100).unwrap();
            assert!(world.now < 80_000, "its credit outlasted its link");
        }
        world.run_for(4500).unwrap();
        assert_eq!(world.relays[0].process.as_ref().unwrap().status().root, None, "{phase}");
        world.run_for(10_000).unwrap();
        super::assert_all_fresh_through(&world, Node::Hub(3));
    }
}

/// Its depots have begun to look for another hub by then.
#[test]
fn a_hub_that_gives_up_on_a_root_that_ignores_it_does_not_tell_its_depots_that_all_is_well() {
    let mut world = super::network(1, 2);
    let status = |world: &World| world.relays[0].process.as_ref().unwrap().status();
    after(&mut world, Action::Cut { node: HOME, other: Some(Node::Root(0)), delay: None, deaf: true, mute: false }, 0);
    while status(&world).root.is_some() {
        world.run_for(100).unwrap();
    }
    for _ in 0..150 {
        world.run_for(100).unwrap();
        assert!(world.relays[0].process.as_ref().unwrap().has_no_root());
    }
}

/// Its kernel never gives up, and by then resends only every minute or two.
#[test]
fn a_hub_leaves_a_link_on_which_it_hears_a_root_that_has_long_not_heard_it() {
    for cut_for in [60_000, 110_000, 260_000] {
        let (mut world, other) = (super::network(1, 2), Some(Node::Root(0)));
        after(&mut world, Action::Cut { node: HOME, other, delay: None, deaf: false, mute: true }, cut_for);
        after(&mut world, Action::Mend { node: HOME }, 30_000);
        super::assert_all_fresh_through(&world, HOME);
    }
}

/// It asks by itself only every 5 s.
#[test]
fn a_depot_with_a_new_disk_is_reset_as_soon_as_its_hub_has_set_its_old_values_apart() {
    at_each_phase(&calm(2, 2), |world| {
        after(world, Action::Wipe { depot: 0 }, 0);
        after(world, Action::cut(Node::Depot(0), Some(HOME)), 0);
        after(world, Action::Pause { node: HOME }, 0);
        after(world, Action::Pause { node: Node::Depot(1) }, 0);
        after(world, Action::Start { node: Node::Depot(0) }, 14_000);
        after(world, Action::Start { node: HOME }, 0);
        let members = |world: &World| world.relays[0].process.as_ref().unwrap().status().members;
        while members(world) == 2 {
            world.run_for(100).unwrap();
        }
        let parked_at = world.now;
        while world.shown.0.sources[0].reset_at.is_none() {
            world.run_for(100).unwrap();
        }
        assert!(world.now - parked_at < 1000);
    });
}

/// Each silent failure takes up to 3 s to notice, and a depot is stale from 7 s. Only reporting through two hubs at once would help.
#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_silent_failures_in_a_row_leave_a_depot_stale() {
    let mut plan = Plan { commit_delay: 300, ..calm(4, 2) };
    plan.weather.latency = 200;
    at_each_phase(&plan, |world| {
        for hub in (0..3).map(Node::Hub) {
            after(world, Action::cut(hub, Some(Node::Root(0))), 0);
            let status = |world: &World| world.sites[0].process.as_ref().unwrap().status(Now::from_millis(0, 0));
            let given_up_at = world.now + 10_000;
            while status(world).hub == Some(hub.to_string()) && world.now < given_up_at {
                world.run_for(1).unwrap();
            }
        }
        world.run_for(20_000).unwrap();
    });
}

/// A report covers up to a beat ago, so a longer beat leaves less of the 7 s for resent packets.
#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_with_a_long_beat_a_few_lost_packets_make_a_depot_stale() {
    let mut plan = Plan { commit_delay: 300, ..calm(2, 8) };
    (plan.tuning.beat, plan.weather.latency, plan.weather.loss_percent) = (Duration::from_secs(4), 200, 15);
    // It takes bad luck, so any change of timing may hide it for a while.
    at_each_phase(&plan, |world| world.run_for(1_500_000).unwrap());
}

/// Every hub gets a processor for a fifth of the time, so no move can help, and each is work for two of them.
#[test]
fn depots_are_not_moved_between_hubs_that_are_all_starved() {
    let mut world = super::network(5, 4);
    world.progress.moved_at = None;
    for turn in 0..150 {
        after(&mut world, Action::Start { node: Node::Hub(turn % 5) }, 500);
        after(&mut world, Action::Pause { node: Node::Hub(turn % 5) }, 0);
    }
    assert!(world.progress.moved_at.is_none(), "depots are moved between starved hubs");
}

/// The root calls both of the other hubs slow. But one was only silent for a moment, and has been prompt since.
#[test]
fn depots_go_to_a_hub_that_has_mended_before_one_that_is_still_slow() {
    for phase in (0..4000).step_by(500) {
        let mut world = super::network(3, 4);
        let (node, other) = (Node::Hub(1), Some(Node::Root(0)));
        // A packet takes from half of this to all of it, so none is prompt.
        after(&mut world, Action::Cut { node, other, delay: Some(2100), deaf: false, mute: true }, 10_000);
        after(&mut world, Action::Pause { node: Node::Hub(2) }, 4000);
        after(&mut world, Action::Start { node: Node::Hub(2) }, 8000 + phase);
        after(&mut world, Action::Kill { node: HOME }, 3000);
        super::assert_all_fresh_through(&world, Node::Hub(2));
    }
}

fn deafen_home(beat: Duration, latency: i64) {
    let mut plan = Plan { commit_delay: 60, ..calm(3, 1) };
    (plan.tuning.beat, plan.weather.latency, plan.weather.user_timeout) = (beat, latency, true);
    let deaf = Action::Cut { node: HOME, other: None, delay: None, deaf: true, mute: false };
    at_each_phase(&plan, |world| {
        after(world, Action::Silence { depot: 0, millis: 4500 }, 4000);
        after(world, deaf, 20_000);
    });
}

#[test]
fn a_depot_leaves_a_hub_that_hears_nobody_before_it_is_stale() {
    deafen_home(Duration::from_secs(2), 100);
}

/// The hub's word for the first beat shows that it is up, and the depot is not overdue before the second.
#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_with_a_long_beat_a_hub_that_hears_nobody_makes_a_depot_stale() {
    [100, 120, 140].into_iter().for_each(|latency| deafen_home(Duration::from_secs(3), latency));
}

/// The first depot loses its link to its hub, whose cohort gains the second while the first is on its way to another.
#[test]
fn a_hubs_only_depot_is_not_held_up_by_another_that_takes_its_place() {
    let mut oldest = Vec::new();
    for (seed, delay) in (0..).zip((0..5000).step_by(50)) {
        let mut plan = Plan { seed, commit_delay: 300, ..Plan::quiet(&[1, 3], 2, calm(1, 1).questions) };
        (plan.tuning.beat, plan.weather.latency) = (Duration::from_secs(1), 200);
        let mut world = World::new(plan, false).unwrap();
        world.run_for(40_000).unwrap();
        after(&mut world, Action::cut(Node::Depot(0), Some(HOME)), delay / 2);
        after(&mut world, Action::Rehome { depot: 1, hub: 0 }, 0);
        let age = |_| {
            world.run_for(50).unwrap();
            world.shown.0.time - world.shown.0.sources[0].covered_to.unwrap()
        };
        oldest.push((0..200).map(age).max().unwrap());
    }
    // Each move that has to be tried again adds over a second.
    assert!(oldest.iter().all(|&age| age <= 6600), "some moves are slow: {oldest:?}");
}

/// The oracle sees to it that the depot is current within 30 s of having a path.
#[test]
fn a_slow_link_to_its_home_does_not_delay_the_rebuild_of_a_depot_whose_hub_has_failed() {
    for delay in (3000..=6000).step_by(500) {
        at_each_phase(&Plan { commit_delay: 300, ..calm(3, 1) }, |world| {
            let node = Node::Depot(0);
            after(world, Action::Cut { node, other: Some(HOME), delay: Some(delay), deaf: false, mute: true }, 6000);
            after(world, Action::Wipe { depot: 0 }, 3000);
            after(world, Action::Start { node }, 3000);
            after(world, Action::Unplug { node: Node::Hub(1) }, 5500);
            after(world, Action::Start { node: Node::Hub(1) }, 40_000);
        });
    }
}

/// Hubs spend what they have for dials on roots that are replaced again at once. A lost disk's 12 s and its reset would come on top
/// of this wait, and have only what is left of 30 s.
#[test]
#[should_panic(expected = "the hub is saving up")]
fn known_issue_a_hub_that_has_just_dialled_twice_waits_long_to_dial_again() {
    for gap in (400..1000).step_by(50) {
        let mut plan = calm(2, 3);
        plan.weather.latency = 200;
        let mut world = World::new(plan, false).unwrap();
        world.run_for(90_000).unwrap();
        after(&mut world, Action::BackupRoots, 20_000);
        (0..2).for_each(|_| after(&mut world, Action::RestoreRoots, gap));
        after(&mut world, Action::RestoreRoots, 15_000);
        assert!(!world.shown.0.sources[0].stale, "the hub is saving up");
    }
}

/// Each restore takes the hubs' word for the last minute's traffic, and must date that up to 2 s late.
#[test]
fn many_restores_in_a_row_leave_no_depot_stale_with_the_limit_out_of_use() {
    for (restores, gap) in (4..9).flat_map(|restores| (4000..=10_000).step_by(1500).map(move |gap| (restores, gap))) {
        let mut world = World::new(Plan { roots: 3, ..calm(2, 3) }, false).unwrap();
        world.run_for(10_000).unwrap();
        after(&mut world, Action::BackupRoots, 2000);
        (0..restores).for_each(|_| after(&mut world, Action::RestoreRoots, gap));
        world.run_for(70_000).unwrap();
    }
}
