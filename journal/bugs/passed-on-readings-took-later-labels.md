# Readings that were passed on took the labels of a later relabel

**Found by** an outside test of the core.

**How it showed.** During an outage at its depot, a sensor was moved and later relabelled. Its readings from between the two counted under the later labels, so their excursion was never listed.

**Cause.** `take_parcel` gave each reading its sensor's last number.

**Fix.** `number_at` gives it the number that the new depot's log had at the reading's time, and [intake now keeps that](old-image-and-newer-labels.md).

**Limit.** A new depot that was itself cut off dates the relabel by its last seal, so it may take the new labels from too early.

**Cost.** A search of the log's changes of fleet for each reading of a relabelled sensor.

**Test.** `readings_that_are_passed_on_keep_the_labels_of_their_time`.
