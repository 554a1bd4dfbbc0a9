# After a boot with a slow clock, an old note hushed a new thaw

It is partly open.

**Found by** an outside test of sirens.

**How it showed.** A depot lost power during an excursion that had a note, and booted an hour slow with no uplink. The freezer cooled, and thawed again. The siren stayed hushed. In another run, a defrost sounded it.

**Cause.** Readings that wait for the clock are judged apart from the log. That passed over any rule with an open excursion, ends none, and knows nothing of `unless`.

**Fix.** A run that begins among those readings is listed, even beside an open one.

**What is left** errs towards sounding, and no fix was tried. An all-clear would rest on readings that may yet prove to be from a gateway's fast clock.

**Tests.** `a_new_thaw_is_listed_though_a_slow_clock_keeps_the_last_one_open`, and the known issue's.
