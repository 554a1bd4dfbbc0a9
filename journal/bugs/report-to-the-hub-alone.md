# A report that reached only its hub hid a lost disk after a restore

**How it showed.** The check of the promises found it. The roots were restored. A depot reported once to its hub, died before that was passed on, and came back as an image. Readings that had been covered
were gone, with no `reset_at` and no alarm.

**Cause.** A hub [remembers](../replaced/restore-hides-a-lost-disk.md) one mark for each boot, and that report replaced it. An image passes over marks that were meant for the present roots, which it takes to know them.

**Fix.** The hub also keeps that boot's last mark from before the restore.

**Test.** `a_report_that_is_meant_for_restored_roots_does_not_hide_what_the_earlier_ones_covered`.

**Cost.** One of a depot's 16 marks, for each boot that outlasts a restore.
