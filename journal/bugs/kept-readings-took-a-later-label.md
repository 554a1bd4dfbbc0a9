# Kept readings counted under a later label

**Found by** an outside test of gateways and clients.

**How it showed.** In one outage a sensor was added, and then relabelled. Its readings counted as the second customer's, and the first one's excursion was never listed.

**Cause.** They were logged under their sensor's present number.

**Fix.** `ingest_kept` logs them under the first number of the stay. So they are from before the relabel, as the other readings in their messages are.

**Cost.** The next report may wait for the roots to revive that number.

**Test.** `a_kept_reading_has_the_labels_that_its_sensor_came_with`.
