//! Depots that are back from an outage report the present first, and owe its history. The oracle judges every row at the coverage that it
//! claims, and lets only those runs be missing that the cursor says are owed.

use std::cmp::Ordering;

use tiertrack_query::Reading;

use super::fixtures::{
    self, COLD, CUT, DEPOT, MEND, START, WARM, WIPE, all_rows, cut_off_under_a_rule, delete_rule, demand_promises,
    excursion_starts, have_excursion, hushed, now, play, put_rule, read, source, wipe,
};
use crate::action::Action;
use crate::clock::{DAY, HOUR};
use crate::excursions::Rule;
use crate::net::Weather;
use crate::plan::Plan;
use crate::question::{Column, Condition, Question};
use crate::roster::Node;
use crate::sensors::Temper;
use crate::trial::come_to_rest;
use crate::world::World;

/// Two hubs. The sliding query and its tumbling twin share their measures.
fn plan() -> Plan {
    let by_sensor = |every| Question { every: Some(every), group_by: vec![Column::Sensor], ..Plan::history_question() };
    let questions = [by_sensor(30_000), by_sensor(600_000), Question { over: Some(HOUR), ..by_sensor(600_000) }];
    let questions = questions.into_iter().zip(0..).map(|(it, no)| (format!("q{no}"), it)).collect();
    let rules = [("x0".to_owned(), Rule { condition: Condition::Value(Ordering::Greater, 1), held_for: 5000 })].into();
    Plan { retention: DAY, rules, has_staff: true, ..Plan::quiet(&[3, 1], 6, questions) }
}

/// Its second depot has just come back from an hour's outage.
fn in_debt(plan: Plan) -> World {
    let mut world = World::new(plan, false).unwrap();
    play(&mut world, &[(Action::SetTemper { depot: 1, temper: Temper::Wild }, 40_000)]);
    outage(&mut world, HOUR);
    assert!(owes_runs(&world), "it was current only once it had sent every excursion");
    world
}

fn owes_runs(world: &World) -> bool {
    world.control.state.cursor(1).debt.runs(0).next().is_some()
}

fn come_back(world: &mut World) {
    play(world, &[(MEND, 0)]);
    for _ in 0..150 {
        demand_promises(world, 200);
        if !source(world).stale {
            return assert!(source(world).owed.is_some(), "it was current only once it had sent everything");
        }
    }
    panic!("it is not current after 30 s");
}

fn outage(world: &mut World, millis: i64) {
    play(world, &[(CUT, 0), (Action::Outage { millis }, 20_000)]);
    come_back(world);
}

/// Leaves a depot cut off with two outages unpaid, so that it must catch up from the next in steps.
pub(super) fn run_up_debts(world: &mut World, depot: usize) {
    let node = Node::Depot(depot);
    for unpaid in 1..=2 {
        play(
            world,
            &[(Action::cut(node, None), 0), (Action::Outage { millis: HOUR }, 20_000), (Action::Mend { node }, 0)],
        );
        while world.control.state.cursor(depot as u32).debt.outages().count() < unpaid {
            demand_promises(world, 100);
            assert!(world.now < DAY, "it owes nothing");
        }
    }
    play(world, &[(Action::cut(node, None), 0)]);
}

fn run_while(world: &mut World, is_owed: impl Fn(&World) -> bool) {
    for _ in 0..1800 {
        if !is_owed(world) {
            return;
        }
        demand_promises(world, 1000);
    }
    panic!("it still owes after 30 minutes: {:?}", world.control.state.cursor(1));
}

fn settle(world: &mut World) {
    run_while(world, |world| world.control.state.cursor(1).debt.last().is_some());
    demand_promises(world, 40_000);
    come_to_rest(world).unwrap_or_else(|error| panic!("{error:#}"));
}

#[test]
fn a_depot_is_current_first_and_only_older_rows_and_the_list_name_it() {
    let mut world = in_debt(plan());
    let (from, to) = source(&mut world).owed.unwrap();
    let shown = world.control.answers(world.now, None).unwrap().answers;
    assert!(shown.iter().flat_map(|it| &it.rows).all(|row| !row.coverage.values().any(|&it| it == Some(from))));
    assert!(all_rows(&mut world, 0).iter().any(|row| row.coverage.get("d1") == Some(&Some(from)) && !row.settled));
    let lacking = world.control.state.depots_lacking_runs();
    assert!(matches!(lacking[..], [(1, times)] if from <= times.0 && times.1 == to), "{lacking:?}");
    settle(&mut world);
    assert!(world.control.state.depots_lacking_runs().is_empty());
}

#[test]
fn a_second_outage_is_owed_beside_the_first() {
    let mut world = in_debt(plan());
    let first = source(&mut world).owed.unwrap();
    outage(&mut world, HOUR / 2);
    assert!(source(&mut world).owed.is_some_and(|both| both.0 == first.0 && both.1 > first.1 + HOUR / 3));
    settle(&mut world);
}

/// Each comes while runs are owed, and again in another world while only windows are.
fn meets(plan: Plan, actions: &[(Action, i64)]) {
    for has_paid_runs in [false, true] {
        let mut world = in_debt(plan.clone());
        run_while(&mut world, |world| has_paid_runs && owes_runs(world));
        assert!(source(&mut world).owed.is_some());
        play(&mut world, actions);
        settle(&mut world);
    }
}

#[test]
fn a_debt_outlasts_a_restart_and_the_death_of_its_hub() {
    let node = Node::Hub(0);
    let restart = [(Action::Kill { node: DEPOT }, 0), (START, 3000)];
    meets(plan(), &[&restart[..], &[(Action::Kill { node }, 20_000), (Action::Start { node }, 0)]].concat());
}

#[test]
fn a_debt_outlasts_a_new_query_a_relabel_and_a_sensors_retirement() {
    let query = Action::PutQuery { number: 5, seed: 1 };
    let [relabel, retire] = [Action::Relabel { depot: 1, sensor: 0 }, Action::RetireSensor { depot: 1, sensor: 1 }];
    meets(plan(), &[(query, 0), (relabel, 0), (retire, 0)]);
}

/// An amendment touches no sensor of the debtor's, and numbers its measures anew.
#[test]
fn a_debt_outlasts_an_amendment() {
    meets(plan(), &[(Action::AddSensor { depot: 3 }, 3000), (Action::DeleteQuery { number: 0 }, 0)]);
}

#[test]
fn a_payment_may_cross_with_an_amendment() {
    let plan = Plan { weather: Weather { latency: 200, ..plan().weather }, ..plan() };
    let edits = (0..12).map(|turn| match turn % 2 {
        0 => (Action::DeleteQuery { number: turn / 2 % 3 }, 700),
        _ => (Action::PutQuery { number: turn / 2 % 3, seed: turn as u64 }, 1100),
    });
    meets(plan, &Vec::from_iter(edits));
}

#[test]
fn owed_log_is_not_trimmed() {
    meets(Plan { retention: 0, ..plan() }, &[]);
}

#[test]
fn a_depot_that_is_retired_pays_before_it_goes() {
    meets(plan(), &[(Action::Retire { node: DEPOT }, 0)]);
}

#[test]
fn a_debt_is_paid_from_the_hubs_copy_if_the_disk_is_lost() {
    let mut world = in_debt(plan());
    run_while(&mut world, |world| world.control.state.cursor(1).copied_to < Some(now(world) - 10_000));
    assert!(source(&mut world).owed.is_some());
    play(&mut world, &[(WIPE, 0), (START, 0)]);
    settle(&mut world);
}

#[test]
fn runs_whose_log_is_lost_are_shown_as_lacking_for_good() {
    let mut world = in_debt(plan());
    wipe(&mut world, 1, true);
    play(&mut world, &[(START, 120_000)]);
    let shown = source(&mut world);
    assert!(shown.owed.is_some() && shown.unread.is_some() && !owes_runs(&world), "{shown:?}");
}

/// Returns their starts, once it is current and has listed none.
fn owing_excursions(world: &mut World) -> Vec<i64> {
    let began = now(world);
    (0..20).for_each(|_| have_excursion(world));
    come_back(world);
    assert!(excursion_starts(world).is_empty());
    (0..20).rev().map(|no| began + 10_000 + 40_000 * no).collect()
}

#[test]
fn the_report_that_passes_a_rules_end_pays_its_runs() {
    for is_edited in [false, true] {
        let mut world = cut_off_under_a_rule();
        let starts = owing_excursions(&mut world);
        if is_edited {
            put_rule(&mut world, 6000)
        } else {
            delete_rule(&mut world)
        }
        settle(&mut world);
        assert_eq!(excursion_starts(&world), starts);
    }
}

#[test]
fn a_late_reading_disproves_one_owed_run_and_widens_another() {
    let mut world = cut_off_under_a_rule();
    let mut starts = owing_excursions(&mut world);
    let late = [(starts[3] + 4000, COLD), (starts[5] - 4000, WARM)];
    world.send(1, &late.map(|(time, value)| Reading { sensor: 0, time, value })).unwrap();
    assert!(owes_runs(&world));
    settle(&mut world);
    let record = world.control.state.excursions();
    let listed = record.newest_first(None, false).filter(|it| !it.1.is_withdrawn());
    starts[5] -= 4000;
    starts.remove(3);
    assert_eq!(Vec::from_iter(listed.map(|(id, it)| it.start(id))), starts);
}

/// The late reading lengthens an earlier run, which is restated without its far end.
#[test]
fn an_owed_run_takes_no_values_from_an_earlier_one_that_is_restated_while_it_goes_on() {
    let rules = [("x".to_owned(), Rule { condition: Condition::Between(-100, 100), held_for: 5000 })].into();
    let mut world = hushed(Plan { rules, ..fixtures::plan() });
    read(&mut world, 0, COLD, 10_000);
    let late = Reading { sensor: 0, time: now(&world) - 1000, value: 50_000 };
    (0..20).for_each(|_| read(&mut world, 0, late.value, 1000));
    read(&mut world, 0, COLD, 10_000);
    play(&mut world, &[(CUT, 1000)]);
    (0..2).for_each(|_| read(&mut world, 0, WARM, 10_000));
    world.send(1, &[late]).unwrap();
    demand_promises(&mut world, 1000);
    (0..20).for_each(|_| have_excursion(&mut world));
    come_back(&mut world);
    assert_eq!(excursion_starts(&world).len(), 1);
    settle(&mut world);
    let record = world.control.state.excursions();
    let maxima = Vec::from_iter(record.newest_first(None, false).map(|it| it.1.extremes.max));
    assert_eq!(maxima, [&[WARM; 21][..], &[late.value]].concat());
}
