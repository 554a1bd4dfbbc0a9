# A fast clock's note just after a defrost may not count

It is [open](../../docs/known-issues/wrong/a-fast-clocks-note-just-after-a-defrost-may-not-count.md). No fix has been built.

**Found** by reading the code of [the fix for a fast clock's notes](fast-clocks-note-stops-the-escalation.md), whose cost it is. It has not been reproduced.

**Cause.** The roots judge such a note by when it was really written. The defrost's end may be dated by the same fast clock, and is not corrected, so the note seems to be from while the excursion was explained.

**Options.** The defrost's end could be corrected too, but its readings may have been dated by a gateway's true clock. To guess wrongly would miss a page, where this sends one too many.

**Test.** None. It needs a simulated depot with a defrost, a fast clock and a restart in an outage.
