# The words of an earlier note left an excursion waiting

**Found by** a review of the changes to pages, on real processes.

**How it showed.** "seen" was written during a defrost, and again once the unit had outlasted it. The second got 200, but the excursion still waited for a note, and would be escalated.

**Cause.** A note from while it was explained had just stopped counting, and the same words were still dropped as a retry. Release 0.4.0 listed it as acknowledged, though it escalated too.

**Fix.** The excursion keeps when a root was last sent one of its notes again. That counts as a note does, but stops no page until that has been sent, since it may be a retry that came late.

**Not taken.** Listing the note twice, or refusing it. Either makes a retry unsafe.

**Tests.** `the_words_of_an_earlier_note_take_an_excursion_but_cancel_no_page`.

**Cost.** A retry that straddles the end of a defrost takes the excursion off the waiting list, and it pages only once. A depot resends notes by itself, so there it still takes other words.
