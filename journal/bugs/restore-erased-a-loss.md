# Roots that had never covered a depot erased its loss from the archive

**How it showed.** A tester lost a depot's disk with a warm reading that was not yet archived, and the report rightly had a gap. After a restore from before that depot was added, or with roots that started anew, the same report
was 100% on record.

**Cause.** To such roots any disk is the depot's first, so it archives from time zero. It called all the time before its own first reading `kept`, and `kept` overrules `lost`.

**Fix.** A disk that knows of an earlier one calls that time lost. It knows from its own reset, or from the marks that hubs remember. What the earlier disk archived is still `kept`.

**Test.** `roots_that_never_covered_a_depot_do_not_erase_its_loss_from_the_archive`.

A tester of the fix found the same with an old copy. Whatever a disk lacks by any of its resets is now lost in its pieces, though the present roots know of none (`nor_do_they_if_it_came_back_from_an_old_copy`).

Another tester put the same copy back a second time, together with the restore. It had then never been reset, and the reset that its hubs' marks caused showed nothing lacking, since these roots had
covered no more than it has. So the time from each such parting until its next reading is now lost too (`nor_do_they_if_the_same_copy_is_put_back_again_for_them`).

If the disk is new, the roots are, and its hubs have lost their disks too, [nothing knows of the earlier disk](../replaced/restore-hides-a-lost-disk.md).
