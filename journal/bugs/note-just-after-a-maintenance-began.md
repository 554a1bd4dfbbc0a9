# A note that came just after a maintenance had begun stopped its page

**Found by** the simulator, in seed 149.

**Cause.** The state's only clock is its tick, twice a second. A note whose own date did not fit was taken to have come at the last tick, which is the earliest that it can have. A window that began between the two was overlooked.

**Fix.** It may have come up to two ticks later, or as late as its date if that is within 5 s. A hold anywhere in that time leaves the page to go out.

**Test.** `a_note_stops_no_page_if_a_maintenance_may_have_begun_since_the_last_tick`.

**Cost.** A note from the last second before a planned window does not stop a page that had yet to go out.

**The plan that the seed shrank to had other causes, both the judge's.** Under its own timing the note was committed just ahead of a window that had been asked for 4 ms before, so no page was held when it came. The judge now goes by the windows that the roots had then.
Under another, the roots' time had stepped back an hour, and a note that came after its excursion's end was taken to be from before an earlier maintenance. It now counts from that end, as a page does.

Seed 8400789 was the judge's too. Roots that were 40 s slow dated the end of a window before that of an excursion which was already over and excused. The judge let such a page be left out only if their time had just stepped back, and now does whenever the excursion was over first.
