//! Windows that wait for what will never come, or for what they do not need, and those that must wait though their depot has left.

use tiertrack_query::{Millis, Reading};

use super::fixtures::{
    CUT, DEPOT, MEND, START, all_rows, count, demand_promises, hushed, now, plan, play, put_query, read, running,
    source, wipe,
};
use crate::action::Action;
use crate::alarms::Limits;
use crate::clock::HOUR;
use crate::plan::Plan;
use crate::question::{Aggregate, Column, Question};
use crate::roster::Node;
use crate::world::World;

#[test]
fn adding_a_depot_leaves_the_windows_from_before_it_settled() {
    let mut world = running(plan());
    let settled = |world: &mut World| all_rows(world, 0)[..2].iter().all(|row| row.settled);
    play(&mut world, &[(Action::cut(Node::Hub(0), Some(Node::Depot(2))), 120_000)]);
    assert!(settled(&mut world));
    play(&mut world, &[(Action::AddDepot { hub: 0 }, 60_000)]);
    assert!(settled(&mut world), "they are settled no longer");
}

/// Its rows are by kind, and an outage makes a debt. The judges compare each settled row with the logs, and hold it to having settled.
fn by_kind_after(actions: &[(Action, Millis)]) {
    let questions = [("q0".into(), Question::of_short_windows(Aggregate::Count, vec![Column::Kind]))].into();
    let mut world = running(Plan { questions, owes_readily: true, ..plan() });
    play(&mut world, actions);
    demand_promises(&mut world, 90_000);
    let (answers, ended) = (world.control.answers(world.now, Some(0)).unwrap().answers, Some(now(&world) - 20_000));
    let mut rows = answers.iter().flat_map(|it| &it.rows).filter(|row| row.window < ended);
    assert_eq!(rows.find(|row| !row.settled || !row.lacks.is_empty()), None);
}

const RELABEL: Action = Action::Relabel { depot: 1, sensor: 0 };
const LEAVE: [(Action, Millis); 2] =
    [(Action::RetireSensor { depot: 1, sensor: 0 }, 0), (Action::RetireSensor { depot: 1, sensor: 1 }, 0)];
const RETIRE: Action = Action::Retire { node: DEPOT };
const BRING_BACK: Action = Action::BringBack { node: DEPOT };
const PAST: Action = Action::CountThePast { number: 1 };

#[test]
fn owed_windows_wait_for_a_depot_whose_sensors_left_during_its_outage() {
    by_kind_after(&[(CUT, 5000), LEAVE[0], LEAVE[1], (CUT, 90_000), (MEND, 0)]);
}

#[test]
fn so_do_the_windows_of_a_new_querys_past() {
    by_kind_after(&[
        (CUT, 5000),
        LEAVE[0],
        LEAVE[1],
        (CUT, 40_000),
        (MEND, 30_000),
        (CUT, 0),
        (PAST, 20_000),
        (MEND, 0),
    ]);
}

#[test]
fn owed_windows_wait_for_a_depot_whose_log_is_ahead_of_them() {
    let (fast, right) = (Action::Reboot { depot: 1, error: HOUR }, Action::SetClock { node: DEPOT, error: 0 });
    by_kind_after(&[(CUT, 0), (fast, 3000), (right, 0), (MEND, 60_000), (CUT, 90_000), (MEND, 60_000)]);
}

#[test]
fn a_debt_unsettles_no_window_from_before_its_depot_joined_the_row() {
    by_kind_after(&[LEAVE[0], LEAVE[1], (CUT, 90_000), (Action::AddSensor { depot: 1 }, 5000), (MEND, 0)]);
}

#[test]
fn nor_one_from_after_it_had_left() {
    by_kind_after(&[(RELABEL, 30_000), (CUT, 90_000), (MEND, 0)]);
}

#[test]
fn bringing_a_depot_back_unsettles_no_window() {
    by_kind_after(&[(RETIRE, 30_000), (CUT, 40_000), (BRING_BACK, 30_000), (MEND, 0)]);
    by_kind_after(&[(CUT, 30_000), (RETIRE, 40_000), (BRING_BACK, 30_000), (MEND, 0)]);
}

#[test]
fn nor_does_giving_it_a_sensor_in_a_group_that_it_had_left() {
    let back = Action::BringBackSensor { depot: 1, sensor: 0 };
    by_kind_after(&[LEAVE[0], LEAVE[1], (MEND, 30_000), (CUT, 40_000), (back, 30_000), (MEND, 0)]);
}

#[test]
fn a_querys_past_has_the_former_labels_of_a_retired_depot_that_turns_up() {
    by_kind_after(&[(RELABEL, 20_000), (CUT, 1000), (RETIRE, 1000), (PAST, 20_000), (MEND, 30_000), (BRING_BACK, 0)]);
}

/// The depot is cut off when it has reported only the warm start of a window.
#[test]
fn the_stump_of_an_owed_window_raises_no_alarm() {
    let question = Question { every: Some(20_000), ..Question::of_short_windows(Aggregate::Avg, vec![Column::Depot]) };
    let limits = [("q0".into(), Limits { above: Some(8.0), below: None })].into();
    let mut world = hushed(Plan { questions: [("q0".into(), question)].into(), limits, owes_readily: true, ..plan() });
    for second in 0..200 {
        let reading = Reading { sensor: 0, time: now(&world), value: if second < 5 { 12_000 } else { 4000 } };
        world.send(1, &[reading]).unwrap();
        match second {
            5 => play(&mut world, &[(CUT, 0)]),
            150 => play(&mut world, &[(MEND, 0)]),
            _ => {}
        }
        demand_promises(&mut world, 1000);
    }
    let record = world.control.state.alarm_record();
    assert!(record.alerts().all(|it| it.0.describe().kind != "breached"), "{:?}", record.latest);
}

/// A reading that was dated ahead has counted, and is now in a hole. A later query has a window for its time.
#[test]
#[should_panic(expected = "a row is held for good")]
fn known_issue_a_new_querys_window_that_has_a_reading_in_a_hole_is_held_for_good() {
    let mut world = hushed(plan());
    read(&mut world, 55_000, 1, 5000);
    wipe(&mut world, 1, true);
    let time = world.control.time(world.now);
    put_query(&mut world, time, count(10_000));
    play(&mut world, &[(START, 600_000)]);
    let source = source(&mut world);
    assert!(!source.stale && source.broke_at.is_some(), "{source:?}");
    assert_eq!(all_rows(&mut world, 1).iter().find(|row| row.held), None, "a row is held for good");
}
