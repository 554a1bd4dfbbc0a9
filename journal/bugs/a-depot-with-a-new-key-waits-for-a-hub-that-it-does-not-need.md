# A depot with a new key and an empty disk waited for every hub, if its log had a break

**Found by** [a review](../runs/review-of-signed-notes.md) on real processes, which has the steps.

**How it showed.** A depot that had made a break that day was replaced, with a new key, while a hub was down. It stayed stale until that hub was started or given up.

**Cause.** The rebuild passes over totals under the revoked key, and goes back for 26 hours of log. It went on past the break, and every hub was awaited for the hole before that.

**Fix.** A rebuild that has doubted some totals stops once it has fetched a break, and replays from there. Nothing after a break rests on what came before, so it needs neither those totals nor that hub.
Awaiting no hub and falling back on the totals would have believed a thief's.

**Cost.** Log from before the break is fetched afterwards, as any gap is.

**Test.** `a_depot_with_a_new_key_awaits_no_hub_for_the_log_before_its_break`.
