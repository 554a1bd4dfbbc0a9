# A new rule began in time that was covered already

> **Replaced.** Last present at f9d8a73c. [A rule now starts at the root's cursor, and ends where the depot hears](../rule-times.md).

**How it showed.** A depot's log was ten minutes ahead, and a rule was added while it was cut off. The depot was covered past the rule's `since`,
and past what confirmed an excursion, but that was listed only when it came back. If its disk was lost first, it never was. A rule that replaced
another showed a `since` that was not true of that depot either.

**Cause.** `since` was the root's time, whatever was covered. The roots hold no readings, so they cannot judge a stretch without its depot.

**Fix.** No design can list those excursions in time, so `since` has to be past them. The contract leaves a rule's `since` open. The root waits up to
7 s for the depots that are covered past the making of the rule. It then fixes `since` at the end of what is still unjudged: a silent depot's coverage,
or where a replaced rule ends. A depot is covered no further until it has the rule. Before, only the report that crossed `since` was held.

Each depot still applies the rule from when it was made, and one that comes back still judges its whole stretch. So nothing is listed later than
before. Starting every depot at the later time was rejected, since one wrong clock would then let a thaw elsewhere page nobody. So was holding
`covered_to` back to the root's time, which would delay all that depot's readings by its lead.

**What it takes back.** The documents said that `since` is always 1.5 s after the request. That and promise 7 cannot both hold. Take two depots that are covered
ten minutes ahead and then cut off, with the same reports, of which only one has had a run that the new rule would list. The roots hold the same state for
both, so they give the same list, and with that `since` it is wrong for one. `since` is still 1.5 s after the request in all but the two cases above.

A depot that is online while a rule is
replaced could judge its stretch again, but a run that both rules find would then be [listed twice](rule-change-at-fast-clock.md). Listing such a run only once would not do either: a
rule with another limit finds a run with another start, which would page again for a thaw that is long over.

A depot with no sensor that the rule can match does not move `since`. At first it did, if another change followed while some other depot was waited
for. A review of the fix found that, and `a_log_that_is_ahead_does_not_move_the_since_of_a_rule_that_does_not_apply_there` shows it.

**Tests.** `a_new_rules_since_is_past_what_a_log_that_is_ahead_cannot_be_asked_about` and `a_log_that_is_ahead_is_covered_no_further_without_a_new_rule`.
The simulator has lost its excuse for this, and checks that no reading after `since` goes unjudged with a lost disk, unless it was covered before the rule was made.

**Cost.** A field in the snapshot, with an entry for each such rule. Such a rule also lists runs that were over before its `since`. A hub with a
depot that is ahead may have one report voided when a rule is put.

## A lost disk no longer moves `since`

**How it showed.** The check found a late `since` in nearly every run. In four runs there were 14, and each had a depot whose log had been ahead, and whose disk was lost. One such loss
made the `since` of every rule late, until true time had caught up with that log.

**Fix.** Those readings were covered before the rule was asked for, so they were logged before `since` in fact, whatever their log times say. The loss has cut their runs, nothing can ever be
said of them, and `reset_at` shows where they end. They now leave `since` alone. That is a choice between two readings of "logged after", and it is the one that the check makes too. By log time
alone the runs of that stretch are missing, as they always were: a late `since` did not list them either.

**Test.** `a_disk_that_was_lost_before_a_rule_was_made_does_not_move_its_since`.

**What is left.** A depot that is ahead and away may come back, and its runs are then listed. With an early `since` they would be listed late, so `since` stays late. The other ways out were weighed again.

| Instead | Why not |
|---|---|
| Answer 503 to the request until the depot is back | Both promises would hold. But a rule that is in force would be reported as a failure, for as long as one uplink is down |
| Answer 503 to the list of excursions meanwhile | One depot would keep the list from everyone |
| Send the roots what a log that is ahead has covered | That is all its readings, and a day of them to look back on |

The check still finds that case in most runs, since one of its faults is to put a log ahead and then cut that depot off. Seeds 296004 to 296007 had nine late `since`s, each for a depot
that was ahead and away, and broke nothing else.

It later found the same at depots that were ahead and online, but so throttled that their reports were 9 to 17 s apart. The root stops waiting after 7 s, so to it they are away.
