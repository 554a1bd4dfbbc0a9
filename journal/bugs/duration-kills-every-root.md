# One request stopped every root, and restarts did not help

**How it showed.** A query with `every = "18446744073709551615s 1000ms"` made each root panic when it applied the change, and
again at each replay.

**Cause.** The parser of durations panics on that text. More broadly, a change was committed before anything had tried to make it.

**Fix.** Such a duration is refused, also when an old log is replayed. And the root that is asked first applies a change of
queries, rules or fleet to a copy of its state. If that panics, or keeps a thread busy for over 4 s of processor time, the change
is refused with 422. The trial stops at that limit, or when the client hangs up. The command names the version of the catalog that
it was tried on, and is tried again if another change came first. Estimates and fleet diffs run in the same way, and no longer
hold the state's lock. Tokens, revocations and acknowledgements compile nothing and are not tried first, so a revocation never
waits for a thief's trials.

**Tests.** `a_length_of_time_that_overflows_is_refused_when_a_log_that_holds_it_is_replayed`,
`work_that_panics_or_takes_too_long_is_refused_and_work_that_nobody_waits_for_ends`,
`a_change_is_made_only_on_the_catalog_that_it_was_tried_on`, `absurd_requests_are_refused_and_the_root_carries_on`.

**Cost.** A change takes about twice as long to be answered, and one root holds a second copy of what it changes meanwhile. A very
large change of fleet may have to be made in steps on a slow machine. The finest percentiles are near the limit too. Over all of
Coldway, one of 500 buckets by `customer` or `kind` was refused by a debug build with one thread, and taken with four. Release 0.2.0
took it in 3 s of processor time. With those queries the trial raised a root's peak from 350 to 600 MB. That a slow root refuses what a fast one takes
is the rule itself: it is that root's answers that the change would hold up.

**Memory.** At first the trial bounded only time. Its threads now also look at the process's memory after each 10 ms of work, and stop once it has
grown by 768 MiB, or has doubled if that is more. Other work that grows meanwhile counts against the change. `work_that_takes_too_much_memory_is_stopped` shows it.
