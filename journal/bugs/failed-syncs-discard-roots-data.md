# Failed syncs made roots set sound data aside

**Found by** an outside test of disk faults. Syncs failed for 3 s at two roots of three. Both moved their data to `group.old`, and no root answered again.

**Cause.** One function judged the errors of reads and writes alike, and called `EIO` damage. The root restarted, opening the log syncs it, and damage at a start is set aside.

**Fix.** Only wrong or missing bytes are damage. A failing disk is waited out as a full one already was: the member takes no part, says why, opens its log again, writes every page again and repeats the commit.
A rollback marker that could not be read made the disk unproven, and is now waited for too.

**Cost.** A root with a lasting bad sector no longer rebuilds by itself. `root_fault` names the file and the remedy. Rebuilding once a majority works without it would be safe, but would put the new data on the disk that is failing.

**Two more, from a review of this code.**
- `truncate_after` returned before it was durable. The leader's snapshot is saved next, by another thread, so a crash could leave entries of an older term after it. It now waits. That crash was never seen.
- An entry held 60 MiB, and the API takes 64. With labels of 200 bytes the encoding is hardly smaller than the JSON, so a change of 63.2 MiB got "this member no longer leads". An entry now holds twice the API's limit.

**Tests.** `group/tests/disk_errors.rs`, which gets real `EIO`s from a link to `/proc/self/mem`. `a_truncation_is_durable_when_it_returns` and `an_entry_holds_the_largest_change_of_fleet`.
