# The lab's checker let two kinds of fault pass

**How it showed.** By reading. No wrong verdict is known to have come of either.

**The causes.** When a root's `time` went back, the checker dropped the windows that had yet to begin by itself, so a root that failed to say so would have passed.
And it took any alarm but three for the alarm of a copy, among them `readings_lost`, which follows a copy that succeeds.

**The fix.** It drops only the windows that the root names in `dropped_windows`, and takes only `copied` for a copy's alarm.

**Tests.** `a_window_that_has_yet_to_begin_leaves_the_view_only_when_the_root_says_so` and `no_other_alarm_passes_for_that_of_a_copy`.

**Cost.** None.
