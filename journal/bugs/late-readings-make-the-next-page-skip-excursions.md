# Late readings made the next page skip excursions

**Found by** an outside test of excursions, in release 0.4.0.

**How it showed.** Between two pages, late readings moved back the start of the one that `next` named. All that lay between its two starts was left out.

**Cause.** `after` named an excursion, and its place was looked up afresh. Depots did the same.

**Fix.** `next` holds the start that it had. That is the one in its id, or else follows an `@`. Starts only move back, so nothing can pass over the place unseen.

**Test.** `late_readings_between_two_pages_make_the_second_skip_nothing`.

**Cost.** The one that moved comes again. `excursions export` writes it once.
