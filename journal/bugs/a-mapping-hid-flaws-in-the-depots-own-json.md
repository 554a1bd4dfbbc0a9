# A mapping hid flaws in the depot's own JSON

**Found by** an outside test of clients.

**How it showed.** A gateway began to give times in seconds, on a topic that a mapping's `*` or `ignore` also matched. Its messages were dropped with no alarm.

**Cause.** A message was taken for the depot's own JSON only if one of its items was flawless.

**Fix.** It is also taken for that if an item has a `value` and names a sensor.

**Cost.** None.

**Tests.** `a_flaw_in_the_depots_own_json_is_rejected_though_a_mapping_has_its_topic`
