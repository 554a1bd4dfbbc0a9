# A hub could forge a depot's note, and the word that an awaited hub was given up

**Found by** a review of what is signed. Readings that are passed on, and claims of series, were then found to have the same gap.

**How it showed.** In the simulator a hub sends the roots a note in its depot's name, which is listed, and so would stop a page. It sends a reading of a sensor that has moved, which counts at the new depot.
It tells an empty depot that the only hub with its log was given up, and the depot breaks.

**Cause.** The roots took whatever a depot's hub relayed for it. The excuse was added after the roots began to sign what goes down, and was left out.

**Fix.** A depot signs each note and claim as it sends it, with the key that it has then. So one that was made under a key which has since been revoked still arrives.
The root at the link checks the signature, and the state checks the name and the serial. One that fails is dropped and the link stays open, or a depot's stolen key could cut off its hub.
The roots sign an excuse, over a number that the depot draws for each wait.

**Cost,** counted from the fields. Each note or claim carries a signature and a certificate: about 300 bytes, or 580 once the issuer has renewed it. They are paced as before, by what they cost.
A wait takes 9 bytes more every 10 s, and an excuse as much as a note, going down. A calm network sends none of these.

**Tried, and failed.** Passes were signed in the same way. But they must travel while the budget has nothing to spare, and a signature and a certificate on each made them too dear:
`readings_are_passed_on_while_the_budget_has_nothing_to_spare` failed. That needs no thief, so the signature came off again, and [a hub can still forge a pass](../../docs/known-issues/theft/a-hub-can-forge-a-reading-that-its-depot-passes-on.md).
A signature without its certificate has not been tried.

**What is left.** A hub answers a check for a depot that is away, so replies between depots are not signed. A false one can have a moved sensor's pending reading dropped, or counted twice.
That is listed with [false reports](../../docs/known-issues/theft/a-false-report-makes-a-hole-or-claims-a-copy.md).

**Tests.** `a_hub_cannot_make_up_a_note`, `a_hub_that_alters_a_note_only_delays_it` and `a_hub_can_neither_say_that_another_was_given_up_nor_repeat_that_from_an_earlier_wait`.
`known_issue_a_hub_can_pass_on_a_reading_in_its_depots_name` is expected to fail.
