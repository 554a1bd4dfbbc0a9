# One hub whose clock stood still overruled a true root and its depots

> **Replaced.** Last present at f9d8a73c. [Only the roots' clocks decide the time](../network-time.md) now.

**How it showed.** A tester had everything off for an hour. The root and the depots booted with true clocks, one hub carried on from where it had stopped, and the other was a year behind.
The root went back an hour, and the depots then answered 503 to every reading.

**Cause.** [The fix for seed 99305517](../bugs/stale-in-new-seeds.md) let any clock that fits the recorded time break a tie at boot. A machine that has no clock of its own always fits, and after a minute off a true one never does.

**Fix.** The hubs' clocks are alike in the two cases, but the depots' logs are not. They report while the poll is open, by their own time, since the root gives them none until it closes. Among several clocks, the one that fits now
wins only if the fastest log that is being reported is within 5 s of it. Otherwise the root keeps its own, as it did before that fix. So one depot with a true clock that is reporting by then keeps a true root true, and a log can choose no time of its own.

**Found by a tester of the fix.** A lone hub still broke a tie whatever the logs said, and any hub is lone while the others are off or 12 s late. It now loses if even the slowest log is within 5 s of the root's clock.
To keep that clock then takes none of those logs ahead. We did not ask for the fastest log here, since one depot that shared a root's error would then take all the others ahead against a true hub.

**Tests.** `a_hub_whose_clock_stood_still_overrules_no_true_root_unless_the_logs_stood_still_too`, `the_only_hub_that_is_up_does_not_overrule_a_root_that_every_log_agrees_with` and
`the_only_hub_that_is_up_overrules_a_root_that_boots_ahead_though_one_log_is_as_far_ahead`.

**Cost.** A root that boots with a wrong clock, where no two clocks agree, keeps it again if no depot is reporting, or if some log is over 5 s ahead.
It keeps it against a lone true hub if every depot that is reporting has the same error, and a true depot that comes up later then follows it.

**What is left.** If the clocks of all the depots that are up stood still too, the root is overruled. No fix is possible: every node sees just what it would after a short stop from which the root had booted an hour ahead.
Of the two mistakes this is the lesser. A time that is behind refuses true readings, tells their senders, and ends when the clocks are corrected. One that is ahead takes every log with it, and a log cannot go back.
The test is `known_issue_a_true_root_is_overruled_if_a_hubs_clock_and_every_depots_stood_still`.

A lone hub still wins if one depot's clock stood still too, or if no depot is reporting (`known_issue_the_only_hub_that_is_up_overrules_a_true_root_if_its_clock_and_one_depots_stood_still`).
After a stop of over 25 hours there is a vote instead of a poll, and that does not look at the logs.

The logs are weighed only once, as the poll at boot closes. So a true depot that is 12 s late does not undo the mistake, and refuses its readings until the hubs' clocks are corrected
(`known_issue_a_true_depot_that_boots_late_does_not_put_an_overruled_root_right`). Before the fix for that seed, the root kept its true clock in this case.
No fix was built or tried. A later poll could return to the root's own clock once some log agrees with it. But one depot that shared a root's error could then take every log ahead, at any time and for good,
and a longer poll would only move the limit, while it kept the time from every depot.

## A root that boots ahead can beat a true hub

A tester found this in the fix for the lone hub. After a stop of seconds, a root and one depot booted an hour ahead. The only hub was true, and so was a second depot that came up 20 s late. The root stayed ahead,
the late depot's log followed it, and nothing said that a clock was wrong. Before that fix the root took the hub's time. The slowest log is only that of the depots which are reporting as the poll closes, so one that is away is not protected.
`known_issue_a_root_that_boots_ahead_beats_a_lone_true_hub_if_the_logs_that_are_reported_are_ahead_too` shows it.

No fix was tried. The logs might be allowed to beat a lone hub only if every depot of the fleet is reporting, but that is untested, and would bring the old bug back whenever one depot is off.

We kept the fix that caused it. The old bug took only one wrong clock, a hub's that stood still, and every true depot then refused its readings. This one takes the same error at the root and at every depot that is reporting,
and the tester saw no reading lost or miscounted. Against that, its harm lasts, since a log cannot go back.
