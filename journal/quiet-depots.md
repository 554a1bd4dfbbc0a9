# Depots that report every few minutes

**Status.** It stands.

**Problem.** A clinic with ten slow sensors logs 0.2 MB a month, and paid for 280 MB or more. Nearly all of that was a report every
2 s, its answer, and two standby links. `stale_after` lets such a depot go uncovered for up to 15 minutes. The target was 10 MB a month
at 5 minutes, with an excursion still listed within 5 s, and no other depot held up.

**Choice.** A **quiet** depot is an ordinary member of its hub's cohort, on one lasting link. It wakes at every beat, looks at its own
log, and says nothing unless its routine report is due or something cannot wait. Then it reports as any depot does.

## Options

| Design | Why, or why not |
|---|---|
| **Skip beats, and wake for a short list of reasons** | A look back, a clone's turn, a change of clock and a moved sensor each take several reports. They run unchanged while the depot is awake, so there is no slow version of any of them. |
| A longer beat for such depots | Every timeout that is counted in beats would stretch too. A look back would take many minutes, and an excursion would wait for the beat. |
| Dial for each report | No carrier could drop the link, but a handshake alone is 1,750 bytes, against about 300 for a report and its answer. The root could not reach the depot with a new rule or a drill-down. |
| A cohort for each quiet depot, as when it is parked | Its hub's death would not touch it. But nothing of it would merge at the hub, and five sixths of the national fleet is quiet. |

Only the first was built. The others lose by arithmetic.

## The pace

It is a beat plus three eighths of the leeway, and at most 104 s.

- **Three eighths.** A hub can answer a report, and die before passing it on. The depot finds out one pace later, when its coverage is two
  paces old. Our first plan was a half, which leaves no time to move in.
- **104 s.** Promise 8 keeps `archived_to` within 120 s of `covered_to`, and only covered log is archived. So each report leaves the archive one
  pace behind. At 280 s the routine reports would cost about a third as much, and that promise would break at every one. To keep both, the hub would have to
  hold back parts of a report while it archived the others. That was not worth it, since the target is met. So 15 minutes costs as much as 5,
  and buys only patience. The pace also keeps a carrier's translation alive, so there is no keep-alive of any kind.

## What each part had to learn

- **The hub fills in `archived_to`.** The depot would hear of it only in the answer to its next report, which would double the lag. To tell it sooner
  costs two packets.
- **No loans.** The root could not take allowance back from a hub until all its borrowers had reported.
- **Confirmations are told again after an election.** They are kept by one leader's clock, which a root that restarts later does not know.
  We first had such a root answer 503 until they had been. That would have held up every other depot's recovery, so it shows them as stale for that second.
- **It waits up to 15 s before trying another hub**, unless it has an excursion. So an election costs no handshake, and its neighbours move first.
  Their new hub is told how many of the cohort are quiet, or it would wait 450 ms for the rest.
- **A rival wakes the holder.** Otherwise a clone would take the place of any depot that had rested for 10 s. To make the rival wait for `stale_after`
  instead would keep a depot that had lost power out for minutes.
- **A depot that is retired is asked for a last report.** Up to 104 s of its readings would have been listed as lost.
- **`silent` is filtered at the root.** The depot lists a sensor as soon as any other would. A higher threshold there would have had to make the depot
  stale sooner, by as much. The first filter went by log time alone, and the simulator showed it hiding a dead sensor in a log that was ahead.
  Seed 350435 showed the same after a restart had let the clock catch up, so a reading from before a restart gets no leeway.

## What it costs

A report is three packets: itself, the hub's answer, and TCP's acknowledgement of that. Their headers and two TLS records take 200 bytes, so 24,900 reports
are **5.0 MB a month** before anything is said. That is the floor at this pace.

`tiertrack-lab clinics` counted IP bytes both ways on real sockets, over six reports each, with the national workload's 1,000 queries, 50 rules and peak traces.
It is one run, extrapolated, on loopback with no loss. The daily totals did not fall in it.

| Ten sensors that read every | Clinics | Bytes a report | MB a month | Bytes a dropped link | MB with a drop each hour |
|---|---|---|---|---|---|
| Ten minutes | 20 | 280 | **7.0** | 2,580 | **8.8** |
| Minute | 10 | 505 | 12.6 | 3,850 | 15.4 |

The second row misses 10 MB. Of a drop, about 600 bytes are TCP's repeats of the report that finds it, 1,100 the [resumed handshake](handshake-bytes.md), and the rest
the welcome and a first report with a cold coder.

**Our first two runs gave 11.4 and 13.8 MB.** Their gateway drew each door open or shut at random, so half the doors stood open for ten minutes, against a rule's two. A packet trace
showed reports of the same size, with others in between, most of them two minutes after the start. An excursion costs two reports, so about 180 a day would use up the margin.

## What went wrong

- A rival's request woke the holder, whose hub said that it had gone, which had the request judged again. That loop took all of the hub's credit (seeds 1556 and 1869).
- "Confirms nothing" was sent as the hub's clock at zero. That is always over 10 s ago, or nearly, but not over 5 minutes (seed 955).
- With `12s` a depot skips no beat. Its hub still did not wait for it, so it was a beat later than if it had had no leeway (seed 1770).
- The root took a confirmation that was over 10 s old for none (seeds 218 and 267).
