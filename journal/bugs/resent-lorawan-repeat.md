# A LoRaWAN repeat counted when it was sent again

**Found by** an outside test of gateways.

**How it showed.** A frame was heard twice, and the second was a duplicate. Sent again after four more frames, it counted.

**Cause.** Four frames were kept for each sensor, and no repeats. That assumed that a repeat is delivered as promptly as it is heard.

**Fix.** Every hearing is kept with the time that it was given, for the depot's last 100,000. Keeping each sensor's last minute, and its repeats, would have missed a repeat whose first delivery is late.

**Cost.** Up to about 15 MB of memory, by its types. Each write is smaller.

**Test.** `a_frames_repeat_counts_once_however_many_frames_overtake_it`.
