# Renaming or replacing a sensor in an outage doubled or dropped its kept readings

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes. Six messages counted as twelve after a rename with an offset. A new door lost each reading that equalled the old door's.

**Cause.** `read_again` knew a rename only by an equal value.

**Fix.** Each value that goes to intake is kept with its `Place`, a hash of the keys and indexes that lead to it in its message or line. A new sensor is denied just those places that an old one has counted and no longer takes.
A path would not do, since `*`, `each` and `history` reach one value by several. The depot's own JSON has no places, so a topic that gains or loses a mapping in the same outage still goes by the value.

**Tests,** in `kept_messages.rs`: `a_kept_reading_counts_once_if_its_sensor_is_renamed_and_converted_at_once`, `a_kept_reading_counts_though_it_equals_that_of_a_sensor_that_gave_way`, `a_kept_reading_counts_once_if_its_old_sensor_is_given_another_path`
and `a_renamed_value_is_known_by_its_place_in_a_list_or_a_line_and_under_a_wildcard`.

**Cost.** One more walk of each mapped message, and about 20 bytes for each counted value of a kept one. If one change adds a second sensor on a path and a later one retires the first, that looks like a rename,
and the value counts only for the first: the depot had only the last mapping, until [the inbox](../the-inbox-is-a-branch.md).
