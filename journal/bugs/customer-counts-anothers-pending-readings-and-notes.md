# A customer could count another's pending readings and unsent notes

**Found by** a review of what [an earlier fix](customer-sees-a-whole-depots-count-and-notes.md) had left.

**How it showed.** At a depot that two customers share, a source's `pending` and the depot's `unsent_notes` moved with the other customer's readings and notes.

**Cause.** Both were counts for the whole depot.

**Fix.** `unsent_notes` counts only notes on excursions that the token sees. The roots have no count of pending readings for each label, so `pending` is left out, and `has_pending` says only that there are some.

`lost` stays. It has no count and no value: it says in which stretches of time the depot's disk failed, and nobody knows whose readings were there. Without it a customer's rows would look complete.

**Cost.** A program with such a token must allow for a source with no `pending`.

**Test.** `a_customer_is_given_no_count_of_a_shared_depots_pending_readings_or_of_anothers_notes`.
