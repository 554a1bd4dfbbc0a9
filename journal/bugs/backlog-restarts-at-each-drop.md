# A backlog began again at each drop of its link

**How it showed.** With a link that was up for 35 s in every 80, none of 24,990 acknowledged readings counted after ten minutes. Drops of 2
s did the same if the history reached past the oldest window that is kept.

**Cause.** The hub parked the absent depot, and the root then dropped its pieces. A welcome also made the hub forget the backlog, and the
one that came again had another digest, since that was taken after leaving out windows by a time that moves every minute.

**Fix.** A hub goes on staging without the depot, and does not park it meanwhile. A depot that comes back is welcomed at the cursor that is
held, and declines the root's calls to other hubs, as it did before it went. Old windows are left out by the backlog's own cursor. The hub
also keeps, for an hour, the pieces that a depot had sent when its link dropped. Its welcome gives their number and digest, and the depot
carries on if its backlog begins with just those.

**Tests.** `a_depot_that_comes_back_is_not_moved_away_from_its_backlog`, `a_backlog_is_staged_once_though_its_depot_keeps_going_away`,
`a_backlog_that_reaches_past_what_is_kept_carries_on_after_each_new_welcome`,
`a_backlog_keeps_its_name_while_the_root_forgets_its_oldest_windows`, `a_backlog_arrives_over_a_slow_link_that_is_never_up_for_long_enough`.

**Cost.** The wire has `Piece`, `NextPiece` and two fields in the welcome. An absent depot is parked later, so if its hub dies meanwhile,
rows with a relative bound may be held until it is back.

**What was left.** A backlog [began again when its hub restarted](backlog-restarts-with-its-hub.md), and [was slow on a slow path](history-on-a-slow-path.md).
