# A `*` stood in for a named probe that was null

**Found by** an outside test of clients and connectors, in release 0.6.0.

**How it showed.** While a freezer's probe was unplugged, the device's own `temperature`, the room's 19, counted as the freezer's. It did not fall silent.

**Cause.** A named field kept its sensor from a `*` only while it had a value.

**Fix.** It does so when it is null too. A message that lacks the field altogether still goes by the `*`, since one mapping often serves several kinds of device.

**Test.** `a_wildcard_does_not_stand_in_for_a_named_probe_that_is_null`.

**Cost.** None.
