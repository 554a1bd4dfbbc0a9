# After a restore, a row's next breach paged nobody

**How it showed.** A tester let a row breach and page after a backup, and restored the roots once it was well. Its next breach was raised and cleared, and the receiver got nothing.

**Cause.** A trouble's first alert has no `noticed_at`. Restored roots took this for the first, and Alertmanager still had one with just those labels, which had paged.

**Fix.** Restored roots take every trouble to have had a first alert. They resolve that one, and give the new one a `noticed_at`.

**Test.** `a_breach_after_a_restore_is_not_hidden_by_an_alert_from_after_the_backup`.

**Cost.** A flag in the snapshot. A breach that began after the backup, and lasts through the restore, pages once more. Nothing tells it from a new one.
