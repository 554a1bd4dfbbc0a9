# The lab's judges let faults pass, and blamed the product for their own

**How it showed.** By reading. No wrong verdict is known to have come of either.

**The causes.** When a root's `time` went back, the checker dropped the windows that had yet to begin by itself, so a root that failed to say so would have passed.
And it took any alarm but three for the alarm of a copy, among them `readings_lost`, which follows a copy that succeeds.

**The fix.** It drops only the windows that the root names in `dropped_windows`, and takes only `copied` for a copy's alarm.

**Tests.** `a_window_that_has_yet_to_begin_leaves_the_view_only_when_the_root_says_so` and `no_other_alarm_passes_for_that_of_a_copy`.

**Cost.** None.

## Two false alarms of the checker

- **`hidden_stale` under a root's clock that was 1.5 s behind.** Such an answer passed for one that had waited in its stream, so it was dated before the end of a cut that was over.
  While a root's clock is wrong, an answer must now also have arrived before the cut ended. Going by its arrival alone gave false alarms whenever a stream was 3 s slow.
  `an_answer_that_came_after_a_cut_is_not_dated_within_it_by_a_clock_that_is_behind`
- **"Its process was still there".** A kill is proved at the end of its fault, by the process's id alone. A large run goes through all 32,768 ids in minutes, so a later process or thread
  could have that one. No failure's record says which it was, so this cause is by reading. A process is now known by its id and its start.
  `a_later_process_with_the_same_id_is_not_taken_for_one_that_was_killed`

## What the simulation let pass

| It accepted | Now |
|---|---|
| The depot's word for where `previous` starts afresh after another disk's readings | It goes by the times that have counted. An older reading in `latest` is a counted gap |
| 1.5 s of doubt past the depot's newest covered reading, and doubt on a disk that began empty | Neither. A rejection in the doubt is a counted gap |
| Any number of resets after a restore, once a disk had been replaced | One for each lost disk, before anything that the next one logged counts, and one for a gap |
| Any hole in the archive, while a new disk or a copy had yet to be counted from | One of those disks must lack the reading. If it has it, that is a counted gap |
| A rejected duplicate, if the log had a gap anywhere | The gap must hold that reading |
| A stale depot on a link with any added delay, or with a full disk | 600 ms each way is a path. The full disk is a counted gap, and a known issue |

The tests are in `sim/cases/judges.rs`. Half of the displaced depots again reboot just as their copy stops. All did once, and then none.

`sim/mixtures.rs` puts together the faults that had never met. Four things that the contract allows first came up there, and the oracle had to learn them:

- A destroyed reading may be listed in `lost` at the time where it would have been logged again.
- The archive may have a reading from a disk that logged it under other labels than the one that counted, since it knows a sensor by name.
- A period is counted from the `logged_at` that a reading got when it was logged again.
- Restored roots may cut a retired sensor's excursion at the moment that its depot heard of that, which lies between its last reading and the report that shows it.

A query that is added after a whole depot was retired still need not include that depot, which is no longer in its fleet.

`depots_stay_fresh_when_the_root_comes_to_believe_a_step` now steps the hub's clock too, since a root no longer believes a step that it makes alone. Its old case is
`a_lone_root_never_believes_a_step_that_its_only_hub_has_not_made`.
