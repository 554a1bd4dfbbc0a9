# A log that was shortened with its mirror lost readings unseen

**How it showed.** A segment and its mirror were both cut back, as the repair of a file system may do. Acknowledged readings that had not been covered were gone, with no `lost` and no alarm.

**The cause.** A log that ends at a frame is a valid older log, and one that ends inside a frame looks torn.

**The fix** is in `log/src/length.rs`. A small file notes the last segment's length after each sync. If neither the segment nor its mirror is that long at a start, the stretch is
[listed](damage-at-the-end-unlisted.md) and `damaged` is raised. The note names its own inode and time of birth, since a backup of a live folder may take it later than the segment.

**Tests.** `a_log_that_is_shortened_with_its_mirror_lists_the_loss` and `a_backup_that_took_the_length_last_is_only_an_older_log`. The two tests that make a torn write out of a whole
one now put the note back too, since a write that is never synced is never noted.

**Cost.** One more write for each batch, which is not synced. So after a power cut the note may be half a minute old. A disk that goes back in all its files is an old copy, which only the root can notice.
