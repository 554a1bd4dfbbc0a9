# A long tally kept a depot on a slow link from ever being reset

**How it showed.** A review of the tally found it. In the simulator, a depot lost its disk some minutes after an earlier reset. Its hub could send at 16 kbit/s. The depot stayed stale for good, and an empty one took no readings.

**Cause.** The welcome of a reset carries the [tallies](readings-between-a-copys.md) of earlier eras, which can be tens of kilobytes. The depot's next question was answered behind it, so after 6 s the depot hung up
and began again. A tally is dropped only as more readings count, and none did.

**Fix.** A hub writes a long message a packet at a time, and a depot does not take its question for unanswered while one is arriving. Hubs did the same for long reports already. An empty disk has no readings
for a tally to settle, so it is sent none of over 4 kB.

**Tests.** `a_long_tally_on_a_slow_link_does_not_hold_up_an_empty_disk` and `an_old_copy_waits_for_a_long_tally_on_a_slow_link`.

**Cost.** An old copy is reset only once the tallies have arrived. At 16 kbit/s, with one full tally, it is current 18 s after it starts. An empty disk goes by the root's bounds for an era with a long tally,
which can be 1.5 s wider.
