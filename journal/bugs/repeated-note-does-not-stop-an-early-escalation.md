# A repeated note does not stop an escalation that falls due before its alert counts as paged

It is open. No fix has been built.

**Found** while [repeated notes were made to outlive a restore](restore-undoes-a-repeated-note.md).

**How it shows.** An excursion is escalated though somebody has answered its page.

**Cause.** A repeat may be only a late retry, so `Excursion::page` lets it stop no page but one that counts as sent. The wait for an escalation does not depend on that.

**Options.** To believe every repeat would let a retry cancel a page that nobody was sent. To hold the escalation until the first alert counts as paged would make it later than was asked.

**Test.** `known_issue_a_repeated_note_does_not_stop_an_early_escalation` shows that the page is not taken, which is what an escalation goes by. It runs no pager.
`a_repeated_note_outlives_a_restore_but_still_stops_no_page_that_has_not_been_sent` has the rule that causes it.
