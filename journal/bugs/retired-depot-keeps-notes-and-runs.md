# A retired depot handed over its readings, but not its notes or the rest of its runs

**How it showed.** An outside test of clients and connectors found it. A depot was retired during an outage, and turned up. Its three notes never reached the roots. A run that had outlasted its defrost stayed cut at the start of the outage, explained, and paged nobody.

**Cause.** Notes went only in a session, and the depot was let go as soon as its readings had counted. Letting it go the first time had cut its excursions, so their later events found nothing open.

**Fix.** Notes need no session: the link on which a depot is told that it is retired carries them and their replies. The roots remember what they cut when they let a depot go. Each later report finds
those open, and whatever it leaves open is cut again at the new cursor.

**Tests.** `a_retired_depot_hands_over_its_notes_with_or_without_readings_and_again_after_a_restore`, `a_run_that_was_cut_when_its_depot_was_let_go_goes_on_in_what_that_hands_over`.

**Not chosen.** Welcoming a depot again for its notes would make some break, since values that were let go with others' cannot be put back. Showing the excursions as open again would page twice.

**Cost.** The `end` of such a cut can move. What release 0.4.0 cut stays as it is.
