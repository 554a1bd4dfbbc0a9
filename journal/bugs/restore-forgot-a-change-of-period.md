# A restore lost or invented an excursion, if its sensor's period had changed

**How it showed.** A tester made a backup, had a door with a `period` stand open, removed the period, changed the fleet once more, and restored. The readings counted again, and the excursion was not listed.
With a period that was added instead, one was listed that never was.

**Cause.** A depot notes when each sensor gains or loses its period. It dropped those that the root had confirmed at the next change of the fleet, though restored roots may not have confirmed them.

**Fix.** It keeps them. Only beyond 16,384 confirmed changes at one depot are the oldest dropped, which is 400 for each of a Coldway depot's sensors. Those that release 0.2.0 has dropped are gone.

**Test.** `a_change_of_period_is_kept_for_restored_roots_though_it_was_confirmed_before_the_next_fleet`.

**Cost.** About 9 bytes in the depot's note for each change.
