//! Where the product is known to fall short of the contract's letter.
//!
//! These are not violations, so that new bugs stand out. Nor are they hidden: the last line says how many seeds met each,
//! and each names the test of its known issue.

use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
pub enum Gap {
    /// A true reading was rejected by a clock that is behind, and that the root had confirmed:
    /// `a_slow_clock_that_every_node_shares_rejects_true_readings_and_says_so`
    RejectedByWrongClock,
    /// A depot was covered past what confirms an excursion, and had yet to read the part of it from before its rule:
    /// `known_issue_a_depot_that_is_slow_to_read_a_rules_for_is_covered_past_an_excursion_that_is_not_listed`
    ListedLate,
    /// A run was listed in parts, or with only bounds, while log beside it was out of reach:
    /// a limit that docs/excursions.md states, and that `a_run_that_was_listed_without_a_gap_is_corrected_when_that_has_come` shows
    RunBesideUnreadLog,
    /// An old image's readings went on with a run that a change of fleet had cut, and began another excursion:
    /// a limit that docs/excursions.md states, and that `an_old_images_part_of_a_run_stays_listed_when_it_is_joined_to_a_cut_one` shows
    RunResumedByOldImage,
    /// A current depot's `copied_to` trailed, because the hub with the second copy is far away or their link is poor:
    /// `known_issue_copied_to_trails_between_hubs_that_are_far_apart`
    CopiedToTrails,
    /// A row with a `for` was not current while a depot, which the plan had slowed, looked back for a rule:
    /// `known_issue_a_new_querys_for_waits_for_a_rules_look_back`
    RowAwaitsLookBack,
    /// "It may turn true from 6 s", but over a link that is always slow the root cannot prove how recent a report is:
    /// a limit that docs/api.md states, and that `a_link_that_is_always_slow_errs_towards_stale` shows
    StaleEarlyOnSlowLink,
    /// A depot with a path is stale because its disk has no room for its first note, or for a rebase, a restore or a new period:
    /// `known_issue_a_depot_that_has_no_room_for_a_rebase_is_stale`
    StaleWithFullDisk,
    /// A row is not current, and never will be, because of a lost disk:
    /// `known_issue_a_new_querys_window_that_has_a_reading_in_a_hole_is_held_for_good`
    HeldForGood,
    /// A window that was open at a retired depot's last report has not settled:
    /// `known_issue_a_retired_depots_last_window_does_not_settle_if_no_hub_has_its_log`
    UnsettledAfterRetirement,
    /// A depot that must break is stale, because nobody can part its values from those of neighbours that are away:
    /// `known_issue_a_break_waits_for_an_absent_neighbour_whose_log_no_hub_has`
    BreakAwaitsNeighbour,
    /// A depot is stale while the one of its clones that has just been given a turn fetches what the other logged:
    /// a limit that docs/api.md states, and that `a_depot_is_stale_only_briefly_while_a_copy_takes_its_turn_over_a_slow_link` shows
    StaleAtChangeOfHands,
    /// A second machine or link failed while a depot was being moved from the first, and it was stale for a few seconds:
    /// `known_issue_silent_failures_in_a_row_leave_a_depot_stale`
    StaleInDoubleFault,
    /// Under a limit of a few handshakes a minute, hubs were `throttled` though the limit was not in use:
    /// `known_issue_after_failures_reports_stop_a_little_below_three_quarters_of_the_limit`
    ThrottledBelowThreeQuarters,
    /// A depot's log is days ahead, because each of its starts with a fast clock passed for one after a few days' downtime:
    /// a limit, that `starts_with_ever_faster_clocks_pass_for_downtime_if_no_root_is_in_reach` shows
    FastClockPassesForDowntime,
    /// A depot took no readings for over 30 s, because it needed a config and a copy of it had its place:
    /// a limit that docs/api.md states, and that `a_depot_that_needs_a_config_takes_no_readings_in_its_copys_turn` shows
    NoIntakeInCopysTurn,
}

pub type Gaps = BTreeSet<Gap>;
