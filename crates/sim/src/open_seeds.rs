//! Known issues that only a seed shows so far. A change of timing draws these anew, so shrink each into a case before making one.

use crate::tests::assert_passes;

#[test]
#[should_panic(expected = "a depot's list is not the roots'")]
fn known_issue_a_depots_own_list_can_differ_from_the_roots_after_a_change_of_rule() {
    assert_passes(602_554);
}

#[test]
#[should_panic(expected = "an open excursion has another id at its depot")]
fn known_issue_a_rebuilt_depot_can_give_an_open_excursion_another_id() {
    assert_passes(602_887);
}

#[test]
#[should_panic(expected = "no spell explains an excursion")]
fn known_issue_a_spell_whose_start_was_trimmed_can_explain_for_too_long() {
    assert_passes(603_535);
}

#[test]
#[should_panic(expected = "an excursion is explained wrongly")]
fn known_issue_a_run_that_is_confirmed_just_after_a_rebuild_can_lack_its_explanation() {
    assert_passes(510_319);
}

#[test]
#[should_panic(expected = "an excursion's extremes are wrong")]
fn known_issue_a_looked_back_run_can_have_an_extreme_from_before_its_start() {
    assert_passes(601_520);
}

#[test]
#[should_panic(expected = "an excursion is listed twice")]
fn known_issue_a_run_can_be_open_under_two_versions_of_its_rule_after_a_restore() {
    assert_passes(513_331);
}

#[test]
#[should_panic(expected = "a source's fleet is wrong")]
fn known_issue_a_sources_fleet_can_be_too_low_just_after_a_restore() {
    assert_passes(603_007);
}

#[test]
#[should_panic(expected = "under the wrong log time or fleet")]
fn known_issue_damage_after_a_restore_can_lower_the_fleet_of_archived_readings() {
    assert_passes(603_756);
}

#[test]
#[should_panic(expected = "a loss is wider than its damage")]
fn known_issue_a_restore_can_list_a_hole_as_a_loss_that_takes_in_spared_readings() {
    assert_passes(603_546);
}

#[test]
#[should_panic(expected = "a reading on a hub's disk was never counted")]
fn known_issue_a_lost_disks_last_report_can_stay_uncounted_on_a_hub() {
    assert_passes(801_462);
}

#[test]
#[should_panic(expected = "a destroyed reading is not listed as lost")]
fn known_issue_a_late_reading_that_is_destroyed_on_an_old_image_can_go_unlisted() {
    assert_passes(804_229);
}

#[test]
#[should_panic(expected = "a reading counts where its sensor had left")]
fn known_issue_a_reading_can_count_where_its_sensor_had_left_if_both_depots_are_retired() {
    assert_passes(800_577);
}
