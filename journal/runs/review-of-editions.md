# Review of editions, going back and founding anew

A model's review of 043ddde0 and 962bc916, on real processes. Each find showed at least twice, and not with its trigger left out. "Before" is b766deea. None needs a fault.

## Finds

### 1. A second upgrade undoes the changes that were made after going back (regression)

**Steps.** Upgrade roots and hubs. Apply the fleet again for a preset, and add a query. Go back, and give the hub up. Under 0.4.0 add a query and a rule. Restart every node with the new program.
That query, its settled windows, the rule and its excursion are gone, and the query that was given up is back. The hub's history is replaced. A revoked token stays revoked. A second upgrade by a backup keeps all.

**Cause,** by the code. 0.4.0's log has the blocks that it could not read. `take_block` can read them when that log is replayed, so the replay parts from what 0.4.0 did. So it takes a second upgrade before 0.4.0's next snapshot. A revival should do the same.

**Fix to try.** While `is_as_release_0_4`, treat a marked entry or a revival as one that cannot be read.

### 2. A mapping with a number of 17 digits can hold a depot at an upgrade by restart (regression)

**Steps.** A mapping has `scale = 0.39215686274509803`, which is 100/255. Under 0.4.0, `PUT` the unchanged fleet, and then one with another sensor. Add a query and a rule. Restart every node with the new program.
The roots refuse stored reports and give 503, and the depot is held. After `--call-it-a-restore` it still is, and the settled windows and excursions are missing. Without the unchanged `PUT` it passes, so `fleet apply`, which finds nothing to change, should not cause it.

**Cause.** `Definition::as_in_release_0_4` parses the JSON and writes it again, which changes the last digit of some numbers. The replayed `PUT` then makes a version that 0.4.0 did not.

**Fix to try.** Leave a definition as it is unless it has one of the three keys, and turn on serde_json's `float_roundtrip`.

### 3. Going back loses more than it did (regression, and partly a listed cost)

**Steps.** Upgrade, make one of these changes, add a rule and a token, and go back.

| Change | Before | Now |
|---|---|---|
| The fleet is applied again for a preset, as the changelog says | Later changes were kept, but the preset's messages were acknowledged and dropped | The messages count, and later changes are lost |
| A column is renamed, in a fleet that never had a relabel | All was kept | Later changes are lost |
| Conditions are swapped inside an aggregate | Later queries were kept, with the right values | They are lost |
| A `scale` is set to 100/255 | All was kept | Later changes are lost. No known issue says so |

The third is why the first test of these bugs aborts when it goes back: it waits for windows of a query that is gone. That is the marked entry doing as it was meant to, and no fault of that test's.
The first is a fair trade, but every user of three presets is told to make that change, so the guide's "in rare cases" is untrue. Later tokens are lost too, which the known issue does not say. The loss is not silent: `catalog` is raised, and `catalog status` names the hubs.

**Fix to try.** Mark a rename only if the two editions give different catalogs. Store a preset as 0.4.0 reads it, with the new keys after the entry's end. Find 2's fix covers the last row.

## What held

- The cases that first showed the bugs pass: queries, groups, rules (after a new founding too), a preset's messages, a hub that was down at the upgrade, and an archived past.
- An unchanged `PUT` of a fleet with all four presets, under 0.4.0, is replayed as no change.
- A depot with a hole and a break was founded anew with a hub down, with the archive away, with both hubs wiped, and while it was killed six times.
  Each time all 44 surviving readings counted once, were archived, and came back after a further lost disk. `lost` began after the archived part. With a hub or the archive away it was stale until that returned, as it was before.

## Changed tests and judges

No test was loosened or removed, and no known issue was deleted.

| Change | Verdict |
|---|---|
| `rests_on_edition: false` in literals; `is_read_by_release_0_4` shared | Accepted |
| The four in `edition_tests.rs` | Accepted. They replay no log of 0.4.0 that was offered a marked entry, and have no mapping with a number, so they miss finds 1 and 2 |
| `known_issue_roots_that_are_founded_anew_on_a_history_of_0_4_disown_its_copies` | **Refused.** Its history is founded by this release, with no `act_as_release_0_4`. The fix that the journal proposes would leave it failing, and only the one that it rejects would pass it |
| `an_upgrade_enters_the_history_though_a_hub_is_away` | Accepted. It gives the first hub up and hears none; the heard hub held on real processes |
| `a_restore_lists_as_lost_only_the_part_of_a_hole_that_the_archive_lacks` | Accepted. It bounds the loss on both sides |
| The known issue of going back has two more causes | It needs tokens and the long number, and its test shows only a revival |

## Leads

- Until it is given up, a hub that has gone back logs "the archive failed to store sensors' moves". What the archive's readers make of a move that was archived and then lost by going back was not tried.
- By the code, a replay of 0.4.0's log also makes the notes and maintenances that it passed over.
- Three roots, and a marked entry of several blocks, were not tried.
