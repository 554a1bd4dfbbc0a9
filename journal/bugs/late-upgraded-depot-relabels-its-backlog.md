# A depot that was upgraded late gave its backlog newer labels

**Found by** an outside test of upgrades, in release 0.4.0.

**How it showed.** A depot stayed on 0.3.0 while one of its sensors was relabelled and another moved away. Once upgraded, its vaccine readings counted as food, and their excursion was never listed.

**Cause.** The move made it rebase at the roots' cursor. A log of 0.3.0 says nothing of fleets: the note has them, until one record takes them into the log. The rebase went back to before that record, and
the note had dropped them by then. A log that has heard of no sensors logs the present fleet before any reading.

**Fix.** The note keeps them for good, which removes a state. Where the log has heard nothing, offering asks the note.
A first try changed only the check for unknown sensors, and the labels were still wrong: intake chooses a reading's number by the same question, in a second place. Both now call `heard_by`.

**Test.** `a_rebase_keeps_the_fleet_of_what_an_earlier_release_logged`.

**Cost.** Some tens of bytes in the note for each change of fleet that 0.3.0 had kept.
