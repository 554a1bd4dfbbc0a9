# A restore pages again after an edit of a rule's severity

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** an outside test of restores, with a real Alertmanager.

**How it showed.** An excursion began after a backup, and paged as critical. Its rule was made a warning, and the roots were restored. The critical alert was resolved while the fridge was still warm, and a warning paged.

**Cause.** `raise_alert` takes the severity of the moment at which a run is listed, as it does [the columns](restore-pages-again-after-a-new-column.md).

**Options.** Restored roots could take the severity of the time at which the run was confirmed. But they cannot tell a run that had paged from one that an outage had kept back, which would then go out as a warning though its rule is now critical.
An exact fix must enter [every page in the history](restore-pages-an-ended-excursion-again.md), with its labels.

**Test.** `known_issue_restored_roots_page_again_if_a_severity_has_been_edited`.
