# A floor that release 0.2.0 made left out a reading without a word

**How it showed.** A tester had 0.2.0 reset a depot that then logged nothing. After the upgrade, an image from before that reset took a reading that was new for its sensor, but older than the depot's newest
covered one. It neither counted nor was listed.

**Cause.** The image had all that the cursor's mark named, so there was no new reset, and no settlement. The old floor, which is one time for all sensors, was applied to what it had logged since.

**Fix.** Under a floor with no settlement, a depot looks for such a reading after the cursor at each welcome. If it has one, it answers as for a lost disk. The settlement that follows lists the reading in `lost`.
It cannot count, since 0.2.0 kept no bound for each sensor, and the lost disk may have had it.

**Test.** `an_image_from_before_a_floor_of_the_last_release_lists_what_it_logs_under_that`.

**Cost.** One more reset for such an image. Until its next reset, a depot under such a floor reads its backlog at a welcome as far as the first reading of each sensor that has none above the floor.
