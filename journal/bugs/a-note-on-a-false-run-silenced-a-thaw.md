# A note on a false run silenced a real thaw

**Found by** an outside test of excursions, alarms and pages. At a depot that was cut off for 128 s, a backlog paused at 9 °C, and staff wrote "only 9, stock kept". The rest withdrew that run, and showed a thaw at 25. The roots put the note on the thaw, and nobody was paged.

**Cause.** Owed history told only of the runs that were true in the end, so the roots never had the id that the note named. They placed it on whatever overlapped it, and counted it.

**Fix.** Runs that late readings have restated are not owed, so the roots list every id that the depot showed. A note under an id that they lack goes only to the excursion with its first reading, and counts only if that begins there. See [the decision](../what-a-note-answers.md).

**Cost.** After an outage, more goes ahead of the present.

**Test.** `a_note_on_a_run_that_late_readings_withdraw_is_not_put_on_the_thaw_that_they_show` in the simulator, and `a_note_under_another_id_answers_only_an_excursion_that_begins_where_its_own_did`.
