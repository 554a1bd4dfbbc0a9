# A change of queries that pauses nothing

**Status.** It stands, but most changes now reach a depot as [amendments](amendments.md), with no welcome.

**Problem.** Any change by an operator fenced every cohort, recompiled every layout, and sent each one whole. At twenty
times Coldway, on cellular links, adding one query made all 30,000 depots stale for 100 s. The layouts were also most of the
root's 5.7 GB.

**Choice.** The root keeps only an *outline* of each layout, and sends each hub a *revision*: the differences for its own
members. The hub takes it up between two reports, and no cohort is fenced. Whole configs are compiled when a hub asks for them.

**What decided it.** At twenty times, a query is now added in about half a second and covers every current depot in 3.5 to
5.4 s. No depot turns stale. [The runs](runs/nation.md) have the rest.

## Reports that cross a change

A report may be written under the old layouts and applied under the new. Cells are never renumbered, so only measures matter.

| Option | Why not, or why |
|---|---|
| Fence, and sync again | This is what we had. Its cost is that of the whole fleet, for any change. |
| Never reuse a measure's number | Our first plan. But depots, hubs and the wire's models all keep arrays by measure, and these would fill with holes for as long as a depot lives. |
| **Numbers stay positions, and the root renumbers late reports** | A report says how many revisions its hub has taken up. The root keeps the renumberings of the rest, for about a beat. Only a deletion or a new fleet makes any. |

`crates/sim/src/cases/changes.rs` fails if the renumbering is left out, which one of the planted bugs does.

## What the root keeps

| Option | Why not, or why |
|---|---|
| Whole layouts | Gigabytes, and a change must hash each one again. |
| Layouts shared between depots | Few are equal, since each names its own depot's cells and sensors. |
| **Outlines** | About 14 kB a depot, with 1,000 queries. A digest is a sum over measures, so a change costs only what it adds and drops. In return, a depot that moves costs the root a compilation. |

Tokens and revocations have their own digests, so changing them compiles nothing.

## Wrong guesses

- **That a revision could be taken up on arrival.** A depot is welcomed again for its new config, and one that was about to
  report then missed its beat. Changes of queries now wait for the lull after the hub's report. New sensors and tokens do not.

## What is still in proportion to the fleet

- **`fleet apply`** sends the whole fleet, which is checked, merged and indexed whole. At 40 hubs it is answered in 0.5 to
  1.3 s, where the aim was 250 ms. Only the depots that changed get new configs.
- **A depot gets its whole config again**, not the difference, and its hub compresses that. With 114 hubs on one 8-core
  machine this kept some from answering a probe. Each change had about 25 of the 800 called silent, and about 1,300 depots moved
  and came back. None turned stale.
