# A stray quote in line protocol cost every line behind it

**How it showed.** A tester sent 40 lines, the second with `note="3.5" probe"`. One was logged, and the reply was 201 with `dropped=1`.

**The cause.** A string may span lines, so all that followed the open quote was one bad line.

**The fix.** What spans several lines and cannot be read is tried again a line at a time. A space at the end of a line is allowed too. A line that is not UTF-8 is rejected alone, where it had the whole body refused.

**Test.** `a_stray_quote_or_byte_costs_only_its_own_line`.

**Cost.** If a bad line does have a string that spans lines, each of those is judged by itself.
