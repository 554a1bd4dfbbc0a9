# Damage around a lost range reset a depot much later

**How it showed.** The simulator, in seed 99307325. A depot hung up for 10 s, half a minute after its log was damaged, and went stale. It would then have been reset.

**Cause.** Damage had taken a quiet sensor's last reading before it was covered, and that was listed in `lost`. More damage then took covered readings on both sides of it. Saved totals stood in for those. But the
sensor's next reading needs a `previous`, which skips back over the range, and that was looked up only in the log.

**Fix.** Where the log no longer has it, it comes from the evaluator that is being moved on, which has each sensor's last reading that counts. That is done only if the evaluator stands between the two readings.
A restart does the same with the saved totals.

**Test.** `damage_around_a_lost_range_causes_no_reset_when_a_quiet_sensor_next_reads`.

**Cost.** A copy of each sensor's last reading for each report, at a depot that has lost ranges.
