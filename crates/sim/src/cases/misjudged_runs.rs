//! Runs that were missed, made up or misdated, because a depot and the roots each assumed what the other knew.

use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Millis, Profile};
use tiertrack_root::Change;

use super::fixtures::{
    COLD, CUT, MEND, START, WARM, change, delete_rule, hushed, now, plan, play, put_rule, read, wipe,
};
use super::listings::{finish_looking_back, read_late, slow_to_look_back, starts};
use crate::action::Action;
use crate::clock::HOUR;
use crate::oracle::Edit;
use crate::plan::Plan;
use crate::world::World;

const SLOW: Pace = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(500) };

fn set_profile(world: &mut World, period: Option<Millis>, uploads_every: Option<Millis>) {
    let (mut roster, time) = (world.oracle.roster.clone(), world.control.time(world.now));
    let sensor = roster.depots[1].sensors.iter_mut().rfind(|it| it.name == "s1-0").unwrap();
    sensor.profiles.push((None, Profile { period, uploads_every, ..Profile::default() }));
    change(world, time, Change::ApplyFleet(roster.fleet().into()), Edit::Fleet(roster));
    world.run_for(5000).unwrap();
}

fn stay_warm(world: &mut World, seconds: u32) {
    (0..seconds).for_each(|_| read(world, 0, WARM, 1000));
}

#[test]
fn a_value_is_judged_by_the_profile_of_its_time_though_that_changes_in_an_outage() {
    let (plain, door, logger) = ((None, None), (Some(HOUR), None), (Some(HOUR), Some(HOUR)));
    let relabel = Action::Relabel { depot: 1, sensor: 0 };
    for (then, later) in [(plain, door), (door, plain), (door, logger), (logger, door)] {
        for (before, after) in [(CUT, CUT), (relabel, CUT), (CUT, relabel)] {
            let mut world = hushed(plan());
            put_rule(&mut world, 5000);
            set_profile(&mut world, then.0, then.1);
            play(&mut world, &[(CUT, 1000)]);
            [WARM, COLD]
                .into_iter()
                .for_each(|value| read(&mut world, if value == WARM { 0 } else { -7000 }, value, 9000));
            play(&mut world, &[(before, 1000)]);
            set_profile(&mut world, later.0, later.1);
            play(&mut world, &[(after, 1000), (MEND, 30_000)]);
            assert_eq!(starts(world).len(), usize::from(then == door), "{then:?} {later:?} {before:?} {after:?}");
        }
    }
}

/// Without its `uploads_every`, the value would have stood for long enough by the backup.
#[test]
fn restored_roots_hear_of_an_open_run_whose_sensor_has_lost_its_period() {
    let mut world = hushed(plan());
    put_rule(&mut world, 5000);
    set_profile(&mut world, Some(HOUR), Some(HOUR));
    let start = now(&world);
    read(&mut world, 0, WARM, 20_000);
    play(&mut world, &[(Action::BackupRoots, 1000)]);
    read(&mut world, 0, WARM, 90_000);
    set_profile(&mut world, None, None);
    play(&mut world, &[(Action::RestoreRoots, 40_000)]);
    assert_eq!(starts(world), [start]);
}

#[test]
fn a_late_reading_in_a_preview_leaves_its_run_open() {
    let mut world = slow_to_look_back(plan());
    let start = now(&world);
    stay_warm(&mut world, 20);
    put_rule(&mut world, 10_000);
    stay_warm(&mut world, 3);
    read_late(&mut world, start + 1500);
    let mut world = finish_looking_back(world);
    stay_warm(&mut world, 20);
    assert_eq!(world.count_excursions(|it| it.end.is_none()), 1);
    assert_eq!(starts(world), [start]);
}

/// The restarted depot has read none of what made the first run an excursion.
#[test]
fn a_preview_ends_a_run_that_an_earlier_preview_listed() {
    let mut world = hushed(Plan { look_back: SLOW, true_clocks: true, ..plan() });
    stay_warm(&mut world, 2000);
    put_rule(&mut world, 19_000);
    while world.count_excursions(|_| true) == 0 {
        stay_warm(&mut world, 1);
    }
    world.sites[1].look_back = Pace { passes: 0, before_report: 0, ..Pace::default() };
    play(&mut world, &[(Action::Reboot { depot: 1, error: 0 }, 3000)]);
    read(&mut world, 0, COLD, 10_000);
    assert_eq!(world.count_excursions(|it| it.end.is_none()), 0);
    stay_warm(&mut world, 30);
    assert_eq!(starts(finish_looking_back(world)).len(), 2);
}

#[test]
fn a_break_during_a_look_back_cuts_a_run_where_its_rule_had_ended() {
    let mut world = slow_to_look_back(plan());
    put_rule(&mut world, 5000);
    stay_warm(&mut world, 20);
    let ended = now(&world);
    delete_rule(&mut world);
    stay_warm(&mut world, 10);
    wipe(&mut world, 1, true);
    world.sites[1].look_back = Pace::default();
    play(&mut world, &[(START, 60_000)]);
    assert_eq!(world.count_excursions(|it| it.end.is_some_and(|end| end.abs_diff(ended) < 1000)), 1);
}
