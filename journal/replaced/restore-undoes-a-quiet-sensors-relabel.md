# A quiet sensor left `latest` when a restore undid its relabel

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** The check found it, with seed 293007. A sensor that was not reading was relabelled, and the roots were restored from before that. To those roots nothing had happened to it, and `silent` gave
its last time. But its rows lacked it until it next read.

**Cause.** A number that had ended was never taken up again, lest `previous` or a run leap the readings between. So the sensor got a successor, with no reading. `silent` alone looked back past that.

**Fixed in part.** `silent` now says null, as after any relabel, so the answer agrees with itself and with the guide. The test is `a_quiet_sensor_starts_afresh_in_both_latest_and_silent_if_a_restore_undoes_its_move`.

**Tried, and undone.** The old number carried on if its name had stayed at the depot and had not read since. A tester broke that twice, and each was worse than the bug. A depot that was cut off took a move away and back
for a relabel, and listed an excursion across the other depot's readings. And when a newer backup was then restored, which had that number as retired, its excursions were
[missed as an old copy's then were](old-copys-excursions-under-old-labels.md).

**Still open.** The same fix may be tried again, now that those are listed. It should also require that the successor was added in the version that retired the old number.
`known_issue_a_quiet_sensor_leaves_latest_if_a_restore_undoes_its_relabel` shows it.
