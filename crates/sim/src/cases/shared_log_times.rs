//! A new reading comes while the log's clock is still at the last reading that a branch gave back.

use super::fixtures::{CUT, DEPOT, MEND, hushed, plan, play, read, source};
use crate::action::Action;
use crate::trial::come_to_rest;

#[test]
fn a_reading_that_is_destroyed_with_one_that_a_branch_has_is_listed_as_lost() {
    let (mut world, damage) = (hushed(plan()), |spared| (Action::DamageEnd { depot: 1, batches: 1, spared }, 0));
    play(&mut world, &[(CUT, 30_000)]);
    [1000, 1000, 0].into_iter().for_each(|millis| read(&mut world, 0, 1, millis));
    play(&mut world, &[(Action::SetClock { node: DEPOT, error: -1500 }, 0), damage(2), (CUT, 100)]);
    read(&mut world, 0, 1, 0);
    play(&mut world, &[damage(0), (MEND, 40_000)]);
    come_to_rest(&mut world).unwrap();
    assert_eq!(source(&mut world).readings, 2);
}
