//! Known issues that only a seed shows. These are of the worlds in `rewinds`, which have no plan that could be `kept`.

use crate::tests::assert_passes;

#[test]
#[should_panic(expected = "the roots take no changes")]
fn known_issue_restored_roots_can_take_no_changes_though_every_hub_has_a_path() {
    [825_956, 831_105].into_iter().for_each(assert_passes);
}
