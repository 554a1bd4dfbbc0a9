# A row settled when the roots' time was set, and was open again a tick later

**Found by** the simulator's judge of settled rows, in seeds 331 and 394.

**How it showed.** Every root had lost power, and a window ended meanwhile. Its row waited for no depot, since its sensors had been retired. When the
roots were back it said `settled`, then did not for up to half a second, and then did again. Its value never changed.

**Cause.** Such a row settles by the committed time, which followed the recorded time. `SetTime` moves that on. A tick that the leader made while `SetTime` was being
committed still carries the old time, and is applied after it, so the recorded time went back.

The first guess was the new decision of whether a depot is done with a window, or its meeting with the labels of a reading's own time. Neither had a part:
both traces end in `SetTime`.

**Fix.** The committed time goes by `ended_to`, which only ticks move, and never back. A state that is assembled from the first release's starts with that at the time when it last ran.

**Cost.** After the time is set, such a row settles one tick later.

**Tests.** `a_tick_that_was_made_before_the_time_was_set_opens_no_window_again`, and those seeds.
