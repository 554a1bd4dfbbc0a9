# A mapping's `unless` missed a number that was written as a float

**Found by** an outside test of clients. With `unless = { "fields.fault" = 1 }`, the line `fault=1` counted, and a probe's fault value was in `latest`.

**Cause.** The two were compared as text, and a line's `1` is the float `1.0`.

**Fix.** A float is also compared as a number.

**Test.** `a_mark_of_unless_is_the_same_number_however_it_is_written`.

**Cost.** None. A float in a sensor's name is still spelt `1.0`, since fleets may have such names.
