# A retired depot that turned up while a hub was awaited was never revived

**Found by** a review of the fix for old labels, on real processes.

**How it showed.** A depot was retired while cut off, and a query and a rule were added. It linked while restored roots awaited a hub. Its 8 readings counted, but the query had none of them, and its excursion was never listed.

**Cause.** `revive` does nothing while changes are barred, since a depot that asks will ask again. A retired depot does not ask, and the roots tried only once, as they readmitted it.

**Fix.** The roots note each such depot, and revive it in the step that ends the wait. Reviving every depot in arrears would need no note, but would also change the catalog for those that never turn up.

A restore keeps that note, since its backup may be from during the wait: `a_newer_query_has_a_retired_depot_that_had_turned_up_in_a_backup_from_a_wait`.

An upgrade's wait bars changes but takes reports, which would come before the revival. So a retired depot that needs one is put off until that wait ends:
`a_newer_query_has_a_retired_depot_that_turns_up_during_an_upgrades_wait`.

**Cost.** One more field in the snapshot. After an upgrade by a backup, such a depot's last readings wait until every hub is heard or given up. So does a page for them, even under an older rule, and no alarm names the depot meanwhile.

**Test.** `a_newer_query_has_the_readings_of_a_retired_depot_that_turns_up_while_a_hub_is_awaited`.
