# After a restore, a retired sensor was not known again, or its excursion was not listed

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

The simulator found both, in fresh seeds.

**A row was wrong for a moment** (seed 88216269). A column that is added is filled in for retired sensors too, from their name's present row. Two sets of restored roots filled it
differently, and the depot had learned the second text. So it took the first roots' sensor for another, and left its readings out of the values that it opened with.
A sensor that has ended now learns no new column. The test is `a_retired_sensor_is_known_again_though_other_roots_filled_a_later_column_otherwise`.

**An excursion was never listed** (seed 77105358). An old copy logged under labels that had been corrected since, and then met restored roots. It took their fleet to have been in force
all along, and so dropped the events of the retired sensor. An event is now kept if its sensor has a reading at that time or later. The test is
`an_old_copy_lists_an_excursion_under_old_labels_though_the_roots_have_been_restored`.

**Cost.** None.
