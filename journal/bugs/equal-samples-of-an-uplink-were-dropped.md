# Equal samples of one uplink were dropped as second hearings

**Found by** an outside test of clients and connectors, in release 0.6.0.

**How it showed.** A device packed eight samples into each uplink, each with its time. With a `codec` that has `count`, 6 of a steady freezer's 24 counted, and the rest were called duplicates.

**Cause.** Every timed value got its uplink's frame, which is meant for a time that says only when the uplink was heard.

**Fix.** An item with a time of its own, within an uplink, has no frame. It counts once by that time.

To mix the item's place into the frame was the other option. In its hash, that looks like a device whose count is stuck, which is then not trusted anyway. In its count, it hides such a device.

**Test.** `samples_with_times_of_their_own_are_not_hearings_of_their_frame`.

**Cost.** A decoder that dates samples from the time of hearing gives other times at a second hearing, and those count again.
