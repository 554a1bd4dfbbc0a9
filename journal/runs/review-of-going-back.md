# Review of upgrades and going back

A model's review of af9f2fef, and of what else an upgrade replays, on real processes with the program of 0.4.0. Each find showed at least twice, and not with its trigger left out.
Unless stated, there is one root, d1 is under h1, and "upgrade" means the guide's steps. "Found anew" means an empty root with `--trust-disk`, and every `history` in place.

## Finds

### 1. An upgrade by restart gives stored reports to the wrong queries and rules (regression of dcfcc3c0)

**Steps for queries.** Under 0.4.0, swap two conditions inside a query's `CASE`, and add two queries. Let two windows settle. Restart every node with the new program.
**Settled windows change:** a count of 10 is 100000, a maximum of 10 is 0.01, and a sum of 100 is 0.

**Steps for rules.** Edit `value > top + slack` to `value > slack + top`, add two rules, and let each have an excursion. After the restart one is gone, and two are listed under the next rule.
Or upgrade by a backup, write a note on each, and found anew. All three notes are lost. That needs no recent edit, since the whole history is made again.

**Cause.** `Entry::apply_to` rewords by this release's wider test, also for what 0.4.0 did. That release gave the edit a new number, so every later number is now one lower.

**Fix to try.** Make 0.4.0's commands and entries again by its own test. They can follow this release's in one history, so mark the new ones.

### 2. An upgrade by restart gives each group the next one's rows (regression of c7519b18)

**Steps.** Under 0.4.0, relabel a sensor, rename that column, and put a query with `from` that is grouped by it. Restart every node with the new program.
The settled maxima of three customers, 10, 20 and 30, become 20, 30 and null. A group with no name has the 10.

**Cause.** `drops_alike` leaves the new column empty for the sensor's old number, where 0.4.0 filled it. The query then has one group more than its stored reports.

**Fix to try.** Replay by the old rule.

### 3. After going back, a preset's messages are acknowledged and dropped (regression of af9f2fef)

**Steps.** Use the preset `the-things-stack`. Upgrade roots and hubs, and apply the same fleet again, as the changelog says to. Go back.
The depot cannot read its mapping. Five of five uplinks at QoS 1 never count, and a webhook gets 404. `rejecting` is raised. Applying the fleet again mends the mapping, and does not bring them back.

**Cause.** The entry has the preset filled in, with keys that 0.4.0 refuses. By the code, so have `chirpstack` and `home-assistant`. Before this commit 0.4.0 stopped at `Upgraded`, and never made that change.

**Fix to try.** Store the mapping as 0.4.0 can read it, and the new keys after the entry's end.

### 4. A new founding loses the notes, maintenances and cuts of 0.4.0

**Steps.** Under 0.4.0, write a note, add a maintenance, and cut an excursion by retiring its sensor. Upgrade, which keeps all three. Found anew.
The note and the maintenance are gone, and the excursion ends at the founding.

**Cause.** `record_new` makes no entry for what 0.4.0 did, and the upgrade enters only `Upgraded`.

**Fix to try.** Enter them with it.

### 5. A new founding still disowns 0.4.0's copies, in two cases

**Steps.** Archive 20 readings under 0.4.0. Upgrade while h2 is down, and found anew before it is back. Or lose the root's disk under 0.4.0, and found anew with the new program.
`archive verify` and `record` fail on true readings. If d1 then loses its disk, it has none of the 20.

**Cause.** `Upgraded` is entered only once no hub is awaited, though readings count meanwhile. In the second case nothing is converted, so it is never made.

**Fix to try.** Enter it at once. And mark the first entry of a new network, so that a history with neither is known to be 0.4.0's.

### 6. A log that went ahead after the backup is still disowned

**Steps.** Back up under 0.4.0. Start d1 offline with a clock three days fast, and let it be archived. Restore that backup with the new program. `archive verify` fails. The depot does come back from a lost disk.

**Cause.** `allow_unsigned_copies` goes by the backup's cursors alone.

**Fix to try.** Take the lead of an awaited depot from its first report.

## What held

- The four cases that first showed the commit's bugs pass. Two of them were also run on the commit before, and fail there.
- Three roots were upgraded one at a time with a log three days ahead, and founded anew. That depot and its hub then lost their disks. It got all 20 readings back, and `verify` passed at each step.
- Going back after a note, a maintenance, a move and a rule kept the last two. Every reading counted once, also after a second upgrade of either kind and a new founding.
- Three runs of 22 random moves, relabels, retirements, outages, queries and rules under 0.4.0 kept every window, excursion and result of `ask` through an upgrade by restart.

## Changed tests and known issues

| Change | Verdict |
|---|---|
| `known_issue_going_back_to_0_4_loses_the_changes_after_a_note` became `release_0_4_reads_past_the_entries_that_it_does_not_know` | Accepted, and as strict. The old one decoded a bare `Act`, which is not what is stored. 0.4.0 does ignore trailing bytes, as its code and its program show. The old one's two acts are kept, and a round trip is added. Without the wrapper no prefix would decode |
| What the new test leaves out | It has three of the seven kinds that are wrapped, and not `Maintenance`, which the changelog names. It does not check that what 0.4.0 reads is a revocation of nothing. It calls `to_bytes`, and so would pass if `History::append` did not |
| `an_upgrade_believes_the_copies_of_a_log_that_is_ahead` was turned round | Accepted. It makes the same demand, and also that other depots get no more time |
| `roots_that_are_founded_anew_learn_how_far_an_earlier_release_left_unsigned_copies` has both ways to upgrade | Accepted, and stricter. It needs a case in which a hub is still awaited |
| The known issue of a log that is over a day ahead was deleted | Accepted for an upgrade from a fresh backup or a folder. Find 6 is left |
| The known issue of roots that are founded anew was deleted | **Refused.** The usual cases are fixed, but find 5 is just what it described |
| The known issue of going back now names only a revival | Right about lost changes. It lacks find 3 |

## Leads

- Finds 1 and 2 have one kind of cause: 0.4.0's commands are made again by today's code, and nothing checks that they give the same catalog. Other changes to that code may do the same.
- A note and a maintenance that going back had dropped return at a later founding, since the history still has them. The maintenance then holds pages again.
- Going back was not tried after a revival, a new key, a discard of pending readings or a depot's note.
- A warrant with hundreds of logs that are ahead was not tried.
- In a fourth random run, with lost disks, the upgrade added a few readings to settled windows. They seem to be a retired depot's, which this release hands over. That was not traced.
