# A queue was rejected ten minutes after a move

**Found by** [the fix of a second move](a-second-move-had-no-wait-for-the-broker.md).

**How it showed.** A depot reached its broker over ten minutes after a move. The queued messages without times were rejected.

**Cause.** The new depot believes the old one for only ten minutes, so the old one did not even pass them on.

**Fix.** It passes them on, and they wait as `suspect`, whose text says that they may be twins.

**Cost.** An operator must accept them.

**Tests.** `a_queue_without_times_waits_for_an_operator_ten_minutes_after_a_move`
