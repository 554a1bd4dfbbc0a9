# `pending accept` asked one hub, and readings counted twice

**Found by** an outside test of the operator's tools.

**How it showed.** With 16 hubs, a moved logger's upload was accepted while its old depot was off. 32 to 64 of 1,000 readings counted twice, though three running hubs had them.

**Cause.** The root gave every second check to an arbitrary hub, which reaches only its neighbours' copies. Under an order the depot took the first `Unknown` as final. With three hubs each has every copy, and no test had more.

**Fix.** [A check goes to each hub that holds the copy](../asking-those-that-hold-the-copy.md), and only the last may say `Unknown`.

**Cost.** A parcel whose log nobody has goes up about four times where it went once. The wire has a new outcome.

**Tests.** `accepted_readings_are_checked_at_a_hub_that_has_the_copy`, `they_are_checked_at_another_watcher_if_the_first_has_lost_its_disk`
