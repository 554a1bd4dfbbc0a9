# A restore pages again after a change of columns

**Found by** an outside test of pages, with a real Alertmanager.

**How it showed.** An excursion began after a backup, and paged. A label column was added, and the roots were restored. It paged again.

**Cause.** `raise_alert` takes an alert's labels from the columns of the moment at which it is listed. Restored roots list it after they have got the later fleet back.

**Still open.** Neither option has been built. To take the columns of the time at which the run was confirmed gives every root the same alert, but a run that is reported after an outage would then lack a column that today's routes go by, and could page the wrong people.
To do so only for runs from before a restore avoids that, but pages twice those that were first listed after an outage. An exact fix must keep each alert's columns in the catalog's history.

**Test.** `known_issue_restored_roots_page_again_if_a_column_has_been_added`.
