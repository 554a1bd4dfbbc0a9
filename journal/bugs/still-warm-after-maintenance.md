# A freezer that was still warm after its maintenance paged nobody

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** A freezer paged, was put under maintenance, and was still warm at the window's end. Another unit was firing under the same rule, and the receiver had `send_resolved` off.
Nobody was paged until `repeat_interval`, which is four hours.

**Cause.** The alert fired again with the same labels. Alertmanager remembers which alerts of a group it has told of, and forgets one only when it next sends for that group.
An excursion that late readings opened again had the same fault, and so had one that paged, was explained, and then outlasted that.
The state also kept one `fired_at` for all of an excursion's pages, so a second page that Alertmanager had missed was taken as sent once the excursion ended.

**Fix.** A page that may follow another has the label `noticed_at`, and the state records which page has fired. See [Which page is owed](../which-page-is-owed.md).

**Not taken.** A count of pages as the label. Restored roots would count again from one, and reuse labels. A window's end is the same for any roots.

**Tests.** `what_is_still_warm_after_each_maintenance_pages_under_a_new_identity`, `late_readings_that_open_an_excursion_again_or_take_it_out_of_a_maintenance_page`, and with a real Alertmanager `what_is_still_warm_after_its_maintenance_pages_again`.

**Cost.** An excursion that is open at the upgrade, and has outlasted a maintenance, pages once more.
