# Review of signed notes, and of readers that check

A model's review of c67ede18 on real processes, and a reading of 60fceeb4, e8b0862c, d68a80f5 and ca0447db. Each find showed twice, and not with its trigger left out.

## Finds

### Roots that are founded anew still disown 0.4.0's copies, if they were upgraded by a restart

**Steps.** Archive 20 readings under 0.4.0. Restart every node with the new program. Wipe the lone root, and start it with `--trust-disk`.
`archive verify` calls the true objects unsigned, and now `record` fails too. In one run d1 then lost its disk: it had a hole, and 0 of its readings. After an upgrade by backup and `migrate`, both commands pass.

**Cause.** Only `end_gathering` calls `record_any_upgrade`, and only if `bars_changes` (`root/src/state/gathering.rs:209`). A converted folder of 0.4.0 bars nothing, so the history never gets `Upgraded`.

**Fix to try.** Record it also when nothing is barred and the hubs have been heard.

### A depot whose key was replaced waits for a hub that it does not need (regression)

**Steps.** With no archive, wipe d1, h1 and h2, so that d1's log has a hole. Let it report. Stop h2. Wipe d1, revoke its key, issue another and start it.
It was still stale and waiting for h2 when the runs ended, after 45 and 50 s. With its old key, or on 8d167962, it is current in 1 s. With no hole it is too.

**Cause,** from the code. The rebuild passes over the doubted totals, and asks for the log before them. `Fetcher::tend` (`depot/src/fetch/mod.rs:251`) awaits every hub for that, though `Walk::doubted` says that doing without makes no hole.

**Fix to try.** Await no hub while the walk has doubted totals. A thief's totals would then be believed while that hub is down. Otherwise, document the wait.

## What held

One network was upgraded from 0.4.0, and one from 0.3.0. Each then had a new sensor, a relabel, a move, late readings, a restore, an old image and a lost disk.
After each stage `verify`, `record` and `ask` passed, with a root, and with `--ca` and no allowance past the upgrade. The script that found e8b0862c's bug passed its one run.

## Tests and known issues

- The test of roots that are founded anew sets `Gathering::after_restore()` by hand, and so misses the first find. `refounding-disowns-unsigned-copies.md` claims too much: the script that found that bug still fails.
- The two tests of forgeries that were removed have stricter successors, and what is left is a known issue.
- The deleted issue on notes and excuses has three tests, which were not run here.
- d68a80f5's test has never been seen to fail, as its entry says, so it does not show the fix.

## Not tried

Notes, excuses, merged objects, d68a80f5 and ca0447db on real processes. Only part of 60fceeb4 was read, and not its tests.
By the code, a reader that checks fails for all of a depot's sensors if one block of a merged section is damaged.
