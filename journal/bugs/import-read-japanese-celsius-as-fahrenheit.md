# A Japanese file in °C was read as °F

**Found by** an outside test that held the product against the specifications of formats. 4 and 12.5 became -15.6 and -10.8, and `--unit C` was refused.

**Cause.** In Shift JIS the word for firmware has the bytes `83 46`. They decode as a lost byte and `F`, which we took for °F.

**Fix.** A word with two lost bytes says nothing, and a lost byte is a degree sign only where it follows no letter. Decoding is still one call. Never to take it for one would have refused a real layout, whose only unit is `Temperature = °C` in Windows-1252. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A degree sign of two bytes, as in GBK, now needs `--unit`.

**Test.** `the_second_byte_of_a_japanese_character_is_no_unit`, in `crates/import/tests/files/doubts.rs`.
