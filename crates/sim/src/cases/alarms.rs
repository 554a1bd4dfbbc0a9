//! Alarms, as the leader raises them from the second depot's readings.

use std::cmp::Ordering;

use tiertrack_query::{Millis, Reading, Time};
use tiertrack_root::{Command, RowName, Trouble, Verdicts};

use super::fixtures::{CUT, DEPOT, MEND, count, hushed, now, plan, play, running, source};
use crate::action::Action;
use crate::alarms::Limits;
use crate::clock::HOUR;
use crate::plan::Plan;
use crate::question::{Aggregate, Column, Condition, Question};
use crate::trial::guard;
use crate::world::World;

const WARM: i64 = 9000;
const COLD: i64 = 1000;

/// The second depot has a row of its own.
fn limited(question: Question, limits: Limits) -> Plan {
    let questions = [("q0".into(), Question { group_by: vec![Column::Depot], ..question })].into();
    Plan { questions, limits: [("q0".into(), limits)].into(), ..plan() }
}

fn watching(question: Question, limits: Limits) -> World {
    hushed(limited(question, limits))
}

fn above(limit: f64) -> Limits {
    Limits { above: Some(limit), below: None }
}

fn warm(question: Question) -> Question {
    Question { condition: Some(Condition::Value(Ordering::Greater, 6)), ..question }
}

fn send(world: &mut World, time: Time, value: i64) {
    world.send(1, &[0, 1].map(|sensor| Reading { sensor, time, value })).unwrap();
}

/// Both its sensors read each second, and are heard this much later.
fn read_for(world: &mut World, seconds: u32, behind: Millis, value: i64) {
    for _ in 0..seconds {
        send(world, now(world) - behind, value);
        world.run_for(1000).unwrap();
    }
}

fn row() -> RowName {
    RowName { group: [("depot".into(), "d1".into())].into(), ..RowName::whole("q0") }
}

/// `None` if it has never been raised.
fn stands(world: &World, trouble: Trouble) -> Option<bool> {
    world.control.state.alarms().get(&trouble).map(|it| it.stands())
}

#[test]
fn a_gateway_that_is_hours_behind_is_silent_and_clears_no_alarm_until_it_has_caught_up() {
    let mut world = watching(warm(Question { every: None, ..count(0) }), above(0.5));
    read_for(&mut world, 15, 3 * HOUR, WARM);
    read_for(&mut world, 30, 3 * HOUR, COLD);
    assert_eq!(source(&mut world).behind.len(), 2);
    assert_eq!([Trouble::Breached(row()), Trouble::Silent("d1".into())].map(|it| stands(&world, it)), [Some(true); 2]);
    read_for(&mut world, 20, 240_000, COLD);
    assert_eq!([Trouble::Breached(row()), Trouble::Silent("d1".into())].map(|it| stands(&world, it)), [Some(false); 2]);
}

#[test]
fn it_is_silent_too_at_a_depot_whose_own_clock_is_as_slow() {
    for slow in [Action::Reboot { depot: 1, error: -4 * HOUR }, Action::SetClock { node: DEPOT, error: -4 * HOUR }] {
        let mut world = watching(count(60_000), above(1e6));
        play(&mut world, &[(slow, 30_000)]);
        read_for(&mut world, 15, 3 * HOUR, WARM);
        assert_eq!(source(&mut world).behind.len(), 2, "{slow:?}");
    }
}

#[test]
fn a_log_that_is_ahead_puts_no_sensor_behind() {
    let mut world = watching(count(60_000), above(1e6));
    play(&mut world, &[(CUT, 0), (Action::Reboot { depot: 1, error: HOUR }, 0)]);
    read_for(&mut world, 5, 0, COLD);
    play(&mut world, &[(MEND, 0)]);
    read_for(&mut world, 60, 0, COLD);
    let source = source(&mut world);
    assert!(source.covered_to > Some(now(&world) + HOUR / 2) && source.silent.is_empty(), "{source:?}");
}

#[test]
fn a_live_reading_ahead_of_its_backlog_is_only_a_possible_breach_unless_no_backlog_comes() {
    for has_backlog in [true, false] {
        let question = Question { aggregate: Aggregate::Elapsed, over: Some(600_000), ..count(60_000) };
        let mut world = watching(warm(question), above(3600.0));
        let outage = now(&world) - HOUR;
        send(&mut world, outage, COLD);
        read_for(&mut world, 10, 0, WARM);
        (1..60).filter(|_| has_backlog).for_each(|minute| send(&mut world, outage + minute * 60_000, COLD));
        read_for(&mut world, 70, 0, COLD);
        assert!(stands(&world, Trouble::PossiblyBreached(row())).is_some());
        assert_eq!(stands(&world, Trouble::Breached(row())).is_some(), !has_backlog);
    }
}

#[test]
fn a_sliding_mean_is_raised_though_its_sensors_are_retired_before_their_depot_is_back() {
    let mut world = watching(Question { aggregate: Aggregate::Avg, over: Some(300_000), ..count(10_000) }, above(5.0));
    read_for(&mut world, 10, 0, COLD);
    play(&mut world, &[(CUT, 0)]);
    read_for(&mut world, 60, 0, WARM);
    play(&mut world, &[0, 1].map(|sensor| (Action::RetireSensor { depot: 1, sensor }, 2000)));
    assert_eq!(stands(&world, Trouble::Breached(row())), None);
    play(&mut world, &[(MEND, 400_000)]);
    let record = world.control.state.alarm_record();
    assert_eq!(record.history().filter(|it| *it.1 == Trouble::Breached(row())).count(), 1);
}

#[test]
fn a_group_that_has_a_sensor_again_is_not_too_low_for_the_time_between() {
    let mut world = running(limited(count(10_000), Limits { above: None, below: Some(0.5) }));
    play(&mut world, &[0, 1].map(|sensor| (Action::RetireSensor { depot: 1, sensor }, 25_000)));
    let since = now(&world);
    play(&mut world, &[(Action::AddSensor { depot: 1 }, 60_000)]);
    let last = world.control.state.alarms().get(&Trouble::Breached(row()));
    assert!(last.is_none_or(|it| it.raised_at < since), "{last:?}");
}

#[test]
fn the_judge_notices_an_alarm_that_has_been_taken_away() {
    let mut world = watching(warm(Question { every: None, ..count(0) }), above(0.5));
    let complaint = guard(|| {
        for _ in 0..1000 {
            let time = now(&world);
            send(&mut world, time, WARM);
            world.run_for(100)?;
            let verdicts = Verdicts { time, clear: vec![Trouble::Breached(row())], ..Verdicts::default() };
            if stands(&world, Trouble::Breached(row())) == Some(true) {
                world.control.administer(world.now, Command::Alarms(verdicts), None);
            }
        }
        Ok(())
    });
    assert_eq!(complaint.err().map(|it| it.kind).as_deref(), Some("an alarm is missed"));
}

fn too_late(world: &World) -> Option<Option<Time>> {
    world.control.state.alarms().get(&Trouble::TooLate(RowName::whole("q0"))).map(|it| it.alert.noticed_at)
}

/// The first readings have slid out by the depot's return, and the second have not.
#[test]
fn a_sliding_row_that_was_past_its_limit_only_during_an_outage_is_too_late() {
    for (limit, is_missed) in [(10.0, true), (16.0, false)] {
        let mut world = watching(Question { over: Some(60_000), ..count(10_000) }, above(limit));
        read_for(&mut world, 4, 0, WARM);
        play(&mut world, &[(MEND, 26_000), (CUT, 5000)]);
        read_for(&mut world, 4, 0, WARM);
        play(&mut world, &[(CUT, 28_000), (MEND, 20_000)]);
        assert_eq!((too_late(&world).is_some(), stands(&world, Trouble::Breached(row()))), (is_missed, None));
    }
}

#[test]
fn under_a_too_late_that_stands_another_breach_pages_and_more_of_the_same_does_not() {
    let mut world = watching(Question { aggregate: Aggregate::Avg, over: Some(20_000), ..count(10_000) }, above(5.0));
    let start = now(&world);
    world.run_for(600_000).unwrap();
    let mut pages = |depot: usize, second: Time, value| {
        let before = too_late(&world);
        world.send(depot, &[Reading { sensor: 0, time: start + 1000 * second, value }]).unwrap();
        world.run_for(10_000).unwrap();
        too_late(&world) != before
    };
    assert!(pages(1, 0, COLD) && !pages(1, 100, COLD), "only the first that may have been a breach pages");
    assert!(pages(1, 200, WARM) && !pages(1, 210, WARM) && !pages(1, 220, WARM));
    assert!(pages(0, 220, WARM), "another row's is hidden");
    assert!(pages(1, 400, WARM), "a later one is hidden");
}
