# Half of a customer's excursion went to the sensor's next owner

**Found by** an outside test of the clients' record.

**How it showed.** A fridge was warm for 42 minutes as one customer's, and later passed to another. A late cold reading split the run, and a late warm one fell in its second part. That part paged under the new owner's labels, and the first no longer saw it.

**Cause.** A restated run is told under the greatest number among its readings, and the late one had the new owner's.

**Fix.** [A reading has the labels of its own time](../labels-of-its-own-time.md), which also says what that costs.

**Test.** `readings_come_to_the_same_whether_they_are_on_time_or_late`.
