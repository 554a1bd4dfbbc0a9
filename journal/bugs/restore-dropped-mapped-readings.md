# After a restore, a forgotten sensor's MQTT readings were dropped in silence

**How it showed.** A tester added a sensor that a mapping reads, and restored the roots from before that. Its next 20 messages were acknowledged and gone, with no alarm.

**The cause.** A mapping passes over fields that name no working sensor, such as a battery's level.

**The fix.** A sensor that the roots have only forgotten is not passed over. Its readings are rejected, as they are over HTTP, which keeps dead letters and raises `rejecting`.

**Test.** `a_mapped_reading_of_a_sensor_that_restored_roots_lack_is_kept_as_a_dead_letter`.

**What is left.** Those readings do not count, and only the latest are kept. If the mapping is newer than the backup too, the depot unsubscribes. To keep it, the depot would have to save its mappings from before the restore,
and tell the fleet that is applied again from one in which they are meant to go. That has not been tried.
