# What a new link knows already

**Status.** It stands.

**Problem.** Under `bench chaos`, hubs were [throttled much of the time](replaced/pool.md), and most of all after a
change of leader. The compression models of a new link started empty, although both ends had just agreed on nearly every
value in a sync.

**Choice.** The first report after a sync is compressed against that sync. Syncs are compressed as reports are, and
depots' configurations are sent as changes to those that the hub already has.

**What decided it.** On one recorded run, messages to the root fell from 1,830 KB to 1,319 KB, and messages from it fell
from 17,156 KB to 7,222 KB.

## Method

With a throwaway patch, hubs recorded every message that they sent or heard in
`tiertrack-lab bench chaos --hubs 40 --seed 2027 --seconds 330`, at 31f7bd0. A throwaway program then coded the same
messages again under each idea, which takes five seconds and does not depend on the machine's load. The first 30 s are
left out. Hubs were charged 4,008 KB, in these parts:

| Messages | Their headers | Handshakes | Other dials and probes | One acknowledgement for each read | Acknowledging bulk |
|---|---|---|---|---|---|
| 1,848 | 796 | 464 | 126 | 444 | 326 |

## Reports start from their sync

The first report after a sync takes that sync's cursors, cells and extremes as the model's previous values.

| Mean bytes | Before | After |
|---|---|---|
| A link's first report | 811 | 271 |
| Its second | 306 | 184 |
| A report with a new member | 531 | 250 |
| A plain one, from a link's thirtieth on | 148 | 122 |
| **All messages up, KB** | **1,830** | **1,319** |

**We expected only the first two rows.** But a new link stayed expensive for minutes, because each rarely changing key
was spelled out, with its whole value, when it first moved. And 50 KB of the gain is from keys that the link knew
already: a move or a discarded report had left the model with values that the root did not have.

| Other ways | Why not |
|---|---|
| Every root keeps every hub's model, from the log | Followers would code every report, and a restarted root has nothing. Not built. |
| The leader sends a trained model down | Its counters are 512 KiB, and acknowledging that costs 10 KB. Not built. |
| A prior in the program | It would be trained on our own made-up load. Not built. |

The cost is that the two directions of a link are no longer independent. The root must keep syncs until a report names
one, and any tool that decodes a link must follow both directions. We made three mistakes here:

- **We forgot that the lab decodes links.** `sim --trace` and `traffic --parts` could not read reports at 7d12624, and
  no test ran either of them. Now one does.
- A review found that a sync with an extreme slope overflowed in the decoder. Our random syncs had only intervals that
  stand still.
- The first version also took cursors from depots that had never been covered. A script's transcript showed its start
  going from 5.0 to 5.3 KB, since a neighbour's cursor is the better prediction there.

## Sending less to hubs

Bytes from the root are not limited, but each 2,800 of them cost an acknowledgement, which is.

| Mean bytes | Before | After | How |
|---|---|---|---|
| A sync that answers no adoption | 4,915 | 1,071 | Coded as a report is, where it was a deflated patch |
| One that does | 5,413 | 1,436 | The same |
| A link's first sync | 11,624 | 9,662 | Its intervals are still only deflated, since every hub waits for one at once |
| A hub's configurations after a query is edited | 3,237 | 1,090 | Digests sent once, and a new rule once for all depots |
| The same, for the first edit on a link | 16,640 | 1,280 | As changes to the configurations that the hub has from its last leader |
| Configurations that were looked up | 3,090 | 2,621 | |
| **All, KB** | **17,156** | **7,222** | |

The root could have assumed that a hub still has the configurations named in its first sync. But a hub that lacked them
could then read nothing, and a stream of edits could close link after link. So the hub says what it holds, in one
digest, and the root names each configuration that it will build on. It is all or nothing, so a hub that missed an edit
during the election gets whole configurations. In a later real run, on an overloaded machine, first edits took 3,840
bytes and not 1,280.

## What did not pay

| Tried | All messages up, from 1,319 KB |
|---|---|
| A cursor's step guessed from the member before it, in five forms | 1,337 to 1,362 |
| Thirteen other choices of context for whether a quiet key has moved | 1,317 to 1,328 |
| Readings a beat learned from a first step of several beats | 1,313, which is not worth the code |

**Handshakes did not change,** and became the largest cost that is not a report. Of 452, only 237 led to a sync. The
rest were links to followers, which were what made a change of leader quick. [A ticket would not
help](handshake-bytes.md) a hub that dials a restarted root, and sending the hello with the last flight would save 52
bytes in 990.

## On a real network

We ran the same command once at each commit. **The later rows have other changes too,** to the pool and to when reports
are sent, so not all of the gain is from these.

| At | The bench's longest gap between samples | Violations | Share: mean, worst minute | Waived | Lag p99 | Recovery p50, worst |
|---|---|---|---|---|---|---|
| 31f7bd0 | 1.1 s | 0 | 1.17%, 1.36% | 11% | 4.5 s | 0.7, 11.0 s |
| 88f3449 | 120 s | **992** | 0.96%, 1.60% | 77% | 188 s | 28, 224 s |
| ccca792 | 9.7 s | **335** | 1.01%, 1.18% | 26% | 7.6 s | 1.2, 27 s |
| cb84c45 | 1.0 s | 0 | 0.92%, 1.11% | 1.4% | 2.5 s | 0.4, 5.6 s |

The two that failed broke promise 6, and no other. They shared their cores with compilers and simulations, at loads of
up to 130 and 85, and the bench itself stalled, as the second column shows. No link was closed for a frame that could
not be read. We take the load for the cause, but did not trace the violations one by one. The last run was at a load of
20 to 40.
