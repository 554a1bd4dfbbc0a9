# An image that starts at once in a depot's place keeps no tally

Still open.

**How it showed.** A tester found it. A depot was stopped with six uncovered readings, and an older image that had all the covered ones was started within 5 s of its last report. The image was sent newer readings.
When the depot's own disk came back, its six were listed as lost. With a longer pause they count.

**Cause.** A process that is welcomed within 5 s of its cursor's time takes itself for a restart, and begins no [tally](../bugs/readings-between-a-copys.md). The root then cannot say that the six did not count from the image.

**What we tried.** The image's disk fits the cursor, and the readings that it lacks were never reported, so no node can tell it from a restart. The only cure is a tally after every restart.
In a trial that cured the test below, and broke `a_process_that_only_changes_hubs_before_its_first_reading_begins_no_tally`, which demands none after a restart. It spends the hub's ration on lists that are almost never needed, and [restarts alone can use it up](../bugs/tallies-for-nothing.md), which cuts short the tallies of real copies. We did not measure that cost, and did not keep the change.

**Test.** `known_issue_an_image_that_starts_at_once_in_a_depots_place_puts_its_uncovered_readings_in_doubt`.
