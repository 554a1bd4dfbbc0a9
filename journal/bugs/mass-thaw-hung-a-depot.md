# A mass thaw hung a large depot

**Found by** an outside test of large depots.

**How it showed.** When 20,000 sensors turned warm under three rules, their depot took no reading and sent no report for about a minute.

**Cause.** Past 10,000 entries, the depot's own list made room after each new one, by a pass over all. Open excursions are never dropped, so that made no room.
Each review also copied such a list, changed or not, and so had the siren's message made again twice a second.

**Fix.** Room is made only once the list has doubled, and a review copies it only if it has something to change or drop.
With that alone the slowest batch still took 1.8 to 6.7 s, in a development build on a busy machine. A profile gave a fifth of all samples to comparing names: each id looked for an earlier sensor of its name. Now only retired ones are compared.

**Tests.** `a_mass_thaw_takes_few_passes_over_the_list`.

**Cost.** None.
