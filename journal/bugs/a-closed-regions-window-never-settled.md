# A closed region's last window never settled

**Found by** an outside test of the operator's tools.

**How it showed.** Of eight hubs, one went off with its depots, which were retired. Each bounded row that they fed stayed unsettled in the window that was open, even once they had handed everything over.

**Cause.** There were three. The root asked the last hub for their values, or else the first in the fleet, which had no copy. A hub dropped each ask beyond 16 for the root to repeat, which it does not do for a retired depot. And depots that were let go together left their merged width in the ledger, which nobody took out.

**Fix.** [Every hub that holds the copy is asked](../asking-those-that-hold-the-copy.md), and queues the asks. The 3 s wait runs from the cohort's last answer. A test of 40 depots then showed a fourth cause: an answer under a config that had just changed was dropped, and is now asked for again. The roots remember a group's width, and withdraw it when its last depot is back.

**Cost.** Each ask carries a config to two or three hubs. A large region stays among the sources for as long as answers keep coming.

**Tests.** `a_closed_regions_last_window_settles_from_its_watchers_copies`, `with_no_copies_it_settles_once_all_of_its_depots_have_turned_up`
