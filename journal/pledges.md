# Pledges: a root reboots while another is down

**Status.** It stands. It adds a third way to admit [a disk that may have gone back](old-disks.md).

## The problem

With r3 down, a reboot of r1 stopped the group until r3 was back. r1 cannot tell its disk from an old image, and r2 cannot know what r1 and r3 decided without it.
[No fix among the roots alone is safe](bugs/root-reboot-with-one-down.md): r1 and r2 have the same bytes in a run where they must go on, and in one where they must not.

## The options

None was measured. Each that lost was settled by a run that it gets wrong.

| Option | Outcome |
|---|---|
| The hubs vouch, as after a reboot of all | A hub is told the version every 10 s. That loses the last seconds, which is a limit when every root is lost, but a broken promise when one disk is |
| The vault's log vouches: it goes no further than r2's | This was the first idea. But r1 and r3 may have entered a gap, and gone on without the vault. And it has no votes: r3 could hold a later term, come back, and overwrite what r1 and r2 had since confirmed |
| The same, and r1 and r2 found a new group, which sets r3 aside | It cures the votes, and not the gap. It also throws away the one disk that has what is missing |
| Take r3's vote away while it is down | Safe, with no third party. But if r2 then dies and r3 returns, two sound roots wait for good |
| The same, for a fixed time | It must outlast a reboot, which takes minutes, and end within the 30 s of promise 6 |
| A farewell at a clean stop | The same wait, and no cure for a power cut |
| **Shut r3 out, and let either r2 or the vault undo that** | Chosen |

The vault does not vouch for any state. It keeps one bit where no image can put it back: whether r1 has gone on with r3 behind r2's back.

## The argument

Three voters are P, H and T. P *pledges* to H: it neither sends Raft's calls to another, nor answers them, nor takes in their replies. A reboot needs a floor that is at or above every term and entry that the member helped to decide.

1. **H's floor is at or above all that was decided, while the pledge stands.** A majority without H is P and T. Before the pledge, all that those decided is on P, whose floor goes with the offer, and H vouches only once it has reached that.
   Since the pledge they have decided nothing. The gate is checked again after each call, so one that was under way counts only if it is in that floor. Nor has T anything later from P, so a P that forgets a term cannot have left entries of it there.
2. **The voters are still those three.** A change needs H to deal with another member, and H drops the pledge before it does.
3. **The pledge stands, if H holds it and the vault has `given` and no `ended`.** P opens its gate only when H has dropped it, or `ended` is durable. The vault is listed after the reboot, so after all that the last boot did.
4. **P cannot slip out by forgetting.** The pledge is a write of its log, so a restart finds it, and a disk that lacks it is old or unproven. Such a disk is admitted on H's report, which names the pledge, and P then ends it first. Or T leads, and H has confirmed that, and so has dropped it. Or T vouches by a pledge of H's, and H dropped P's as it gave that.
   An offer that was on its way during any of this is not taken.

So H's floor serves P and T alike. An old image that is admitted helps no candidate below the floor, and does not stand until it has caught up, just as when a leader vouches.

It assumes what admission did before, that only a minority forgets. It also assumes that the vault does not lose `ended` and yet keep `given`, as an old copy from just that spell would, or the original if the giver was pointed at a copy. That takes an old vault, an old root, a third down and the second cut off, all together.
An empty vault vouches for nothing, and one whose log lags is not read at all.

## The price

If P loses H and the vault at once, and T then returns, P and T wait for either. They did not before. It cannot be avoided: they must leave word somewhere, or the two runs look alike again. We made it as narrow as we could:

- A pledge is given only while the vault is whole, and is ended when it falls behind.
- It is ended as soon as H is absent too, and not when T returns, by which time the vault may have gone. So a root that is cut off from its partner and then reboots is not vouched for.
- The 503 names H, and `--trust-disk` ends the wait.

A returning T is shut out until the next checkup, at most 250 ms, and one call to H.

## How it was tested

The simulator has one log for all roots, and no Raft. So [the state machine](../crates/group/src/pledge.rs) has [a simulation of its own](../crates/group/src/pledge/tests.rs), with reboots, old images, late offers, and a witness that removes and repeats notes late.
Each run has 2,000 steps. In the 20,000 that the test makes, pledges admit 1,716 disks that have everything and 28,029 that do not, and nothing is decided twice. So it was in 480,000 more.
With any one of nine rules left out, something is: five within 3,720 seeds, which a test keeps, and the rarest at seed 20,559.

- **The first draft had a hole.** H could be pledged to T while it held P's pledge. T then vouched for a P that had forgotten its own, which nobody ended. Now a member that is pledged holds none but its partner's.
- **A replacement at a new address never joined.** Checkups went on asking its predecessor, so the pledges stood, and the leader could not send to it. A test of real processes found that. A pledge now ends when the group has a newcomer.
- **A review lost confirmed writes in two ways,** each with an old image and a holder that was cut off. `--trust-disk` dropped a pledge without telling a vault that was in reach. It now tries for 6 s first, and then forgets it for good.
  And a root that was given an empty vault wrote `ended` there, while its image went by the first. Only a vault that has `given` can now end a pledge.
- **A giver's floor left out a vote that it had forgotten,** and knew of only from its own admission.

Real Raft runs each history in [`pledges.rs`](../crates/group/tests/pledges.rs), the one that made the earlier fixes unsafe among them.

## What is left

H holds the pledge in memory, so two roots that reboot together still wait for the third. If the third was down before, H could store it. It would then have to be dropped durably before any call from T is answered, which puts a sync inside the gate. That was not built.
If the third was working until the power went, there is no pledge, and the earlier proof stands.
