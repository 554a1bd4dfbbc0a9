# The archive did not know when a restore took a sensor back

**How it showed.** Testers found six ways around the fix for [stays at a depot that is away](stay-at-a-depot-that-is-away.md). In five, a depot was cut off and logged a warm reading, and the report was 100% on record:

- A restore took the sensor back to that depot, and the report had neither a root nor a fleet.
- A restore took it back, and it was then retired.
- Roots that were founded anew took it back, and it was then moved.
- An older backup took it back, a newer one took it on, and it was then moved.
- A restore undid its move to that depot, and the old one had taken a reading before it heard of the move.

In the sixth, restored roots were given the same fleet at once. A retired depot was then in doubt for all the time between the two applies, though every reading was there.

**Cause.** Restored roots do not know which moves they have undone, so the archive had no arrival for the way back. A reader guessed it from the other arrivals and from the readings, and each guess had a case against it.

**Fix.** The archive is told, and the guesses are gone. After a restore or a founding, the roots ask a hub whether the archive has any moves. If so they send the depot of every sensor, and the hub stores an arrival for each that
the archive has elsewhere. They send the fleet that their first hub was told of, since no depot can have heard of an earlier one. A sensor that they add later is treated in the same way. A last stay no longer ends at a reading elsewhere.
For the time before a restore, a history goes by the archive alone, since the roots have forgotten how far depots were archived.

**Tests.** With real nodes: `so_is_a_stay_between_a_restore_and_the_sensors_retirement`, `so_is_a_stay_between_founding_the_roots_anew_and_a_move`, `so_is_a_stay_between_two_restores` and
`a_move_that_is_applied_again_before_restored_roots_have_a_hub_leaves_a_history_whole`. Of the reader: `the_archive_alone_shows_that_a_restore_has_taken_a_sensor_back` and
`a_stay_that_a_restore_has_undone_is_a_doubt_until_it_is_archived_though_the_old_depot_heard_of_it_late`.

**Cost.** One question at each founding or restore. If the archive has moves, every sensor's name goes down to one hub. A hub lists all moves before it stores any. There is a field in the roots' state, and both messages have changed.
As with any move, the archive never learns of one whose roots are lost before it can be reached.
