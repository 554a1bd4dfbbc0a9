# What a depot logged while it was away and retired was dropped in silence

**How it showed.** A tester retired a depot whose uplink was down for 20 s. It acknowledged 320 readings, of which 107 counted. Nothing was listed in `lost`, no alarm was raised, and later windows were settled without `lacks`.

**Cause.** A retired depot is released at its last cursor, so that its windows can settle. It never said that its log went further.

**Fix.** A depot that is told that it is retired answers with the log time of its last reading. If that is past its cursor, the roots list the stretch in `lost`, name the depot under `lacks` in those windows, and
raise `readings_lost`. The alarm says that the readings count if the depot is brought back, which also takes them off the list.

They are not counted unasked. The operator has said that nothing is to wait for that depot, and it may have gone on for weeks beside its successor.

**Test.** `what_a_depot_logs_while_it_is_away_and_retired_is_listed_as_lost_until_it_is_brought_back`.

**Cost.** Two messages, and a field in the roots' state.

**Found by a tester of the fix.** The stretch left the list as soon as the depot was brought back. If that had been switched off, and was retired again, nothing listed the readings. Now only a report that covers the stretch
takes it off for good (`it_stays_listed_if_the_depot_is_brought_back_while_it_is_off_and_retired_again`).
The reset that brings a depot back covers one more millisecond, which `reset_at` shows. The list begins after that: to include it called covered time lost, as the simulator found with seed 51.

Such readings [now count unasked](retired-depots-late-readings.md), and both tests have been replaced.
