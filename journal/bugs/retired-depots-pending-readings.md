# A retired depot's pending readings had no owner

**Found by** an outside test of moves.

**How it showed.** A depot was retired while it had ten readings to pass on. They never counted, no alarm stood, and `pending list` got 504. Another kept `pending` at 10 for good, though all had counted at their new depot.

**Cause.** Only a depot with a session settles pending readings, or reports that it has. A retired one had none, and the alarm looked only at `sources`. Readings on their way *to* a retired depot were stuck in the same way.

**Fix.** A retired depot [keeps its session](../handing-over.md) while it has any, and gets one when another has some for it. While it is away the alarm stands, and `pending discard` ends that with no word from it.

**Cost.** A field for each depot in the roots' state. Such a discard is only the roots' own: if the depot does report again, the readings are pending again.

**Tests.** `a_retired_depot_passes_on_what_is_pending_and_honours_no_token_meanwhile`, `a_reading_is_passed_on_to_a_depot_that_has_been_retired_with_its_sensor`, `a_retired_depots_pending_readings_keep_their_alarm`
and `a_retired_depots_pending_readings_can_be_listed_while_it_runs_and_given_up_once_it_is_gone`.

**Plans 805630 and 930568** were this bug. They were shrunk just before the fix came, and had passed ever since for no known reason. Played on the commit before it, both fail with `a reading that counts is still pending`:
a depot offers its parcel to one that has been retired, and the root answers each time that it cannot be delivered. On the commit after, both pass.
