# Merging histories put a note on another rule's excursion, and revived an ended maintenance

**Found by** a review of the merging of histories, on real processes. Neither was in a release.

**How they showed.** Each of two histories had put a rule, and both rules had one number. A note on the dropped rule's excursion acknowledged the other's.
An operator asked again for a maintenance that a given-up hub held, and ended it. When the hub came back, it was in force again.

**Cause.** A note names its excursion by numbers, which mean nothing past a conflict. An ended window is renamed, so that it can be asked for again, and the older request then looked new.

**Fix.** A recalled note goes only to excursions whose rule and sensor have the names in its entry. A request adds nothing if that window was ended after it.

**Tests.** `a_note_from_past_a_conflict_is_on_no_excursion_of_another_rule_with_the_same_number` and `a_maintenance_that_was_asked_for_again_and_ended_stays_ended`.

**Left as it is.** The same review had each history revoke one of the two administrators, which leaves none. Both revocations were confirmed, so both stand. The roots log the remedy, which is `restore --new-admin-token`.
