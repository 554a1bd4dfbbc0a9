//! A rule's `unless`. The depot's first sensor is a probe, and its second tells of defrosts.

use std::cmp::Ordering;
use std::ops::Range;

use tiertrack_query::{Profile, Reading, Time};
use tiertrack_root::Acknowledgement;

use super::fixtures::{COLD, CUT, MEND, ROOT, START, WARM, WIPE, hushed, now, plan, play};
use super::on_site::at_depot;
use crate::action::Action;
use crate::clock::HOUR;
use crate::excursions::Rule;
use crate::explanations::Unless;
use crate::plan::Plan;
use crate::question::Condition;
use crate::trial::come_to_rest;
use crate::world::World;

const DEFROSTING: i64 = 500_000;

/// A spell lasts at most 40 s, and has 10 s of grace.
fn fridge() -> World {
    hushed(fridge_plan())
}

fn fridge_plan() -> Plan {
    let rule = Rule { condition: Condition::Between(-100, 100), held_for: 5000 };
    let unless = Unless {
        condition: Condition::Value(Ordering::Greater, 200),
        is_by_kind: false,
        grace: 10_000,
        at_most: 40_000,
    };
    Plan { rules: [("x".into(), rule)].into(), unless: Some(unless), has_staff: true, ..plan() }
}

/// In seconds: when the probe is warm, when the unit defrosts, and until when its defrost sensor reads at all.
struct Story {
    warm: Range<Time>,
    defrost: Range<Time>,
    heard_until: Time,
}

impl Story {
    fn readings(&self, began_at: Time, second: Time) -> Vec<Reading> {
        let reading = |sensor, is_on, on| Reading {
            sensor,
            time: began_at + 1000 * second,
            value: if is_on { on } else { COLD },
        };
        let defrost = (second < self.heard_until).then(|| reading(1, self.defrost.contains(&second), DEFROSTING));
        [reading(0, self.warm.contains(&second), WARM)].into_iter().chain(defrost).collect()
    }

    /// Plays at least 90 s of it. Returns the first second at which the depot's siren sounded, and that at which the roots paged.
    fn play(&self, faults: &[(Time, Action)]) -> [Option<Time>; 2] {
        self.play_in(fridge(), faults)
    }

    fn play_in(&self, world: World, faults: &[(Time, Action)]) -> [Option<Time>; 2] {
        self.play_as(world, faults, |began_at, second| self.readings(began_at, second))
    }

    /// `sent` gives the readings that come in each second.
    fn play_as(
        &self,
        mut world: World,
        faults: &[(Time, Action)],
        sent: impl Fn(Time, Time) -> Vec<Reading>,
    ) -> [Option<Time>; 2] {
        let mut firsts = [None; 2];
        let began_at = now(&world);
        for second in 0..self.warm.end.max(90) {
            if let readings @ [_, ..] = &sent(began_at, second)[..] {
                world.send(1, readings).unwrap();
            }
            faults.iter().filter(|it| it.0 == second).for_each(|it| world.act(it.1).unwrap());
            world.run_for(1000).unwrap();
            let mut listed = world.sites[1].listing().into_iter().flat_map(|it| it.excursions());
            let sounds = listed.any(|it| it.extent.end.is_none() && !it.is_explained);
            for (first, is_on) in firsts.iter_mut().zip([sounds, pages(&world)]) {
                *first = first.or(is_on.then_some(second));
            }
        }
        play(&mut world, &[(MEND, 0)]);
        come_to_rest(&mut world).unwrap();
        assert_eq!(world.count_excursions(|_| true), 1, "it is listed, explained or not");
        firsts
    }
}

/// The first so many of its sensors have this profile.
fn fridge_with(profile: Profile, sensors: usize) -> Plan {
    let mut plan = fridge_plan();
    plan.roster.depots[1].sensors[..sensors].iter_mut().for_each(|it| it.profiles = vec![(None, profile)]);
    plan
}

fn pages(world: &World) -> bool {
    world.control.state.pages().owed(now(world)).next().is_some()
}

#[track_caller]
fn assert_alarms_at(firsts: [Option<Time>; 2], second: Time) {
    assert!(firsts.iter().all(|first| first.is_some_and(|it| (second..=second + 2).contains(&it))), "{firsts:?}");
}

const DEFROST: Story = Story { warm: 10..38, defrost: 5..30, heard_until: 90 };

#[test]
fn a_defrost_is_listed_and_never_pages_whatever_restarts_during_it() {
    let restore = [(3, Action::BackupRoots), (20, Action::RestoreRoots)];
    for faults in [&[][..], &[(20, Action::Reboot { depot: 1, error: 0 })], &[(20, WIPE), (20, START)], &restore] {
        assert_eq!(DEFROST.play(faults), [None; 2], "{faults:?}");
    }
    assert_eq!(DEFROST.play(&[(1, CUT), (60, MEND)]), [None; 2]);
}

#[test]
fn a_unit_that_stays_warm_past_its_grace_pages() {
    assert_alarms_at(Story { warm: 10..90, ..DEFROST }.play(&[]), 40);
}

#[test]
fn a_unit_whose_defrost_sensor_is_stuck_on_pages() {
    assert_alarms_at(Story { warm: 10..90, defrost: 5..90, ..DEFROST }.play(&[]), 55);
    assert_alarms_at(Story { warm: 70..90, defrost: 5..90, ..DEFROST }.play(&[]), 75);
}

#[test]
fn a_unit_whose_defrost_sensor_falls_silent_pages() {
    assert_alarms_at(Story { warm: 10..90, heard_until: 13, ..DEFROST }.play(&[]), 32);
}

/// The depot tells when the explanation ends, and the roots then wait 10 s for the excursion's end.
#[test]
fn a_quiet_depot_pages_for_those_without_waiting_for_its_next_report() {
    for (heard_until, second) in [(90, 40), (13, 32), (25, 44)] {
        let mut plan = fridge_plan();
        plan.roster.depots[1].stale_after = 300_000.try_into().unwrap();
        let [siren, page] = Story { warm: 10..90, heard_until, ..DEFROST }.play_in(hushed(plan), &[]);
        assert_alarms_at([siren; 2], second);
        assert!(page.is_some_and(|it| (second..=second + 12).contains(&it)), "{page:?} for {second}");
    }
}

#[test]
fn a_unit_that_stays_warm_pages_though_the_start_of_its_defrost_has_left_the_log() {
    for heard_until in [200, 141] {
        let mut plan = Plan { retention: 0, ..fridge_plan() };
        plan.unless.as_mut().unwrap().at_most = 3_600_000;
        let story = Story { warm: 10..200, defrost: 5..150, heard_until };
        assert_alarms_at(story.play_in(hushed(plan), &[]), 160);
    }
}

/// The second began after the probe had warmed, so it explains nothing.
#[test]
fn a_second_spell_does_not_prolong_an_explanation_once_both_starts_have_left_the_log() {
    let mut plan = Plan { retention: 0, ..fridge_plan() };
    plan.unless.as_mut().unwrap().at_most = 3_600_000;
    plan.roster = Plan::quiet(&[2], 3, Default::default()).roster;
    let story = Story { warm: 10..200, defrost: 5..150, heard_until: 200 };
    let firsts = story.play_as(hushed(plan), &[], |began_at, second| {
        let other = Story { defrost: 20..200, heard_until: 200, ..DEFROST }.readings(began_at, second)[1];
        [story.readings(began_at, second), vec![Reading { sensor: 2, ..other }]].concat()
    });
    assert_alarms_at(firsts, 160);
}

#[test]
fn a_defrost_does_not_explain_a_unit_that_was_warm_before_it() {
    assert_alarms_at(Story { warm: 3..20, ..DEFROST }.play(&[]), 8);
}

#[test]
fn a_depot_that_is_cut_off_in_a_defrost_is_paged_for_by_the_roots_own_clock() {
    let [siren, page] = Story { warm: 10..90, ..DEFROST }.play(&[(20, CUT)]);
    assert_alarms_at([siren, page.map(|second| second - 25)], 40);
}

#[test]
fn a_log_that_has_leapt_ahead_neither_ends_an_explanation_nor_prolongs_it() {
    let leap = [(2, Action::Reboot { depot: 1, error: HOUR })];
    assert_eq!(DEFROST.play(&leap), [None; 2]);
    assert_alarms_at(Story { warm: 10..90, ..DEFROST }.play(&leap), 40);
}

/// The upload at 33 s has the end of the defrost, and the next has the probe's recovery.
#[test]
fn a_loggers_defrost_pages_only_once_an_upload_shows_it_past_its_grace_or_fails_to_come() {
    let play = |story: Story, last_upload| {
        let world = hushed(fridge_with(Profile { uploads_every: Some(30_000), ..Profile::default() }, 2));
        story.play_as(world, &[], |began_at, second| {
            let seconds = (second - 29..=second).filter(|_| second % 30 == 3 && second <= last_upload);
            seconds.flat_map(|second| story.readings(began_at, second)).collect()
        })
    };
    assert_eq!(play(DEFROST, 90), [None; 2]);
    assert_alarms_at(play(Story { warm: 10..90, ..DEFROST }, 90), 63);
    assert_alarms_at(play(DEFROST, 33), 80);
}

/// Its one reading is dated 35 s, and stands for the rule's `for`.
#[test]
fn the_end_of_a_defrost_is_told_to_a_probe_whose_clock_is_fast() {
    let world = hushed(fridge_with(Profile { period: Some(60_000), ..Profile::default() }, 1));
    let firsts = DEFROST.play_as(world, &[], |began_at, second| {
        let probe = (second == 10).then(|| DEFROST.readings(began_at, 35)[0]);
        probe.into_iter().chain([DEFROST.readings(began_at, second)[1]]).collect()
    });
    assert_alarms_at(firsts, 40);
}

#[test]
fn a_past_defrost_is_explained_in_whatever_order_its_readings_come() {
    for seed in 0..20 {
        let (mut world, rng) = (fridge(), &mut fastrand::Rng::with_seed(seed));
        let began_at = now(&world) - 3_600_000;
        let mut readings = Vec::from_iter((0..50).flat_map(|second| DEFROST.readings(began_at, second)));
        rng.shuffle(&mut readings);
        // A probe's readings that come apart may be taken for a longer run.
        let (probe, defrost): (Vec<_>, Vec<_>) = readings.into_iter().partition(|it| it.sensor == 0);
        let mut batches = Vec::from_iter(defrost.chunks(rng.usize(1..50)).chain([&probe[..]]));
        rng.shuffle(&mut batches);
        for batch in batches {
            world.send(1, batch).and_then(|()| world.run_for(rng.i64(0..15_000))).unwrap();
        }
        world.run_for(20_000).and_then(|()| come_to_rest(&mut world)).unwrap();
        let at_depot = Vec::from_iter(world.sites[1].listing().unwrap().excursions().map(|it| it.is_explained));
        assert_eq!((world.count_excursions(|it| it.is_explained), at_depot, pages(&world)), (1, vec![true], false));
    }
}

#[test]
fn a_defrost_is_judged_by_its_units_own_clock_however_slow_that_is() {
    let play = |story: Story, faults: &[(Time, Action)]| {
        story.play_as(fridge(), faults, |began_at, second| story.readings(began_at - HOUR, second))
    };
    assert_eq!(play(DEFROST, &[]), [None; 2]);
    assert_eq!(play(DEFROST, &[(20, Action::Reboot { depot: 1, error: 0 })]), [None; 2]);
    assert_alarms_at(play(Story { warm: 10..90, ..DEFROST }, &[]), 40);
    let [siren, page] = play(Story { warm: 10..90, ..DEFROST }, &[(20, CUT)]);
    assert_alarms_at([siren, page.map(|second| second - 25)], 40);
}

#[test]
fn a_slow_probe_that_falls_silent_pages_and_so_does_one_whose_clock_is_put_right() {
    let story = Story { warm: 10..90, ..DEFROST };
    let silent = story.play_as(fridge(), &[], |began_at, second| {
        story.readings(began_at - HOUR, second).into_iter().filter(|it| it.sensor == 1 || second < 20).collect()
    });
    assert_alarms_at(silent, 40);
    let put_right = |began_at, second| story.readings(began_at - if second < 20 { HOUR } else { 0 }, second);
    assert_alarms_at(story.play_as(fridge(), &[], put_right), 20);
}

#[test]
fn a_step_of_the_roots_time_neither_ends_an_explanation_nor_prolongs_it() {
    let step = |error| [(18, Action::SetClock { node: ROOT, error }), (18, Action::AcceptClock { root: 0 })];
    for error in [HOUR, -HOUR] {
        assert_eq!(DEFROST.play(&step(error)), [None; 2], "{error}");
        let [_, page] = Story { warm: 10..90, ..DEFROST }.play(&[&step(error)[..], &[(20, CUT)]].concat());
        assert_alarms_at([page.map(|second| second - 25); 2], 40);
    }
}

/// The first second of a story at which the siren sounds and the last, at a depot whose readings are all ahead of its clock from `boot` on.
fn siren_after_a_slow_boot(story: Story, boot: Time) -> Option<(Time, Time)> {
    let (mut world, node, mut sounded) = (fridge(), super::fixtures::DEPOT, None);
    let (off, set_clock) = (Action::Unplug { node }, Action::SetClock { node, error: -128_000 });
    play(&mut world, &[(CUT, 0)]);
    let mut began_at = now(&world);
    for second in 0..90 {
        if second == boot {
            play(&mut world, &[(off, 130_000), (set_clock, 0), (START, 15_000)]);
            began_at = now(&world) - 1000 * second;
        }
        world.send_to(node, &story.readings(began_at, second)).unwrap();
        world.run_for(1000).unwrap();
        if world.sites[1].listing().unwrap().excursions().any(|it| it.extent.end.is_none() && !it.is_explained) {
            sounded = Some((sounded.map_or(second, |(first, _)| first), second));
        }
    }
    sounded
}

#[test]
fn a_depot_that_booted_with_a_slow_clock_sounds_its_siren_just_as_any_other() {
    assert_eq!(siren_after_a_slow_boot(DEFROST, 0), None);
    assert_eq!(siren_after_a_slow_boot(Story { warm: 10..60, ..DEFROST }, 0), Some((40, 59)));
    assert_eq!(siren_after_a_slow_boot(Story { warm: 10..60, defrost: 0..0, ..DEFROST }, 30), Some((15, 59)));
}

/// A cut-off depot restarts with its clock ahead by `lead`, which dates its readings and a note. The unit stays warm, and its grace ends at 40 s.
fn is_taken_by_a_note_after_a_defrost(lead: Time, written_at: Time) -> bool {
    let (mut world, story) = (fridge(), Story { warm: 10..100, heard_until: 100, ..DEFROST });
    world.control.shift.is_away = true;
    world.run_for(10_000).unwrap();
    play(&mut world, &[(CUT, 1000), (Action::Reboot { depot: 1, error: lead }, 2000)]);
    let began_at = now(&world) + lead;
    let given = Acknowledgement { by: "day-shift".into(), at: began_at + 1000 * written_at, note: "mine".into() };
    for second in 0..story.warm.end {
        world.send(1, &story.readings(began_at, second)).unwrap();
        if second == written_at {
            let shown = at_depot(&world).remove(0);
            assert!(!shown.is_explained);
            world.write_note(1, &shown.id, &given).unwrap();
        }
        world.run_for(1000).unwrap();
    }
    play(&mut world, &[(MEND, 90_000)]);
    let pages = world.control.state.pages();
    let (id, _, page) = pages.owed(now(&world)).next().unwrap();
    assert!(pages.record.get(id).unwrap().notes().any(|it| *it == given));
    page.is_taken
}

#[test]
fn a_note_just_after_a_defrost_counts_however_fast_its_depots_clock_is() {
    for (lead, written_at) in [(0, 50), (40_000, 90), (40_000, 50), (0, 42)] {
        assert!(is_taken_by_a_note_after_a_defrost(lead, written_at), "{lead} ms fast, at {written_at} s");
    }
}
