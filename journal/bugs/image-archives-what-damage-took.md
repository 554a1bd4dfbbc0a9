# An image archived readings that damage had kept from counting

**How it showed.** The simulator found it, with seed 663, once [the root knew of every boot](image-from-between-starts.md). A displaced depot was imaged, and then lost some readings to damage. It returned,
listed those as lost, and logged the rest again. The image was put back, and sent all of them to the archive.

**Cause.** An image from before a reset works out for itself where its readings were logged again. The damaged disk had listed its loss at the time to which it moved the gap, which the image cannot know.

**Fix.** Such an image archives nothing of an era up to the last damage that was listed in it, and the archive owns up to that. By reading, the same mismatch could have revived a reading that had counted, so it revives
nothing of such an era either. No test shows that half.

**Test.** `an_image_from_just_before_a_reset_archives_nothing_that_damage_kept_from_counting`.

**Cost.** Two fields in the note. Readings of that stretch that did count, and were not yet archived, stay out of the archive. They are in the image's log.
