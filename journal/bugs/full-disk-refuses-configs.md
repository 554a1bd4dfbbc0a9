# A full disk could not take a new config

**How it showed.** A depot's disk filled, and then any query, rule, token or sensor was changed. The depot hung up on every welcome. None of
the 40 readings that it had acknowledged counted, and a revoked token still worked there. Where a dead sensor kept the log from being
trimmed, the documented cure, retiring it, could not arrive, so the depot answered 507 for good.

**The cause.** A welcome failed if its config could not be saved. Trimming needs a confirmed report under the present layout, and a report needs a seal,
which is a write too.

**The fix** is in `depot/src/full_disk.rs` and `log/src/reserve.rs`.

- The log keeps a file, `reserve`, of 64 KiB and twice the note. It is given up for one write, and then takes back all the room that it can, so readings never get it.
  It goes to a new note, and to the seal of a report that trimming waits for.
- If a config still cannot be saved, it is used from memory, and nothing is logged until it has been saved. Nor is anything sealed, if it changes the fleet.
- A note that differs in anything else, such as its floor, is never used unsaved. Its tokens and revocations apply all the same.
- Rerunning the case showed a second cause, in about half of the runs. The search for each sensor's last day steps back by log time, and so passed over history that had been
  uploaded within a day. A full disk's log time stands still, so that never aged. A full disk now searches exactly, by bisection.

**Tests.** `a_full_disk_can_trim_history_that_was_logged_a_moment_ago`, `a_full_disk_takes_a_new_config_so_that_it_reports_and_honours_a_revocation`,
`a_full_disk_has_room_for_notes_again_and_again_but_not_for_readings` and `a_full_disk_is_trimmed_once_the_sensor_that_pinned_it_is_retired`.

**Cost.** About 100 KiB of each depot's disk. Where the reserve is of no use, as under a limit on file size, a restart brings back the
old config until the next welcome.

**Found in review.** The note also has the depot's calendar, which is saved every hour. If that fell due on a full disk with no reserve, the note
differed in more than its config, and every welcome failed again. The calendar may now be used unsaved too, since an older one only trims less.
The test is `a_disk_that_is_full_when_the_calendar_is_due_to_be_saved_still_reports_what_it_has`.
