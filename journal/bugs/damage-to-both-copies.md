# Damage to a segment and to its mirror

**How it showed.** If neither file had a frame of the last covered minute whole, the depot was reset. Its sensors left `latest`, and their excursions were cut.

**The causes.** Three things led there, though some disk still had the bytes, or could have had.

- The mirror was never synced. A power cut took its last half minute, and a power cut is just when a card damages what it wrote last. One damaged file was then enough.
- A mirror that a full disk had stopped was not begun again until the next segment.
- A frame was taken from one file or the other, so it was lost if each was damaged in a different part of it. A frame can be 6 MiB.

**The fix.** The mirror is synced before each report, so whatever is covered is in two durable files. One that has stopped is begun again within 10 s of there being room.
Two damaged files are joined between their damage, and the frame's checksum decides.

**Tests.** `what_was_reported_outlasts_a_power_cut_that_also_damages_its_segment` and `damage_to_different_bytes_of_one_frame_in_both_files_loses_nothing`.

**Cost.** One more sync for each report that follows a write.

**A quiet depot** was exposed for longest, since its answers go on resting on its last readings, and its totals were saved only once a minute. It now saves them as soon as all that it has logged is confirmed, which takes
about 15 s. That writes at most 43 MB a day, and nothing at a depot that is never quiet. The tests are `damage_to_both_copies_of_the_last_minute_changes_no_answer_once_the_depot_is_quiet` and
`damage_to_the_covered_start_of_a_run_leaves_its_excursion_once_the_depot_is_quiet`.

That was tried as a whole fix, and failed both known issues' tests: a depot hears what is confirmed only seconds after the root has shown it. Saving totals that are not yet confirmed would be worse. Recovery gives up all
between the damage and the saved totals, so if that report never arrived it would cost intact readings.

**What is left** is the destruction of the same bytes in both files, which is what the simulation's damage stands for.

- Those readings are then nowhere. The archive has only minutes that the root has confirmed, and the root and the hub have only intervals. A window's exact total, or the value of a
  sensor's last reading, cannot be worked out from those. So the depot cannot carry on from its cursor with true answers.
- Nor can it carry on for the unharmed sensors alone. A window that may never settle is allowed only at a `reset_at`, and there `latest` must start afresh.
- Saving the totals with every report would be a third copy of the same facts, written at the same moment as the other two. It would cost about a gigabyte of writes a day, where a third
  mirror would cost 30 MB, and either leaves the same case with one more file in it.
