# Every way to an epoch, in one place

It adds to [epochs](epochs.md) and [vouching](hubs-vouch-at-every-start.md).

## The problem

Outside tests of 0.6.0 found five ways in which coverage or `version` went back with nobody accepting it, or an epoch kept less than a restore does. An epoch was put together in four places:
the command `restore`, a founding, the vault's loader and the state machine. Only the first ended invitations, and the last could not read the root's file. Two ways to start, `migrate` and `--trust-disk`, asked no hub.

## The decision

`root/src/state/restore/epoch.rs` decides what a backup is, and has the one function that enters an epoch. Every start from a state that may be old asks the hubs.

| Question | Options | Chosen, and why |
|---|---|---|
| How does `migrate` know that its backup has been used? | Wait for half the hubs, as after a reboot | No. The guide starts the hubs last, and operators check the new roots' answers first |
| | The age of the files beside the keys | No. It is a guess, and a new machine has none |
| | An entry in the history | Yes. Every root and hub keeps it, and the gap's entry already means "nothing earlier is the last". Releases 0.4.0 and 0.5.0 pass over it |
| And that the old roots went on? | Ask each hub for a later version than the backup's | Yes. It must be the version before the upgrade's step of 2²⁴, which would hide two days |
| Should an upgrade load its vault? | Always, as a restore does | No. The old roots tick on after the backup, so the vault is always later, and every upgrade would wait for hubs |
| | Only if it covers a depot further, or has more history | Yes |
| Who rolls the file forward for an old disk? | Any root sends its blocks as commands | No. The leader's first command enters a gap, so the histories have parted before anybody can speak |
| | The leader, before its first command, by a state in parts | Yes, as a load does. It needs no new command |

## What is left

- Roots that are migrated from a backup on which the old release ran on, with no vault and no change of the catalog since, answer until the first hub links. That hub begins the epoch.
- If only a follower's file is longer than an old disk, its revocations stand, and its other changes need a restore with that file. The hubs' alarm `catalog` says so.
