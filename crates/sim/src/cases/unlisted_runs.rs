//! A unit is warm for longer than its rule allows, and no excursion shows that.

use std::collections::BTreeSet;

use super::calm;
use super::fixtures::{
    COLD, CUT, DEPOT, MEND, START, WARM, delete_rule, hushed, now, plan, play, put_rule, read, would_raise,
};
use super::on_site::{at_depot, staffed, warm_up};
use crate::action::Action;
use crate::control::VaultFault;
use crate::plan::Plan;
use crate::roster::Node;
use crate::world::World;
use tiertrack_query::{Millis, Reading};
use tiertrack_root::Trouble;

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

/// It has three hubs, and has had an excursion that is over.
fn staffed_with_a_vault() -> World {
    let mut world = hushed(Plan { has_staff: true, roster: calm(3, 2).roster, ..plan() });
    world.add_vault();
    put_rule(&mut world, 5000);
    warm_up(&mut world);
    read(&mut world, 0, COLD, 10_000);
    world
}

/// Its depot has started again, so it does not know that its earlier excursion is listed.
fn a_thaw_pages_though_nothing_counts(world: &mut World) {
    let trouble = Trouble::Unlisted("d1".into());
    play(world, &[(Action::Reboot { depot: 1, error: 0 }, 60_000)]);
    assert!(!would_raise(world, &trouble));
    warm_up(world);
    world.run_for(13_000).unwrap();
    assert!(would_raise(world, &trouble) && world.control.state.counts_nothing());
}

#[test]
fn a_thaw_pages_while_a_loaded_vault_awaits_most_hubs() {
    for left in 0..3 {
        let (mut world, others) = (staffed_with_a_vault(), (0..3).filter(|&hub| hub != left).map(Node::Hub));
        others.clone().for_each(|node| play(&mut world, &[(Action::Kill { node }, 0)]));
        play(&mut world, &[(Action::LoseRoots, 0)]);
        a_thaw_pages_though_nothing_counts(&mut world);
        others.for_each(|node| play(&mut world, &[(Action::Start { node }, 30_000)]));
        let state = &world.control.state;
        assert_eq!((state.depots_with_unlisted_excursions().count(), state.excursions().open().count()), (0, 1));
    }
}

#[test]
fn a_thaw_pages_while_disks_that_are_known_to_be_old_await_the_vault() {
    let mut world = staffed_with_a_vault();
    let image = world.control.state.snapshot();
    // The judges would take the image for coverage that has gone back.
    world.has_own_checker = true;
    put_rule(&mut world, 5500);
    world.run_for(30_000).unwrap();
    world.set_vault(VaultFault::Down);
    world.while_roots_are_down(|world| world.control.start_from_an_image(world.now, &image)).unwrap();
    a_thaw_pages_though_nothing_counts(&mut world);
    assert!(world.control.state.awaits_the_vault());
}
