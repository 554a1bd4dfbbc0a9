//! Rules that end, and roots that are restored, while a depot is looking back.
//! [`crate::look_backs`] has the cases in which the sensors read by themselves.

use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;
use tiertrack_query::{Log, Profile};

use super::HOME;
use super::fixtures::{
    COLD, WARM, count, delete_rule, demand_promises, excursion_starts, have_excursion, hushed, plan, play, put_query,
    put_rule, read, source,
};
use crate::action::Action;
use crate::clock::EPOCH;
use crate::gap::Gap;
use crate::hub_disks::DiskFault;
use crate::plan::Plan;
use crate::question::Question;

/// The depot is current throughout, and hears of the rule's end at once.
#[test]
fn a_rule_that_ends_while_its_depot_looks_back_lists_no_later_run() {
    let look_back = Pace { slice: 24, passes: 1, before_report: 0, rest: Duration::from_secs(5) };
    let mut world = hushed(Plan { look_back, true_clocks: true, ..plan() });
    (0..400).for_each(|_| read(&mut world, 0, WARM, 1000));
    put_rule(&mut world, 5000);
    world.run_for(3000).unwrap();
    let source = world.control.answers(world.now, None).unwrap().sources.remove(1);
    assert!(source.looking_back && source.covered_to > Some(EPOCH + world.now - 3000));
    delete_rule(&mut world);
    let ended = EPOCH + world.now;
    have_excursion(&mut world);
    world.run_for(300_000).unwrap();
    assert!(!world.shown.0.sources[1].looking_back);
    let record = world.control.state.excursions();
    let is_late = record.newest_first(None, false).any(|(id, _)| id.start >= ended);
    assert!(!is_late, "a run that began after its rule had ended is listed");
}

#[test]
#[should_panic(expected = "an excursion is covered and not listed")]
fn known_issue_a_depot_that_is_slow_to_read_a_rules_for_is_covered_past_an_excursion_that_is_not_listed() {
    let look_back = Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(500) };
    assert!(lists_at_once(look_back), "an excursion is covered and not listed");
}

#[test]
fn a_report_waits_a_little_for_a_look_back_to_tell_which_runs_are_excursions() {
    assert!(lists_at_once(Pace { slice: 24, passes: 1, before_report: 1, rest: Duration::from_millis(50) }));
}

/// A sensor has been warm for half an hour when a rule of five minutes is put.
fn lists_at_once(look_back: Pace) -> bool {
    let mut world = hushed(Plan { look_back, true_clocks: true, ..plan() });
    (0..1800).for_each(|_| read(&mut world, 0, WARM, 1000));
    read(&mut world, 0, WARM, 1);
    put_rule(&mut world, 300_000);
    while !world.control.answers(world.now, None).unwrap().sources[1].looking_back {
        assert!(world.now < 2_000_000);
        read(&mut world, 0, WARM, 100);
    }
    world.control.state.excursions().open().count() == 1
}

#[test]
#[should_panic(expected = "a row is not current")]
fn known_issue_a_new_querys_for_waits_for_a_rules_look_back() {
    let look_back = Pace { slice: 24, passes: 1, before_report: 0, rest: Duration::from_secs(3) };
    let mut world = hushed(Plan { look_back, true_clocks: true, ..plan() });
    (0..400).for_each(|_| read(&mut world, 0, WARM, 1000));
    put_rule(&mut world, 5000);
    let time = world.control.time(world.now);
    put_query(&mut world, time, Question { every: None, held_for: Some(5000), ..count(0) });
    world.run_for(200_000).unwrap();
    assert!(!world.oracle.gaps.contains(&Gap::RowAwaitsLookBack), "a row is not current");
}

/// The restored cursor is one reading short of the rule's start, in a long run that has no reading after that.
#[test]
fn the_end_of_a_long_run_does_not_pass_for_a_short_one_after_a_restore() {
    let look_back = Pace { slice: 24, passes: 1, before_report: 0, rest: Duration::from_secs(60) };
    let mut plan = Plan { look_back, true_clocks: true, ..plan() };
    let profile = Profile { period: Some(600_000), ..Profile::default() };
    plan.roster.depots[1].sensors[0].profiles = vec![(Some(0), profile)];
    let mut world = hushed(plan);
    (0..400).for_each(|_| read(&mut world, 0, WARM, 1000));
    play(&mut world, &[(Action::BackupRoots, 3000)]);
    read(&mut world, 0, WARM, 4000);
    put_rule(&mut world, 100_000);
    world.run_for(3000).unwrap();
    play(&mut world, &[(Action::RestoreRoots, 0)]);
    demand_promises(&mut world, 120_000);
    assert!(source(&mut world).looking_back && excursion_starts(&world).is_empty());
    read(&mut world, 0, WARM, 4000);
    assert_eq!(excursion_starts(&world).len(), 1);
}

/// The depot has to look back again, and has trimmed its log past the rule's start since the first time. No hub has that either.
#[test]
fn a_run_is_listed_after_a_restore_though_the_log_no_longer_has_its_rules_start() {
    let look_back = Pace { slice: 24, passes: 1, before_report: 0, rest: Duration::from_secs(5) };
    let mut world = hushed(Plan { look_back, true_clocks: true, questions: [].into(), ..plan() });
    (0..60).for_each(|_| read(&mut world, 0, COLD, 1000));
    let put_at = EPOCH + world.now;
    put_rule(&mut world, 5000);
    (0..4).for_each(|_| read(&mut world, 0, COLD, 1000));
    assert!(source(&mut world).looking_back);
    play(&mut world, &[(Action::BackupRoots, 0)]);
    (0..40).for_each(|_| read(&mut world, 0, WARM, 1000));
    world.sites[1].disk().trim(put_at + 500).unwrap();
    let (node, lose) = (HOME, Action::HubDisk { hub: 0, fault: DiskFault::Lost });
    play(&mut world, &[Action::Kill { node }, lose, Action::Start { node }, Action::RestoreRoots].map(|it| (it, 0)));
    demand_promises(&mut world, 20_000);
    assert_eq!(excursion_starts(&world).len(), 1);
}
