# A simulated uplink counted as a reading

**Found by** an outside test of gateways, with no fault.

**How it showed.** A test of a codec in The Things Stack put a 4 in the middle of a warm run, which was then not listed.

**Cause.** The preset did not look at `simulated`, and no mapping could exclude a message by a value.

**Fix.** The key `unless`, which the preset sets. Such messages are listed as unused.

**Cost.** A fleet gets the preset when it is next applied.

**Tests.** `a_simulated_uplink_is_no_reading`.
