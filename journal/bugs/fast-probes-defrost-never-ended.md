# A fast probe's defrost never ended

**Found by** an outside test of defrosts.

**How it showed.** A probe with a period dated its readings 40 s ahead. Its excursion was explained, the defrost ended, and it stayed explained for the spell's whole `at_most`.

**Cause.** A depot tells of a changed spell only for starts that can have been listed, and took those to be at least `for` behind its newest reading. With a period, one reading is enough for an excursion.

**Fix.** For a sensor that has a period, or may have had, the bound is its own last reading.

**Tests.** `the_end_of_a_defrost_is_told_to_a_probe_whose_clock_is_fast`.

**Cost.** A defrost sensor that flaps causes a few more events, where its unit has a probe with a period.
