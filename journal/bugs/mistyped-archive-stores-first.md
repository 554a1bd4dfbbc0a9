# A hub with a mistyped archive could decide for a new network

**How it showed.** Found by reading. If a hub's `--archive` named some other folder, and it stored first, that folder was the network's archive. Every other hub had an outage.

**Cause.** The roots kept the first id that they were offered.

**Fix.** Where three or more hubs have depots, they keep the first id that two hubs offer. If there is none after 20 s, the first offer stands.

**Tests.** `a_hub_with_a_mistyped_archive_is_outvoted_though_it_is_the_first_to_store`.

**Cost.** A field in the roots' state. A new network's first piece can be stored up to 20 s later.

**What cannot be fixed.** With two hubs, or with only one running, each URL is as good as the other, since the roots are given none. No reading is lost, the other hub raises
`archive_behind`, and docs/archive.md says how to put it right. `known_issue_of_two_hubs_the_one_with_a_mistyped_archive_may_store_first` shows it.

The roots could have neither hub store until the two agree. But then the hub with the right URL would always archive nothing, where it now does half the time, and either hub's key could keep the network from ever having an archive.
