# After a start with a slow clock, a new sensor's kept messages were dropped

**Found by** an outside check of clients' records, with wrong clocks.

**How it showed.** A cut-off depot started 45 s slow, and a sensor was added. Its ten messages without times were acknowledged, and never counted or raised anything.

**Cause.** The inbox dated arrivals by a clock that no root had confirmed, and compared them with the roots' time of the change. They seemed to be from before it.

**Fix.** The inbox remembers which files this process dated alone. When it hears the roots' time it writes them again with true arrivals, before any is offered. A wider margin would have worsened [the opposite case](a-fast-start-doubled-the-inbox.md). To correct them only as they are read would give a message another id after a crash, and it could count twice.

Files of an earlier process that never heard the roots stay as they are. Its error is unknown: to apply the present one's would misdate the common case, a true clock and then a power cut.

**Cost.** The inbox is written once more, a megabyte at a step, if the clock was over 250 ms out.

**Tests.** `those_from_after_it_was_added_count_at_their_true_times`
