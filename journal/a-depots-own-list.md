# A depot's own list, notes and siren

**Status.** It stands, as amended by [notes in the log](notes-in-the-log.md). [Bugs since](bugs/by-decision.md#a-depots-own-list).

**The problem.** A refrigerator stood at 25 °C while its uplink was down, and the people beside it could not know. The depot found the excursion, but only as events for a report that was not being made.
Its list must have the roots' ids, so that a note made beside the unit lands on the right record.

| Option | Against it |
|---|---|
| Download the roots' list | It is empty just when it is needed |
| List the events that are made for reports | They are made from the roots' cursor, for a session. With no session there are none |
| Run the roots' record at the depot | It needs the catalog, and would tie the depot's crate to the root's |
| **Follow the log a second time** | A second reading of each batch, and two places that must agree |

The last is what we do. Events are a function of the log, so the follower gets what the roots will get. Nothing that is reported depends on it, and it can always be made again. It is saved only to make a restart quick.
It reads in slices of 100,000 readings, between other work.

**Notes** go by the relay that already carries moved sensors' readings, and are sent until the roots answer. The roots drop a repeat of the same words by the same name, so "once" needs no more state, and after a restore all are sent again.
They are not in the log, since a rebase would then have to carry them over. [They are now](notes-in-the-log.md).

**The siren** is sent the state, not the changes. So a restart, a lost reply and a slow receiver all need the same thing: the newest list again. Each receiver has a task of its own.

## What failed first

One simulated network in three has staff, who write notes at the depots throughout. A judge compares the two lists at rest. The first 150 seeds gave 14 mismatches:

- Ids differed for a run that was open when its rule changed, and after the log had been trimmed.
- A note was dropped when the roots did not list its excursion yet. Then one was given to an overlapping excursion too soon. A note now says how far its depot had listed, and the roots look for another only once they cover that.
- The saved list rested on the log's mark, which records that are logged in the past also change. So it was made afresh again and again. It now rests on a digest of the readings.

Longer searches then failed one seed in 120:

- Restored roots lacked a rule for two seconds, until a hub gave it back. The depot cut its excursions, and the siren stayed silent for good. They now go on when the rule returns.
- A changed rule found a run just before the list reached the old rule's end. It was dropped as a repeat, and the old one was then cut.
- A rebuilt disk had less of a run than the rule's `for`, and only listed runs had their beginnings fetched.
- The report with a run's first preview was lost, or seemed so during a move and then arrived. The id now follows whichever the roots have.
- A list that was made afresh forgot its previewed ids, and the roots named a run after a part of it that late readings found.
- A note's retries backed off while the traffic limit kept its hub from passing it on, so it came minutes after the throttle had ended.
- A depot heard of a rule's end, and was then welcomed by a hub that had not. It followed the rule on, and saw a run end that the roots cut (seed 1108). It now cuts what the roots had not covered when it hears again.
- A run ended in an outage, and went on under a quicker rule of the same name. The roots heard of that one first, so the two ids were swapped (seed 350530, which we had wrongly put down to a restore). The depot now takes the roots' order.
- That order is the other way round if the quicker rule's run goes as a preview, which the depot cannot know when it first lists it (seed 510220). Waiting to know would silence the siren, so it keeps the displaced excursion, and puts that back once such a report is confirmed.

Rules' names and units in every amendment took the test of 1,000 rules to 29,068 bytes, against its limit of 28,800. Only those that have changed are sent.

## Ids after a restore

Roots that were restored from before a new rule had it looked back for again, and listed a run under whichever start they heard of first. The depot kept the earlier id (seed 350995).

| Option | Against |
|---|---|
| The depot takes the roots' new id | The two agree, but the id has still changed, so it pages again and the depot's notes are under the old one |
| An id from the start at which the run was decided, however far the look back has got | It needs no memory, but changes the id of every run that a new rule finds, and how repeats are matched |
| **The depot first tells of the run from the start that its id had** | A report now reads the list |

Only the last was built. The extra event names a part of the same run, so the roots merge the two. It is sent only for an excursion that was listed under other roots, and only while the list is of the present line.
I first applied it to the look back's events alone. A backup from before the run began has it found by the ordinary catch-up instead, which the test's second story showed.
A depot whose list was made afresh has no former id to give.

## Still open

If two hubs each had a first preview under the same cursor, the depot can only guess which arrived. Sending the same start again in the second would end that.
