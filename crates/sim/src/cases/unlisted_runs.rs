//! A unit is warm for longer than its rule allows, and no excursion shows that.

use super::fixtures::{COLD, CUT, DEPOT, START, WARM, delete_rule, now, play, read};
use super::on_site::{at_depot, staffed};
use crate::action::Action;
use tiertrack_query::{Millis, Reading};

/// The power is off for 130 s, and the uplink stays down.
fn the_siren_sounds_after_a_power_cut(error: Millis) {
    let mut world = staffed();
    read(&mut world, 0, COLD, 1000);
    let (off, set_clock) = (Action::Unplug { node: DEPOT }, Action::SetClock { node: DEPOT, error });
    play(&mut world, &[(CUT, 0), (off, 130_000), (set_clock, 0), (START, 15_000)]);
    for _ in 0..40 {
        let receipt = world.send_to(DEPOT, &[Reading { sensor: 0, time: now(&world), value: WARM }]).unwrap();
        assert!(receipt.is_some_and(|it| it.rejected.is_empty()));
        world.run_for(1000).unwrap();
    }
    assert_eq!(at_depot(&world).len(), 1, "the siren is silent");
}

#[test]
fn a_cut_off_depot_that_boots_with_a_true_clock_sounds_its_siren() {
    the_siren_sounds_after_a_power_cut(0);
}

#[test]
#[should_panic(expected = "the siren is silent")]
fn known_issue_a_cut_off_depot_that_boots_with_a_slow_clock_sounds_no_siren() {
    the_siren_sounds_after_a_power_cut(-128_000);
}

/// The sensor's clock has jumped ahead, so the later part is dated after the rule's end.
#[test]
#[should_panic(expected = "nothing listed overlaps it")]
fn known_issue_a_run_that_a_late_reading_splits_off_after_a_cut_is_not_listed() {
    let mut world = staffed();
    (0..2).for_each(|_| read(&mut world, 0, WARM, 10_000));
    let later_part = now(&world) + 40_000;
    [40_000, 50_000].into_iter().for_each(|ahead| read(&mut world, ahead, WARM, 10));
    let late = Reading { sensor: 0, time: later_part - 10_000, value: COLD };
    world.send(1, &[late]).and_then(|()| world.run_for(5000)).unwrap();
    delete_rule(&mut world);
    world.run_for(120_000).unwrap();
    let ends = Vec::from_iter(world.control.state.excursions().newest_first(None, false).map(|it| it.1.end.unwrap()));
    assert!(*ends.iter().max().unwrap() >= later_part, "nothing listed overlaps it: {later_part}, {ends:?}");
}
