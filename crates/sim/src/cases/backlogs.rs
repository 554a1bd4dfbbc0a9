//! History that must arrive over any link, and delay nobody else.

use std::cmp::Ordering;
use std::ops::Range;

use fastrand::Rng;
use tiertrack_depot::Incoming;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Reading, Time};

use super::after;
use super::debts::run_up_debts;
use super::fixtures::hushed;
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR};
use crate::excursions::Rule;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::world::World;

const UPLOADER: Node = Node::Depot(0);

fn by_sensor(every: Millis) -> Question {
    Question { every: Some(every), group_by: vec![Column::Sensor], ..Plan::history_question() }
}

/// One hub.
fn plan(depots: usize, sensors: usize, question: Question) -> Plan {
    Plan { retention: DAY, ..Plan::quiet(&[depots], sensors, [("q0".to_owned(), question)].into()) }
}

/// A network at rest, in which the sensors of the first few depots have never read.
fn network(plan: Plan, uploaders: usize) -> World {
    let mut world = World::new(plan, false).unwrap();
    for (site, depot) in world.sites.iter_mut().zip(&world.oracle.roster.depots).take(uploaders) {
        // Sensors are made with their first batch, which is not sent.
        site.sensors.batch(depot.sensors.len(), EPOCH);
        site.sensors.silence(EPOCH + DAY);
    }
    world.run_for(40_000).unwrap();
    world
}

/// Sends one batch, in which every sensor reads at these multiples of `every`, counted back from the start of the run.
fn upload(world: &mut World, depot: usize, ago: Range<i64>, every: Millis) {
    let entry = &world.oracle.roster.depots[depot];
    let mut rng = Rng::with_seed(ago.start as u64);
    let places = ago.rev().flat_map(|ago| (0..entry.sensors.len() as u16).map(move |sensor| (sensor, ago)));
    let reading = |(sensor, ago)| Reading { sensor, time: EPOCH - ago * every, value: rng.i64(-4000..8000) };
    world.send(depot, &Vec::from_iter(places.map(reading))).unwrap();
    let site = &mut world.sites[depot];
    site.history_logged_at = tiertrack_query::Log::last_time(site.process.as_ref().unwrap().log());
}

/// Runs until the first depot has so many readings counted, and returns how many seconds that took. No depot but the first
/// few may be stale meanwhile. `each` is called every second.
fn deliver(world: &mut World, uploaders: usize, readings: u64, mut each: impl FnMut(&mut World, i64)) -> i64 {
    for second in 0..900 {
        each(world, second);
        world.run_for(1000).unwrap();
        let sources = &world.shown.0.sources;
        assert!(sources[uploaders..].iter().all(|source| !source.stale), "after {second} s: {sources:?}");
        if sources[0].readings >= readings {
            return second;
        }
    }
    panic!("it never arrived: {:?}", world.shown.0.sources[0]);
}

/// Has the first depot's link up for so many seconds, and then down.
fn flap(up: i64, down: i64) -> impl FnMut(&mut World, i64) {
    move |world, second| {
        if second % (up + down) == up {
            after(world, Action::Reset { node: UPLOADER }, 0);
            after(world, Action::cut(UPLOADER, None), 0);
        } else if second % (up + down) == 0 {
            world.net.troubles.retain(|trouble| trouble.delay.is_some());
        }
    }
}

/// 16 kbit/s. The oracle is told that the link is slow.
fn slow_down(world: &mut World) {
    world.net.speeds.insert(UPLOADER, 2000);
    after(world, Action::Cut { node: UPLOADER, other: None, delay: Some(1), deaf: false, mute: false }, 0);
}

/// The oracle sees to it that nobody is stale.
#[test]
fn the_buckets_of_a_percentile_make_no_depot_stale_when_their_window_ends() {
    let (aggregate, condition) = (Aggregate::Percentile(0.95), Some(Condition::Between(-20, 40)));
    let question = Question { aggregate, condition, bound: Bound::Absolute(0.2), ..by_sensor(60_000) };
    let mut world = World::new(plan(6, 40, question), false).unwrap();
    (0..6).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Still }, 0));
    world.run_for(130_000).unwrap();
    assert_eq!(world.shown.0.throttled, [] as [String; 0]);
}

/// Each absence is long enough for the depot to be parked.
#[test]
fn a_backlog_is_staged_once_though_its_depot_keeps_going_away() {
    let mut world = network(plan(2, 8, by_sensor(600_000)), 1);
    upload(&mut world, 0, 1..2000, 600_000);
    deliver(&mut world, 1, 8 * 1999, flap(15, 45));
}

#[test]
fn a_depot_that_comes_back_while_its_backlog_is_staged_is_current_when_that_counts() {
    let mut world = network(plan(2, 8, by_sensor(600_000)), 1);
    upload(&mut world, 0, 1..2000, 600_000);
    after(&mut world, Action::Silence { depot: 0, millis: 0 }, 10_000);
    after(&mut world, Action::Kill { node: UPLOADER }, 3000);
    after(&mut world, Action::Start { node: UPLOADER }, 0);
    deliver(&mut world, 1, 8 * 1999, |_, _| {});
    assert!(!world.shown.0.sources[0].stale);
}

/// The edge of the windows that are kept moves every minute.
#[test]
fn a_backlog_that_reaches_past_what_is_kept_carries_on_after_each_new_welcome() {
    let mut world = network(plan(2, 2, by_sensor(10_000)), 1);
    world.run_for(60_000).unwrap();
    upload(&mut world, 0, 1..10_500, 10_000);
    after(&mut world, Action::Silence { depot: 0, millis: 0 }, 0);
    deliver(&mut world, 1, 2 * 10_499, flap(58, 2));
}

/// It takes the link half a minute to carry.
#[test]
fn a_backlog_arrives_over_a_slow_link_that_is_never_up_for_long_enough() {
    let mut world = network(plan(2, 12, by_sensor(600_000)), 1);
    slow_down(&mut world);
    upload(&mut world, 0, 1..2000, 600_000);
    after(&mut world, Action::Silence { depot: 0, millis: 0 }, 0);
    deliver(&mut world, 1, 12 * 1999, flap(15, 45));
}

/// These entries are just too few and too recent to be a backlog, so they go in one frame.
#[test]
fn a_report_that_takes_a_slow_link_longer_than_a_depot_waits_for_an_answer_arrives() {
    let mut plan = plan(1, 13, by_sensor(10_000));
    plan.tuning.limit_ppm = 1_000_000;
    let mut world = network(plan, 1);
    slow_down(&mut world);
    world.net.speeds.insert(UPLOADER, 1000);
    upload(&mut world, 0, 1..350, 10_000);
    assert!(deliver(&mut world, 1, 13 * 349, |_, _| {}) > 6);
}

/// The oracle sees to it that each is listed once, by the command that covers it.
#[test]
fn a_history_of_excursions_makes_no_other_depot_stale() {
    let mut plan = plan(3, 4, Question { every: None, ..Plan::history_question() });
    plan.rules.insert("x0".to_owned(), Rule { condition: Condition::Value(Ordering::Greater, 2), held_for: 5000 });
    let mut world = network(plan, 1);
    upload(&mut world, 0, 1..6000, 61_237);
    after(&mut world, Action::Silence { depot: 0, millis: 0 }, 0);
    deliver(&mut world, 1, 4 * 5999, |world, second| {
        if second == 20 {
            after(world, Action::Reset { node: Node::Root(0) }, 0);
        }
    });
    assert!(world.control.state.excursions().unacknowledged() > 2500);
}

#[test]
fn history_that_comes_in_small_batches_makes_no_other_depot_stale() {
    let mut world = network(plan(5, 20, by_sensor(HOUR)), 3);
    deliver(&mut world, 3, 20 * 12 * 80, |world, second| {
        let end = 12 * (81 - second) + 2;
        (0..3).filter(|_| second < 80).for_each(|depot| upload(world, depot, end - 12..end, HOUR));
    });
}

/// The last hour is ten steps' worth. Once the depot is less than an hour behind, nothing excuses it.
#[test]
fn a_long_catch_up_ends_with_one_step_that_leaves_its_depot_current() {
    let mut world = network(plan(2, 30, by_sensor(10_000)), 0);
    after(&mut world, Action::cut(UPLOADER, None), 0);
    after(&mut world, Action::Outage { millis: 5 * HOUR / 4 }, 40_000);
    after(&mut world, Action::Mend { node: UPLOADER }, 0);
    for _ in 0..6000 {
        world.run_for(100).unwrap();
        let source = &world.shown.0.sources[0];
        if world.shown.0.time - source.covered_to.unwrap() < HOUR - 60_000 {
            return assert!(!source.stale, "{source:?}");
        }
    }
    panic!("it never caught up");
}

/// Another depot's history is using the spare budget when it comes back.
#[test]
fn a_long_catch_up_waits_for_spare_budget_from_its_start() {
    let mut world = network(plan(3, 8, by_sensor(30_000)), 1);
    let away = Node::Depot(1);
    after(&mut world, Action::SetTemper { depot: 1, temper: Temper::Walk }, 0);
    run_up_debts(&mut world, 1);
    after(&mut world, Action::Outage { millis: 3 * HOUR }, 200_000);
    upload(&mut world, 0, 1..4000, 30_000);
    world.run_for(10_000).unwrap();
    let before = world.shown.0.sources[1].covered_to.unwrap();
    after(&mut world, Action::Mend { node: away }, 0);
    while world.shown.0.sources[1].covered_to == Some(before) {
        world.run_for(100).unwrap();
    }
    assert!(world.shown.0.sources[1].covered_to < Some(before + HOUR / 6));
    deliver(&mut world, 2, 8 * 3999, |_, _| {});
}

/// Promise 6 excuses an upload only while ingress is at half the limit, and the oracle sees to that.
#[test]
fn a_depot_that_uploads_history_over_a_slow_path_is_not_stale_with_budget_to_spare() {
    let mut plan = plan(2, 3, by_sensor(60_000));
    (plan.tuning.limit_ppm, plan.weather.latency, plan.commit_delay) = (1_000_000, 200, 300);
    let mut world = network(plan, 1);
    deliver(&mut world, 1, 3 * 600 * 10, |world, second| {
        let end = 600 * (10 - second) + 1;
        (second < 10).then(|| upload(world, 0, end - 600..end, 60_000));
    });
}

/// No cursor can pass a batch until all of it has crossed the link, and that takes this one half a minute.
#[test]
#[should_panic(expected = "it is stale with budget to spare")]
fn known_issue_a_depot_is_stale_while_its_link_carries_a_large_batch() {
    let mut plan = plan(2, 12, by_sensor(600_000));
    plan.tuning.limit_ppm = 1_000_000;
    let mut world = network(plan, 1);
    slow_down(&mut world);
    upload(&mut world, 0, 1..2000, 600_000);
    world.run_for(15_000).unwrap();
    assert!(!world.shown.0.sources[0].stale, "it is stale with budget to spare");
}

/// The hub welcomes it at the cursor that is held, which no disk has any more. The hub still has the readings, so they count once, though
/// they are sent again too.
#[test]
fn a_backlog_outlives_its_disk_though_the_roots_cursor_is_on_the_new_one() {
    let mut world = network(plan(2, 8, by_sensor(600_000)), 1);
    after(&mut world, Action::Pause { node: UPLOADER }, 1000);
    after(&mut world, Action::Backup { depot: 0 }, 0);
    after(&mut world, Action::Start { node: UPLOADER }, 0);
    upload(&mut world, 0, 1..2000, 600_000);
    world.run_for(10_000).unwrap();
    after(&mut world, Action::Restore { depot: 0 }, 0);
    after(&mut world, Action::Start { node: UPLOADER }, 30_000);
    assert!(world.sites[0].read_to.count > 8 * 1999, "the depot has not fetched them");
    upload(&mut world, 0, 1..2000, 600_000);
    deliver(&mut world, 1, 8 * 1999, |_, _| {});
    world.run_for(30_000).unwrap();
    let source = &world.shown.0.sources[0];
    assert_eq!((source.stale, source.readings, source.reset_at.is_some()), (false, 8 * 1999, true));
}

/// A depot sends a history that is half a day ahead of its log times, over a slow link that stays up for so many seconds at a time.
fn send_a_history_that_is_ahead_of_its_log(up: i64) {
    let mut plan = Plan { true_clocks: false, retention: 30 * DAY, ..plan(1, 10, by_sensor(10_000)) };
    plan.tuning.limit_ppm = 1_000_000;
    let mut world = hushed(plan);
    world.has_own_checker = true;
    let (off_at, lag) = (EPOCH + world.now, 12 * HOUR);
    world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    world.now += lag;
    after(&mut world, Action::Heal, 0);
    after(&mut world, Action::cut(UPLOADER, None), 0);
    after(&mut world, Action::Reboot { depot: 0, error: 30_000 - lag }, 60_000);
    after(&mut world, Action::SetClock { node: UPLOADER, error: 0 }, 0);
    let mut rng = Rng::with_seed(1);
    let mut send = |world: &mut World, time: Time, count: i64| {
        let (site, sensors) = (&mut world.sites[0], &world.oracle.roster.depots[0].sensors);
        let places = (0..count).flat_map(|no| sensors.iter().map(move |it| (&it.name, time + no * 10_000)));
        let batch = places.map(|(sensor, time)| Ok(Incoming { sensor, time, value: rng.i64(-4000..8000) }));
        site.process.as_mut().unwrap().ingest(site.clock.now(world.now), batch).unwrap().accepted as u64
    };
    let history = send(&mut world, off_at, lag / 10_000);
    assert_eq!(history, 43_200);
    slow_down(&mut world);
    let mut flap = flap(up, 2);
    // The outage lasts for another five minutes.
    for second in -300..300 {
        let now = EPOCH + world.now;
        send(&mut world, now, 1);
        if second >= 0 {
            flap(&mut world, second);
        }
        world.run_for(1000).unwrap();
    }
    let counted = world.control.state.cursor(0).readings;
    assert!(counted >= history, "it never arrived: {counted}");
}

#[test]
fn a_history_that_was_logged_by_a_clock_that_stood_still_gets_through_a_slow_link() {
    send_a_history_that_is_ahead_of_its_log(300);
}

/// It goes as one report and not in pieces, so it begins anew on each link.
#[test]
fn a_history_that_was_logged_by_a_clock_that_stood_still_gets_through_a_link_that_keeps_dropping() {
    send_a_history_that_is_ahead_of_its_log(20);
}

/// It is overdue all the while, so the root calls it through its standby links.
#[test]
fn a_depot_that_comes_back_is_not_moved_away_from_its_backlog() {
    let questions = [("q0".to_owned(), by_sensor(600_000))].into();
    let mut world = network(Plan { retention: DAY, ..Plan::quiet(&[2, 0, 0], 24, questions) }, 1);
    upload(&mut world, 0, 1..2000, 600_000);
    after(&mut world, Action::Silence { depot: 0, millis: 0 }, 0);
    deliver(&mut world, 1, 24 * 1999, flap(30, 10));
    assert_eq!(world.shown.0.sources[0].hub, "h0");
}

#[test]
fn a_backlog_makes_no_other_depot_stale_under_a_limit_that_is_a_few_pieces_a_minute() {
    let mut plan = plan(2, 3, by_sensor(600_000));
    plan.tuning.limit_ppm = 8000;
    let mut world = network(plan, 1);
    upload(&mut world, 0, 1..2000, 600_000);
    deliver(&mut world, 1, 3 * 1999, |_, _| {});
}

/// At one piece a minute, this takes over a quarter of an hour.
#[test]
fn a_backlog_arrives_under_a_limit_that_routine_reports_alone_fill() {
    let questions = [("q0".to_owned(), by_sensor(600_000))].into();
    let mut plan = Plan { retention: DAY, ..Plan::quiet(&[2, 1], 5, questions) };
    (plan.tuning.limit_ppm, plan.tuning.beat) = (6000, Duration::from_secs(1));
    let mut world = network(plan, 1);
    world.run_for(60_000).unwrap();
    upload(&mut world, 0, 1..2000, 600_000);
    deliver(&mut world, 1, 5 * 1999, |_, _| {});
}

/// Has a hub restart once a minute. A backlog takes over two to reach the root.
fn restart_each_minute(world: &mut World, second: i64) {
    if second % 60 == 59 {
        after(world, Action::Kill { node: Node::Hub(0) }, 0);
        after(world, Action::Start { node: Node::Hub(0) }, 0);
    }
}

#[test]
fn a_backlog_carries_on_when_its_hub_restarts() {
    for is_reading in [false, true] {
        let mut world = network(plan(1, 8, by_sensor(600_000)), 1);
        upload(&mut world, 0, 1..2000, 600_000);
        is_reading.then(|| after(&mut world, Action::Silence { depot: 0, millis: 0 }, 0));
        deliver(&mut world, 1, 8 * 1999, restart_each_minute);
    }
}

/// The root has room for one with their hub, and sets the other aside.
#[test]
fn two_backlogs_carry_on_when_their_hub_restarts() {
    let mut world = network(plan(2, 8, by_sensor(600_000)), 2);
    (0..2).for_each(|depot| upload(&mut world, depot, 1..2000, 600_000));
    deliver(&mut world, 2, 8 * 1999, restart_each_minute);
    (0..400).for_each(|second| (restart_each_minute(&mut world, second), world.run_for(1000).unwrap()).1);
    assert_eq!(world.shown.0.sources[1].readings, 8 * 1999);
}

#[test]
fn a_backlog_carries_on_when_its_depot_moves() {
    let questions = [("q0".to_owned(), by_sensor(600_000))].into();
    let mut world = network(Plan { retention: DAY, ..Plan::quiet(&[1, 0], 24, questions) }, 1);
    upload(&mut world, 0, 1..2000, 600_000);
    deliver(&mut world, 1, 24 * 1999, |world, second| {
        let node = Node::Hub((second / 40 % 2) as usize);
        match second % 40 {
            20 => after(world, Action::Kill { node }, 0),
            39 => after(world, Action::Start { node }, 0),
            _ => {}
        }
    });
}

/// A busy network whose roots have just been restored from before some history, which had arrived so long before.
fn restored_after_history(windows: i64, pause: Millis) -> World {
    let mut plan = Plan { roots: 3, ..plan(14, 4, by_sensor(10_000)) };
    plan.questions.extend(super::budget::costly().zip(1..).map(|(it, no)| (format!("q{no}"), it)));
    let mut world = network(plan, 1);
    (1..14).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
    after(&mut world, Action::BackupRoots, 1000);
    upload(&mut world, 0, 1..windows + 1, 10_000);
    deliver(&mut world, 1, 4 * windows as u64, |_, _| {});
    world.run_for(pause).unwrap();
    after(&mut world, Action::RestoreRoots, 4000);
    world
}

/// Returns the most that a minute had of the limit, in percent.
fn bring_back_a_backlog(windows: i64, pause: Millis) -> f64 {
    let (mut world, mut most) = (restored_after_history(windows, pause), 0.0_f64);
    deliver(&mut world, 1, 4 * windows as u64, |world, second| {
        most = if (10..50).contains(&second) { most.max(world.ingress.percent(world.now)) } else { most };
    });
    most
}

#[test]
fn a_backlog_that_a_restore_brings_back_is_not_sent_out_of_the_minute_before_the_restore() {
    let most = bring_back_a_backlog(2000, 70_000);
    assert!(most < 78.0, "{most}%");
}

#[test]
#[should_panic(expected = "% of a minute")]
fn known_issue_a_restore_just_after_a_backlog_takes_a_minute_past_78_percent() {
    let most = (500..700).step_by(20).map(|windows| bring_back_a_backlog(windows, 0)).fold(0.0, f64::max);
    // The known issue stays under 80%. More than that is another fault.
    assert!(most < 80.0, "the limit is in use: {most}%");
    assert!(most < 78.0, "{most}% of a minute");
}

/// The backlog had a right to half of the limit, and the restore then wants more than the rest.
#[test]
#[should_panic(expected = "a depot is stale after 2000 windows")]
fn known_issue_a_failure_just_after_a_backlog_has_used_the_limit_makes_others_stale() {
    for (windows, pause) in [(1, 0)].into_iter().chain((0..8).map(|no| (2000, 500 * no))) {
        let world = restored_after_history(windows, pause);
        assert!(world.shown.0.sources[1..].iter().all(|it| !it.stale), "a depot is stale after {windows} windows");
    }
}

#[test]
fn a_batch_that_is_too_wide_and_newest_first_is_logged_whole_in_parts() {
    let mut world = hushed(plan(1, 200, by_sensor(10_000)));
    let (site, sensor) = (&mut world.sites[0], &world.oracle.roster.depots[0].sensors[0].name);
    let (depot, now) = (site.process.as_mut().unwrap(), site.clock.now(world.now));
    let batch = Vec::from_iter((0..12_000).map(|ago| Ok(Incoming { sensor, time: EPOCH - ago * 10_000, value: 1 })));
    let (mut rest, mut parts) = (&batch[..], Vec::new());
    while !rest.is_empty() && parts.len() < 10 {
        let receipt = depot.ingest_what_fits(now, rest.iter().cloned(), true).unwrap();
        assert_eq!(receipt.rejected, []);
        rest = &rest[receipt.rest_from.unwrap_or(rest.len())..];
        parts.push(receipt.accepted);
    }
    assert_eq!(parts, [5000, 5000, 2000]);
}

#[test]
fn an_excursion_behind_a_backlog_is_heard_of() {
    let mut plan = Plan { has_staff: true, ..plan(2, 8, by_sensor(600_000)) };
    plan.rules.insert("x0".to_owned(), Rule { condition: Condition::Between(500, 600), held_for: 5000 });
    let mut world = network(plan, 1);
    let unlisted = |world: &World| world.control.state.depots_with_unlisted_excursions().count();
    upload(&mut world, 0, 1..2000, 600_000);
    for wait in [20_000, 5000] {
        world.run_for(wait).unwrap();
        assert_eq!(unlisted(&world), 0);
        world.send(0, &[Reading { sensor: 0, time: EPOCH + world.now, value: 550_000 }]).unwrap();
    }
    world.run_for(16_000).unwrap();
    assert_eq!((unlisted(&world), world.shown.0.sources[0].readings), (1, 0), "the root has not heard");
    deliver(&mut world, 1, 8 * 1999 + 2, |_, _| {});
    world.run_for(1000).unwrap();
    assert_eq!((unlisted(&world), super::fixtures::excursion_starts(&world).len()), (0, 1));
}

/// The hub has no credit left after any report.
#[test]
fn a_backlog_arrives_though_its_hub_is_always_throttled() {
    let mut plan = plan(30, 4, by_sensor(600_000));
    plan.questions.extend(super::budget::costly().zip(1..).map(|(it, no)| (format!("q{no}"), it)));
    plan.tuning.limit_ppm = 8000;
    let mut world = network(plan, 1);
    (1..30).for_each(|depot| after(&mut world, Action::SetTemper { depot, temper: Temper::Walk }, 0));
    world.run_for(60_000).unwrap();
    upload(&mut world, 0, 1..200, 600_000);
    deliver(&mut world, 30, 4 * 199, |_, _| {});
    assert!(!world.shown.0.throttled.is_empty());
}

#[test]
fn a_short_backlog_does_not_wait_for_the_end_of_a_long_one() {
    let mut world = network(plan(3, 8, by_sensor(600_000)), 2);
    upload(&mut world, 0, 1..2000, 600_000);
    world.run_for(20_000).unwrap();
    upload(&mut world, 1, 1..100, 600_000);
    world.run_for(30_000).unwrap();
    assert_eq!([0, 1].map(|depot| world.shown.0.sources[depot].readings), [0, 8 * 99]);
    deliver(&mut world, 1, 8 * 1999, |_, _| {});
}
