# A fast clock's note just after a defrost may not count

It is open. No fix has been built.

**Found** by reading the code of [the fix for a fast clock's notes](fast-clocks-note-stops-the-escalation.md), whose cost it is. It has been reproduced in the simulator, but not on real processes.

**Cause.** The roots judge such a note by when it was really written. The defrost's end may be dated by the same fast clock, and is not corrected, so the note seems to be from while the excursion was explained.

**Options.** The defrost's end could be corrected too, but its readings may have been dated by a gateway's true clock. To guess wrongly would miss a page, where this sends one too many.

**Test.** `known_issue_a_fast_clocks_note_just_after_a_defrost_does_not_count`. With a lead of 40 s, a note 10 s after the grace does not count. One 50 s after it does, as does the first with a true clock.
