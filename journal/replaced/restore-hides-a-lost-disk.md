# A restore hid a lost disk

**How it showed.** A depot went back to an image, and the roots were restored from a still older backup before it had reported. Readings that had been
covered were gone, windows settled short, and there was no `reset_at`, `lost` or alarm. An outside check met it in one run of three.
And where the loss was seen, `readings_lost` named readings that the archive had.

**Cause.** The restored cursor was a place in the image too. The roots and the disk were all that knew how far the depot had been covered, or archived.

**Fix.** A hub remembers the last mark of each boot that has reported to it (`reported.rs`), through restores and its own restarts. It tells each new process of
that depot, on any link. If the depot's log lacks a mark from after the roots' backup, it notes where it parted from that log (`depot/recall.rs`). It then
treats that as [a reset that the roots have forgotten](restore-forgets-reset.md): it reports up to there, and says that the rest is lost. So `reset_at` is
where the image was made, runs are cut there, and all that the image holds counts by exact floors. The same memory says how far the archive had got.

A depot that starts and finds the roots restored dials its first eight hubs and waits up to 4 s for them, since it may have been reporting to one of those.

| Option | Why not |
|---|---|
| Remember only how far it was covered | A cursor can fall in a depot's downtime, so an image cannot be told from a restart by time |
| Have hubs tell the restored roots | It costs ingress just when that is scarce, and the depot may be placed before that hub is back |
| Ask the archive | It has no marks, and lags by up to two minutes. Each depot's first report would wait for a search of the store, which may be down |

What the lost disk had archived stays in the archive. Those are true readings, which did count.

**Tests.** Those in `sim/cases/recall.rs`, and `restored_roots_do_not_take_archived_readings_for_lost`.

**Cost.** One new message, of about 50 bytes for each boot, when a depot starts. Two fields in the note. A hub writes a few kilobytes every 2 s, unsynced.
A stolen hub's key can have a depot reset after a restore, as it could before.

**What was left.** [That one hub was all that knew](../bugs/one-hub-knew-of-a-lost-disk.md).
