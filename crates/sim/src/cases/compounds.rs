//! Queries that the root keeps in several parts.

use tiertrack_query::Reading;

use super::fixtures::{all_rows, count, hushed, plan};
use crate::clock::{EPOCH, HOUR};
use crate::plan::Plan;
use crate::question::{Aggregate, Question};

#[test]
fn windows_are_shown_from_the_first_reading_though_only_a_later_part_has_it() {
    let question = Question { aggregate: Aggregate::Kinetic, ..count(60_000) };
    let mut world = hushed(Plan { questions: [("q0".into(), question)].into(), ..plan() });
    let time = EPOCH - HOUR;
    world.send(1, &[Reading { sensor: 0, time, value: 2000 }]).and_then(|()| world.run_for(10_000)).unwrap();
    assert_eq!(all_rows(&mut world, 0).first().map(|row| row.window), Some(Some(time)));
}
