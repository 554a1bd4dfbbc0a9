# A root whose bytes are wrong

**Status.** It stands. [Bugs since](bugs/by-decision.md#damaged-roots).

**Problem.** One flipped bit in a stopped root's log made it serve 0 as a settled answer whose truth was 123456.789. Of 68
random flips, 22 made a root differ from the others, and nothing noticed. redb has checksums, but by default it
checks them only when it repairs a file after a crash.

## On disk

| File | Check | If it fails |
|---|---|---|
| The log and vote | redb's page checksums at every start; a CRC-32 in each row; no gaps between entries | The root rebuilds |
| The snapshot | A CRC-32 that covers the version too, at start and on arrival from the leader | The root rebuilds, or the leader writes it again |
| The witness | A CRC-32 | The disk is [unproven](old-disks.md), and is kept |
| A backup | SHA-256 | `restore` refuses it |

redb's check alone is not enough. It copies a page to change it, so a page that is damaged while the file is open gets a
fresh checksum. The rows' checksums alone are not enough either, because redb may panic on a damaged page of its own.

Two more faults were found by reading. A flip in a *version* field made the root exit, saying that another release had written
the file. And a leader whose snapshot was damaged while it ran would stop every newcomer that it sent the file to.

## In memory

| Option | Why not, or what it costs |
|---|---|
| Chain a hash of the commands | Nearly free, but it proves only that the logs are equal. It misses a bad bit in memory, and an `apply` that is not deterministic |
| Update a digest with each change | Every change to every field must remember to, on the hot path, and it still misses what no command changed |
| Compare the snapshots' checksums | Free, but roots take snapshots at different entries. Making them agree would have all the disks write at once |
| **Hash the whole state at a marked entry** | Chosen. Applying waits only for the copy that a snapshot also takes, and for a pass over the totals |

The leader marks an entry every 2 s, or after resting 50 times as long as its last digest took if that is longer. So the cost
stays near 2% of a core, and what grows with the state is the time to notice. `tiertrack-lab replay` reports these figures,
here in processor time, from a development build and 90 s of `traffic`:

| Hubs | Encoded state | Applying waits | Hashing, on another thread |
|---|---|---|---|
| 5 | 0.4 MB | 0.12 ms | 1.3 ms |
| 20 | 1.4 MB | 0.46 ms | 5.4 ms |

We did not measure a larger fleet, or a ledger with a year in it. In proportion, twenty times Coldway would wait about 20 ms
every 12 s, and a state of 1 GB would be compared every three minutes. The next commands also pay to copy the shared parts that they
change, as they do [after a snapshot](twenty-times.md).

Whenever the simulation restores a root, it checks that the digest is that of the root that kept running. Otherwise a healthy
root would rebuild.

## Who gives up its data

A root rebuilds by replacing its own process, so no cache of the bad state survives and no supervisor is needed.

- **A majority has another digest.** It rebuilds, even if it leads.
- **Digests differ and none has a majority,** as when one root of three is down. Those that are up answer 503 and keep their data.
  If all have been heard, waiting cannot help, and the followers take on the leader's state one at a time.
- **`apply` panics.** It starts again, which cures a fault in memory. If the replay panics too, it rebuilds only once a
  majority without it has a leader that is past the entry. Rebuilding at once would let one bad entry empty every disk.

## What is left

- A root that goes wrong in memory answers until the next comparison. If it leads, and another root copies its snapshot in that
  time, the wrong state has a majority.
- The counts of peaks are not in the digest. A fault there is noticed only when it reaches the totals or what is saved.
- Each comparison has every charter's digest but reads only a sixteenth of the charters, so damage to a layout in memory takes about 16 comparisons to notice.
- An entry that no root can apply stops them all, with a clear message. Nothing skips it, so the way out is a fixed release or a backup.
- After a crash, damage to the log's last write looks like a write that never finished. The witness tells them apart, except
  on a lone root whose machine also lost power.

**Wrong guess.** We expected a flip in any used byte of the log to matter. Only 17 of 200 did, because most of those bytes are in
pages that redb has finished with. So the test also aims 200 flips at live entries, and each must be noticed.
