# A LoRaWAN frame whose count was left out as zero counted twice

**Found by** an outside test of clients, with a made-up uplink in The Things Stack's form that had no `f_cnt` and was heard twice.

**Cause.** JSON that is made from Protocol Buffers may leave zeros out. `Codec::frame` took an absent count for no frame.

**Fix.** It is 0 if the uplink has its bytes, for every preset and mapping with a `count`. The presets' other fields that can be left out, the port and `simulated`, were already read as their defaults.

**Test.** `a_frame_whose_count_is_left_out_as_zero_counts_once`.

**Cost.** A server that is set to leave out every count looks like a device that forgets its own. Equal frames in its first minute count once, and after that the count is not trusted.
