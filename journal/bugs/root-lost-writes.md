# Three ways for a root to forget a write unnoticed

**How it showed.** A committed entry was lost if a root's data was put back together with its `witness`, with no reboot. Or if a lone root lost power and its last write was
damaged. The third was found by reading: a file system that reports a full disk only at `fsync`.

**Causes.** The [witness](../old-disks.md) was believed if it named this boot of the machine, whoever had written the file. It was not synced, so after a power cut it could not show that
redb had gone back one transaction, and a lone root has nobody else to ask. And after a failed sync the log was opened again and built on, though Linux keeps the pages that
it could not write in its cache, and never writes them.

**Fixes.** Each run writes a new witness, which names its own inode and birth time. One that names another is no proof, so the root asks its peers as after a reboot. A lone root syncs
every note, and so finds its data old. And the log's file is written again and synced whenever it is opened (`rewrite.rs`).

**Tests.** `a_disk_that_is_put_back_with_its_rollback_marker_does_not_vote`. `a_lone_members_note_is_synced_before_its_write_counts` with `a_lone_member_whose_last_write_is_gone_gives_no_answer`.
`what_is_committed_after_a_failed_sync_outlasts_a_power_cut` runs redb on a model of such a file, with and without the fix. No real file system of that kind was tried.

**Cost.** A lone root syncs twice for each commit. It notices the loss and stops, but cannot bring the write back. A root whose `--tls` folder has been moved to another file system waits for
its peers once. The witness has one more word, and that of 0.2.0 is still read.

## What no fix can do

Each of these has a test that is expected to fail.

- **A rollback in place.** The witness of the same run is written over the present one, or a snapshot of the file system is put back. The root's files are then just what a crash would have left, and
  the one peer that answers has heard nothing else. It must vote after a crash, or two roots of three could not restart. A note in the machine's memory, such as under `/run`, would catch it, but only where
  that outlives the process, which in a container it does not.
- **Most roots are put back from an earlier group.** Two of three then hold a whole group, and must serve while the third is down. They cannot tell that from the third's holding a newer one.
  When it is up they could stop, but a third that is put back from a group *before* theirs looks the same, and one disk would stop the control room. Promises hold through the loss of a minority of the roots' disks.
- **A root goes wrong in memory.** Only a second root's answer to the same request can show that before it is sent. With one of three down, a mismatch does not say which is right, and every answer
  would be worked out twice. Even then the bytes can change after they were compared. So states are compared every few seconds, and the rest is left to memory that corrects errors.
- **An entry that no root can apply.** It may have failed half-way, and one root cannot tell a bug from its own bad memory, so to skip it could part the roots' states or drop an acknowledged change that
  some root did apply. It takes a bug that is not known, and stopping is the one course that gives no wrong answer.
  If every root fails at it on replay, a skip that all agree on could be safe. But the vault has the entry before any root applies it, so the skip would have to be written there and in every later position,
  and whoever sent the command would send it again. That was not built.
