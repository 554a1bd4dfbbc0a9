# A hub's store: our own files, or redb

**Status.** It stands.

**The problem.** Hubs must keep a week of their depots' records, keyed by mark. The largest hub has 3,000 depots and watches two others, so it takes
about 23,000 records a second from 9,000 logs, in some 2,000 small writes a second. A report waits for its write, so syncs must be shared. The disk may be
damaged or full, and a depot's key may be stolen. The roots already use redb, so that was the obvious candidate.

## The options

1. **redb, a row for each report,** keyed by depot, boot and count.
2. **redb with an inbox.** Each group of writes is one row, appended. Once a minute each depot's reports are packed into one row.
3. **Our own files.** One journal for all depots. A full journal is rewritten as a table with each depot's records together, and tables are merged by eights.
4. **A journal, and a file for each depot and day.** Not built. Shares and expiry would be a matter of deleting files, but each turn of the journal needs 9,000 syncs, and a start must
   look at 72,000 files or keep a manifest.

The first three were given the same traffic by `crates/store/examples/load`: 9,000 depots in the national mix, with times that jitter by 5 ms, and 20 syncs in each beat.
Commit 13fa6c68 has the two on redb. They have no shares, expiry or search. The machine had 32 cores at a load of about 30, and ext4 on a virtual disk. Each ran once.

| | redb, by report | redb with an inbox | Own files |
|---|---|---|---|
| Minutes of traffic | 4 | 20 | 20 |
| Written | 14.2 MB/s | 1.23 MB/s | 0.49 MB/s |
| On disk, for each record | 25.5 B | 10.3 B | 3.8 B |
| A group of writes, median and p99 | 13.3 ms, 26 ms | 1.0 ms, 2.5 ms | 1.8 ms, 10 ms |
| Share of the time in writes, and in upkeep | 13.9%, none | 1.2%, 2.0% | 2.4%, 3.6% |
| Longest step of upkeep | | 76 ms | 69 ms |
| Opening, after a clean stop | 0.5 ms | 0.6 ms | 142 ms |
| Reading a depot's last minute | 143 µs | 114 µs | 84 µs |
| Peak memory, with the load's own | 89 MB | 151 MB | 96 MB |

Over 100 minutes, with merges, our files came to 2.86 B a record in 10 files, and 102 MB of memory. That is 40 GB for a week of the largest hub. That run shared a machine at a load of 60 to 110,
where opening took 0.6 s, the p99 of a write 45 ms, and one step of upkeep 0.9 s. A whole week has not been run at this size.

**I had guessed that redb would lose on speed, and with an inbox it does not.** It commits faster than our files do, probably because it writes into room that it already has,
while each of our syncs must also record a new length. Its size is not its fault either: it lacks our merges, which join a small depot's minutes into one block, and could have them.

**Damage decided it.** 512 bytes of a cleanly closed database of 20,000 rows were spoiled in 300 places, and all rows were then read:

| Right | Wrong or missing, in silence | A panic | An error |
|---|---|---|---|
| 113 | 135 | 51 | 1 |

redb checks its pages only when it repairs after a crash. A checksum in each row would end the silent ones, but not the panics. The only cure for those is to drop the whole file, which is a week
of 9,000 logs. With our files every byte of a small store was flipped in turn, and none gave a wrong record. Damage costs a block, or at worst one table.
Also, the second design already has a journal, a buffer and a packer of ours, so redb would have saved only the table's format: about 100 lines.

## Choices within it

- **Every block is in memory's index,** at 80 bytes. A directory on disk for each table would be smaller, but then finding what is lacking would read files. It now reads none.
- **Age is time for which the store has been open.** By the hub's clock, a wrong year deletes the copy. By log time, a backlog that is over a week old expires as it arrives. By the root's time, a step
  of 90 days deletes every copy at once. Running time can only keep records too long.
- **A gap does not end a trace.** The design stops at the first missing record. But a boot appends to one log, so that boot's earlier records are surely ancestors. Only a gap that holds a boot's start hides the rest.
- **Shares go by depot and by origin.** A watched hub can name any depot, so what it passes on is on a shelf of its own, and half the room is first divided by origin.
- **Room is made by rewriting the oldest table without those who are over their share.** Deleting that table would let a thief push out everybody's oldest day.
- **The room never shrinks within a run.** If it followed the disk's free space, a program that fills the disk would take the whole copy, a quarter at a time.
- **A journal's last frame is written again at a start.** After a failed sync Linux keeps the pages and calls them clean, so a restart can read what a power cut will lose.
  `what_a_restart_shows_survives_a_later_power_cut` fails each operation in turn to show that.

## What I got wrong

- While journals were backed up, I refused all watched hubs alike. The test of a thief showed that one stolen hub then shut out the honest one. It now goes by origin.
- I scrubbed only blocks. The simulator damaged a running store's journal (4 of the first 200 seeds) and later a table's index (2 of 1,000). Memory had both, so nothing was wrong until the
  next power cut. Both are now checked, and rewritten from memory.

## Not done

- The scrub reads through the kernel's cache, so it finds rot in a recent file only once that has been evicted.
- A table whose index is damaged at a start is dropped whole. Blocks do not name their depots, or it could be rebuilt.
- Journals could be made at full length beforehand, to sync as fast as redb does.
