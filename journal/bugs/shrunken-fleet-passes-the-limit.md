# A fleet that has shrunk to one hub passes the limit under repeated faults

It has since been [traced and mended](bytes-that-nobody-counted.md). What follows is from before.

**Found by** the controls of a case that was meant to show restored roots keeping their backup's limit. They failed too.

**How it showed.** Two hubs of three were retired, with all depots but one. A minute then passed its 28,800 bytes after 12 breaks of the last hub's links, or after 14 with the retired hubs stopped.
A fleet that only ever had one hub, and had retired a depot, passed it too within a minute of them. So did restores every 7 to 10 s, from a backup of the shrunken fleet. Each run ended at its first excess, so the greatest is not known.

**Cause.** Not traced. It may be one of [the floors](../rations.md#floors).

**Test.** `known_issue_a_shrunken_fleets_hub_passes_the_limit_if_its_links_keep_breaking` and `known_issue_a_shrunken_fleet_passes_the_limit_if_its_roots_keep_being_restored`.
