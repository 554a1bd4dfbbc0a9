# A new archive waited for a hub, and did not say so

**Found by** a review of the vote for a network's archive.

**How it showed.** No root had `--archive`, and one of two hubs was off. Nothing was archived, and neither `archive_behind` nor the hub's log said why.

**Cause.** Only the roots know the offers, and nothing read them.

**Fix.** The alarm names the hubs that have not made the commonest offer. It and the hub's log give both remedies. The wait stays, since one hub's URL may be mistyped or its key stolen.

**Test.** `the_hubs_that_a_new_archive_waits_for_are_named`.
