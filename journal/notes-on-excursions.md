# Every note on an excursion is kept

**Status.** It stands, as amended by [notes that are judged once](notes-judged-once.md). [Bugs since](bugs/by-decision.md#notes-on-excursions).

**Problem.** Two people acknowledged one excursion on the page, each with a note. The first was gone from the page, the list and the report, and
neither was told. Only the audit log had it, which their role cannot read.

**What makes two requests one note.** A request with no reply must be safe to send again, and a depot that takes notes offline must be able to pass them on twice.

| Option | Why not |
|---|---|
| It equals the last note, as before | Ann's reply is lost, Bob writes, Ann sends again: hers is doubled, and becomes the last |
| A key that the client chooses | `{"note": …}` from curl has none, so the first rule would still be needed |
| Author, words and time | Each root dates a request when it comes, so a repeat has another time |
| **Author and words** | Chosen. The cost is that one person cannot write "checked" twice on one excursion |

**Order** is that of the roots' log, and not of `at`. Two roots' clocks differ, and `acknowledged` must be what was posted last.

**Bounds.** 100 notes from one token and 200 in all, so that no single token can fill an excursion. A limit on all notes together was rejected: one token
could reach it in days, and nobody could then write for as long as those excursions are kept. Each token's 16 MB a day already bounds the growth. A reply
of 1,000 excursions could now have had 800 MB of notes, so it ends at 4 MB, with `next`.

**On the page** the same identity makes an outbox trivial. A note that got no answer stays in the browser's storage and is sent every second until it does.
Two tabs may both send it. Drafts are stored under the token's name, and not cleared at a sign-out: the next person at a shared screen must not save
another's words as their own, and the first must not lose them when a token is replaced.

We also found that the field's `maxlength` cut a pasted note at 1,000 characters with no word. It is gone, and the root's refusal is shown instead.

**In the simulator** a note that went through the usual proposals would have drawn random numbers, and so redrawn every seed, with its one failure in 1,500 from
other causes. Notes change nothing below the roots, so they are slipped into the log between commits, from a generator of their own. Over 300 seeds every count was
the same with and without them, but for 11,516 more commands. It took 3% more CPU. The first version dropped each note's result, which a root reads as a gap
in its log; that was caught by reading, before a run.
