# One uplink of a device let every series of lines count as its sensor

**Found by** an outside test of clients and connectors, in release 0.6.0.

**How it showed.** After one LoRaWAN uplink, lines of temperature and of humidity both counted as a freezer.

**Cause.** A sensor had one claim. Lines and a device are no rivals, so while a device had it no line was remembered, and a device erased a line's.

**Fix.** A claim's text has room for a series and a device, and each keeps its own rivals out. The roots keep that text unread, so no message changed.

**Test.** `a_device_and_a_series_each_keep_their_own_rivals_out`.

**Cost.** None.
