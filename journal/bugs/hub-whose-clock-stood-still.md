# One hub whose clock stood still overruled a true root and its depots

**How it showed.** A tester had everything off for an hour. The root and the depots booted with true clocks, one hub carried on from where it had stopped, and the other was a year behind.
The root went back an hour, and the depots then answered 503 to every reading.

**Cause.** [The fix for seed 99305517](stale-in-new-seeds.md) let any clock that fits the recorded time break a tie at boot. A machine that has no clock of its own always fits, and after a minute off a true one never does.

**Fix.** The hubs' clocks are alike in the two cases, but the depots' logs are not. They report while the poll is open, by their own time, since the root gives them none until it closes. Among several clocks, the one that fits now
wins only if the fastest log that is being reported is within 5 s of it. Otherwise the root keeps its own, as it did before that fix. So one depot with a true clock keeps a true root true, and a log can choose no time of its own.
A lone hub breaks a tie as it always did.

**Test.** `a_hub_whose_clock_stood_still_overrules_no_true_root_unless_the_logs_stood_still_too`.

**Cost.** A root that boots with a wrong clock, where no two clocks agree, keeps it again if no depot is reporting, or if some log is over 5 s ahead.

**What is left.** If the clocks of all the depots that are up stood still too, the root is overruled. No fix is possible: every node sees just what it would after a short stop from which the root had booted an hour ahead.
Of the two mistakes this is the lesser. A time that is behind refuses true readings, tells their senders, and ends when the clocks are corrected. One that is ahead takes every log with it, and a log cannot go back.
The test is `known_issue_a_true_root_is_overruled_if_a_hubs_clock_and_every_depots_stood_still`.
