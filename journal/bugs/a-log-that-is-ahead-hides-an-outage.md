# A log that is ahead hides an outage

**Found by** an outside test of the core.

**How it showed.** A depot once started an hour fast, for 4 s. Later it was cut off, and took 30 warm readings. Their windows settled as `no_readings`, and `record` and `ask` found none and gave no warning. If the depot was then retired, the rows had no `lacks`.

**Cause.** `covered_to` and the archive's coverage are log times, and were compared with readings' own. The only guard was the roots' present time, which moves on while a depot is away.

**Fix at the roots.** With a cursor that is ahead they keep `lived_to`, the network's time less the report's age (`root/src/state/dating.rs`). Settling, `lacks` and the alarms' complete windows go by the lesser of the two. `covered_to` is still a log time, as receipts need.

**Fix in the archive.** Before a hub stores a piece that was ahead, it stores an empty object that dates it by its last reading. Readers take whatever follows the last date for not archived yet.

| Option for the archive | Why not |
|---|---|
| A date in each section | A new format for every object, for a rare fault |
| The store's time of modification | Merging and copying move it |
| The hub's time as it stores | A depot's last piece is stored after its outage has begun, and so would hide the start |

**Cost.** One empty object for each piece while a log is ahead, which at one a minute is 1,200 for each hour of lead. One more listing for each scan, and for each depot of a selection. A depot that is retired while its log is ahead is named as not archived from its last reading to its retirement.

A stretch that is lost or missing in the middle of such a log [was dated later](loss-in-a-log-that-is-ahead.md). Pieces that 0.4.0 stored have no dates.

**Tests.** `no_window_of_an_outage_settles_because_the_log_is_ahead`, `a_piece_is_dated_if_its_log_was_ahead_however_late_it_is_stored` and `a_log_that_is_ahead_vouches_for_nothing_after_its_date`.
