# `log verify` called a log sound whose end was gone

**How it showed.** A tester cut 4 KB off a stopped depot's last segment. `log verify` said that it was sound, and `log dump` printed 186 of 300 readings without a word, though the mirror had them all.

**The cause.** Both took any bad end for a torn write. Only a depot's start read the mirror, the copies and `length`.

**The fix.** Both now run that start over a *draft* of the folder, whose changes stay in memory (`log/src/draft.rs`). A dump prints what the start would save, and says what is damaged or gone. `verify` fails if the start
would set anything aside, or the segment is shorter than `length` says. A copy of a folder cannot vouch for its length, so there it says how many readings are only in a mirror.

**Test.** `verify_names_a_lost_end_and_dump_takes_it_from_the_mirror_and_neither_changes_the_folder`.

**Cost.** A dump reads its range twice.
