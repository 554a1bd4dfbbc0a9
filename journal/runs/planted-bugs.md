# Planted bugs, before release 0.4.0

Most had not been run since the redesigns. `crates/sim/planted/run` used to make a release build of each, and try seeds 250 at a time.
It now builds incrementally, tries the cases that `planted/likeliest` names, and stops at the first failure that the unpatched code does not share. Most bugs then took 10 to 40 s on four busy cores.

## The first pass

44 of 47 were caught as they stood.

| Bug | What happened | What was done |
|---|---|---|
| trim-open-windows | **Missed** by every case and 100 seeds. Probably the depot fetches from its hub what it should have kept | A new case |
| extremes-since-checkpoint-lost | **Missed** by the likeliest cases and 60 seeds. It had once needed 599 | A new case |
| hold-with-new-coverage | **Did not compile.** CI checks only that a patch applies | Mended, and caught |
| keep-hubs-at-a-silent-root | Caught only as a stale depot in one seed. Any change of timing can cause that, so it proves little | A new case |

**A redesign that recovers from more faults also hides more bugs.** And a seed that fails is weaker evidence than a case, since a planted bug draws every seed anew, and some new seeds fail anyway.

Each new case was seen to fail with its bug.

## The last pass

At ff54ebb7, **all 49 were caught:** 39 by a case, and the rest within seeds 0 to 99. It took 31 minutes on four cores, with the first build.
Two bugs had been added since the first pass. Cases and seeds run side by side, so each below is the first to have failed, and may not be the only one.

| Bug | Caught by |
|---|---|
| adopt-moved-cursor | `moves::a_hubs_only_depot_is_not_held_up_by_another_that_takes_its_place` |
| adopt-without-subtracting | `moves::a_depot_that_restarts_finds_the_hub_that_replaced_all_those_it_was_started_with` |
| archive-unconfirmed | `archive::the_archive_keeps_up_with_current_depots_whose_hub_is_throttled` |
| archived-when-sent | `archive::a_depot_that_is_retired_with_its_hub_hears_of_it_and_archives_its_last_readings` |
| branch-is-not-offered | `displacements::a_copy_that_is_on_for_a_moment_costs_nothing_just_after_the_roots_have_restarted` |
| changed-links-unreviewed | `large_hubs::a_hubs_work_for_each_depot_does_not_grow_with_their_number` |
| check-before-release | `loans::what_a_depot_accepts_before_it_hears_of_a_move_is_passed_on` |
| copied-though-it-failed | `hub_disks::copied_to_goes_on_while_either_disk_works_and_answers_go_on_with_neither` |
| count-peaks-twice | `answers::a_wide_maximum_still_falls_after_a_change_of_queries` |
| covered-while-looking-back | `answers::a_for_added_over_a_trimmed_log_counts_runs_that_began_before_the_trim` |
| enter-pieces-at-once | `backlogs::a_backlog_arrives_under_a_limit_that_routine_reports_alone_fill` |
| events-need-entries | `defrosts::a_defrost_is_listed_and_never_pages_whatever_restarts_during_it` |
| events-of-half-a-step | seed 75: a restore has changed the excursions |
| extremes-since-checkpoint-lost | `listings::an_excursion_keeps_a_peak_from_just_before_its_depot_restarts` |
| forget-unacknowledged-entries | `restores::a_depot_that_is_cut_off_keeps_its_texts_though_restored_roots_fill_the_column_otherwise` |
| fresh-by-log-time-alone | `depot_clocks::a_clock_that_stood_still_rejects_no_reading` |
| gap-hides-no-neighbour | seed 27: a reading counts twice |
| grant-without-room | `budget::a_copy_does_not_take_the_place_of_a_depot_whose_move_is_waiting_for_budget` |
| grow-before-shrinking | seed 75: allowance is overdrawn |
| hold-with-new-coverage | `answers::a_row_that_stays_held_is_narrowed_again` |
| hub-keeps-outdated-sums | seed 27: an interval misses the truth |
| hub-never-adrift | `depots_find_the_one_hub_that_has_a_root_after_a_long_outage` |
| journal-not-synced | `hub_disks::a_watcher_that_was_away_gets_the_log_of_a_depot_that_is_gone_from_a_hub_that_has_restarted` |
| keep-hubs-at-a-silent-root | `restarts::the_leader_takes_the_hubs_from_a_follower_that_falls_silent` |
| late-reading-takes-nothing-back | seed 88: a row is out of bound |
| late-runs-are-not-found | `listings::a_late_reading_that_confirms_a_run_while_its_depot_looks_back_does_not_join_it_to_the_next` |
| look-back-outlasts-its-log | seed 89: an excursion is missing |
| mark-ignores-boot | seed 19: two logs were mixed |
| no-backfill | `answers::a_query_that_is_committed_late_is_filled_in_from_the_log` |
| no-lease-after-restart | seed 10: a reset without a lost disk |
| no-rule-backfill | `listings::a_run_is_no_repeat_of_another_rules_whose_start_is_still_being_looked_for` |
| notes-not-sent-after-restore | `on_site::restored_roots_are_sent_a_depots_notes_again` |
| old-depot-denies-its-readings | `loans::a_depot_that_never_heard_that_its_sensor_was_lent_counts_only_what_the_borrower_has_not` |
| one-copy-is-enough | `hub_disks::copied_to_waits_for_a_second_disk_that_is_slow_and_not_for_one_that_is_out_of_reach` |
| past-ignores-late-readings | seed 32: a row is out of bound |
| quiet-has-twice-its-leeway | seed 0: a depot is not stale |
| rebase-keeps-its-boot | `displacements::a_copy_that_is_on_for_a_moment_costs_nothing_just_after_its_depot_has_restarted` |
| release-is-forgotten | `releases::it_counts_once_though_nobody_has_the_log_that_was_released` |
| report-not-renumbered | `changes::reports_that_are_several_changes_behind_still_count` |
| resend-told-entries | `changes::a_change_voids_no_report_and_every_depot_stays_within_a_beat` |
| returned-depot-stays-in-ledger | `retirements::a_depot_that_is_brought_back_makes_up_a_new_querys_window_that_it_had_read_into` |
| search-stops-at-a-break | `holes::a_backup_fills_a_hole` |
| spell-outlasts-silence | `defrosts::a_unit_that_stays_warm_pages_though_the_start_of_its_defrost_has_left_the_log` |
| strays-never-sought | `strays::a_hub_that_has_restarted_still_knows_how_far_a_lost_disk_was_covered` |
| trim-open-windows | `full_disks::a_depot_keeps_the_readings_of_its_open_windows_however_short_its_retention` |
| trim-unarchived | `archive::a_depot_trims_nothing_until_it_is_archived` |
| trimmed-spell-never-ends | `defrosts::a_unit_that_stays_warm_pages_though_the_start_of_its_defrost_has_left_the_log` |
| turn-never-ends | `copies::a_depot_stays_fresh_while_it_and_a_copy_take_turns_over_ordinary_links` |
| unfilled-window-counts-as-covered | `past::a_new_sliding_row_fetches_its_whole_length_and_does_not_wait_for_a_depot_that_is_away` |
