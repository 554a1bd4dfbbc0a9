# A broker's repeats counted twice once another of their fields had become a sensor

**Found by** an outside test of gateways.

**How it showed.** The acknowledgements of ten messages without times were lost, and their device's humidity was added to the fleet before the broker sent them again. Ten temperatures counted as twenty.

**Cause.** A message's saved times were handed out by position. The humidity took the temperature's, which was dated anew.

**Fix.** Each time is saved with a checksum of its sensor's name. A file of release 0.4.0 still goes by position.

A first version gave the last saved time to any further readings. That is right only if all of a message's readings had one time, which they need not.

**Cost.** Five more bytes for each unacknowledged reading.

**Test.** `a_repeat_counts_once_though_another_of_its_fields_has_become_a_sensor`.
