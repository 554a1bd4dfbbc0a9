# `archive verify` passed an archive that had lost its moves

**How it showed.** A tester deleted the objects under `moves/`. `verify` found nothing wrong, and a report was 100% on record over a stay at a depot that was cut off.

**Cause.** Nothing else in the archive said that those objects should be there.

**Fix.** A hub follows each move and retirement with an empty receipt in another folder. `verify` names any object that has a receipt and is missing. A lost receipt harms no record, and is written again with the next move.

**Test.** `a_move_that_is_missing_is_found_by_verifying`.

**Cost.** A second object for each move. One that is removed together with its receipt still leaves no trace.

A tester of the fix found that a foreign file in those folders was taken for a receipt, or given one. Only names that are times now count.
