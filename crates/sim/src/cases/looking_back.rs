//! A rule that ends while a depot is looking back for it. [`crate::look_backs`] has the cases in which the sensors read by themselves.

use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;

use super::fixtures::{WARM, count, delete_rule, have_excursion, hushed, plan, put_query, put_rule, read};
use crate::clock::EPOCH;
use crate::gap::Gap;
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
