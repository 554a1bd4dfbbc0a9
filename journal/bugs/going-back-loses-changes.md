# Going back to 0.4.0 loses a rule that was put after a note

It is [open](../../docs/known-issues/lost-or-doubled/going-back-to-0.4.0-loses-changes-since-the-upgrade.md).

**Found by** an outside test of upgrades.

**How it showed.** Roots and hubs were upgraded, an excursion was acknowledged, and a rule was put. The first backup was then restored with 0.4.0, as the guide says. Changes got 503 until every hub was given up, and the rule was gone.
A revoked token stayed revoked.

**Cause.** Notes are now entries of the history, so that they outlive a restore. They are in the same chain as changes, and 0.4.0 stops at the first that it cannot decode.

**Fixes to try,** neither of which has been: a second chain for what 0.4.0 does not know, or a command that writes a history with only its kinds. The first would part notes from the changes that their excursions' ids rest on.

**Test.** `known_issue_going_back_to_0_4_loses_the_changes_after_a_note` decodes by the shapes of 0.4.0, and runs no program of it.
