//! Queries that the root keeps in several parts.

use tiertrack_query::Reading;

use super::fixtures::{all_rows, count, hushed, plan, play, read};
use crate::action::Action;
use crate::clock::{EPOCH, HOUR};
use crate::forms::{Filter, Forms};
use crate::plan::Plan;
use crate::question::{Aggregate, Column, Question};

#[test]
fn windows_are_shown_from_the_first_reading_though_only_a_later_part_has_it() {
    let question = Question { aggregate: Aggregate::Kinetic, ..count(60_000) };
    let mut world = hushed(Plan { questions: [("q0".into(), question)].into(), ..plan() });
    let time = EPOCH - HOUR;
    world.send(1, &[Reading { sensor: 0, time, value: 2000 }]).and_then(|()| world.run_for(10_000)).unwrap();
    assert_eq!(all_rows(&mut world, 0).first().map(|row| row.window), Some(Some(time)));
}

#[test]
fn a_distinct_count_has_the_jump_across_a_relabel() {
    let forms = Forms { filter: Some(Filter::Jumps), ..Forms::NONE };
    let question = Question { aggregate: Aggregate::Distinct(Column::Kind), forms, ..count(HOUR) };
    let mut world = hushed(Plan { questions: [("q0".into(), question)].into(), ..plan() });
    read(&mut world, 0, 0, 1000);
    play(&mut world, &[(Action::Relabel { depot: 1, sensor: 0 }, 10_000)]);
    let sensor = world.oracle.roster.depots[1].sensors.len() as u16 - 1;
    let jump = Reading { sensor, time: EPOCH + world.now, value: 1000 };
    world.send(1, &[jump]).and_then(|()| world.run_for(10_000)).unwrap();
    assert_eq!(all_rows(&mut world, 0).last().and_then(|row| row.value), Some(1.0));
}
