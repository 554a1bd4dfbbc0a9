# A reading from a fast clock muted a moved sensor's siren

**Found by** an outside test of moves and clocks.

**How it showed.** A depot once logged a door's reading by a clock that was a day fast. A freezer was later moved from there, and thawed while its new depot was cut off. No siren sounded.

**Cause.** `moved_at` is no earlier than the old depot's newest reading, so the freezer's readings were pending for a day. The depot's own list looked only at those that were pending for its clock.

**Fix.** It also looks at those that are dated up to `moved_at`.

**Not taken.** A `moved_at` for each sensor. The roots know only a depot's newest time.

**Test.** `a_moved_sensor_sounds_its_siren_though_a_fast_clock_has_dated_its_move_tomorrow`.

**Cost.** A moved logger's upload that ends in an excursion sounds the siren while it is pending, even if it proves to have counted at the old depot.
