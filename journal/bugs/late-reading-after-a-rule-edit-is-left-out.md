# After a rule's edit, a late reading was left out of its excursion

**Found by** an outside test of excursions. It needs no fault.

**How it showed.** An excursion at 9 degrees ended, its rule's `for` was edited, and a late reading of 30 from its middle counted. The roots still gave 9 as its maximum.
The simulator then showed that the depot's own list had the run twice.

**Cause.** The old rule had ended, and saw no late reading. The new one found the run, and the roots dropped that as a repeat, with its extremes. The depot looked for repeats only while it looked back.

**Fix.** That for [the run that was listed twice](late-reading-after-a-rule-edit-lists-a-run-twice.md).

**Test.** `a_late_reading_after_an_edit_is_in_its_excursion`.
