//! Seeds that fail for known issues. Most such seeds are `kept` as plans instead.

use crate::tests::assert_passes;

/// It once showed a bug in the ids of runs, and must fail in no other way than this.
#[test]
#[should_panic(expected = r#"left: ["a depot's list is not the roots'"]"#)]
fn known_issue_a_depot_can_list_a_run_under_a_version_of_its_rule_that_the_roots_do_not() {
    assert_passes(320_224);
}
