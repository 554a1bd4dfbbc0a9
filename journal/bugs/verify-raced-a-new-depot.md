# `archive verify` called a sound archive damaged if a depot started meanwhile

**How it showed.** A tester started a depot while a check was reading. It printed "Missing: every object in days/d2", and a second run passed.

**Cause.** Markers were listed last, and compared with the depots that had been seen before.

**Fix.** For that comparison they are listed first.

**Test.** `a_depot_that_starts_during_a_check_is_not_missing`.

**Cost.** The markers are listed twice.
