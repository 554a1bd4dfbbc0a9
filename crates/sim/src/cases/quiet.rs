//! A depot with a `stale_after` of five minutes, beside others that have none.

use tiertrack_query::{Log, Millis, Profile, Reading};
use tiertrack_root::{ClockVerdict, Trouble};

use super::fixtures::{
    COLD, DEPOT, ROOT, WARM, count, excursion_starts, hushed, now, play, put_query, put_rule, read, source,
};
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::HOUR;
use crate::net::Usage;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;

const STALE_AFTER: Millis = 300_000;
const PACE: Millis = 104_000;

fn plan() -> Plan {
    let mut plan = Plan { has_archive: true, questions: [("q0".into(), count(60_000))].into(), ..calm(3, 4) };
    let depot = &mut plan.roster.depots[1];
    depot.stale_after = STALE_AFTER.try_into().unwrap();
    depot.sensors[0].profiles = vec![(Some(0), Profile { period: Some(600_000), ..Profile::default() })];
    plan
}

/// The depot has just made a routine report, and its traffic is counted from here.
fn resting(plan: Plan) -> World {
    let mut world = hushed(plan);
    rest(&mut world);
    world
}

fn rest(world: &mut World) {
    world.run_for(10_000).unwrap();
    let since = now(world);
    time_until(world, PACE + 3000, |world| source(world).covered_to > Some(since));
    world.net.usage.insert(DEPOT, Usage::default());
}

#[track_caller]
fn time_until(world: &mut World, most: Millis, mut is_so: impl FnMut(&mut World) -> bool) -> Millis {
    let start = world.now;
    while !is_so(world) {
        assert!(world.now - start < most, "it has not happened in {most} ms: {:?}", source(world));
        world.run_for(50).unwrap();
    }
    world.now - start
}

#[track_caller]
fn stays_fresh(world: &mut World, millis: Millis) {
    for _ in 0..millis / 1000 {
        world.run_for(1000).unwrap();
        assert!(!source(world).stale, "{:?} at {}", source(world), world.now);
    }
}

#[test]
fn it_sends_one_report_and_gets_one_answer_at_its_pace_on_one_link_that_the_carrier_keeps() {
    for stale_after in [STALE_AFTER, 900_000] {
        let mut plan = plan();
        plan.roster.depots[1].stale_after = stale_after.try_into().unwrap();
        let mut world = resting(plan);
        (0..20).for_each(|_| read(&mut world, 0, COLD, PACE / 2 + 150));
        let Usage { dials, writes, bytes } = world.net.usage[&DEPOT];
        // Each of the ten reports also has a signature and a hash.
        let bytes = bytes - 10 * (64 + 16);
        assert!((dials, writes) == (0, 20) && bytes < 600, "{dials} dials, and {bytes} bytes in {writes} writes");
        assert!(!(1..3).any(|hub| world.net.is_linked(DEPOT, Node::Hub(hub))));
        let shown = source(&mut world);
        assert!(shown.readings == 20 && !shown.stale && shown.copied_to == shown.covered_to, "{shown:?}");
        assert!(shown.archived_to >= shown.covered_to.map(|to| to - PACE - 100), "{shown:?}");
    }
}

#[test]
fn an_excursion_is_listed_at_once_whether_a_reading_or_a_period_confirms_it() {
    for is_by_reading in [true, false] {
        let mut world = hushed(plan());
        put_rule(&mut world, 20_000);
        rest(&mut world);
        read(&mut world, -20_000 * Millis::from(is_by_reading), WARM, if is_by_reading { 3000 } else { 20_000 });
        assert_eq!(world.net.usage[&DEPOT].writes, 0, "a warm reading alone can wait");
        if is_by_reading {
            read(&mut world, 0, WARM, 0);
        }
        time_until(&mut world, 2500, |world| excursion_starts(world).len() == 1);
    }
}

#[test]
fn an_excursion_ends_its_wait_for_a_hub_that_has_died() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    rest(&mut world);
    read(&mut world, 0, WARM, 4000);
    after(&mut world, Action::Kill { node: HOME }, 1000);
    time_until(&mut world, 5000, |world| excursion_starts(world).len() == 1);
}

#[test]
fn it_finds_another_hub_before_it_is_stale_and_goes_home_afterwards() {
    let cut = |other, deaf, mute| Action::Cut { node: HOME, other: Some(other), delay: None, deaf, mute };
    let cuts = [ROOT, DEPOT].map(|other| [cut(other, false, false), cut(other, true, false), cut(other, false, true)]);
    let deaths = [Action::Kill { node: HOME }, Action::Unplug { node: HOME }, Action::Pause { node: HOME }];
    for fault in cuts.into_iter().flatten().chain(deaths) {
        let mut world = resting(plan());
        // Its hub may have answered its report, and not passed it on.
        time_until(&mut world, PACE + 3000, |world| world.net.usage[&DEPOT].writes == 2);
        after(&mut world, fault, 0);
        stays_fresh(&mut world, STALE_AFTER);
        assert_ne!(source(&mut world).hub, "h0", "{fault:?}");
        after(&mut world, Action::Heal, 0);
        stays_fresh(&mut world, 3 * PACE + 30_000);
        assert_eq!(source(&mut world).hub, "h0", "{fault:?}");
        assert!(world.net.usage[&DEPOT].dials <= 12, "{fault:?}: {:?}", world.net.usage);
    }
}

#[test]
fn it_holds_up_neither_its_neighbours_reports_nor_their_move() {
    let [with, without] = [STALE_AFTER, 10_000].map(|stale_after| {
        let mut plan = plan();
        plan.roster.depots[1].stale_after = stale_after.try_into().unwrap();
        let (mut world, mut oldest) = (resting(plan), 0);
        let neighbour = |world: &mut World| world.control.answers(world.now, None).unwrap().sources.remove(0);
        for _ in 0..2 * PACE / 50 {
            world.run_for(50).unwrap();
            oldest = oldest.max(now(&world) - neighbour(&mut world).covered_to.unwrap());
        }
        after(&mut world, Action::Kill { node: HOME }, 0);
        (oldest, time_until(&mut world, 5000, |world| neighbour(world).hub != "h0"))
    });
    assert!(with.0 <= without.0 + 50 && with.1 <= without.1 + 50, "{with:?} against {without:?}");
}

#[test]
fn elections_and_restarts_of_the_roots_cost_it_no_dial_and_leave_it_fresh() {
    for roots in [1, 3] {
        let mut world = resting(Plan { roots, ..plan() });
        let covered_to = source(&mut world).covered_to;
        world.run_for(55_000).unwrap();
        for node in (0..roots).map(Node::Root) {
            play(&mut world, &[(Action::Unplug { node }, 3000), (Action::Start { node }, 11_000)]);
        }
        let shown = source(&mut world);
        assert!(!shown.stale && shown.covered_to == covered_to && world.control.can_judge(world.now), "{shown:?}");
        assert_eq!(world.net.usage[&DEPOT].dials, 0);
    }
}

#[test]
fn it_answers_a_new_query_and_takes_a_new_stale_after_at_once() {
    let mut world = resting(plan());
    read(&mut world, 0, COLD, 20_000);
    let time = now(&world);
    put_query(&mut world, time, count(10_000));
    time_until(&mut world, 6000, |world| source(world).readings == 1);

    after(&mut world, Action::SetStaleAfter { depot: 1, millis: 10_000 }, 5000);
    stays_fresh(&mut world, 40_000);
    assert!(world.net.is_linked(DEPOT, Node::Hub(1)), "it has no standby link");
    after(&mut world, Action::SetStaleAfter { depot: 1, millis: STALE_AFTER }, 5000);
    assert!(!world.net.is_linked(DEPOT, Node::Hub(1)));
}

#[test]
fn what_it_has_logged_since_its_last_report_counts_when_it_is_retired() {
    let mut world = resting(plan());
    read(&mut world, 0, COLD, 20_000);
    after(&mut world, Action::Retire { node: DEPOT }, 15_000);
    let shown = &world.shown.0.retired[0];
    assert!(shown.readings == 1 && shown.lost.is_empty(), "{shown:?}");
}

#[test]
fn a_clone_waits_for_its_turn_and_a_restart_does_not_wait_for_stale_after() {
    let mut world = resting(plan());
    let holder = world.control.state.holder_of(1);
    play(&mut world, &[(Action::Backup { depot: 1 }, 30_000), (Action::StartCopy { depot: 1 }, 9000)]);
    assert_eq!(world.control.state.holder_of(1), holder, "the clone did not wait for its turn");
    world.run_for(2 * PACE).unwrap();
    assert_eq!(Vec::from_iter(world.control.state.copied_depots()), ["d1"]);

    after(&mut world, Action::StopCopy { depot: 1 }, 60_000);
    rest(&mut world);
    read(&mut world, 0, COLD, 30_000);
    assert_eq!(world.net.usage[&DEPOT].writes, 0, "it is still awake");
    after(&mut world, Action::Reboot { depot: 1, error: 0 }, 0);
    time_until(&mut world, 15_000, |world| source(world).readings == 1);
}

#[test]
fn a_dead_sensor_is_silent_in_time_though_a_log_that_was_ahead_leaves_out_a_downtime() {
    let mut world = resting(Plan { true_clocks: false, ..plan() });
    after(&mut world, Action::Reboot { depot: 1, error: 45_000 }, 10_000);
    let reading = Reading { sensor: 1, time: now(&world), value: COLD };
    world.send(1, &[reading]).unwrap();
    play(&mut world, &[(Action::Kill { node: DEPOT }, 60_000), (Action::Reboot { depot: 1, error: 0 }, 0)]);
    world.run_for(STALE_AFTER - 60_000).unwrap();
    assert!(source(&mut world).silent.contains_key("s1-1"), "{:?}", source(&mut world));
}

#[test]
fn it_follows_a_step_of_the_networks_time_without_waiting_for_its_next_report() {
    let mut world = resting(Plan { true_clocks: false, ..plan() });
    play(
        &mut world,
        &[(Action::SetClock { node: ROOT, error: HOUR }, 1000), (Action::AcceptClock { root: 0 }, 30_000)],
    );
    assert!(world.shown.0.time > now(&world) + HOUR / 2);
    stays_fresh(&mut world, STALE_AFTER);
}

#[test]
fn it_reports_early_rather_than_leave_its_records_behind() {
    let mut world = resting(plan());
    (0..300).for_each(|_| read(&mut world, 0, COLD, 100));
    let (shown, logged) = (source(&mut world), world.sites[1].disk().tip().readings());
    assert!(logged - shown.readings <= 60 && shown.copied_to == shown.covered_to, "{shown:?}");
}

#[test]
fn its_clock_is_named_within_one_rest_of_a_step_of_the_networks_time() {
    let mut world = resting(Plan { true_clocks: false, ..plan() });
    (0..world.plan.roots)
        .for_each(|root| after(&mut world, Action::SetClock { node: Node::Root(root), error: -40_000 }, 0));
    time_until(&mut world, 600_000, |world| world.timekeeping.steps > 0);
    let is_named =
        |(trouble, verdict)| trouble == Trouble::DepotClock("d1".into()) && matches!(verdict, ClockVerdict::Wrong(_));
    time_until(&mut world, PACE + 45_000, |world| world.control.judge_clocks(world.now).into_iter().any(is_named));
}
