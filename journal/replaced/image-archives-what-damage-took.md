# An image archived readings that damage had kept from counting

**How it showed.** The simulator found it, with seed 663, once [the root knew of every boot](image-from-between-starts.md). A displaced depot was imaged, and then lost some readings to damage. It returned,
listed those as lost, and logged the rest again. The image was put back, and sent all of them to the archive.

**Cause.** An image from before a reset works out for itself where its readings were logged again. The damaged disk had listed its loss at the time to which it moved the gap, which the image cannot know.

**Fix.** Such an image archives nothing of an era up to the last damage that was listed in it, and the archive owns up to that. The same mismatch could revive a reading that had counted, so it revives
nothing of such an era either.

The simulator then found, with seeds 77100373 and 77107461, that this kept readings out of the archive that had counted, and that no other disk had. So the image does archive those that the era's tally names.

**Tests.** `an_image_from_just_before_a_reset_archives_nothing_that_damage_kept_from_counting`, `an_image_from_just_before_a_reset_archives_what_a_tally_shows_to_have_counted` and
`an_image_from_before_a_reset_revives_no_reading_for_damage_that_was_listed_at_its_time`.

**Cost.** Three fields in the note. Readings of that stretch that counted after the tally's 20,000, and were not yet archived, stay out of the archive. They are in the image's log.
