# A named zone lost to the offset beside it

**Found by** an outside test that held the product against the specifications of formats. `Europe/Berlin (UTC+01:00)` was read as +01:00 all summer, and `-05:00 GMT` as UTC.

**Cause.** Only the end of the line was read.

**Fix.** A zone's name anywhere in the line wins. An offset in brackets after a place fixes nothing, and one before `GMT` is the offset. See [the decision](../import-obeys-or-refuses.md).

**Cost.** `Berlin (UTC+01:00)` needs `--zone`.

**Test.** `a_name_beats_the_offset_beside_it_and_a_place_fixes_no_offset`, in `crates/import/tests/files/doubts.rs`.
