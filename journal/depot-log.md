# The depot's log: one sync a batch, and no index

**Status.** It stands. [Bugs since](bugs/by-decision.md#depot-log).

**Problem.** A depot's disk holds the only copy of its readings. The log must survive a power cut at any instruction,
tell a torn write from damage, and stay small in memory and quick to open after 400 days.

**Choice.** The log is our own append-only segment files, with one sync for each batch and no index. [The
format](../docs/formats/log.md) is documented separately.

**What decided it.** Appending 40 readings takes about 0.2 ms. With 16,000 segments, opening takes 7 ms and a lookup
0.15 ms, so an index is not needed.

## The choices in detail

- **We use our own files, not SQLite or redb.** We did not measure those. Neither gives 2 bytes a reading, and a B-tree
  writes several pages for each second's batch.
- **Append, with no preallocation.** Overwriting zeros makes `fdatasync` cheaper on ext4, but a backup could then read
  zeros followed by later frames, and "bytes follow this frame" would stop being proof of damage. An append of 40
  readings takes about 0.2 ms at the median on this machine's virtual disk, so we did not try it.
- **No index.** Each segment starts with a checkpoint whose fields only rise, so lookups are a binary search over file
  heads. With 16,000 tiny segments, as many as 400 days make, opening took 7 ms and `tip_at` 0.15 ms (warm cache).
- **A segment keeps its name when it is compressed.** With two names, `cp -r` can list one and then find neither.
- **Trimming renames a segment to a tombstone.** A file that records the first segment would need room on a full disk,
  which is just when trimming matters. With no record at all, a lost first segment would pass for a trimmed one.

## What the fault tests found

`cargo test -p tiertrack-log` runs the log on a disk in memory that fails, or loses power, at each operation in turn.
The first run failed four tests, for two reasons.

1. *A sync fails, the undo fails too, and the process restarts.* The frame is whole in the kernel's cache but marked
   clean. We had assumed that a sync on opening would make it durable. It writes nothing, so the depot would have
   reported a batch that the next power cut removed. Opening now rewrites the last segment, about 512 KiB at most. On a
   full disk it cannot, and that hole remains.
2. *Memory and disk disagreed after a trim.* `replay` still showed trimmed batches from memory, while `contains` and
   `before` went to the disk. A trim now empties the memory too.

`cargo +nightly fuzz run log` (94,019 runs in 90 s) found nothing. It wraps its input in valid checksums, or it would
test only the CRC.

## Not solved

Damage that runs to the very end of the last segment cannot be told from a torn write. Telling them apart would take a
second sync for each batch. The root's cursor catches it if those readings were covered.
