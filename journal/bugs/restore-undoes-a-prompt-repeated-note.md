# A restore undoes a note that is repeated just after a maintenance

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** [a review](../runs/review-of-alarms.md) on real processes, with a real Alertmanager.

**How it showed.** A note was repeated 0.1 s after a maintenance, and inhibited the second page. After a restore the excursion escalated. With a repeat after 4 s it did not.

**Cause.** `acknowledge` enters a repeat in the history only if `is_acknowledged` is false. After a maintenance that waits for `review_notes`, which runs every 2 s. [The earlier fix](restore-undoes-a-repeated-note.md) left this.

**Options.** `acknowledge` could review its excursions' notes first. That adds entries to the history, which can change the simulator's timing, so its kept plans must be checked with it.

**Test.** `known_issue_a_restore_undoes_a_note_that_is_repeated_just_after_a_maintenance`.
