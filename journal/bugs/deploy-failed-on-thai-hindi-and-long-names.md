# `deploy` garbled Thai and Hindi names, and failed on a long Russian one

**Found by** an outside test of the operator's tools.

**How it showed.** A name with a combining mark reached its node with `\u{94d}` in it, so that never started. One of 45 Cyrillic letters ended `deploy` with "File name too long".

**Cause.** Units were quoted by Rust's rules, and not by systemd's. File names take three bytes for each that is not ASCII.

**Fix.** Units are quoted as systemd reads them. A file name that would not fit keeps its start, and a hash of the name. Each kind is shortened only if it must be, since `up` could run names that `deploy` could not, and their folders must stay.

**Cost.** None.

**Test.** `names_with_combining_marks_or_of_any_length_are_planned_and_reach_their_units_whole`.
