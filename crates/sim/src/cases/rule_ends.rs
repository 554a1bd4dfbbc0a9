//! Where rules end in the logs of depots that are away, or whose clocks leap.

use tiertrack_query::Millis;

use super::fixtures::{
    COLD, CUT, DEPOT, MEND, ROOT, WARM, WIPE, cut_off_under_a_rule, delete_rule, demand_promises, excursion_starts,
    have_excursion, hushed, now, plan, play, put_rule, read, source,
};
use super::{HOME, after};
use crate::action::Action;
use crate::clock::HOUR;
use crate::world::World;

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

#[test]
fn a_rule_that_ends_while_the_disk_is_full_stays_ended_through_a_restart_with_no_link() {
    let mut world = cut_off_under_a_rule();
    after(&mut world, MEND, 20_000);
    world.sites[1].disk().has_reserve = false;
    after(&mut world, Action::FillDisk { depot: 1 }, 5000);
    delete_rule(&mut world);
    play(
        &mut world,
        &[(MEND, 20_000), (CUT, 0), (Action::Reboot { depot: 1, error: 0 }, 0), (Action::FreeDisk { depot: 1 }, 5000)],
    );
    have_excursion(&mut world);
    after(&mut world, MEND, 30_000);
    assert_eq!((source(&mut world).readings, excursion_starts(&world)), (4, vec![]));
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
