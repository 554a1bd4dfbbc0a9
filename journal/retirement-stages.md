# The stages of a retirement

**Status.** It stands.

**The problem.** Nine of 100 failing plans had a retired depot that returned or was waited for, and one known issue had its old values return to `latest`.
The roots kept a retirement as `released`, `is_shut` and `last_values`, beside the catalog's `retired_at`. "Released" meant three things: in no cohort, out of `sources`, and waited for by no row.
So a depot that was let go, and turned up to hand over, became a source again in every sense.

**The choice.** One type, `Retirement`, with four stages: `Listed`, `Shut`, `LetGo` and `TurnedUp`. Only being brought back leads to `Listed`. The six plans that were at hand had five causes.

| Plan | Cause | Fix | Timings that passed, of 24, before and after |
|---|---|---|---|
| The known issue | Taking a depot back put its values back in `latest` | They stay out. Its place names a version of the fleet, `latest_from`, and it counts `latest` as if its log had heard of that | |
| 5008127 | A full disk cannot log its retirement, and each report passed for progress | A depot that has its last config and has reported up to its retirement is let go. It turns up at once, and no row waits | Not counted, 24 |
| 3008605, 3000685 | A query or rule left a depot out from the moment of its retirement. But one that has yet to hear logs on, and only a depot that had been let go was revived. **A true excursion was missed** | A new query or rule first revives the retired depots that have not reported hearing. Done after it, the two changes passed for one | 22 and 17, 24 |
| 3010446 | Depots that were let go together had to break. A throttled hub gave their values 70 s after the roots had stopped waiting | The roots keep that the depot's part is in the ledger. Its adoption brings its exact values, and those are taken out again | 23, 24 |
| 3008055 | A depot that had been told of its retirement had no readings waiting, so its clone never had to give it a turn, and it never learned that it was back | It asks for a turn, as an empty disk does. The judge allows it the same time | 0, 24 |
| 5004354 | The judge. It took a rule for dropped while the depot was away, and never looked again | It looks again | 0, 24 |

**Where `latest_from` could go.** The root subtracts a depot's values at a cursor when it moves, so every node must agree on them.

| Option | Against |
|---|---|
| In the cursor or the layout | Both are inside totals and histories, which are never converted |
| In the warrant | A depot takes a welcome without one if its config is the same |
| Raise the cursor's `fleet` at the root | It would misstate the source's fleet, and cut runs in the wrong place |
| Hold the rows over `latest` meanwhile | One full disk would hold them for good |
| In the place and the welcome | Chosen. It changes only while the depot is in no cohort. An adoption from before that is refused |

To leave the depot in `sources` and only drop its values was weighed too. A row would then lack what its stated coverage includes.

**A wrong guess.** The nine were thought to share one cause. They shared only the vague state.

**Costs.** A depot that is brought back has nothing in `latest` until its sensors read, though it may be listed under its old fleet until it reports. Its sensors start afresh anyway.
A depot that an earlier release let go together with others still breaks, since a migration may have replaced its values.
