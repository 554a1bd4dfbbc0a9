# The inbox was not read for a new mapping

**Found by** an outside test of brokers.

**How it showed.** A mapping got a replaced probe's field while the uplink was down. Ten messages, with an excursion, never counted.

**Cause.** The inbox was read only when a stay had begun.

**Fix.** Each of its files names the mappings that it was read by, and later ones read it again. They take nothing for a sensor that has had a value from that message.

**Cost.** A change of mappings holds live messages while the inbox is read. Files of 0.6.0 are not read again for one.

**Tests.** `a_field_that_only_the_new_mapping_reads_counts`
