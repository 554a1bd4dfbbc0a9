# A depot that knows only its own hub is stranded when that is retired

**How it showed.** A tester started a depot with one `--hub`. One `fleet apply` retired that hub, and rehomed the depot to another that `hubs.csv` lists. The depot stayed stale, and 25 of its 85 readings counted.
Retired with its hub, it went on taking readings, and archived none.

**Cause.** The root shuts a retired hub out at once, so the depot never hears of its new home.

**Fix.** A retired hub is still refused, but each refusal comes with *signposts*: the home of each depot that last reported through it, and a hub for any other. The address is the one in `hubs.csv`, or else the one that
the hub gives for itself. The retired hub passes that to each depot that is counting on it. It dials the roots again every 20 s or so, so this also works if the depot or the hub was away, or the hub has restarted.

The root could instead have gone on serving the hub until its depots had left. But one that is away may never leave, and a retired hub should have no say.

**Tests.** `a_depot_that_knows_only_its_own_hub_finds_its_new_home_when_that_is_retired`, `so_does_one_that_knows_no_other_hub` and `a_retired_hub_sends_a_depot_that_knows_no_other_to_its_new_home`.

**Cost.** One message. A retired hub's key, until it is revoked, learns the addresses of a few working hubs. A hub of release 0.2.0 passes nothing on.

A depot that is away until the retired hub has been switched off has no path on which anything could tell it. It is stale, and needs another `--hub`.
