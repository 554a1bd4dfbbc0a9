# Can the roots check a hub against its depots?

**Status.** It stands.

**Problem.** A hub adds up its depots' values, and passes on their cursors. So its key can change any answer that they feed. All figures here are arithmetic for Coldway, and none is measured:
1,500 depots and 40 hubs report every 2 s, and 2% of raw volume is 19.2 kB/s.

| Option | Ingress | Finds | Does not find |
|---|---|---|---|
| Each depot signs each cursor | 64 B × 750/s = 48 kB/s | False cursors and excursions | False sums, unless every depot's values go up too. It is over the limit by itself |
| Tags that sum, under a key that each depot shares with the roots | 8 B × 20/s = 0.16 kB/s. Agreeing on the keys takes a certificate from each depot: 0.7 to 1.2 MB at a start | False cursors, marks and excursions. False counts and sums in ended windows | Anything in an open row, since a hub widens intervals and holds back changes. Minima and maxima, which are not linear |
| Each depot signs one cursor a minute | 64 B × 25/s = 1.6 kB/s | A false mark, a minute late | Any value. A break takes under a minute |
| Two hubs for each depot | Twice today's, and twice each depot's link | Any lie of one hub | Which of them lied. Their cohorts must also match exactly |
| A second hub confirms `copied_to` and `archived_to` | A second cursor for each depot | False claims of a copy | The rest |
| Count again from the depots | Nothing until it is needed | Nothing, but it undoes every lie | |

**So no option within the limit stops a hub from misstating an open row by itself.** The hub's freedom to stay silent within its allowance is what saves the traffic.

**Chosen: count again.** Values are functions of the depots' logs, and since [copies are signed](signed-copies.md) a hub cannot change those. A restore from a backup that is older than the theft takes the cursors back,
keeps the revocation, and has every depot report again. Before, that was unsafe: the restore itself took back whatever the thief had planted, unless every store was first deleted.
`a_restore_to_before_a_hub_lied_makes_every_window_and_excursion_true` runs one network twice. In one run a hub drops its depots' entries and excursions for five minutes, and names logs that nobody has. After the restore the two agree.

**Why a revocation does not do it by itself.** The ledger has one sum for each window, and nobody but the operator knows when the theft began. Most revocations are of machines that never lied.

**Not built: tags that sum.** They fit, and would end false holes, excursions and settled counts. They need a key for each disk of each depot, kept through clones and restores, and tags that survive staged backlogs and
changes of layout. There was no time to do that safely. So [the bug stays open](../docs/known-issues/theft/a-false-report-makes-a-hole-or-claims-a-copy.md), with that fix left to try.

**Cheaper guards against a false hole** were weighed by reading, and none was built.

| Guard | Why it is not enough |
|---|---|
| The depot signs its word that a log is lost | Given a false mark, it says so in good faith |
| It refuses a mark that its own whole disk never had | A clone that has counted, and has died with its copies, looks the same. A hub can make up that clone |
| It signs each new boot | About 400 bytes each, so 600 kB after a power cut, which is half a minute of the whole limit. A false count in a true boot still makes a hole |
| A tag in each cursor, which only the depot checks | 4 B × 750/s = 3 kB/s. A machine with a new key cannot check it, and would take a true log for false |

Each would also need the roots to take a mark back. And none makes a false sum true, so a theft would need the restore all the same.
