# Tallies were sent for nothing

**How it showed.** A [comparison of harsh runs](../runs/cost-of-the-fixes.md#where-the-rise-came-from) found more ingress and more throttling after the fix that brought
[tallies](readings-between-a-copys.md). In one run all 375 depots began a tally, and the roots dropped 68% of the readings that hubs named.

**Cause.** There are two.

1. A process took itself for a newcomer whenever it was welcomed with a cursor that was 5 s old and had another boot's mark. But the mark is another boot's until one of the process's own
   readings is covered. So a change of hub before then began a tally. That was so for 316 of those depots, which had never restarted.
2. A hub that cannot pay for a list leaves it out, and the tally is then over. The depot is not told, and a hub forgets at its next opening. So its lists are passed on again, and the root drops them.

**Fix.** For the first, a process remembers how far it has taken the cursor. It is a newcomer only at its first welcome, or if the cursor has gone further. A reset begins a tally as before.

For the second, the hub sends `TallyCut`, and the depot names no more. The tally goes on only if the depot is next welcomed at a cursor before the cut, since the root then never had the gap.

**Tests.** `a_process_that_only_changes_hubs_before_its_first_reading_begins_no_tally`, `a_tally_that_was_cut_short_is_not_passed_on_after_the_depots_next_opening` and
`a_tally_that_was_cut_short_goes_on_only_from_a_cursor_before_the_cut`.

**Cost.** A process that has its place back from another, with no reset and with a cursor that is no later than its own last report, now has no tally, like one that has run for long.
There is one more message on the wire. If it is lost with its link, the next hub passes lists on until it cuts one too, within the same ration.

The first fix did not lower the harsh run's ingress. That run restarts 47 depots at once, and their tallies alone want more than the ration.
