# A request with a key counted twice if its mapping changed between two tries

**Found by** a review of the mappings.

**How it showed.** A webhook was dated on arrival. Its mapping then gained a `time`, and the repeat was logged under that as well.

**Cause.** A key was not even looked up for a request whose readings all had times. Our first fix missed that, and only its test showed it.

**Fix.** Such a key is looked up, and never saved. If its request had as many readings before, and all without times, they get the times that they had then.

**Cost.** 12 bytes a key, and a hash of the body. A repeat still counts if its mapping has *lost* its `time`. To cover that, the keys of timed requests would have to be saved too, at a sync each.

**Tests.** `a_request_with_a_key_counts_once_though_its_mapping_has_since_gained_a_time`.
