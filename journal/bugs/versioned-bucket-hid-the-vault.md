# A bucket with versioning made the vault unreadable

**Found by** a reading of what S3 does with deleted keys, and then on MinIO with 890,000 of them, which is a day of Coldway's log.

**How it showed.** One page of a listing took 37 to 50 s. The vault went `behind`, and restored roots gave 503 and advised an empty vault, though every object was there.

**Cause.** A listing steps over each delete marker, and those sort first. The roots listed all of `log/`, and gave all its pages 15 s together. Keys that may not delete, or a store that flapped for days,
led to the same by live objects. Trimming needed that listing too, so nothing could end it.

**Fix.** Nothing before the older of the last two states is ever read, so the log is listed from there. Each page has its own 15 s. Trimming has a listing of its own, whose failure costs only room.
It deletes states last, so the oldest state shows where it had got to, and it too starts after what has been deleted.

A cursor in the leader's memory was the first idea for that. Each new leader would have walked the markers once, which need never end in time.
The first fix still listed from the start while there was only one state, and MinIO showed the bug as before. A vault with no state must still be listed whole, so an empty one should have a new prefix.

**Cost.** A deposed leader's write that lands two states late is never deleted. Nor is log from before the very first state, if three states come with no trim between.

**Tests.** `the_log_before_the_last_two_states_is_not_listed_and_is_trimmed`, `a_listing_from_a_name_spares_the_store_all_before_it`.
