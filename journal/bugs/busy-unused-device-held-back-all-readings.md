# One busy device that the depot lacked held back all its MQTT readings

**Found by** [a review](../runs/review-of-kept-readings.md) on real processes, with no fault. A device with no sensor sent 1,600 messages a second without times. The broker's queue overflowed, and 202 of a fridge's 250 readings were logged. No release had this.

**Cause.** `keep_pace` slept for kept readings too, and that holds every topic.

**Fix.** That is undone.

**Test.** `a_busy_device_that_the_depot_lacks_does_not_hold_back_its_sensors`. It replaces one that demanded the sleep.

**Cost.** [A long kept queue](kept-messages-were-dated-out-of-order-or-too-far-ahead.md) can be rejected again.
