# A disk that had started often was not recognised at a reset

**How it showed.** A depot that was cut off started 40 times, and was retired and brought back. Its intact disk listed all that it had ever had covered as in doubt,
raised `readings_lost`, and left out of the archive what was not yet there.

**Cause.** To find what it shares with an era, a depot looked for a boot in common among the last 32 of its log.

**Fix.** It looks back from where the era's last mark was first seen, since no later boot can be in the era.

**Test.** `a_disk_shows_that_it_was_not_lost_however_often_it_has_started_since_its_last_report`.

**Cost.** None.

**What is left.** The root learns where a boot ended only from the reports of the next. So an image that was made two starts before a report lists its
readings since its last report as in doubt, though they did count. That was [narrowed later](image-from-two-starts-before.md).
