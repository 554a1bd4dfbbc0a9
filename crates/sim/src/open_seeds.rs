//! Seeds that fail for known issues. Most such seeds are `kept` as plans instead.

use crate::tests::assert_passes;

/// The worlds of `rewinds` have no plan.
#[test]
#[should_panic(expected = "the roots take no changes")]
fn known_issue_restored_roots_can_take_no_changes_though_every_hub_has_a_path() {
    [825_956, 831_105].into_iter().for_each(assert_passes);
}

/// It once showed a bug in the ids of runs, and must fail in no other way than this.
#[test]
#[should_panic(expected = r#"left: ["a depot's list is not the roots'"]"#)]
fn known_issue_a_depot_can_list_a_run_under_a_version_of_its_rule_that_the_roots_do_not() {
    assert_passes(320_224);
}
