# A defrost pages if its unit's clock is slow

**Found by** an outside test of pages, with a real Alertmanager.

**How it showed.** A probe and its defrost sensor shared a clock that was an hour slow. An excursion that lay within a defrost paged, and was then shown as explained.

**Cause.** `lasted_to` takes an open run to have lasted until the node's clock, and `explained_until` is by the readings' clock.

**Still open.** No fix has been built. A run could be taken to have lasted to its newest reading, plus the time since that was logged. That still pages for a silent probe.
But the roots would need an event in each report for each such run, a log that is ahead looks just like a slow unit, and a true reading that comes late would put its page off by what is left of the grace.

**Test.** `known_issue_a_defrost_pages_if_its_units_clock_is_slow_by_more_than_the_grace`.
