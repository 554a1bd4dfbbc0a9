# A frame count that never rose hid an open door

**Found by** a review of the fixes to gateways, on real processes. It needed no fault, and was in no release.

**How it showed.** A LoRaWAN door opened, shut and opened in 30 s, with the count 0 each time. The third was a duplicate, and the door showed shut. Release 0.4.0 logged all three.

**Cause.** [The same count and bytes within a minute](lorawan-frame-counted-twice.md) were taken for a repeat. A device that forgets its count in its sleep sends the same one always, which a network server allows if its check is off.

**Fix.** A frame's count is kept beside the hash of its bytes. While a sensor's last two frames have one count, none is taken for a repeat.

**Cost.** Such a device's repeats count. Until it has sent two different frames, or two a minute apart, its equal frames are still taken for repeats. So is that of a device which counts 0, 1, 0 within a minute:
nothing in the message tells it from a repeat that was overtaken.

**Test.** `each_frame_counts_of_a_device_whose_count_never_rises`.
