# The former owner saw the new owner's worst reading

**Found by** an outside test of tokens, in release 0.4.0.

**How it showed.** A warm unit passed from one customer to another. The first was shown 77, which was logged under the second. The second was shown no excursion at all.

**Cause.** A run goes on through a relabel, but its owner was taken from the one number in its id.

**Fix.** One function, `share::Run::part`, says which numbers a run has gone through, for roots and depots alike. Each of their owners sees it under its own labels, and none sees its values or another's notes. The former owner may not acknowledge it, since that would stop the new one's pages.

| Option | Against it |
|---|---|
| Cut every run at a relabel | It breaks a promise, and `for` would start again on a warm freezer |
| Keep extremes for each number | An event's extremes are of the whole run so far, so the finder, the wire and both lists would change |
| Go by the time of the relabel | A depot that is cut off logs on under the old labels. And late readings under the new ones widen a run that ended long before |
| **Keep the newest number that a run's events have named** | Neither owner has its worst value, except from its own chart |

Events name the number of a run's last reading, and not of its first. So that side still goes by time, with the minute that a reading may be ahead.

**Test.** `both_owners_see_a_run_that_spans_them_and_neither_its_values_nor_the_others_notes`.

**Cost.** One stored field in each excursion. A run that begins within a minute after a change of owner shows that owner no values. An open run counts as both owners' from the relabel on, until its end shows otherwise. What 0.4.0 stored without that field goes by time alone.
