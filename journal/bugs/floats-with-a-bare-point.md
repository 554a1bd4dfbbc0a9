# Line protocol rejected floats such as `.5`

**How it showed.** A tester sent `s value=.5`, as `bc` prints it, and was answered 400. So it was for `-.5`, `1.` and `1.e+2`.

**Cause.** The library that parses lines wants a digit on each side of the point.

**Fix.** A field's value is given the missing zero first. Names, tags and strings are left alone.

**Test.** `a_float_needs_a_digit_on_only_one_side_of_its_point`.

**Cost.** One more pass over each line.
