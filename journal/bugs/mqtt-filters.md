# MQTT read topics that it should not, some twice, and some not at all

A tester found all four, with Mosquitto and no fault.

**Other topics were logged.** A mapping for `site/#device/state` subscribes to `site/#`, and whatever else that brought was read as the depot's own JSON. A setpoint became a fridge's reading. A topic is now read so only if
one of the depot's own filters matches it, or if it was queued under a filter that has gone.

**A message without a time counted twice** if it matched `site/+/door` and `site/dock/+`, at a broker that sends a copy for each filter. Copies cannot be told from new messages, so the depot subscribes to `site/+/+` instead.
If the broker refuses that, it asks for each. It does not join two filters into one for all topics, since the broker's queue for the depot would fill with other traffic, and drop readings.

**A retained reading was dropped** when a mapping was added. A resumed session passed over every retained message, as a copy of one in its queue. It now does so only for the filters that the session already had.

**A filter that was refused took the depot's own with it.** A mapping for `#device/state` had the depot ask for `#`, and drop `readings/#` at once. The broker refused, and kept nothing more for it. A filter that another is to stand
for is now dropped only once that is granted, and is asked for again if it is refused.

**A review of those fixes** found three more.

- A session of release 0.2.0 kept its narrow filters beside the joined one, so messages counted twice for good. A session of which there is no record is now taken to have those too, and they are dropped.
- What had been queued under a mapping's filter was still read as the depot's own JSON once that mapping was edited. The depot now remembers which filters were its own, and makes any other's message a dead letter.
- A retained reading was dropped if the connection ended between the first subscription and its sync. A new filter is now saved as unread until the broker has sent no retained message for 2 s.

Their tests are `the_filters_of_a_session_that_has_no_record_are_dropped_for_the_one_that_joins_them`, `another_topic_that_was_queued_for_a_mapping_is_no_reading_once_that_has_changed` and
`a_retained_reading_is_logged_though_the_first_connection_ends_before_it_is_taken`.

**Tests.** `a_filter_is_dropped_for_a_wider_one_only_once_that_is_granted`, `filters_that_overlap_are_joined_unless_the_broker_refuses_and_what_they_bring_besides_is_passed_over`, `filters_that_share_some_topics_are_joined` and
`a_retained_reading_is_logged_when_a_resumed_session_first_subscribes_to_it`.

**Cost.** Where filters overlap, the broker sends and queues more than the mappings read. When one filter takes over from another, the depot has both for a round trip. At a broker that sends a copy for each, a message without a time
then counts twice. Dropping the old one first would lose messages instead.

## Filters that only one for all topics can join

**How it showed.** With `dock/#` and `+/door`, every message without a time on `dock/door` counted twice, at a Mosquitto with `allow_duplicate_messages`.

**The fix.** When two such messages come together, just alike and on a topic that two of its filters share, the depot asks for `#` in their place. It keeps that for as long as they overlap there, through restarts. It does not
do so from the start, since any mapping whose topic begins with `+` overlaps `readings/#`, though no message may ever come for both.

**Test.** `filters_that_only_one_for_all_topics_can_join_are_joined_once_the_broker_has_sent_copies`.

**Cost.** That broker then queues all its traffic for the depot, and needs room for it. A sensor that really sends one value twice at once has the same effect.

**What is left** are the copies that were sent or queued by then, all of them if the broker refuses the wider filter, and those of the round trip in which one filter replaces another. Under MQTT 3.1.1 no fix is possible for
these. A message does not say which filter it came for, so two copies are byte for byte what a counter of pulses sends through a broker that makes no copies, and dropping one would lose a reading there. Nor can one request
both add a filter and drop another, so for a moment the broker has both or neither. MQTT 5 names the filters in each message, and [the depot now uses that](../mqtt-copies.md) where a broker has it.
