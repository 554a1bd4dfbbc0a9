# A wider filter hid a changed topic's queue

**Found by** an outside test of clients.

**How it showed.** Ten readings waited at the broker while their mapping's topic was changed. They were acknowledged, and were neither kept nor rejected.

**Cause.** Another mapping's filter brings more than it reads, and whatever that brought was passed over.

**Fix.** A message that may have waited since a former mapping read its topic is rejected and kept, as it is under a narrow filter.

**Cost.** None.

**Tests.** `what_was_queued_for_a_mapping_that_has_gone_is_rejected_though_a_wider_filter_brings_it`
