# Review of warrants, leads, depots' tokens and the choice of archive

This covers c57e32fe, 8844def1, b3166aed, e12f5946 and 55840d45, in honest use of the real programs. Networks had two hubs and two depots, unless noted. Clocks were shifted with libfaketime.

## Finds

### Correcting a fast network time shuts running depots out (regression, 8844def1)

1. Feed both depots, and take a backup.
2. Stop the lone root, delete `time` from its `--tls` folder, which stands for a reboot, and start it an hour fast. Wait until `covered_to` is an hour ahead.
3. Kill the root and delete `time`. With a true clock, do any one of these: start it 100 s later, restore the backup, or start it on a copy of its disk from step 1 with `--trust-disk`.

Every depot is still stale 90 s later, against promise 6. Hubs close each link with "its log is further ahead than it has signed for". A depot that is restarted recovers, and no alarm says to do that.
It showed in five runs of five. Release 0.4.0 recovers in seconds in all three cases. So does this one with a true clock in step 2, or if the root is back at once.

**Cause.** `Trust::reach` grows only from a welcome's warrant. These depots followed the time on a fresh warrant, within a session, so they cannot sign for their own logs. The roots' horizon covers for that only until a restore
takes it back, or it falls 50 s behind by standing still while they are off. A log loses at most 5%, so by the code an hour's lead would take 20 hours to clear.

**Fix to try.** In `hear_warrant`, raise `trust.reach` to the warrant's `wall` and `reach`. A root has signed both, so a hub gains nothing.

### `export readings` calls a depot of 0.4.0 a root (regression, b3166aed)

Start one depot's network with 0.4.0, log a reading, and run the new `tiertrack export readings s1 --url DEPOT`. It fails with "is a root, or is no depot", in two runs of two. The program from before the change prints the reading.
The upgrade guide leaves depots like this for weeks, with the new program installed and the old one running.

**Cause.** `check_is_no_root` demands the header `tiertrack-depot`, which 0.4.0 does not send.

**Fix to try.** Always send the depots' part, and use the header only to word a failure.

### A new archive waits for a hub, and nothing names the remedy (55840d45)

Start with `--no-archive`, stop h2 and d2, and restart h1 with `--archive`. The root has no such option, as in 0.4.0's guide. Nothing is archived in 100 s, where 0.4.0 archives. With h2 running it works, even if d2 is off.
The changelog admits the wait. But `archive_behind` says only "archived not at all", and the hub's log only that the roots have not said which archive is the network's.

**Cause.** `choose_archive` needs most hubs, and the alarm says nothing of its offers.

**Fix to try.** While there are offers, have the alarm name the hubs that have made none, and the roots' `--archive`.

## What held

Each was run once. In the first three, depots were current and took a new token after every step.

- An upgrade from 0.4.0's folders, with edited queries and one log an hour ahead. Then a clock 20 s slow, and a restore.
- Three roots, each revoked and given a new key in turn. Then a depot's lost disk, all roots' disks rolled back past two changes, a replaced authority, and a restore.
- A depot whose log is an hour ahead loses its disk, at a restore or after two minutes with no root.
- Orders to discard at a retired depot, also after its restart with a true or a fast clock.

Scoped counts were only read. Upgrades by `migrate`, automatic renewals, slow links and throttled hubs were not run. A welcome in doubt waits at most 12 s for its warrant, so try those last two with a slow clock.

## Changed tests

| Test | Verdict |
|---|---|
| Four known issues in `hostile/attacks.rs` that now pass, and the split of `…draws_away_a_depot…` | As strict or stricter. What is left is still expected to fail |
| `made_up_sensors_do_not_keep_a_depot_from_honest_hubs` | The old one demanded that the depot believe the lie. Accepted |
| `cases/on_site.rs`, `without_note.rs`, `conversations.rs`, `…told_to_shun_the_honest_ones…` | They only gain signatures or new fields. Accepted |
| `an_archive_that_is_started_again_gets_the_fleet` | It now waits for a round trip to the roots. Accepted |
| The two known issues in `state/archive.rs`, and `chosen` | Accepted. Roots that name no URL have cases of their own |
| `asking_the_wrong_node_or_with_the_wrong_token_says_so` | Weaker, since the depot is no longer named. Accepted: naming it took the whole token, which the contract forbids sending to what may be a depot |
| `known_issue_a_token_that_is_sent_to_a_depot_is_good_at_the_roots` | Wrong, since depots must take every token that they took. **Closing the issue is refused.** The new test leaves out `(false, &for_any)`. By the code, `excursions` sends the whole token to a depot without the header, such as one of 0.4.0, and any token of 0.4.0 is sent whole. Keep a known issue and a test that is expected to fail |
