# A new leader and one hub took the network three years back

> **Replaced.** Last present at f9d8a73c. [Only the roots' clocks decide the time](../network-time.md) now.

**How it showed.** `bench chaos --cellular --variant harsh --workload hard --hubs 4 --seed 941302` ended early, because a depot that had booted in 1970 took no readings. The roots' logs show why. One root and one hub had
both booted three years behind. That root went by its leader's true time, until it was elected while the other hubs were down, paused or muted. It then took its own clock's time, and kept it for the rest of the run.

**Cause.** A leader whose clock is not the time in use polls the other machines. Its own clock and that hub's were two of the three that it had, and a poll could choose the root's own clock however far off that was.
It then counted as confirmed, so no further poll was made.

**Fix.** A root that was given its time by a leader that was sure of it leaves that time by over a day only if two other machines agree. Until then it polls every 30 s.

**Tests.** `a_new_leader_and_one_hub_that_are_years_out_together_do_not_move_the_groups_time`, and `a_new_leader_leaves_a_time_that_is_years_out_if_two_others_agree_with_it` for what must still happen.

**Cost.** If the group's time is over a day out, and the new leader can reach only one true clock, the correction waits for a second or for the vote after ten minutes. Three clocks that share an error still win, as do two in that vote
if no other hub answers.
