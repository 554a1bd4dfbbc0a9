# A depot that knows only its own hub is stranded when that is retired

**How it showed.** A tester started a depot with one `--hub`. One `fleet apply` retired that hub, and rehomed the depot to another that `hubs.csv` lists. The depot stayed stale, and 25 of its 85 readings counted.
Retired with its hub, it went on taking readings, and archived none.

**Cause.** The root shuts a retired hub out at once, so the depot never hears of its new home.

**Still open, and not yet tried.** The root could go on speaking to a retired hub until its depots have left.

**Test.** `known_issue_a_depot_that_knows_only_its_own_hub_is_stranded_when_that_is_retired`.
