# With one root down, a second that reboots stops the group

**Status.** [Pledges](../pledges.md) have since fixed it wherever there is a vault.

**No fix among the roots alone is safe.** One root of three is down. A second reboots with its disk intact, and both survivors give 503
until the third is back, or the operator gives `--trust-disk`. That breaks promise 6.

**Why.** A reboot is also what follows when a machine is put back from an image, with its `witness` file. Take two histories, which both start with r1 shutting down cleanly:

1. r3 is dead. r1 boots again.
2. r1 is imaged, and its process starts again, with no reboot. r3 is repaired. While r2 is cut off, r1 and r3 elect a leader, commit a revocation and serve answers. r3 then dies, r1 is put back from the image and boots, and r2's link returns.

In both, r1 and r2 end with the same bytes on their disks, and r2 has heard the same: nothing, from either. Whatever they do in the first they must do in the second. If they
carry on, an acknowledged change is lost and coverage moves backward, though only one disk of three went wrong, which promises 3 and 5 cover.

| Idea | Why not |
|---|---|
| Trust the disk after a wait | The second history can wait just as long |
| Trust it if the reboot was quick | That rests on clocks, and on how fast an image can be put back |
| Note a clean shutdown, on the disk or with r2 | The image is taken after the note. It is the run in between that nobody remembers |
| Have r1 tell r2 of every boot before it takes part | Then r1 and r3 cannot work while r2 is down, which is the same fault |
| Have r1, if it stops while r3 is down, leave a token with r2, and never start again before r2 has dropped it | That is safe, and cures a clean reboot. But if r2 then dies and r3 returns, two sound roots wait for good. `a_majority_with_intact_disks_restarts_without_the_rest` is that history |
| Ask the hubs how far the group had got | They know nothing of changes to tokens or queries that have not reached them |

It takes a memory that an image cannot put back, such as a hardware counter, or the operator's word. Hubs could hold that token too, so that a restart needs r2 or any hub, and a reboot r2 and every hub. That is left to try: admission would then depend on hubs, and a power cut would still stop the group. Five roots do not have the problem with one down: the other three elect a leader, which vouches for the fourth.

**Test.** `known_issue_a_member_that_reboots_while_another_is_down_stops_the_group` showed it. `an_old_disk_without_its_rollback_marker_does_not_vote` is the second history, and any fix must keep it passing.
