# A restore and a lost disk relabelled readings

**How it showed.** After a backup, a sensor had an excursion as one kind, was relabelled, and read on. The roots were restored and its depot was wiped. Counts of 11 and 10 became 1 and 20, and the excursion was gone.
From outside, the runs of a rule that had since been deleted were also seen to vanish, with no relabel at all.

**Cause.** The depot had its log only as far as the backup's cursor. The rest came back as strays, which get new log times. Those are after the depot heard of the present fleet, and of the rule's end.

**The first fix guessed.** A depot could not tell that the roots had been restored, so it looked for the rest only if it had to fetch its log anyway, and the fleet had changed since the cursor.
That missed a rule's end, an image that fits the cursor, a backup from before the first report, and damage. It also made every wiped depot wait after any edit.
To look at every rebuild left a depot stale at 18 changes of hands in 2,000 seeds, and not 8. A wider form failed seeds 1541, 1804 and 1816. It was not kept, so they could not be traced.

**Fix.** The roots know that they were restored, so their cursors now say so, until the depot's next report. At such a cursor, and at no other, a depot asks where the logs under its name end.
If its own lacks the newest, it fetches that back to where they meet. What joins its line becomes its line, with its log times and `Heard` records.
What follows a hole or a break is offered to intake before anything is sealed, and so keeps those too.

The flag could have been the welcome's restore id, against the one in the depot's note. But an empty disk has no note, and a crash just after the note is saved would forget the search.

**Found on the way.** Strays of a fleet that the roots had yet to get back were passed over and marked as settled. They then counted only after the depot's next restart. They are now sought again when its fleet changes.

**Tests.** The last nine in `sim/src/cases/old_labels.rs`.

**Cost.** After a restore, every depot waits a round trip on each link before it reports, or up to 8 s if the archive hangs. It takes readings meanwhile. With no restore, nobody waits any more.

**Left open at first.** Readings whose holders are all down when the depot comes back. Log time only goes forward, so the one cure is to [wait for them](../restores-wait.md).
An image cannot tell that it is one, so every depot of a dead hub would be stale until an operator gave up on that hub. That breaks promise 6 after one fault, to mend a label after four.

## A restore that was heard of twice

Seed 350136 archived a reading under too early a fleet. A branch that had logged the restore was offered to a line that had logged it too. The second record undid what the line had heard since the first.
It is now left out: `an_image_that_hears_of_a_restore_does_not_make_its_log_forget_the_relabels_since`.
Seed 1022 came to the same by another way. Roots that covered nothing undid a break, whose record alone named the roots that the log had heard from. That name is now carried over.
