# A restore undid a note that repeated an earlier one's words

**Found by** an outside test of restores, with a real Alertmanager.

**How it showed.** An excursion paged again after a maintenance, and got the same words again, which stopped its alert. After a restore it escalated, while the list said that it was acknowledged.

**Cause.** [A repeated note](same-words-left-an-excursion-waiting.md) stops only a page that has been sent. The note was in the history, but that its page had been sent was not.

**Fix.** When a page is taken by nothing but a repeat, the roots enter `Act::Paged`. Restored roots believe that only if a repeat answers the same page there too.

**Not taken.** Letting every repeat from the history count. A late retry and a restore would then cancel a page that nobody had been sent.

**Test.** `a_repeated_note_outlives_a_restore_but_still_stops_no_page_that_has_not_been_sent`.

**Cost.** A new kind of entry, of tens of bytes. As before, a repeat [stops no escalation](repeated-note-does-not-stop-an-early-escalation.md) that falls due before its alert counts as paged, which takes a short `--escalate-after`. Other words do.

Since 0.6, [only a vault keeps the page that such a note answers](../epochs.md#what-went-and-what-stayed).
