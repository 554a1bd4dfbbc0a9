//! Bugs that are still open, in the order of the README's known issues. Each test ends by asserting what is promised, and is
//! expected to fail just there. Once its bug is fixed, take away its `should_panic`, its prefix and its line in the README.

use tiertrack_depot::Incoming;
use tiertrack_protocol::answers::{Row, Source};
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Log, Millis, Profile, Reading, Time};
use tiertrack_root::{Change, Command};

use super::budget::costly;
use super::{HOME, after, calm};
use crate::action::Action;
use crate::clock::{DAY, EPOCH, HOUR};
use crate::excursions::Rule;
use crate::gap::Gap;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::question::{Aggregate, Bound, Column, Condition, Question};
use crate::roster::{Node, REGIONS};
use crate::world::World;

const ROOT: Node = Node::Root(0);
const DEPOT: Node = Node::Depot(1);
const CUT: Action = Action::Cut { node: DEPOT, other: None, delay: None, deaf: false, mute: false };
const MEND: Action = Action::Mend { node: DEPOT };
const START: Action = Action::Start { node: DEPOT };
const BACKUP: Action = Action::Backup { depot: 1 };
const RESTORE: Action = Action::Restore { depot: 1 };
const WIPE: Action = Action::Wipe { depot: 1 };
/// These satisfy the rule of [`put_rule`], and do not.
pub(super) const WARM: i64 = 0;
pub(super) const COLD: i64 = -900_000;

/// One hub and two depots, which count their readings each minute.
pub(super) fn plan() -> Plan {
    Plan { true_clocks: false, questions: [("q0".into(), count(60_000))].into(), ..calm(1, 2) }
}

pub(super) fn count(every: Millis) -> Question {
    let (over, held_for, ranking, condition, group_by) = Default::default();
    let (aggregate, every, bound) = (Aggregate::Count, Some(every), Bound::Absolute(0.0));
    Question { aggregate, every, over, held_for, ranking, condition, group_by, bound }
}

fn running(plan: Plan) -> World {
    let mut world = World::new(plan, false).unwrap();
    world.run_for(40_000).unwrap();
    world
}

/// Its sensors say nothing until they are told to.
pub(super) fn hushed(plan: Plan) -> World {
    let mut world = World::new(plan, false).unwrap();
    world.feeding = false;
    world.run_for(20_000).unwrap();
    world
}

fn play(world: &mut World, actions: &[(Action, Millis)]) {
    actions.iter().for_each(|&(action, millis)| after(world, action, millis));
}

fn now(world: &World) -> Time {
    EPOCH + world.now
}

fn source(world: &mut World) -> Source {
    world.control.answers(world.now, None).unwrap().sources.remove(1)
}

fn all_rows(world: &mut World, query: usize) -> Vec<Row> {
    world.control.answers(world.now, Some(0)).unwrap().answers.remove(query).rows
}

/// Has the depot log a reading of its first sensor, dated this far ahead, and lets time pass.
pub(super) fn read(world: &mut World, ahead: Millis, value: i64, millis: Millis) {
    let before = world.sites[1].disk().tip().readings();
    let (batch, oracle) = ([Reading { sensor: 0, time: now(world) + ahead, value }], &mut world.oracle);
    let verdict = world.sites[1].send(world.now, &batch, &oracle.roster.depots[1], &mut oracle.truths[1], false);
    assert!(verdict.is_ok() || world.has_own_checker, "{verdict:?}");
    assert_eq!(world.sites[1].disk().tip().readings(), before + 1, "the depot did not log it");
    world.run_for(millis).unwrap();
}

fn rejects_a_true_reading(world: &mut World) -> bool {
    let reading = Incoming { sensor: "s1-0", time: now(world), value: 0 };
    let site = &mut world.sites[1];
    !site.process.as_mut().unwrap().ingest(site.clock.now(world.now), [Ok(reading)]).unwrap().rejected.is_empty()
}

fn change(world: &mut World, time: Time, change: Change, edit: Edit) {
    world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, Some(edit));
    world.run_for(20).unwrap();
}

fn put_query(world: &mut World, time: Time, question: Question) {
    let put = Change::PutQuery { name: "q1".into(), text: question.text() };
    change(world, time, put, Edit::Put("q1".into(), question));
}

pub(super) fn put_rule(world: &mut World, held_for: Millis) {
    let (time, rule) = (world.control.time(world.now), Rule { condition: Condition::Between(-100, 100), held_for });
    change(world, time, Change::PutRule { name: "x".into(), text: rule.text() }, Edit::Rule("x".into(), Some(rule)));
}

pub(super) fn delete_rule(world: &mut World) {
    let time = world.control.time(world.now);
    change(world, time, Change::DeleteRule { name: "x".into() }, Edit::Rule("x".into(), None));
}

/// A network with a rule, whose depot has just been cut off.
fn cut_off_under_a_rule() -> World {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    play(&mut world, &[(MEND, 10_000), (CUT, 1000)]);
    world
}

pub(super) fn have_excursion(world: &mut World) {
    [COLD, WARM, WARM, COLD].into_iter().for_each(|value| read(world, 0, value, 10_000));
}

fn excursion_starts(world: &World) -> Vec<Time> {
    world.control.state.excursions().newest_first(None, false).map(|(id, _)| id.start).collect()
}

/// Lets time pass under the oracle, whose complaint is the panic's message.
fn demand_promises(world: &mut World, millis: Millis) {
    world.run_for(millis).unwrap_or_else(|error| panic!("{error:#}"));
}

#[test]
fn an_old_copy_counts_a_reading_that_is_just_newer_than_the_last_covered_one() {
    [0, 60_000].into_iter().for_each(|off_for| demand_a_reading_just_newer_than_the_last(&[(CUT, off_for)]));
}

#[test]
#[should_panic(expected = "an acknowledged reading does not count")]
fn known_issue_a_reading_just_newer_than_the_last_covered_one_is_in_doubt_if_the_hub_restarts_too() {
    let (kill, start) = (Action::Kill { node: HOME }, Action::Start { node: HOME });
    demand_a_reading_just_newer_than_the_last(&[(CUT, 0), (kill, 0), (start, 0)]);
}

fn demand_a_reading_just_newer_than_the_last(loss: &[(Action, Millis)]) {
    let mut world = hushed(plan());
    after(&mut world, BACKUP, 0);
    for _ in 0..20 {
        world.run_for(1000).unwrap();
        let batch = [(0, now(&world) - 500), (1, now(&world))].map(|(sensor, time)| Reading { sensor, time, value: 1 });
        let oracle = &mut world.oracle;
        world.sites[1].send(world.now, &batch, &oracle.roster.depots[1], &mut oracle.truths[1], false).unwrap();
    }
    play(&mut world, loss);
    play(&mut world, &[(RESTORE, 0), (START, 15_000)]);
    let last = world.oracle.truths[1].chain(0, Time::MAX).next().unwrap().logged.reading.time;
    let (ahead, before) = (last + 250 - now(&world), source(&mut world).readings);
    read(&mut world, ahead, 2, 0);
    after(&mut world, MEND, 40_000);
    assert!(source(&mut world).reset_at.is_some());
    assert_eq!(source(&mut world).readings, before + 1, "an acknowledged reading does not count");
}

#[test]
fn a_depot_counts_its_readings_of_a_sensor_that_a_copy_has_heard_since() {
    let mut world = hushed(plan());
    play(&mut world, &[(BACKUP, 0), (CUT, 5000)]);
    let copy = world.sites[1].backup.clone();
    read(&mut world, 0, 1, 10_000);
    after(&mut world, BACKUP, 0);
    let original = std::mem::replace(&mut world.sites[1].backup, copy);
    play(&mut world, &[(RESTORE, 0), (START, 0), (MEND, 40_000)]);
    read(&mut world, 0, 2, 10_000);
    world.sites[1].backup = original;
    play(&mut world, &[(RESTORE, 15_000), (START, 40_000)]);
    assert!(!source(&mut world).stale);
    assert_eq!(source(&mut world).readings, 2, "an acknowledged reading does not count");
}

/// The depot is cut off, and boots with a clock that is fast. So is the gateway's.
fn with_a_reading_from(ahead: Millis) -> World {
    let mut world = hushed(plan());
    world.has_own_checker = true;
    play(&mut world, &[(CUT, 0), (Action::Reboot { depot: 1, error: ahead }, 15_000)]);
    read(&mut world, ahead, 1, 0);
    play(&mut world, &[(Action::SetClock { node: DEPOT, error: 0 }, 0), (MEND, 40_000)]);
    assert_eq!(source(&mut world).readings, 1);
    world
}

#[test]
#[should_panic(expected = "a true reading is rejected")]
fn known_issue_a_reading_that_a_fast_clock_let_in_shuts_out_its_sensor() {
    assert!(!rejects_a_true_reading(&mut with_a_reading_from(3 * HOUR)), "a true reading is rejected");
}

/// As when they share a time server. The sensors keep true time.
#[test]
#[should_panic(expected = "a true reading is rejected")]
fn known_issue_a_wrong_clock_that_the_root_shares_rejects_true_readings() {
    let mut world = hushed(plan());
    world.nodes().into_iter().for_each(|node| after(&mut world, Action::Unplug { node }, 0));
    world.now += HOUR;
    for node in world.nodes() {
        play(&mut world, &[(Action::SetClock { node, error: -HOUR / 2 }, 0), (Action::Start { node }, 0)]);
    }
    world.run_for(60_000).unwrap();
    assert!(!rejects_a_true_reading(&mut world), "a true reading is rejected");
}

#[test]
fn a_rule_that_ends_while_a_depot_is_out_of_the_fleet_is_kept_for_it() {
    let mut world = cut_off_under_a_rule();
    have_excursion(&mut world);
    after(&mut world, Action::Retire { node: DEPOT }, 60_000);
    delete_rule(&mut world);
    play(&mut world, &[(CUT, 20_000), (Action::PutRule { number: 2, seed: 1 }, 5000)]);
    assert!(world.control.state.catalog().monitors(0).iter().all(|monitor| monitor.rule != 0));
    play(&mut world, &[(Action::BringBack { node: DEPOT }, 5000), (MEND, 60_000)]);
    assert_eq!(source(&mut world).readings, 4);
    assert_eq!(excursion_starts(&world).len(), 1, "an excursion is never listed");
}

#[test]
fn a_thousand_changes_of_rule_drop_no_excursion_of_an_offline_depot() {
    let mut world = cut_off_under_a_rule();
    have_excursion(&mut world);
    world.has_own_checker = true;
    for no in 0..1010 {
        put_rule(&mut world, HOUR + no);
        world.run_for(400).unwrap();
    }
    after(&mut world, MEND, 60_000);
    assert_eq!(world.control.state.cursor(1).readings, 4);
    assert_eq!(excursion_starts(&world).len(), 1, "an excursion is never listed");
}

#[test]
fn a_log_that_leaps_ahead_in_an_outage_ends_a_rule_where_it_hears() {
    let mut world = cut_off_under_a_rule();
    after(&mut world, Action::Reboot { depot: 1, error: 600_000 }, 15_000);
    let start = now(&world) + 10_000;
    have_excursion(&mut world);
    delete_rule(&mut world);
    have_excursion(&mut world);
    after(&mut world, MEND, 30_000);
    have_excursion(&mut world);
    let starts = excursion_starts(&world);
    assert!(source(&mut world).readings == 12 && starts.len() == 2 && starts.contains(&start), "{starts:?}");
}

/// One rule ends as its depot restarts fast, and another while the hub's words are slow.
#[test]
fn rules_may_end_while_the_reports_of_a_log_that_has_leapt_are_slow() {
    let slow = |delay| Action::Cut { node: HOME, other: Some(ROOT), delay: Some(delay), deaf: false, mute: true };
    for delay in (6000..12_000).step_by(250) {
        let mut world = hushed(plan());
        after(&mut world, Action::PutRule { number: 0, seed: 1 }, 100);
        put_rule(&mut world, 5000);
        [WARM, WARM].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
        play(&mut world, &[(Action::Kill { node: DEPOT }, 0), (Action::DeleteRule { number: 0 }, 3000)]);
        after(&mut world, Action::Reboot { depot: 1, error: HOUR }, 200);
        read(&mut world, 0, COLD, 0);
        play(&mut world, &[(slow(delay), 400), (Action::Mend { node: HOME }, 0), (slow(3000), 4400)]);
        delete_rule(&mut world);
        demand_promises(&mut world, 40_000);
        assert_eq!(source(&mut world).readings, 3);
    }
}

/// A depot boots so fast, and confirms an excursion just before its rule is deleted. Its hub's words then take so long.
fn report_slowly_after_a_leap(error: Millis, delay: Millis) {
    let mut world = cut_off_under_a_rule();
    after(&mut world, Action::Reboot { depot: 1, error }, 15_000);
    [6000, 500].into_iter().for_each(|millis| read(&mut world, 0, WARM, millis));
    delete_rule(&mut world);
    let slow = Action::Cut { node: HOME, other: Some(ROOT), delay: Some(delay), deaf: false, mute: true };
    play(&mut world, &[(slow, 0), (MEND, 40_000), (Action::Mend { node: HOME }, 40_000)]);
    assert_eq!(source(&mut world).readings, 2);
    assert!(excursion_starts(&world).len() == 1, "the excursion is not listed");
}

#[test]
fn a_rule_ends_on_time_in_a_log_that_leapt_ahead_though_word_of_that_is_slow() {
    for (error, delay) in [(600_000, 2000), (600_000, 4000), (600_000, 7000), (8000, 4000), (6000, 7000), (4000, 0)] {
        report_slowly_after_a_leap(error, delay);
    }
}

/// Lends a sensor to a depot that keeps no tally. Returns whether its own depot is then free to take what is older than its first
/// reading there. Another sensor reads in a later report.
fn may_take_its_queue_after_a_loan(is_root_down: bool) -> bool {
    let mut world = hushed(plan());
    read(&mut world, 0, COLD, 10_000);
    play(&mut world, &[(Action::Kill { node: DEPOT }, 0), (START, 10_000)]);
    let (queued, lent) = (now(&world), world.oracle.roster.depots[1].sensors.len());
    after(&mut world, Action::MoveSensor { depot: 0, sensor: 0, to: 1 }, 10_000);
    if is_root_down {
        after(&mut world, Action::Kill { node: ROOT }, 0);
    }
    let (batch, oracle) = ([Reading { sensor: lent as u16, time: now(&world), value: COLD }], &mut world.oracle);
    world.sites[1].send(world.now, &batch, &oracle.roster.depots[1], &mut oracle.truths[1], false).unwrap();
    world.run_for(2500).unwrap();
    read(&mut world, 0, COLD, 2500);
    after(&mut world, Action::Start { node: ROOT }, 20_000);
    after(&mut world, Action::MoveSensor { depot: 1, sensor: lent, to: 0 }, 10_000);
    let layout = world.sites[0].process.as_ref().unwrap().layout().unwrap();
    let ranges = Vec::from_iter(layout.read_elsewhere.values().flatten());
    assert_eq!(ranges.len(), 1);
    ranges[0].0 > queued
}

#[test]
#[should_panic(expected = "its queue is shut out")]
fn known_issue_a_lent_sensors_queue_is_shut_out_if_a_hub_merges_its_first_report_with_another() {
    assert!(may_take_its_queue_after_a_loan(false));
    assert!(may_take_its_queue_after_a_loan(true), "its queue is shut out");
}

/// The oracle checks where it ends.
#[test]
fn a_rule_ends_where_it_should_in_a_log_that_leapt_ahead_if_the_time_is_slow_to_reach_it() {
    for delay in (3000..8000).step_by(500) {
        let mut world = cut_off_under_a_rule();
        after(&mut world, Action::Reboot { depot: 1, error: 600_000 }, 15_000);
        delete_rule(&mut world);
        let slow = Action::Cut { node: DEPOT, other: None, delay: Some(delay), deaf: true, mute: false };
        world.run_for(10_000).unwrap();
        play(&mut world, &[(MEND, 0), (slow, 60_000)]);
    }
}

/// How often an excursion in a log that has leapt ahead is listed, if its rule is then given this `for`.
fn listed_after_a_leap_and_an_edit(held_for: Millis) -> usize {
    let mut world = cut_off_under_a_rule();
    after(&mut world, Action::Reboot { depot: 1, error: 600_000 }, 15_000);
    have_excursion(&mut world);
    put_rule(&mut world, held_for);
    world.run_for(10_000).unwrap();
    after(&mut world, MEND, 30_000);
    excursion_starts(&world).len()
}

#[test]
fn a_log_that_leaps_ahead_in_an_outage_keeps_a_rule_until_it_was_replaced() {
    assert_eq!(listed_after_a_leap_and_an_edit(HOUR), 1);
}

#[test]
fn a_run_in_a_log_that_leapt_ahead_is_listed_under_only_one_of_a_rule_and_its_replacement() {
    assert_eq!(listed_after_a_leap_and_an_edit(6000), 1);
}

/// Each run is confirmed by one of the rules a reading before the other. A leap of hours is reported in several steps.
#[test]
fn a_run_in_a_log_that_leapt_ahead_is_listed_anew_only_if_it_outlasts_the_change_of_its_rule() {
    for (old, new, error) in [(5000, 15_000, 600_000), (15_000, 5000, 600_000), (5000, 15_000, 3 * HOUR)] {
        let mut world = hushed(plan());
        put_rule(&mut world, old);
        play(&mut world, &[(MEND, 10_000), (CUT, 1000), (Action::Reboot { depot: 1, error }, 15_000)]);
        let start = now(&world);
        [WARM, WARM, WARM, COLD, WARM, WARM, WARM].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
        put_rule(&mut world, new);
        play(&mut world, &[(MEND, 10_000)]);
        [WARM, COLD].into_iter().for_each(|value| read(&mut world, 0, value, 10_000));
        world.run_for(60_000).unwrap();
        let record = world.control.state.excursions();
        let listed = Vec::from_iter(record.newest_first(None, false).map(|(id, it)| (id.start - start, it.is_cut)));
        let cut = (old < new).then_some((40_000, true));
        assert_eq!(listed, Vec::from_iter([(40_000, false)].into_iter().chain(cut).chain([(0, false)])));
    }
}

#[test]
fn a_log_that_leaps_ahead_within_the_notice_of_a_change_keeps_the_old_rule_until_that_is_over() {
    let mut world = cut_off_under_a_rule();
    read(&mut world, 0, WARM, 5000);
    put_rule(&mut world, HOUR);
    after(&mut world, Action::Reboot { depot: 1, error: 600_000 }, 500);
    read(&mut world, 0, WARM, 15_000);
    after(&mut world, MEND, 30_000);
    assert_eq!(rules_of_excursions(&world), [0]);
}

fn rules_of_excursions(world: &World) -> Vec<u32> {
    world.control.state.excursions().newest_first(None, false).map(|(id, _)| id.rule).collect()
}

#[test]
fn a_log_that_is_ahead_and_switched_off_does_not_keep_a_rule_once_it_has_heard_of_its_end() {
    for is_replaced in [false, true] {
        let mut world = hushed(plan());
        put_rule(&mut world, 5000);
        after(&mut world, Action::Reboot { depot: 1, error: 600_000 }, 15_000);
        play(&mut world, &[(CUT, 0), (Action::Unplug { node: DEPOT }, 300_000)]);
        if is_replaced {
            put_rule(&mut world, 6000)
        } else {
            delete_rule(&mut world)
        }
        play(&mut world, &[(Action::Reboot { depot: 1, error: 300_000 }, 10_000), (MEND, 10_000)]);
        have_excursion(&mut world);
        world.run_for(30_000).unwrap();
        assert_eq!(
            (source(&mut world).readings, rules_of_excursions(&world)),
            (4, Vec::from_iter(is_replaced.then_some(1)))
        );
    }
}

#[test]
fn a_lead_that_a_new_disk_took_on_later_does_not_move_the_end_of_a_rule() {
    let mut world = cut_off_under_a_rule();
    after(&mut world, WIPE, 1000);
    delete_rule(&mut world);
    play(&mut world, &[(CUT, 20_000), (Action::Reboot { depot: 1, error: 20_000 }, 1000), (MEND, 60_000)]);
    have_excursion(&mut world);
    assert_eq!((source(&mut world).readings, rules_of_excursions(&world)), (4, vec![]));
}

/// How many excursions are listed of one before a rule's deletion and one after. The depot is cut off, and starts before them and after
/// them. Each time it has been off for so long, and its clock has such an error.
fn listed_between_starts(first: &[(Millis, Millis)], second: &[(Millis, Millis)]) -> usize {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    read(&mut world, 0, COLD, 10_000);
    after(&mut world, CUT, 1000);
    let start = |world: &mut World, starts: &[(Millis, Millis)]| {
        for &(off, error) in starts {
            play(world, &[(Action::Unplug { node: DEPOT }, off), (Action::Reboot { depot: 1, error }, 15_000)]);
        }
    };
    start(&mut world, first);
    have_excursion(&mut world);
    delete_rule(&mut world);
    have_excursion(&mut world);
    start(&mut world, second);
    after(&mut world, MEND, 60_000);
    assert_eq!(source(&mut world).readings, 9);
    excursion_starts(&world).len()
}

/// The last two have just the logs of other stories, in which the rule ends elsewhere. So both runs are listed, always.
#[test]
fn no_starts_or_clocks_in_an_outage_end_a_rule_before_its_depot_hears() {
    const FAST: Millis = 600_000;
    for off in [0, 100_000, 1_000_000] {
        assert_eq!(listed_between_starts(&[(off, FAST)], &[(0, FAST)]), 2, "off for {off} before the leap");
        assert_eq!(listed_between_starts(&[(0, FAST)], &[(off, FAST), (0, FAST)]), 2, "off for {off} after it");
    }
    assert_eq!(listed_between_starts(&[(100_000, 0)], &[(0, FAST)]), 2, "it leapt after the deletion");
    assert_eq!(listed_between_starts(&[(1_000_000, 0)], &[(1_000_000, 0)]), 2, "it never leapt");
    assert_eq!(listed_between_starts(&[(0, FAST)], &[(0, 2 * FAST)]), 2, "it leapt twice");
    assert_eq!(listed_between_starts(&[(0, FAST)], &[(100_000, 0)]), 2, "its clock was put right");
    assert_eq!(listed_between_starts(&[(1_000_000, 0)], &[(0, FAST)]), 2, "either start can have had the fast clock");
    assert_eq!(listed_between_starts(&[(0, FAST)], &[(700_000, 0)]), 2, "it was put right while it was off");
}

/// Damage in the simulation takes the mirror too. It comes once the depot has been quiet for so much longer.
fn damage_the_last_minute(quiet_for: Millis) {
    let max = Question { aggregate: Aggregate::Max, every: None, ..count(0) };
    let mut world = hushed(Plan { questions: [("q0".into(), max), ("q1".into(), count(HOUR))].into(), ..plan() });
    [1000, 2000, 3000].into_iter().for_each(|value| read(&mut world, 0, value, 3000));
    world.run_for(quiet_for).unwrap();
    assert_eq!(all_rows(&mut world, 0)[0].value, Some(3.0));
    after(&mut world, Action::Damage { depot: 1, percent: 50, batches: 1 }, 40_000);
    let is_reset = source(&mut world).reset_at.is_some();
    assert!(
        !is_reset && all_rows(&mut world, 0)[0].value == Some(3.0),
        "damage to covered readings has changed an answer"
    );
}

#[test]
fn damage_to_both_copies_of_the_last_minute_changes_no_answer_once_the_depot_is_quiet() {
    damage_the_last_minute(15_000);
}

#[test]
#[should_panic(expected = "damage to covered readings has changed an answer")]
fn known_issue_damage_to_both_copies_of_the_last_minute_resets_a_depot() {
    damage_the_last_minute(0);
}

/// The saved totals stand in for the reading in every query that they know of.
#[test]
#[should_panic(expected = "a reset without a lost disk")]
fn known_issue_a_new_query_that_needs_a_destroyed_reading_resets_its_depot() {
    let mut world = hushed(plan());
    read(&mut world, 55_000, 1000, 15_000);
    after(&mut world, Action::Damage { depot: 1, percent: 0, batches: 1 }, 10_000);
    assert_eq!(source(&mut world).reset_at, None);
    let time = now(&world);
    put_query(&mut world, time, count(10_000));
    demand_promises(&mut world, 20_000);
}

fn damage_the_start_of_a_run(quiet_for: Millis) {
    let mut world = hushed(plan());
    put_rule(&mut world, 15_000);
    world.run_for(5000).unwrap();
    let start = now(&world);
    read(&mut world, 0, WARM, quiet_for);
    after(&mut world, Action::Damage { depot: 1, percent: 0, batches: 1 }, 15_000);
    (0..4).for_each(|_| read(&mut world, 0, WARM, 10_000));
    assert_eq!(source(&mut world).readings, 5);
    assert_eq!(excursion_starts(&world), [start], "an excursion does not start with its run");
}

#[test]
fn damage_to_the_covered_start_of_a_run_leaves_its_excursion_once_the_depot_is_quiet() {
    damage_the_start_of_a_run(18_000);
}

#[test]
#[should_panic(expected = "an excursion does not start with its run")]
fn known_issue_damage_to_the_covered_start_of_a_run_moves_its_excursion() {
    damage_the_start_of_a_run(5000);
}

#[test]
fn a_query_added_after_a_relabel_counts_what_an_old_copy_logs() {
    let mut world = hushed(plan());
    play(&mut world, &[(BACKUP, 0), (Action::Relabel { depot: 1, sensor: 0 }, 20_000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    play(&mut world, &[(MEND, 20_000), (CUT, 0), (RESTORE, 0), (START, 15_000)]);
    read(&mut world, 0, 1, 0);
    after(&mut world, MEND, 60_000);
    assert_eq!(source(&mut world).readings, 1);
    let total: f64 = all_rows(&mut world, 1).iter().filter_map(|row| row.value).sum();
    assert_eq!(total, 1.0, "a reading that counts is in no row");
}

#[test]
fn a_depot_that_boots_hours_ahead_settles_no_window_early() {
    assert_no_window_settles_early(running(plan()));
}

#[test]
fn a_root_that_once_booted_fast_does_not_let_windows_settle_early_for_good() {
    let mut world = running(Plan { true_clocks: false, ..plan() });
    for (error, millis) in [(100_000, 1500), (0, 2_200_000)] {
        let (set, start) = (Action::SetClock { node: ROOT, error }, Action::Start { node: ROOT });
        play(&mut world, &[(Action::Kill { node: ROOT }, 0), (set, 0), (start, millis)]);
    }
    assert_no_window_settles_early(world);
}

fn assert_no_window_settles_early(mut world: World) {
    (0..2).for_each(|depot| after(&mut world, Action::Reboot { depot, error: HOUR }, 20_000));
    let time = world.shown.0.time;
    let is_early = |row: &Row| row.settled && row.window > Some(time - 60_000);
    assert!(!all_rows(&mut world, 0).iter().any(is_early), "a window has settled before its end");
}

#[test]
fn a_slow_sensor_in_a_log_that_is_ahead_is_silent_by_log_time() {
    let mut plan = plan();
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), Profile { period: Some(60_000), ..Profile::default() })];
    let mut world = hushed(plan);
    after(&mut world, Action::Reboot { depot: 1, error: HOUR }, 20_000);
    read(&mut world, 0, 1, 5000);
    play(&mut world, &[(Action::Unplug { node: DEPOT }, 300_000), (Action::Reboot { depot: 1, error: 0 }, 20_000)]);
    assert!(!source(&mut world).stale);
    assert!(!source(&mut world).silent.contains_key("s1-0"), "it is silent before twice its period after `logged_at`");
    world.run_for(120_000).unwrap();
    assert!(source(&mut world).silent.contains_key("s1-0"), "a quiet sensor is not silent");
}

/// No system can tell that from a report that is old, and the guide states it as a limit.
#[test]
fn a_link_that_is_always_slow_errs_towards_stale() {
    let mut is_early = false;
    for (node, delay) in [HOME, DEPOT].into_iter().flat_map(|node| [3000, 5000, 7000].map(|delay| (node, delay))) {
        let slow = Action::Cut { node, other: None, delay: Some(delay), deaf: true, mute: false };
        let mut world = World::new(Plan { steps: vec![(0, slow)], ..calm(1, 2) }, false).unwrap();
        after(&mut world, slow, 180_000);
        is_early |= world.oracle.gaps.contains(&Gap::StaleEarlyOnSlowLink);
    }
    assert!(is_early, "the limit in docs/api.md no longer holds");
}

/// The other hub is throttled meanwhile.
fn watch_a_dead_hub_whose_depot_is_off(limit_ppm: u64) {
    let mut plan = Plan::quiet(&[20, 1], 2, costly().zip(0..).map(|(it, no)| (format!("q{no}"), it)).collect());
    plan.tuning.limit_ppm = limit_ppm;
    let mut world = running(plan);
    [Node::Depot(20), Node::Hub(1)].into_iter().for_each(|node| after(&mut world, Action::Kill { node }, 30_000));
    let mut is_other_named = false;
    for _ in 0..300 {
        world.run_for(1000).unwrap();
        assert!(world.shown.0.throttled.iter().all(|hub| hub != "h1"), "a hub that is not being slowed is named");
        is_other_named |= !world.shown.0.throttled.is_empty();
    }
    assert!(is_other_named);
}

#[test]
fn throttled_does_not_name_a_dead_hub_while_no_other_is_starved() {
    watch_a_dead_hub_whose_depot_is_off(2500);
}

/// The other hub has held a message for so long that a request of that depot's could be waiting behind it.
#[test]
#[should_panic(expected = "a hub that is not being slowed is named")]
fn known_issue_throttled_names_a_dead_hub_while_another_is_starved() {
    watch_a_dead_hub_whose_depot_is_off(2000);
}

#[test]
fn new_roots_do_not_reset_a_damaged_and_trimmed_depot_for_nothing() {
    let damage = [94, 100].into_iter().flat_map(|first| [0, 90, 95, 100].map(|second| (first, second)));
    for ((first, second), wait) in damage.flat_map(|damage| [32_000, 32_700, 33_400].map(|wait| (damage, wait))) {
        let mut plan = Plan { retention: 0, has_archive: true, ..plan() };
        plan.questions.insert("q1".into(), Question { every: None, ..count(0) });
        plan.tuning.archive_every = Duration::from_secs(20);
        plan.rules.insert("x".into(), Rule { condition: Condition::Between(-100, 100), held_for: 5000 });
        let mut world = running(plan);
        world.run_for(wait).unwrap();
        after(&mut world, Action::Damage { depot: 1, percent: first, batches: 1 }, 64_000);
        after(&mut world, Action::Damage { depot: 1, percent: second, batches: 3 }, 45_000);
        after(&mut world, Action::RestoreRoots, 0);
        demand_promises(&mut world, 30_000);
    }
}

/// The thief runs a depot of their own with its key. The real one is then given a new disk.
#[test]
#[should_panic(expected = "a true reading is rejected")]
fn known_issue_a_false_reading_from_next_week_outlasts_a_new_disk() {
    let mut world = with_a_reading_from(6 * DAY);
    play(&mut world, &[(WIPE, 0), (START, 60_000)]);
    assert!(!rejects_a_true_reading(&mut world), "a true reading is rejected");
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_whose_readings_are_over_eight_days_ahead_is_stale() {
    let mut world = hushed(plan());
    world.has_own_checker = true;
    after(&mut world, CUT, 0);
    for error in [6 * DAY, 12 * DAY] {
        after(&mut world, Action::Reboot { depot: 1, error }, 15_000);
        read(&mut world, error, 1, 0);
    }
    after(&mut world, MEND, 120_000);
    assert!(!source(&mut world).stale, "a depot with a path is stale");
}

/// Its last readings go up and then stand still, and queries that are added after the trim still see that.
#[test]
fn a_dead_sensor_does_not_keep_a_disk_that_is_short_of_room_from_being_trimmed() {
    let held = |held_for| (Some(held_for), Some(Condition::Between(1, 100)));
    let previous = (None, Some(Condition::Previous(std::cmp::Ordering::Greater, 0)));
    for ((held_for, condition), expected) in [(held(12_000), 1.0), (held(18_000), 0.0), (previous, 1.0)] {
        let mut world = hushed(Plan { retention: 0, ..plan() });
        [COLD, COLD, COLD, 5000, 5000, 5000, 5000].into_iter().for_each(|value| read(&mut world, 0, value, 5000));
        let died_at = now(&world);
        let trimmed_to = |world: &mut World| world.sites[1].disk().gaps().first().map_or(-1, |gap| gap.to);
        world.run_for(200_000).unwrap();
        assert!(trimmed_to(&mut world) < died_at - 20_000, "with room, its last readings stay in the log");
        world.sites[1].disk().is_nearly_full = true;
        world.run_for(130_000).unwrap();
        assert!(trimmed_to(&mut world) >= died_at - 6000, "the log is not trimmed");

        after(&mut world, Action::Reboot { depot: 1, error: 0 }, 20_000);
        let time = world.control.time(world.now);
        put_query(&mut world, time, Question { every: None, held_for, condition, ..count(0) });
        world.run_for(20_000).unwrap();
        assert_eq!((all_rows(&mut world, 1)[0].value, source(&mut world).reset_at), (Some(expected), None));
    }
}

#[test]
fn a_depot_that_never_runs_for_a_minute_still_trims_its_log() {
    let mut world = running(Plan { retention: 0, ..plan() });
    (0..20).for_each(|_| after(&mut world, Action::Reboot { depot: 1, error: 0 }, 35_000));
    assert!(world.sites[1].disk().gaps().first().is_some_and(|gap| gap.to > EPOCH + 400_000), "the log is not trimmed");
}

#[test]
fn a_dead_sensor_does_not_keep_a_disk_that_fills_at_once_from_being_trimmed() {
    let mut world = running(Plan { retention: 0, ..plan() });
    world.sites[1].sensors.kill_first();
    world.run_for(400_000).unwrap();
    after(&mut world, Action::FillDisk { depot: 1 }, 130_000);
    let trimmed_to = world.sites[1].disk().gaps().first().map_or(-1, |gap| gap.to);
    assert!(trimmed_to > EPOCH + 200_000, "the log is not trimmed");
}

#[test]
fn a_sensor_that_dies_as_the_disk_fills_gets_its_remnant_from_the_reserve() {
    die_as_the_disk_fills(true);
}

/// There is no room for its remnant.
#[test]
#[should_panic(expected = "the log is not trimmed")]
fn known_issue_a_sensor_that_dies_as_the_disk_fills_keeps_the_log_from_being_trimmed() {
    die_as_the_disk_fills(false);
}

fn die_as_the_disk_fills(fits_in_reserve: bool) {
    let mut world = running(Plan { retention: 0, ..plan() });
    world.sites[1].disk().has_reserve = fits_in_reserve;
    world.sites[1].sensors.kill_first();
    let died_at = now(&world);
    world.run_for(10_000).unwrap();
    after(&mut world, Action::FillDisk { depot: 1 }, 400_000);
    let trimmed_to = world.sites[1].disk().gaps().first().map_or(-1, |gap| gap.to);
    assert!(trimmed_to > died_at - 6000, "the log is not trimmed");
}

/// The date that readings expire by was once saved only every hour.
#[test]
fn a_depot_that_never_runs_for_an_hour_still_trims_its_log() {
    let mut world = running(Plan { retention: 0, ..plan() });
    for _ in 0..5 {
        play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 130_000)]);
    }
    let mut trimmed_to = |depot: usize| world.sites[depot].disk().gaps().first().map_or(-1, |gap| gap.to);
    assert!(trimmed_to(0) > EPOCH + 400_000);
    assert!(trimmed_to(1) > EPOCH + 400_000, "the log is not trimmed");
}

/// It may vouch for no time that it has not first written to its log.
#[test]
fn a_depot_with_a_full_disk_stays_current() {
    let mut world = running(plan());
    world.sites[1].disk().has_reserve = true;
    after(&mut world, Action::FillDisk { depot: 1 }, 60_000);
    assert!(!source(&mut world).stale);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    play(&mut world, &[(MEND, 40_000), (Action::Reboot { depot: 1, error: -20_000 }, 60_000)]);
    assert!(!source(&mut world).stale && !world.oracle.gaps.contains(&Gap::StaleWithFullDisk));
}

/// Its reserve is of no use, as under a limit on the size of files.
#[test]
fn a_depot_that_has_no_room_for_a_new_query_stays_current() {
    let mut world = running(plan());
    after(&mut world, Action::FillDisk { depot: 1 }, 5000);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    world.run_for(60_000).unwrap();
    assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale");
    // It logs under the config on its disk for a while, though it has reported under the new one.
    play(&mut world, &[(CUT, 0), (Action::Reboot { depot: 1, error: -20_000 }, 5000)]);
    world.sites[1].disk().full = false;
    world.run_for(20_000).unwrap();
    after(&mut world, MEND, 0);
    crate::trial::come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).reset_at, None);
}

/// The change comes into force when there is room, whatever the depot has been through meanwhile.
#[test]
fn a_depot_that_has_no_room_for_a_change_of_its_sensors_stays_current() {
    let (retire, relabel) = (Action::RetireSensor { depot: 1, sensor: 0 }, Action::Relabel { depot: 1, sensor: 1 });
    let reboot = (Action::Reboot { depot: 1, error: -20_000 }, 5000);
    for then in [&[][..], &[(relabel, 30_000)], &[reboot, (MEND, 30_000)], &[(CUT, 0), reboot]] {
        let mut world = running(plan());
        put_rule(&mut world, 5000);
        play(&mut world, &[(MEND, 20_000), (Action::FillDisk { depot: 1 }, 5000), (retire, 60_000)]);
        play(&mut world, then);
        assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale: {then:?}");
        world.sites[1].disk().full = false;
        world.run_for(20_000).unwrap();
        after(&mut world, MEND, 0);
        crate::trial::come_to_rest(&mut world).unwrap();
        assert_eq!(source(&mut world).reset_at, None);
    }
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_new_depot_whose_disk_is_full_is_stale() {
    let mut world = World::new(plan(), false).unwrap();
    after(&mut world, Action::FillDisk { depot: 1 }, 60_000);
    assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale");
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_depot_that_has_no_room_for_a_reset_is_stale() {
    let mut world = running(plan());
    play(&mut world, &[(BACKUP, 20_000), (RESTORE, 0), (Action::FillDisk { depot: 1 }, 0), (START, 0)]);
    world.run_for(60_000).unwrap();
    assert!(!world.oracle.gaps.contains(&Gap::StaleWithFullDisk), "a depot with a path is stale");
}

#[test]
#[should_panic(expected = "a row is held for good")]
fn known_issue_a_new_querys_window_that_was_on_a_lost_disk_is_held_for_good() {
    let mut world = hushed(plan());
    read(&mut world, 50_000, 1, 5000);
    play(&mut world, &[(WIPE, 0), (START, 15_000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    world.run_for(120_000).unwrap();
    assert!(world.shown.1.current_rows);
    assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
}

#[test]
#[should_panic(expected = "a row is held for good")]
fn known_issue_a_relative_bound_that_shrinks_after_a_lost_disk_holds_its_row() {
    for seconds in [30, 100, 300] {
        let sum = Question { aggregate: Aggregate::Sum, bound: Bound::Percent(5.0), ..count(HOUR) };
        let mut plan = Plan { questions: [("q0".into(), sum)].into(), ..plan() };
        plan.tuning.predict = false;
        let mut world = running(plan);
        world.run_for(seconds * 1000).unwrap();
        world.feeding = false;
        play(&mut world, &[(WIPE, 0), (Action::Kill { node: HOME }, 0), (Action::Start { node: HOME }, 0)]);
        after(&mut world, START, 40_000);
        let facts = world.oracle.truths.iter().flat_map(|truth| &truth.facts);
        let total: i64 = facts.map(|fact| fact.logged.reading.value).sum();
        read(&mut world, 0, 1 - total, 120_000);
        assert!(world.shown.1.current_rows);
        assert!(all_rows(&mut world, 0).iter().all(|row| !row.held), "a row is held for good");
    }
}

#[test]
fn a_depot_whose_standby_hubs_have_failed_looks_further_in_time() {
    for phase in (0..4000).step_by(500) {
        let mut world = running(calm(4, 2));
        world.run_for(phase).unwrap();
        (1..3).for_each(|hub| after(&mut world, Action::Unplug { node: Node::Hub(hub) }, 0));
        after(&mut world, Action::Cut { node: HOME, other: Some(ROOT), delay: None, deaf: false, mute: true }, 0);
        demand_promises(&mut world, 30_000);
        assert!(!world.oracle.gaps.contains(&Gap::StaleInDoubleFault), "a depot with a path is stale");
    }
}

#[test]
fn a_depot_with_a_hundred_fallbacks_finds_the_one_that_works_in_time() {
    for mended in [20, 50, 80, 99] {
        let mut world = running(calm(100, 2));
        (0..100).for_each(|hub| after(&mut world, Action::cut(Node::Hub(hub), Some(ROOT)), 0));
        world.run_for(60_000).unwrap();
        after(&mut world, Action::Mend { node: Node::Hub(mended) }, 0);
        demand_promises(&mut world, 35_000);
    }
}

#[test]
#[should_panic(expected = "a depot with a path is stale")]
fn known_issue_a_silent_hub_keeps_its_depots_while_commits_are_slow() {
    let mut world = running(calm(3, 4));
    world.control.commit_delay = 3000;
    world.progress.interrupt(world.now, |_| true);
    world.run_for(30_000).unwrap();
    after(&mut world, Action::Pause { node: HOME }, 0);
    demand_promises(&mut world, 25_000);
}

/// A hub needs no credit to acknowledge the packets that bring it each change.
#[test]
fn a_flood_of_changes_keeps_to_the_limit() {
    let mut world = cut_off_under_a_rule();
    world.has_own_checker = true;
    for no in 0..3000 {
        let text = Rule { condition: Condition::Between(-100, 100), held_for: HOUR + no }.text();
        let (time, change) = (world.control.time(world.now), Change::PutRule { name: "x".into(), text });
        world.control.administer(world.now, Command::Admin { who: "operator".into(), time, change }, None);
        // As a root does before it lets a change through.
        let gap = world.control.state.gap_between_changes().as_millis();
        demand_promises(&mut world, gap.max(15));
        if world.now > 240_000 {
            break;
        }
    }
}

/// The same when a relabel of the whole depot is what brings it into the query.
#[test]
fn a_lost_disk_holds_no_row_that_its_depot_joins_by_a_relabel_before_the_reset() {
    for region in REGIONS {
        let mut world = World::new(plan(), false).unwrap();
        world.run_for(8000).unwrap();
        let (time, condition) = (world.control.time(world.now), Some(Condition::Is(Column::Region, region)));
        put_query(&mut world, time, Question { condition, ..count(30_000) });
        world.run_for(70_000).unwrap();
        play(&mut world, &[(WIPE, 10_000), (Action::RelabelDepot { depot: 1 }, 0), (START, 120_000)]);
        assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
    }
}

/// The query has no sensor at the depot when its disk is lost, so the depot's last cursor is of an earlier version.
#[test]
fn a_lost_disk_holds_no_row_for_a_sensor_that_came_after_it() {
    let mut world = hushed(plan());
    let (time, condition) = (world.control.time(world.now), Some(Condition::Is(Column::Sensor, "s0-0")));
    put_query(&mut world, time, Question { condition, ..count(10_000) });
    read(&mut world, 50_000, 1, 5000);
    play(&mut world, &[(WIPE, 0), (Action::MoveSensor { depot: 0, sensor: 0, to: 1 }, 0), (START, 120_000)]);
    assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
}

/// The root has only an interval for the hub's depots together. Which part was this depot's, only its disk and that hub knew.
#[test]
#[should_panic(expected = "a window never settles")]
fn known_issue_a_retired_depots_last_window_does_not_settle_if_its_hub_failed_with_it() {
    for phase in (0..30_000).step_by(5000) {
        let mut world = running(plan());
        let time = world.control.time(world.now);
        put_query(&mut world, time, Question { bound: Bound::Absolute(40.0), ..count(30_000) });
        world.run_for(60_000 + phase).unwrap();
        play(&mut world, &[(Action::Unplug { node: DEPOT }, 3000), (Action::Kill { node: HOME }, 0)]);
        play(&mut world, &[(Action::Start { node: HOME }, 25_000), (Action::Retire { node: DEPOT }, 60_000)]);
        let rows = all_rows(&mut world, 1);
        assert!(
            rows.iter().all(|row| row.settled || row.lacks.is_empty() || row.window > Some(now(&world) - 50_000)),
            "a window never settles"
        );
    }
}

/// The depot has not heard of the query, and its only sensor in the row came later, so the row covers it as far as its source says.
/// The oracle sees that this does not move back.
#[test]
fn a_revived_sensor_moves_no_rows_coverage_back() {
    let mut world = running(plan());
    play(&mut world, &[(BACKUP, 0), (Action::RetireSensor { depot: 1, sensor: 0 }, 20_000), (CUT, 5000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, Question { condition: Some(Condition::Is(Column::Sensor, "s1-0")), ..count(30_000) });
    world.run_for(35_000).unwrap();
    play(&mut world, &[(Action::BringBackSensor { depot: 1, sensor: 0 }, 5000), (RESTORE, 0), (START, 10_000)]);
    after(&mut world, MEND, 60_000);
    assert!(!world.control.state.catalog().depots[1].revived.is_empty());
}

/// Only the era before the last reset is recounted.
#[test]
#[should_panic(expected = "a row is held for good")]
fn known_issue_a_depot_that_is_brought_back_twice_holds_a_new_querys_window_that_it_had_read_into() {
    let mut world = hushed(plan());
    read(&mut world, 59_000, 1, 3000);
    let (retire, back) = (Action::Retire { node: DEPOT }, Action::BringBack { node: DEPOT });
    play(&mut world, &[(retire, 15_000), (back, 8000), (retire, 15_000)]);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    world.run_for(2000).unwrap();
    after(&mut world, back, 120_000);
    assert!(all_rows(&mut world, 1).iter().all(|row| !row.held), "a row is held for good");
}

/// It is reset as it is brought back. The query comes before that or after, and the reading's window is open then or has ended.
#[test]
fn a_depot_that_is_brought_back_makes_up_a_new_querys_window_that_it_had_read_into() {
    const BACK: Action = Action::BringBack { node: DEPOT };
    let restart = [(Action::Kill { node: HUB }, 1000), (Action::Start { node: HUB }, 0)];
    const HUB: Node = Node::Hub(0);
    let cases: [(&[_], &[_], bool); 7] = [
        (&[], &[(BACK, 0)], false),
        (&[], &[(MEND, 60_000), (BACK, 0)], false),
        (&[(BACK, 12_000)], &[], false),
        (&[], &[(BACK, 12_000), restart[0], restart[1]], false),
        (&[], &[(BACK, 12_000), (Action::Kill { node: DEPOT }, 1000), (START, 0)], false),
        (&[], &[(BACK, 50_000), (Action::Retire { node: DEPOT }, 15_000), (BACK, 0)], false),
        (&[], &[(WIPE, 0), (BACK, 0), (START, 0)], true),
    ];
    for (case, (before, afterwards, is_held)) in cases.into_iter().enumerate() {
        let mut world = hushed(plan());
        read(&mut world, 50_000, 1, 5000);
        after(&mut world, Action::Retire { node: DEPOT }, 15_000);
        play(&mut world, before);
        let time = world.control.time(world.now);
        put_query(&mut world, time, count(10_000));
        world.run_for(2000).unwrap();
        play(&mut world, afterwards);
        world.run_for(120_000).unwrap();
        let rows = all_rows(&mut world, 1);
        assert_eq!(rows.iter().any(|row| row.held), is_held, "case {case}");
        assert_eq!(rows.iter().filter_map(|row| row.value).sum::<f64>(), f64::from(!is_held), "case {case}");
    }
}
