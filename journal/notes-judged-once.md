# A note is judged once, and a defrost on one clock

**Status.** It stands.

This replaces what these leave open: [a slow unit's defrost](bugs/slow-units-defrost-pages.md), [a slow clock and the siren](bugs/slow-clock-and-the-siren.md),
[a fast clock's note after a maintenance](bugs/fast-clocks-note-stops-the-escalation.md) and [after a defrost](bugs/fast-clocks-note-after-a-defrost-may-not-count.md),
[a dropped maintenance](bugs/maintenance-that-a-page-rests-on-can-be-dropped.md), and [a repeated note](bugs/repeated-note-does-not-stop-an-early-escalation.md).

**Problem.** All six compared two times from different clocks, or compared them again after one had lost its meaning. Seven kept plans had a step of the roots' time.

## One clock

An explanation ends at a time by the readings' clock. The roots compared that with their own date. Now a run has lasted to its newest reading's time, plus the time since that was logged.

| Option | Why not |
|---|---|
| Send each warm probe's newest time in every report | True clocks would pay for it |
| Send that time only when it is far from its log time | The roots also need the log time of that reading. A step of a catch-up can be hours long, and its end is no stand-in |
| **Send the lag, when it changes and after each explanation** | Chosen. Under 2 s it is none, and nothing is sent |

- **Rounding down was wrong.** A unit that is 3,599.999 s slow had a lag of 3,598 s, and paged 2 s early. It is rounded to the nearest.
- **A lag that grows would explain a run again,** which would then page twice. The roots keep how long it has surely lasted. The siren does not, since a boot with a fast clock would then sound it for the rest of a defrost.
- **"Read no date" was not enough.** A log that leaps an hour at a boot makes a slow probe's last reading look an hour old. So a known lead of the log counts as a lag too.
  The first try took that lead from the network's time. A step back of an hour then looked like a lead, and a cut-off depot's page came an hour late. It now goes by the latest that the time has ever been.
- **A fast probe has no lag.** It can be only a minute ahead, and its defrost sensor may be true.
- **Cost.** Past the cursor the roots count by the state's clock, which stands still while they have no leader. If they and the depot are both away, the page waits out the rest of its grace afterwards.
  A true reading that comes late, and is the last, puts its page off by its delay.

A late reading also changes whether the next satisfies an `unless` that reads `previous`, and so where the one after that begins a spell. `turns` stopped one reading short.

Readings that are pending for a slow clock now end a depot's own excursions and explain them, while they are the last that their sensor sent. The earlier fear was an all-clear from a gateway whose clock is fast. But those readings are the newest word of the sensor, whatever their dates.

## One judgement

An excursion keeps the end of the last maintenance that it outlasted, and the best answer to that page: noted, repeated or taken. A new page leaves the answer behind. That replaced a list of times for each excursion, the time of the last repeat,
and the search for windows that some page rests on.

- **The plan was that a page's identity only rises.** But the roots page at a maintenance's end for what they last knew to be warm, and may then hear that it had recovered. That page should stop, so it goes back in that one case.
- **A depot's note has bounds.** Its upper bound is its arrival. So a note from before a maintenance, which is held up through it, no longer spares the page for an excursion that ended within it.
  A depot could say that its date is sure, but a note's fields are in the history, which is never rewritten.
- **Its lower bound is kept, and not worked out from a monotonic clock.** Once the roots are heard, a note of this boot is dated exactly, as before. After a second restart the bound is the roots' last time in the saved list, which is up to an hour old.
  Adding the time run since would make that a little later, and matters only if a maintenance ended in between.
- **A repeat with no `seen_at` is the same bytes as a late retry.** Treating it as no answer at all would break programs that always use the same words, so it still stops a page that has been sent.
- **A second note in the same words is one whose author had seen the first:** its `seen_at` is over 2 s after that. No identity had to be stored. The command line takes its `seen_at` from the roots, since a slow laptop's would void its notes.
- The simulator's judge went by a note's date, which its shift draws at random. It now goes by the arrival. It found that a date far ahead, when it was clamped to a second after the last tick, let a note count from 3 ms before a maintenance's end. Such a date is now ignored.

## A note's way up

While the budget had nothing to spare, a note shared an eighth of its hub's share with the depots' comparisons. Under a limit of 0.6% that let one through in 75 s, and some never went.
Short notes now have a pace of their own, half of the share. The plan is `a-note-never-gets-through-a-low-limit-5000551`. A long note still waits for room to spare. [Bundles](notes-in-the-log.md#bundles) came later.

## The same words on two parts of a run

Seeds 1090, 1522 and 1711 had a note at the roots twice. A depot that was cut off and restarted had listed one run in parts, and the same words were written on two of them.
The roots tell a note with an `age` by its date, and a date that is in doubt gives it one. So they listed both, which is what was written. The judge now allows that, for a note that it saw written on another id at that date.
To tell the two kinds of `age` apart would take a field that the history's entries cannot gain.
