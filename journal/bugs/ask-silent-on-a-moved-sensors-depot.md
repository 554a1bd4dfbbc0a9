# `ask` did not name a moved sensor's cut-off depot

**Found by** an outside test of the archive's commands.

**How it showed.** A truck was moved while its depot was cut off, and went on reading 25 there. `record` named that depot. `ask` gave a maximum of 4, with no remark. For a retired depot, `ask` called its last second "not found", and `record` named all time since.

**Cause.** The scan ended a stay at the move, and `record` at the release. Each had its own code to word the result, and the scan's named only the first few depots.

**Fix.** Both end a stay by the same stored releases and retirements, and one function words what they lack. It names every depot, unless all have the same.

**Cost.** A scan lists the moves and releases once.

**Test.** `every_command_names_a_depot_that_has_not_heard_of_a_move_and_no_longer_one_that_is_retired`, and `every_reader_agrees_with_sqlite_and_names_the_same_gaps_with_duckdb`.
