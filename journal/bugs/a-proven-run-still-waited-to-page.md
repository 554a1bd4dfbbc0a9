# A thin run waited to page, though live readings had proved it

**Found by** an outside test of excursions, alarms and pages. Under `for = "2m"`, live readings proved a run within 15 s, and it paged after 120 s.

**Cause.** Only a restatement ended the wait, and readings in order cause none.

**Fix.** An open thin run says by how much it is short without its longest step, and waits only that long. To send an event when it is proved would have needed state that a depot must rebuild from its log at each start.

**Cost.** The wire has one more kind of proof. If the sensor falls silent, the page goes out unproved, as it did later before.

**Test.** `a_thin_run_waits_only_for_what_it_lacks_and_escalates_from_its_first_page`.
