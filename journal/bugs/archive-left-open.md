# Two faults of the record that are still open

**Windows imported from 0.1.0 export a true zero as empty.** That release stored nothing for a window in which no reading
matched, and nothing for one in which none was read, so the two have the same backup. No import can tell them apart. Showing
both as 0 would pass off a dead sensor as compliant, so both stay empty. `known_issue_a_zero_from_the_first_release_says_that_no_sensor_read` shows one.

**A current depot was once archived 156 s behind,** in a long run that was throttled a third of the time. That run kept no trace.
The simulator excuses a lag while a depot need not be fresh. With that excuse taken out, 2,000 seeds showed no such lag.
One guess was that catching up after an outage of the store takes too long if reports are throttled. `the_archive_keeps_up_with_current_depots_whose_hub_is_throttled` tries that
with 60 depots, and finds no such lag. Nor did outages of 0 to 130 s under two limits. So no bug is known, and it is no longer listed.

[Three harsh runs](../runs/harsh-931208.md), throttled for 23 to 75% of the time, had no lag over 98 s. Nor had four later ones, which lasted 38 minutes in all, a lag over 99 s.

**Since 0.6.0** a zero that settled under 0.1.0 has `no_readings: null`, and is exported as the zero that it was, with a warning. The roots keep one time for that: how far that release had covered.
