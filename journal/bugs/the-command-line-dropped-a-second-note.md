# The command line dropped a second note at a depot

**Found by** an outside test of excursions, alarms and pages. Staff wrote "checked" during a defrost, and again when it had outlasted its grace. The command succeeded, the note was in neither list, and the page escalated.

**Cause.** The command took `seen_at` from a route that only roots have, and hid the failure. Without it, a note in the same words is a retry.

**Fix.** It takes the time from a depot's `/uplink`, and fails if it can get none. A root that has just changed its leader gives it in `/status`.

**Cost.** A token with `--only` may have to try again for a few seconds after an election.

**Test.** `the_command_line_adds_a_later_note_in_the_same_words`.
