//! A rule that ends while a depot is looking back for it. [`crate::look_backs`] has the cases in which the sensors read by themselves.

use tiertrack_depot::Pace;
use tiertrack_protocol::time::Duration;

use super::fixtures::{WARM, delete_rule, have_excursion, hushed, plan, put_rule, read};
use crate::clock::EPOCH;
use crate::plan::Plan;

/// The depot is current throughout, and hears of the rule's end at once.
#[test]
#[should_panic(expected = "a run that began after its rule had ended is listed")]
fn known_issue_a_rule_that_ends_while_its_depot_looks_back_lasts_until_that_is_done() {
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
