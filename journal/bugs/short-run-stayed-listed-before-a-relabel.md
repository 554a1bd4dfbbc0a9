# A run of seconds stayed listed just before a new limit

**Found by** the same outside test as [the value that did not stand](late-value-did-not-stand-until-a-relabel.md). Release 0.6.0 did not have it.

**How it showed.** A logger with a `period` uploaded in two parts after `max_c` had changed. The second split the run that the first had made. Its last piece, of 3 s, stayed listed under a rule of 30 minutes.

**Cause.** A restatement could not tell how long a value had stood before a cut, so it kept any such run that overlapped a listed one.

**Fix.** The run is measured up to the relabel. A shorter one is kept only if log time had confirmed it by then. The first attempt changed only the restatement. The test showed that the track then listed the piece again if no reading followed it, since it had stood by log time. That too now stops at the relabel.

**Test.** `a_short_part_that_is_split_off_before_a_relabel_is_not_listed`.
