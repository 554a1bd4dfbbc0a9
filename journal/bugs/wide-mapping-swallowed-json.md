# A mapping with a wide topic swallowed the depot's own JSON

**How it showed.** A tester gave a mapping the topic `+room/+probe`. Messages on `readings/s17` were acknowledged and dropped with no alarm, even with `ignore = ["readings/#"]`.

**Cause.** An ignored topic was passed over though it was the depot's own. Without `ignore`, the `*` took `time` and `value` for unused fields.

**Fix.** On one of the depot's own topics, such a message is read as its own JSON if it has a whole reading in that form. If the mapping does not ignore it, that reading must also be of a sensor that the depot has or had.
Giving the own topics to the JSON outright would make dead letters of a gateway's other messages at a depot with a wide `--mqtt-topic`.

**Test.** `a_mapping_whose_topic_is_wide_does_not_swallow_the_depots_own_json`.

At first that went for any ignored topic, and a tester's setpoints on `readings/setpoint/s17` counted as readings. Now it goes only for a pattern that covers the whole of one of the depot's filters:
`a_part_of_the_depots_own_topics_that_a_mapping_ignores_has_no_readings`.

That check read the filter as a topic, so the `+` of `readings/+` matched the `#` of `readings/#`, and a tester's ignored messages still counted. A pattern must now match the filter however many levels its `#` stands for:
`an_ignore_of_one_level_does_not_cover_a_filter_of_any_depth`.

**Cost.** Such a pattern no longer keeps out a reading in the depot's own JSON: change `--mqtt-topic` for that. On topics that the two share, a message with no whole reading is still passed over.
