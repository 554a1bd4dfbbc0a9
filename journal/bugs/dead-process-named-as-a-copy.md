# A depot that restarted twice was named as copied

**How it showed.** A depot restarted twice within a second, while its hub's link to the root took 6 s. It was named as `copied` for 45 s.

**Cause.** The root takes a process for running if it asks at the same hub 5 s after it was refused there. But that hub had named the dead process again before the refusal reached it.

**Fix.** A hub says with each request whether it has yet to turn that process away. Only a request after that shows the process to have dialled again.

**Test.** `a_depot_that_restarts_twice_behind_a_slow_link_is_not_named_as_copied`.

**Cost.** A flag in each request. A hub that restarts needs one more refusal to raise the alarm.
