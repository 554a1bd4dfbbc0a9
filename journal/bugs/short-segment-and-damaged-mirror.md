# A short last segment and a damaged mirror lost readings in silence

**How it showed.** A review of the fixes cut a depot's last segment in half, and flipped one bit further on in its mirror. 224 of 300 readings counted, with nothing in `lost` and no alarm.

**The cause.** The merge stopped at the mirror's first bad frame and dropped the rest, which left a valid shorter log. The check of the noted length went by the mirror's size.

**The fix.** The mirror's frames are repaired as a segment's are. Wider damage is kept in the merged file, so that it is dealt with and listed like any other. The noted length is compared with the merged file.

**Test.** `a_short_last_segment_whose_mirror_is_damaged_too_is_repaired_or_lists_the_loss`.

The same review found that `log dump` took damage to the first segment for trimming, and that `log verify` said nothing of a lost end once the depot had started. Both now tell of those:
`a_dump_tells_of_damage_to_the_start_of_the_log_and_verify_of_an_end_that_was_once_lost`.

**The fix made a false alarm,** which a tester found: zeros or junk after the end of a mirror were taken for damaged frames, so a whole log listed a loss. They are now passed over if they begin at the noted length and hold no frame's header.
With no such note, as in a copy of the folder, they cannot be told from lost frames and are still listed. Test: `junk_after_the_end_of_a_mirror_is_no_loss`.
