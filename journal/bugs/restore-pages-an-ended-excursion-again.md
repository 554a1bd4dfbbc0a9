# A restore pages again for an excursion that is over

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** an outside test of restores, with a real Alertmanager.

**How it showed.** An excursion began after a backup, paged, ended and was resolved. After a restore it paged again, as `(over)`.

**Cause.** That it has paged is only in the `Outbox`, which the history lacks.

**Options.** To page nothing that ended before a restore would miss all that happened while the roots were down. Alertmanager forgets a resolved alert, so it cannot be asked.

Every page could be entered in the history, as [those that a repeated note answers](restore-undoes-a-repeated-note.md) are. That adds an entry at every hub for each excursion, which has not been weighed against the traffic limit.
Each must also say how much of its run had paged. Restored roots see a run that late readings had opened again as one, and would take its first page for the second.

**Test.** `known_issue_restored_roots_page_again_for_an_excursion_that_is_over`.
