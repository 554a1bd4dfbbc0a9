# A pending upload counted for the next customer

**Found by** an outside test of the clients' record.

**How it showed.** A customer's logger left a depot that was cut off, and uploaded its trip at the next. That was pending. Before the first depot was back, the logger was moved on as another
customer's, or retired and brought back. All its readings then counted for that one, and the first customer's rule listed no thaw.

**Cause.** A depot passed on whatever was pending for a sensor that had left, and the next depot has only the labels that the sensor came with. At one depot, a pending reading got the sensor's newest number.

**Fix.** A stay that has ended still checks the readings that were pending in it, and counts them itself. It did so already for those that may be repeats. At one depot, [a reading's time picks its number](../labels-of-its-own-time.md).

**Cost.** That depot's release waits for the check, and so for the depot that is away. So does that of any sensor which leaves it later.

**Test.** `a_pending_upload_keeps_its_labels_though_its_sensor_changes_hands_meanwhile`.
