# An old copy's excursion under old labels is never listed

**How it showed.** A tester put back an image from before a relabel, which logged a hot run before it reached a hub. The readings counted, and no excursion was listed. That happened in two ways.

**Cause.** [Reviving a sensor](old-copy-logs-under-old-labels.md) brings it back only into queries. A rule that was put after the relabel still leaves it out (`MonitorCompiler::monitors`). And if a restore has dated the end of
that number, `take_event` drops all its later events, since a revival does not move that date.

**Still open.** Nothing has been tried. Rules could take in revived sensors as queries do, and a revival could let events after the date through, as they are after a plain retirement.

**Tests.** `known_issue_a_rule_that_came_after_a_relabel_misses_what_an_old_copy_logs`, `known_issue_an_old_copys_excursion_is_missed_at_a_sensor_that_a_restore_has_ended`.
