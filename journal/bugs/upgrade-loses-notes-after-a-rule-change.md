# An upgrade of a root's folder took the note from an excursion

**Found by** an outside test of upgrades, in release 0.4.0.

**How it showed.** Under 0.3.0 a rule's limit was changed, and a later excursion got a note. After the upgrade it had the same id and no note.

**Cause.** The first guess was the queue in which replayed notes wait. That was sound. [The old rule had lost its end](upgrade-lists-runs-outside-their-rule.md), so it listed the run first, and the new rule's
listing was dropped as a repeat. Both versions write the same id, which hid that. The note waited for the new rule's listing for good.

**Fix and test.** Those of that bug.
