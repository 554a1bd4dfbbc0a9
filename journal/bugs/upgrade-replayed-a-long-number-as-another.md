# An upgrade replayed a mapping with a number of 17 digits as another mapping

**Found by** [a review](../runs/review-of-editions.md) of [the fix that caused it](upgrade-made-old-changes-by-new-rules.md), before 0.5.0 was released. It needs no fault.

**How it showed.** A mapping had `scale = 0.39215686274509803`, and the unchanged fleet was put under 0.4.0. After an upgrade by restart the roots refused stored reports, and the depot was held.
To set such a scale after the upgrade made going back lose every later change.

**Cause.** `Definition::as_in_release_0_4` parsed the JSON and wrote it again, which changes the last digit of some numbers. So the replay made a version that 0.4.0 had not, and a new entry was marked as one that 0.4.0 would make otherwise.

**Fix.** The three new keys are cut out of the text, and all else stays as it is. serde_json's `float_roundtrip` would have changed how every stored number is read.

**Cost.** None.

**Tests.** `a_mapping_with_a_long_number_is_replayed_as_it_was` and `release_0_4_reads_past_a_mapping_with_a_long_number`.
