# An old image's reading takes a relabelled sensor out of `latest`

**Found by** a review of [the fix that keeps a reading's labels](old-image-and-newer-labels.md), which caused it.

**How it showed.** A sensor read 10 under new labels, and then 12 at an image from before them. An exact count of warm units was 0, and `silent` said that it had never read.

**Cause.** `Latest::current` gives a stay's newest reading only to the number that it was logged under, which here is retired.

**Still open (until [0.6](../small-causes.md)).** These were weighed from the code, and neither was built.

| Option | Against |
|---|---|
| Keep the present number's own last reading | It is not the newest, so a unit that has warmed would show as cold. `for` follows the whole stay |
| Give the present number the stay's newest, once it has read | It shows one owner's value to the next. `previous`, the search back and the simulator's judge must all follow |

**Test.** `known_issue_an_old_images_reading_takes_a_relabelled_sensor_out_of_latest`.
