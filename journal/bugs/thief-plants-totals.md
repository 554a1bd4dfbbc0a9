# A depot's or hub's key plants totals that a rebuilt depot believes

It is [open](../../docs/known-issues/theft/a-stolen-key-plants-totals-that-a-rebuilt-depot-believes.md), and no fix has been tried.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator a day's maximum of 25 is changed to 9 in the saved totals, and the rebuilt depot forgets the 25.

**Cause.** Totals exist so that a depot can report before it has its whole log, and it never compares the two afterwards.

**Fix to try.** Have depots sign what they log and report, so that a hub's key forges nothing. Compute the totals again once the log is whole, and use none that a revoked key has sent.

**Test.** `known_issue_a_rebuilt_depot_believes_totals_that_a_thief_planted`.
