//! What a depot whose clock is wrong does with readings.

use tiertrack_depot::Incoming;
use tiertrack_query::{Log, Millis, Reading, Time};
use tiertrack_root::{Change, Command};

use super::fixtures::{count, hushed};
use super::{after, calm};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR, YEAR};
use crate::excursions::Rule;
use crate::gap::Gap;
use crate::oracle::Edit;
use crate::pick;
use crate::plan::Plan;
use crate::question::{Column, Condition};
use crate::roster::Node;
use crate::world::World;

const DEPOT: Node = Node::Depot(0);

fn network() -> World {
    let mut world = World::new(Plan { true_clocks: false, retention: HOUR, ..calm(2, 2) }, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

/// Whether a reading that is this far ahead of true time is rejected, or else is kept as pending. It must not be accepted.
#[track_caller]
fn is_rejected(world: &mut World, ahead: Millis) -> bool {
    let reading = Reading { sensor: 0, time: EPOCH + world.now + ahead, value: 0 };
    let receipt = world.send_to(DEPOT, &[reading]).unwrap().expect("the depot takes readings");
    assert_eq!(receipt.rejected.len() + receipt.pending, 1, "{receipt:?}");
    receipt.pending == 0
}

fn error_of_date(world: &World) -> Time {
    let site = &world.sites[0];
    site.process.as_ref().unwrap().date(site.clock.now(world.now)) - (EPOCH + world.now)
}

#[test]
fn a_clock_that_the_root_contradicts_vouches_for_no_reading() {
    for fault in [Action::SetClock { node: DEPOT, error: 3 * DAY }, Action::Reboot { depot: 0, error: 3 * HOUR }] {
        let mut world = network();
        after(&mut world, fault, 10_000);
        assert!(!is_rejected(&mut world, 3 * HOUR));
        after(&mut world, Action::SetClock { node: DEPOT, error: 0 }, 5000);
        assert!(is_rejected(&mut world, 3 * HOUR));
    }
}

#[test]
fn a_clock_that_stood_still_rejects_no_reading() {
    let mut world = network();
    after(&mut world, Action::cut(DEPOT, None), 0);
    after(&mut world, Action::Unplug { node: DEPOT }, 90_000);
    after(&mut world, Action::Reboot { depot: 0, error: -88_000 }, 5000);
    assert!(!is_rejected(&mut world, 0));
    after(&mut world, Action::Mend { node: DEPOT }, 40_000);
    assert!(is_rejected(&mut world, HOUR) && error_of_date(&world).abs() < 2000);
}

/// The readings are then this far ahead of their log times. No cursor may fall there, where all their windows are open.
fn put_a_clock_right_in_an_outage(lag: Millis) {
    let questions = [("q0".into(), count(10_000))].into();
    let mut world = hushed(Plan { true_clocks: false, retention: 30 * DAY, questions, ..calm(1, 2) });
    world.has_own_checker = true;
    let (off_at, before) = (EPOCH + world.now, world.control.state.cursor(0).readings);
    world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    world.now += lag;
    after(&mut world, Action::Heal, 0);
    after(&mut world, Action::cut(DEPOT, None), 0);
    after(&mut world, Action::Reboot { depot: 0, error: 30_000 - lag }, 60_000);
    after(&mut world, Action::SetClock { node: DEPOT, error: 0 }, 0);
    let (sensor, mut sent) = (world.oracle.roster.depots[0].sensors[0].name.clone(), 0);
    let mut send = |world: &mut World, times: &[Time]| {
        let (batch, site) =
            (times.iter().map(|&time| Ok(Incoming { sensor: &sensor, time, value: 0 })), &mut world.sites[0]);
        sent += site.process.as_mut().unwrap().ingest(site.clock.now(world.now), batch).unwrap().accepted as u64;
        world.run_for(10_000).unwrap();
    };
    send(&mut world, &Vec::from_iter((off_at..off_at + lag).step_by(10_000)));
    for _ in 0..80 {
        let time = EPOCH + world.now;
        send(&mut world, &[time]);
    }
    after(&mut world, Action::Mend { node: DEPOT }, 0);
    for _ in 0..3000 {
        world.run_for(100).unwrap();
        let cursor = world.control.state.cursor(0);
        assert!(cursor.newest < cursor.time + HOUR, "its history goes up as open windows");
    }
    assert_eq!([sent, world.control.state.cursor(0).readings - before], [lag as u64 / 10_000 + 80; 2]);
}

#[test]
fn a_backlog_counts_though_its_depots_clock_stood_still_for_days_and_was_put_right_in_the_outage() {
    put_a_clock_right_in_an_outage(2 * DAY);
}

#[test]
fn a_backlog_goes_up_as_one_though_its_depots_clock_stood_still_for_hours() {
    put_a_clock_right_in_an_outage(12 * HOUR);
}

#[test]
fn readings_without_a_time_are_not_dated_by_a_log_that_is_ahead() {
    let mut world = network();
    for error in [HOUR, 0] {
        after(&mut world, Action::Reboot { depot: 0, error }, 15_000);
        assert!(world.shown.0.sources[0].covered_to > Some(EPOCH + HOUR));
        assert!(error_of_date(&world).abs() < 2000);
    }
}

#[test]
fn no_reading_expires_because_every_clock_is_ahead() {
    let mut world = network();
    world.run_for(200_000).unwrap();
    // The second start finds a log that ends at the wrong date.
    for _ in 0..2 {
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::SetClock { node, error: 40 * HOUR }, 0));
        world.nodes().into_iter().for_each(|node| after(&mut world, Action::Start { node }, 0));
        world.run_for(200_000).unwrap();
        assert!(world.control.time(world.now) > EPOCH + DAY && !world.sites[0].disk().trimmed);
    }
}

fn change_rule(world: &mut World, held_for: Option<Millis>) {
    put_rule(world, "x", held_for.map(|held_for| Rule { condition: Condition::Between(-100, 100), held_for }));
}

fn put_rule(world: &mut World, name: &str, rule: Option<Rule>) {
    let change = match &rule {
        Some(rule) => Change::PutRule { name: name.into(), text: rule.text() },
        None => Change::DeleteRule { name: name.into() },
    };
    let command = Command::Admin { who: "operator".into(), time: world.control.time(world.now), change };
    world.control.administer(world.now, command, Some(Edit::Rule(name.into(), rule)));
    world.run_for(100).unwrap();
}

/// Gives the first depot a run that lasts 10 s, and ends it.
fn have_excursion(world: &mut World) {
    after(world, Action::Silence { depot: 0, millis: HOUR }, 0);
    for value in [1000, 0, 0, 1000] {
        let batch = [Reading { sensor: 0, time: EPOCH + world.now, value: value * 1000 }];
        world.send(0, &batch).unwrap();
        world.run_for(10_000).unwrap();
    }
}

/// How many excursions the first sensor has, at a depot whose log is ten minutes ahead.
fn listed_after(story: impl FnOnce(&mut World)) -> usize {
    let mut world = network();
    have_excursion(&mut world);
    change_rule(&mut world, Some(5000));
    after(&mut world, Action::Reboot { depot: 0, error: 600_000 }, 10_000);
    story(&mut world);
    after(&mut world, Action::Mend { node: DEPOT }, 40_000);
    listed_at_first_sensor(&world)
}

#[test]
fn a_change_of_rule_neither_repeats_nor_loses_an_excursion_in_a_log_that_is_ahead() {
    for changes in [&[Some(6000)][..], &[None], &[None, Some(6000)], &[Some(6000), Some(7000), None]] {
        for is_cut_off in [false, true] {
            let listed = listed_after(|world| {
                is_cut_off.then(|| after(world, Action::cut(DEPOT, None), 5000));
                have_excursion(world);
                changes.iter().for_each(|&held_for| change_rule(world, held_for));
            });
            assert_eq!(listed, 1, "{changes:?}, {is_cut_off}");
        }
    }
}

/// Whether the rule that was put last has a `since` of 1.5 s after `asked`, by the root's time.
fn has_usual_since(world: &World, asked: Time) -> bool {
    world.control.state.catalog().rules.all().last().unwrap().1.terms.since == Some(asked + 1500)
}

fn listed_at_first_sensor(world: &World) -> usize {
    world.control.state.excursions().newest_first(None, false).filter(|(id, _)| (id.depot, id.sensor) == (0, 0)).count()
}

/// The log times of both runs are after the rule's `since`, or both are before.
#[test]
fn a_new_rule_lists_what_follows_it_and_not_what_was_covered_whatever_a_depots_clock_says() {
    for (error, is_cut_off) in [(600_000, false), (600_000, true), (-50_000, true)] {
        let mut world = network();
        after(&mut world, Action::Reboot { depot: 0, error: error.max(0) }, 10_000);
        have_excursion(&mut world);
        is_cut_off.then(|| after(&mut world, Action::cut(DEPOT, None), 1000));
        if error < 0 {
            after(&mut world, Action::Unplug { node: DEPOT }, -error);
            after(&mut world, Action::Reboot { depot: 0, error }, 2000);
        }
        change_rule(&mut world, Some(5000));
        world.run_for(2000).unwrap();
        assert_eq!(listed_at_first_sensor(&world), 0);
        have_excursion(&mut world);
        after(&mut world, Action::Mend { node: DEPOT }, 40_000);
        assert_eq!(listed_at_first_sensor(&world), 1, "{error} {is_cut_off}");
    }
}

#[test]
fn a_new_rules_since_is_not_late_while_a_log_that_is_ahead_is_away_or_lost() {
    let (cut, wipe, start) = (Action::cut(DEPOT, None), Action::Wipe { depot: 0 }, Action::Start { node: DEPOT });
    for faults in [&[cut][..], &[cut, wipe], &[wipe, start], &[wipe, start, cut]] {
        let mut world = network();
        after(&mut world, Action::Reboot { depot: 0, error: 600_000 }, 10_000);
        have_excursion(&mut world);
        faults.iter().for_each(|&fault| after(&mut world, fault, if fault == cut { 1000 } else { 30_000 }));
        let asked = world.control.time(world.now);
        change_rule(&mut world, Some(5000));
        world.run_for(18_000).unwrap();
        let is_listed_elsewhere = world.control.state.excursions().open().any(|id| id.depot == 1);
        assert!(is_listed_elsewhere, "one wrong clock keeps the rule from another depot");
        after(&mut world, Action::Heal, 60_000);
        assert!(has_usual_since(&world, asked), "its since is late");
    }
}

#[test]
fn a_new_rule_lists_no_run_of_a_sensor_that_had_been_retired_though_a_fast_log_dates_that_after_its_since() {
    for is_cut_off in [false, true] {
        let mut world = network();
        after(&mut world, Action::Reboot { depot: 0, error: 600_000 }, 10_000);
        have_excursion(&mut world);
        for _ in 0..2 {
            let batch = [Reading { sensor: 0, time: EPOCH + world.now, value: 0 }];
            world.send(0, &batch).unwrap();
            world.run_for(10_000).unwrap();
        }
        after(&mut world, Action::RetireSensor { depot: 0, sensor: 0 }, 30_000);
        is_cut_off.then(|| after(&mut world, Action::cut(DEPOT, None), 1000));
        change_rule(&mut world, Some(5000));
        world.run_for(20_000).unwrap();
        after(&mut world, Action::Mend { node: DEPOT }, 40_000);
        assert_eq!(listed_at_first_sensor(&world), 0, "{is_cut_off}");
    }
}

#[test]
fn a_log_that_is_ahead_does_not_move_the_since_of_a_rule_that_does_not_apply_there() {
    let mut world = network();
    (0..2).for_each(|depot| after(&mut world, Action::Reboot { depot, error: 600_000 }, 10_000));
    after(&mut world, Action::cut(DEPOT, None), 1000);
    change_rule(&mut world, Some(5000));
    let asked = world.control.time(world.now);
    put_rule(&mut world, "elsewhere", Some(Rule { condition: Condition::Is(Column::Depot, "d1"), held_for: 5000 }));
    after(&mut world, Action::Heal, 60_000);
    assert!(has_usual_since(&world, asked));
}

#[test]
fn a_log_that_is_ahead_is_covered_no_further_without_a_new_rule() {
    let mut world = network();
    after(&mut world, Action::Reboot { depot: 0, error: 600_000 }, 10_000);
    let deaf =
        Action::Cut { node: Node::Hub(0), other: Some(Node::Root(0)), delay: Some(5000), deaf: true, mute: false };
    after(&mut world, deaf, 0);
    change_rule(&mut world, Some(5000));
    let before = world.control.state.cursor(0);
    for _ in 0..200 {
        world.run_for(100).unwrap();
        let cursor = world.control.state.cursor(0);
        assert!(cursor.time == before.time || cursor.version > before.version);
    }
}

/// Its hub holds a report of its that the root cannot take without the first rule. The oracle checks the rows meanwhile.
#[test]
fn a_depot_that_stops_amid_new_rules_makes_no_other_stale() {
    for (seed, gap) in (0..40).zip([1300, 1700, 2100, 2500].into_iter().cycle()) {
        let mut plan = Plan { seed, true_clocks: false, commit_delay: 60, ..calm(1, 4) };
        (plan.weather.latency, plan.weather.loss_percent) = (200, 4);
        let mut world = World::new(plan, false).unwrap();
        world.run_for(20_000).unwrap();
        after(&mut world, Action::Reboot { depot: 0, error: 600_000 }, 20_000 + 50 * seed as i64);
        after(&mut world, Action::PutRule { number: 0, seed: 1_521_773_365_394_081_794 }, 300);
        after(&mut world, Action::Pause { node: DEPOT }, gap - 300);
        after(&mut world, Action::PutRule { number: 1, seed: 15_467_446_356_344_336_166 }, 4400);
        after(&mut world, Action::PutRule { number: 2, seed: 9_346_642_886_473_867_182 }, 10_000);
        after(&mut world, Action::Start { node: DEPOT }, 40_000);
    }
}

#[test]
fn rules_may_change_as_a_log_that_is_ahead_loses_sensors_and_disks() {
    for seed in 0..200 {
        let (rng, mut world) = (&mut fastrand::Rng::with_seed(seed), network());
        after(&mut world, Action::Reboot { depot: 0, error: 600_000 }, 10_000);
        for _ in 0..12 {
            let (number, sensor, error) = (rng.usize(0..2), rng.usize(0..3), pick(rng, &[0, 600_000, 1_200_000]));
            let (put, cut) = (Action::PutRule { number, seed: rng.u64(..) }, Action::cut(DEPOT, None));
            let (boot, mend) = (Action::Reboot { depot: 0, error }, Action::Mend { node: DEPOT });
            let (retire, wipe) = (Action::RetireSensor { depot: 0, sensor }, Action::Wipe { depot: 0 });
            let action =
                pick(rng, &[put, put, put, Action::DeleteRule { number }, cut, boot, mend, retire, retire, wipe]);
            after(&mut world, action, pick(rng, &[100, 3000, 15_000, 40_000]));
        }
        after(&mut world, Action::Heal, 60_000);
    }
}

/// The sweep seldom brings these together. The oracle checks every list, and each place where a rule begins or ends.
#[test]
fn rules_may_change_at_any_point_of_an_outage_with_wrong_boots() {
    for seed in 0..200 {
        let (rng, mut world) = (&mut fastrand::Rng::with_seed(seed), network());
        for _ in 0..14 {
            let (number, error) = (rng.usize(0..2), pick(rng, &[0, 20_000, 600_000, 630_000]));
            let (put, cut) = (Action::PutRule { number, seed: rng.u64(..) }, Action::cut(DEPOT, None));
            let (boot, mend) = (Action::Reboot { depot: 0, error }, Action::Mend { node: DEPOT });
            let (delete, off) = (Action::DeleteRule { number }, Action::Unplug { node: DEPOT });
            let action = pick(rng, &[put, put, put, delete, delete, cut, cut, boot, boot, mend, off]);
            after(&mut world, action, pick(rng, &[100, 3000, 15_000, 40_000]));
        }
        after(&mut world, Action::Heal, 60_000);
    }
}

/// A root that is still asking its hubs for the time welcomes depots without it. They restart too, so have none of their own.
#[test]
fn a_clock_that_is_days_ahead_is_overruled_though_the_root_boots_without_the_time() {
    for (error, second_hub_after) in [HOUR, -3 * YEAR].into_iter().flat_map(|error| [(error, 0), (error, 8000)]) {
        let mut world = network();
        after(&mut world, Action::cut(DEPOT, None), 5000);
        (world.feeding, world.has_own_checker) = (false, true);
        let (root, hubs) = (Node::Root(0), [0, 1].map(Node::Hub));
        [DEPOT, root, hubs[0], hubs[1]].into_iter().for_each(|node| after(&mut world, Action::Kill { node }, 0));
        after(&mut world, Action::Mend { node: DEPOT }, 90_000);
        after(&mut world, Action::SetClock { node: root, error }, 0);
        after(&mut world, Action::Reboot { depot: 0, error: 3 * DAY }, 0);
        after(&mut world, Action::Start { node: root }, 0);
        after(&mut world, Action::Start { node: hubs[0] }, second_hub_after);
        after(&mut world, Action::Start { node: hubs[1] }, 30_000 - second_hub_after);
        let lead = world.control.state.cursor(0).time - (EPOCH + world.now);
        assert!(lead.abs() < 5000, "its log is {lead} ms ahead, with {error} and {second_hub_after}");
    }
}

/// Each start is under a week ahead of the log. One leap of the same size is refused.
#[test]
fn starts_with_ever_faster_clocks_pass_for_downtime_if_no_root_is_in_reach() {
    for (errors, is_believed) in [(&[26 * HOUR, 8 * DAY][..], true), (&[8 * DAY], false)] {
        let mut world = network();
        after(&mut world, Action::Cut { node: DEPOT, other: None, delay: None, deaf: false, mute: false }, 1000);
        errors.iter().for_each(|&error| after(&mut world, Action::Reboot { depot: 0, error }, 30_000));
        assert_eq!(world.oracle.gaps.contains(&Gap::FastClockPassesForDowntime), is_believed);
        assert_eq!(world.sites[0].refusing_since.is_none(), is_believed);
    }
}

#[test]
fn with_a_root_in_reach_they_are_overruled() {
    let mut world = network();
    [26 * HOUR, 8 * DAY].into_iter().for_each(|error| after(&mut world, Action::Reboot { depot: 0, error }, 30_000));
    assert!(error_of_log(&world).abs() <= 2000, "{}", error_of_log(&world));
}

#[test]
fn starts_that_are_each_under_a_day_ahead_do_not_add_up_with_a_root_in_reach() {
    let mut world = network();
    for hours in [20, 40, 60, 80] {
        after(&mut world, Action::Reboot { depot: 0, error: hours * HOUR }, 5000);
        assert!((19 * HOUR..21 * HOUR).contains(&error_of_log(&world)), "{}", error_of_log(&world));
    }
}

/// With its old note, a depot has forgotten that its log is ahead.
#[test]
fn the_judge_excuses_no_start_that_a_root_could_have_overruled() {
    for is_cut_off in [true, false] {
        let mut world = network();
        if is_cut_off {
            after(&mut world, Action::cut(DEPOT, None), 1000);
        }
        let note = world.sites[0].log().note().unwrap().to_vec();
        let mut complaint = None;
        for hours in [20, 40, 60] {
            after(&mut world, Action::Kill { node: DEPOT }, 0);
            world.sites[0].disk().save_note(&note).unwrap();
            after(&mut world, Action::Reboot { depot: 0, error: hours * HOUR }, 0);
            complaint = world.run_for(5000).err().map(|error| format!("{error:#}"));
        }
        assert_eq!(complaint.as_ref().map(|it| it.contains("followed a wrong clock")), (!is_cut_off).then_some(true));
    }
}

fn error_of_log(world: &World) -> Time {
    let site = &world.sites[0];
    site.process.as_ref().unwrap().status(site.clock.now(world.now)).log_time - (EPOCH + world.now)
}

/// In both runs it is off for 15 s by its clock, which then steps 5 s ahead.
#[test]
fn a_slow_start_is_not_made_up_until_a_root_is_in_reach() {
    for (error, off_for) in [(-5000, 20_000), (0, 15_000)] {
        let mut world = network();
        after(&mut world, Action::cut(DEPOT, None), 0);
        after(&mut world, Action::Unplug { node: DEPOT }, off_for);
        after(&mut world, Action::Reboot { depot: 0, error }, 5000);
        after(&mut world, Action::SetClock { node: DEPOT, error: error + 5000 }, 120_000);
        assert!((error_of_log(&world) - error).abs() <= 250, "{}", error_of_log(&world));
        after(&mut world, Action::SetClock { node: DEPOT, error: 0 }, 0);
        after(&mut world, Action::Mend { node: DEPOT }, 30_000);
        assert!(error_of_log(&world).abs() <= 250, "{}", error_of_log(&world));
    }
}

/// How far out its log is a minute after its clock has been set to this `error`, and then once its link is quick again.
fn errors_over_a_slow_link(delay: Millis, [deaf, mute]: [bool; 2], fault: Action, error: Millis) -> [Time; 2] {
    let mut world = network();
    // On such a link a depot may turn stale early, which the judge allows only for a delay that is in the plan.
    world.has_own_checker = true;
    after(&mut world, Action::SetClock { node: Node::Root(0), error: 0 }, 0);
    after(&mut world, Action::Reboot { depot: 0, error: 0 }, 30_000);
    after(&mut world, Action::Cut { node: DEPOT, other: None, delay: Some(delay), deaf, mute }, 1000);
    after(&mut world, fault, 120_000);
    [(Action::SetClock { node: DEPOT, error }, 60_000), (Action::Mend { node: DEPOT }, 30_000)].map(
        |(action, millis)| {
            after(&mut world, action, millis);
            error_of_log(&world)
        },
    )
}

#[test]
fn a_late_word_does_not_drag_back_a_true_log_while_its_clock_is_wrong() {
    let errors = errors_over_a_slow_link(4000, [false; 2], Action::SetClock { node: DEPOT, error: -8000 }, 0);
    assert!(errors.iter().all(|error| error.abs() <= 250), "{errors:?}");
}

/// In both runs a round trip takes 6 s, and the clock ends up 6 s ahead of the roots' word.
#[test]
fn a_log_that_starts_from_a_late_word_stays_behind_until_one_is_timely() {
    let boot = Action::BootYearsOut { node: DEPOT, error: -EPOCH };
    let [slow, quick] = errors_over_a_slow_link(6000, [true, false], boot, 0);
    assert!((-6250..-2000).contains(&slow) && quick.abs() <= 250, "{slow} and {quick}");
    let errors = errors_over_a_slow_link(6000, [false, true], boot, 6000);
    assert!(errors.iter().all(|error| error.abs() <= 250), "{errors:?}");
}
