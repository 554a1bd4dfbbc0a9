# A depot was shut out for an hour after its copy had been switched off

**How it showed.** A tester found it. A depot was cut off, and restarted meanwhile. A spare with its image took its place and was sent readings. The depot's link came back, and the spare was switched off.
The depot stayed refused, answered 503, and its readings did not count.

**Cause.** A process that is refused while another reports is kept out for an hour, unless it may be the original. That was granted only to the very process that had lost its place, or if the holder had logged nothing.

**Fix.** It is also granted if the holder took over after a silence and the refused process had been running out of reach, or if the holder's disk caused a reset in the day before it asked.

**It came back.** A review of the fix and the check of the promises both found that a later change had undone it. That took any running process for a true copy once the holder had covered readings of its own. Such a report is now
weighed as one that confirms in is. The review also found that a spare which started within 10 s of the depot's stop kept it out in spite of a reset, since a silence was needed then too.

**Tests.** `a_depot_that_restarted_gets_its_place_back_from_a_copy_that_took_over_and_was_sent_readings` and
`a_depot_gets_its_place_back_from_a_spare_that_started_at_once_and_caused_a_reset`.

**Cost.** A true copy that turns up in those ways takes the place if the depot is silent for 10 s. That costs a reset.

**What is left.** A depot that starts with a good link, beside a copy that caused no recent reset, looks just like a copy that starts beside a depot which once had a power cut. To let it in would let
nearly every copy in at the depot's next outage.

No rule can serve both. Stop a depot, take an image, and start one of the two disks. It logs readings. Then start the other, and stop the first. If the first was the spare, the second should now be let in. If it was the depot,
the second should not: it would take the place while the depot reboots, and then keep the depot out for as long as it ran. Every byte that any node sees is the same in the two cases. Only an operator knows which it is, and says so
by restarting the one that should have the place. The choice made costs only time, since a process that is refused acknowledges nothing.
`known_issue_a_depot_that_starts_beside_a_copy_which_caused_no_reset_is_taken_for_the_copy` shows it.
