# An audit of the 25 known issues that intake's redesign was to close

A model that had not written [stamps](../stamps-in-the-log.md) or [the inbox](../the-inbox-is-a-branch.md) took each file of 29a0faba, found the successor of its `known_issue_` test, and compared the two bodies.
All 25 files are gone. "The same" means that the body is unchanged, and is now expected to pass. The tests' helpers were not compared, and no fix was taken out to see its test fail.

| Issue | Test now | Verdict |
|---|---|---|
| A kept reading counts at both depots | `a_kept_reading_counts_once_though_its_sensor_comes_twice_and_is_retired` | The same |
| It follows a sensor that is added and moved | `a_kept_reading_stays_though_its_sensor_is_added_and_moved_away` | The same |
| It counts for the next owner | Both `a_kept_reading_counts_for_its_own_owner_though_…` | The same |
| A kept message is read by the last mapping | `a_kept_message_is_read_by_the_mapping_that_was_in_force_when_it_came` | The same |
| A live message costs kept changed values | `kept_changed_values_count_though_a_live_message_comes_just_as_the_depot_hears` | In the simulator, with exact times and values |
| A long kept queue is rejected | `a_long_queue_without_times_that_was_kept_is_dated_no_later_than_its_arrival` | In the simulator, with 70,000 readings |
| Kept changes count twice | `kept_changes_count_once_though_they_are_sent_again_once_their_sensor_is_known` | The same |
| A frame and a lost disk | `a_frame_counts_once_though_the_disk_is_lost_between_its_hearings` | The same |
| A frame and a move | `a_frame_counts_once_though_its_sensor_moves_between_its_hearings` | The same |
| A key that is out of reach | `a_request_with_a_key_does_not_count_again_at_the_depot_that_its_sensor_has_moved_to` | The same. Clones and images are in the simulator's seeds. Ten minutes is a stated term |
| A filter that a lost disk forgot | `a_filter_that_went_while_the_disk_was_lost_is_dropped_and_brings_no_copies` | The same |
| Another series takes a sensor | `a_first_series_that_never_reached_the_roots_raises_an_alarm_…` | A limit, which [a review](review-of-the-redesigns-of-0.6.md#limits) agreed. It demands the alarm |
| Two LoRaWAN devices of one name | `of_two_lorawan_devices_of_one_name_the_first_has_the_sensor_…` | Stricter |
| `pending accept` counts twice | `pending_accept_counts_no_reading_that_an_absent_depot_has_counted` | The same. With no log in reach it is an agreed limit |
| A discarded reading counts after a crash | `a_discard_outlasts_a_crash_at_any_write_as_its_depot_is_brought_back` | Stricter: six places for the crash, where it had four |
| Passed readings invent an excursion | `a_memory_that_is_passed_on_in_parcels_lists_no_lone_warm_reading` | The same |
| A once-moved logger's run is listed twice | `a_once_moved_loggers_run_is_listed_once_though_its_rule_is_edited_between_uploads` | The same |
| A sensor pages for its absence | `nor_is_a_sensor_that_is_brought_back_judged_for_the_windows_that_it_was_away` | The same |
| A token sees through `previous` | `a_token_does_not_see_the_former_owners_last_value_through_previous` | Stricter |
| A move that 0.4.0's upgrade forgot | `a_move_that_the_upgrade_to_0_4_forgot_gets_its_stays` | The same, but for an argument |
| A broker's crash counts its queue twice | `changed_values_count_once_though_their_broker_crashes_after_handing_them_over` | The same. Without times it is an agreed limit, with only the simulator's excuse for a test |
| A reused packet id | `a_repeat_is_a_twin_until_its_broker_has_been_seen_to_go_round_its_ids` | An agreed limit |
| Copies without MQTT 5 | `copies_count_once_at_a_broker_that_lacks_mqtt_5_and_refuses_a_filter_for_all_topics` | Stricter. The copy is a twin |
| A message without a time, through a move | `a_message_without_a_time_counts_once_if_it_waits_for_one_depot_of_a_move` | Fixed as it was filed. **[Two narrower issues](../twins.md#what-is-left) are open** |
| A slow clock that the roots share | `a_slow_clock_that_every_node_shares_rejects_true_readings_and_says_so` | An agreed limit |

So 21 are fixed, three are limits, and one is fixed but for those two. Two of the 21 leave a limit beside them.
