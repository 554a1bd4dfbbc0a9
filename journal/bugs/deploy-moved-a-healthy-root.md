# `deploy` moved a healthy root when another's machine was replaced

**How it showed.** A tester took a dead root's line out of the hosts file, added a new one at the end, and ran `deploy` again. The plan moved two roots of three, and the group had no majority.

**Cause.** Roots were placed in order of name, so the one whose line was gone took the line of the next.

**Fix.** Each root's line is reserved for it before any is placed.

**Test.** `a_root_whose_machine_is_replaced_moves_no_other`.
