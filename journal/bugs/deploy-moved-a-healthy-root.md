# `deploy` moved a healthy root when another's machine was replaced

**How it showed.** A tester took a dead root's line out of the hosts file, added a new one at the end, and ran `deploy` again. The plan moved two roots of three, and the group had no majority.

**Cause.** Roots were placed in order of name, so the one whose line was gone took the line of the next.

**Fix.** Each root's line is reserved for it before any is placed.

**Test.** `a_root_whose_machine_is_replaced_moves_no_other`.

**Hubs and depots too.** A tester found that one whose machine was replaced, or a new hub, went to a neighbour's machine and left the new one empty, since lines were chosen before the later nodes had been counted. Now all nodes
that stay or are named are placed first. One whose machine is gone then prefers a machine that the last plan lacked. The tests are `hubs_and_depots_whose_machine_is_replaced_go_to_the_new_one` and
`a_new_hub_goes_to_the_machine_that_was_added_for_it`.

**Invited depots.** A line that names no depot also took those that had joined by invitation since the last plan, even with `--invite-depots`. That option now leaves them out unless a line names them
(`planning_again_gives_no_machine_to_a_depot_that_is_invited`). `deploy` asks no root, so without the option it cannot tell them from new ones.
