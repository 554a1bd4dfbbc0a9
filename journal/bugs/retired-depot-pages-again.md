# A retired depot that turns up raises an old alarm again (open)

**Found by** a review of [handing over](../handing-over.md), which caused it.

**How it showed.** A depot was switched off with a warm freezer, and retired, and its alarm cleared. It was switched on over a link with 0.3 s of delay. `breached` was raised again, and stood for 8 s. Release 0.4.0 raised nothing.

**Cause.** Taking a depot back restores its values at the cursor, since its adoption takes just those out again. Its part of `latest` goes only with the report of its retirement.

**Why it is open.** These were reasoned about, and not built.

| Option | Against |
|---|---|
| Hold those rows' alarms meanwhile | A short, true breach at another depot would never page |
| Take its part out of the rows | After the adoption it is known only in a sum with others', and a maximum cannot be undone |
| Have it open with no part in `latest` | Right, but depot, hub and root must all agree on another value at one cursor |
| Undo the handing over | Readings would be lost, which is worse than a needless page |

**Test.** `known_issue_a_retired_depots_last_values_are_back_in_latest_when_it_turns_up`.
