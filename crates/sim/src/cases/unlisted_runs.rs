//! A unit is warm for longer than its rule allows, and no excursion shows that.

use std::collections::BTreeSet;

use super::fixtures::{COLD, CUT, DEPOT, MEND, START, WARM, delete_rule, now, play, read};
use super::on_site::{at_depot, staffed};
use crate::action::Action;
use tiertrack_query::{Millis, Reading};

/// The power is off for 130 s, and the uplink stays down.
fn the_siren_sounds_after_a_power_cut(error: Millis) {
    let mut world = staffed();
    read(&mut world, 0, COLD, 1000);
    let (off, set_clock) = (Action::Unplug { node: DEPOT }, Action::SetClock { node: DEPOT, error });
    play(&mut world, &[(CUT, 0), (off, 130_000), (set_clock, 0), (START, 15_000)]);
    let mut ids = BTreeSet::new();
    // By the end, the first readings have come due and count.
    for second in 0..100 {
        let receipt = world.send_to(DEPOT, &[Reading { sensor: 0, time: now(&world), value: WARM }]).unwrap();
        assert!(receipt.is_some_and(|it| it.rejected.is_empty()));
        for _ in 0..4 {
            world.run_for(250).unwrap();
            assert!(
                (5..7).contains(&second) || at_depot(&world).len() == usize::from(second > 5),
                "the siren is wrong at {second}"
            );
            ids.extend(at_depot(&world).into_iter().map(|it| it.id));
        }
    }
    play(&mut world, &[(MEND, 30_000)]);
    let (record, catalog) = (world.control.state.excursions(), world.control.state.catalog());
    assert_eq!(ids, record.open().map(|id| record.text_of(catalog, id)).collect());
}

#[test]
fn a_cut_off_depot_that_boots_with_a_true_clock_sounds_its_siren() {
    the_siren_sounds_after_a_power_cut(0);
}

#[test]
fn a_cut_off_depot_that_boots_with_a_slow_clock_sounds_its_siren() {
    the_siren_sounds_after_a_power_cut(-128_000);
}

/// The sensor's clock has jumped ahead, so the later part is dated after the rule's end.
#[test]
fn a_cut_excursion_takes_in_a_run_that_a_late_reading_has_split_off() {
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

#[test]
fn a_new_thaw_is_listed_though_a_slow_clock_keeps_the_last_one_open() {
    let mut world = staffed();
    (0..3).for_each(|_| read(&mut world, 0, WARM, 5000));
    let (off, set_clock) = (Action::Unplug { node: DEPOT }, Action::SetClock { node: DEPOT, error: -128_000 });
    play(&mut world, &[(CUT, 0), (off, 130_000), (set_clock, 0), (START, 15_000)]);
    for value in [COLD, WARM, WARM, WARM] {
        world.send_to(DEPOT, &[Reading { sensor: 0, time: now(&world), value }]).unwrap();
        world.run_for(4000).unwrap();
    }
    assert_eq!(at_depot(&world).len(), 2);
}
