# Restores in quick succession took ingress over the limit

**How it showed.** About one in 200 of the simulated worlds that restore the roots again and again was up to 2% over the limit, always after three or more restores in a minute.

**Cause.** A hub tells restored roots what was spent in the minute before, and then starts afresh on a new link. Its new hello could overtake that word at another root, which then dropped it.
The hub also took the restored roots' first figures for the whole minute, and so refilled its dial bucket and passed too little on to the next roots.

**Fix.** A hub repeats that minute on each new link while any of it still counts, and adds it to a figure that is too low to have it.

**Test.** `restores_in_quick_succession_keep_to_the_traffic_limit`.

**Cost.** 8 bytes on each new link for a minute after a restore. After several restores in a row, a small network may be throttled for up to a minute.

**A hub that had restarted** had no minute to tell of (seed 1798). It now keeps that in a second small file, `minute`, which it rewrites every few seconds. The test is
`a_hub_that_has_restarted_tells_restored_roots_what_its_last_run_had_used`.

**What is left.** Each restore inherits a figure that errs high, though [reports are no longer spaced out for it](throttled-below-three-quarters.md). If every hub's machine reboots in the minute of a restore,
no record of that minute survives. The roots could only send nothing for a minute, which promise 6 forbids.
