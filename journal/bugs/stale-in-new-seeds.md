# Eleven new seeds in which a depot with a path was stale

**How they showed.** The simulator: [ten of 20,000 seeds](seeds-not-yet-traced.md), and 77105461. Each was shrunk and traced. None was the simulator's mistake.

## Fixed

**77105461: a hub's only depot and another changed places.** A hub that brings a whole cohort sends no values, and the root refuses that if another depot has joined the cohort meanwhile. The depot's first try had already
crossed with a report, and it had no time for a third. The root no longer says that an overdue depot is alone at a hub that is up, so its values are sent. That costs their bytes.
`a_hubs_only_depot_is_not_held_up_by_another_that_takes_its_place` shows it: 8 of 100 such moves left coverage over 6.6 s old, and now none does.

**99305517: no two clocks agreed.** A root booted an hour ahead, and one of its two hubs was an hour behind. The other fitted the recorded time, but that counted only if it was the only other clock. So the root kept its own,
and every log followed. Such a clock now wins among any number, unless another seconds the root's. A stolen hub gains no more than a lone one had: it can name only a time within a minute of the recorded one, and only if
no hub agrees with the root. `where_no_two_clocks_agree_at_boot_the_one_that_fits_the_recorded_time_is_taken` shows it.
That overruled true roots too, so [the logs must now bear the clock out](../replaced/hub-whose-clock-stood-still.md).

**99316563: a depot with no readings was taken for its copy.** The copy had its place at once, since the hub had seen the depot's link end. The depot was refused, and restarted. Where nothing has been logged, the process that ran
first is taken for the original, so it was kept out for an hour after the copy had gone. A holder no longer passes for that if the one before it is known to have run beside it. A depot with any covered reading is judged as before.
`a_depot_without_readings_that_restarts_gets_its_place_back_from_a_copy_that_displaced_it` shows it.

**99307325** was [a needless reset](damage-around-a-lost-range.md).

## What is left

In each of these the depot recovers by itself, and no answer is wrong. The fixes were weighed, and not built.

| Seeds | Cause | Why it stays | Test |
|---|---|---|---|
| 99312356, 99318811 | A beat of 3 s. In the first a hub stopped hearing, and its word for one more beat kept its depot there. The second had lost packets, a paused hub and edits of the fleet. Both pass with the default beat | The root could move any depot that asks and is old, without its hub's word. But that adds moves [where hubs are starved](admitted-limits.md), at every beat | `known_issue_with_a_long_beat_a_hub_that_hears_nobody_makes_a_depot_stale` |
| 99311538, 99314399 | After two restarts or two restores, a hub had to save up for about 15 s to dial a root. The first then had no standby when that root was paused, and the second had a reset still to wait for | To dial sooner would break the limit | `known_issue_a_hub_that_has_just_dialled_twice_waits_long_to_dial_again` shows the wait. Both seeds have a limit of 1% or less, and 700 plans that were modelled on them kept promise 6 |
| 99306858 | Six restores in 50 s. Each dates the traffic that it inherits up to 10 s late, so the budget was full while the limit was not in use | Hubs know that traffic only in steps of 10 s, and to date it early could break the limit | [Since fixed](../rations.md) |
| 99302658 | A depot with a lost disk, whose hub had failed too, was reset over a link that took 3 s upward. It asked late, waited its 12 s, and then needed four exchanges | One exchange could go if the hub remembered that the depot had lost its disk. It forgets on purpose, since that process may be a copy that has gone, and a needless reset is worse | `known_issue_a_slow_link_to_its_home_delays_the_reset_of_a_depot_whose_hub_has_failed` |
| 99308609 | A cursor holds four lost ranges, so a fifth ended the last step of a long backlog nine minutes short of the present. Promise 6 excuses only an hour or more | Five ranges in the last hour cannot go in one step without a larger cursor in every report | `known_issue_many_lost_ranges_cut_the_last_step_of_a_long_backlog_in_two` |
| Like 99305517 | The root has been down for over a minute, so no clock fits. It waits 12 s for a majority, and depots then doubt its time for 12 s | A shorter wait would let a wrong clock move every log ahead for good, before a slower machine could object | `known_issue_depots_are_slow_to_follow_a_root_that_boots_ahead_where_no_two_clocks_agree` |
