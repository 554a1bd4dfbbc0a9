# Wide damage to an old segment cost all its readings

**How it showed.** Twenty bytes near the end of a packed segment were destroyed after its mirror had gone. All 35 minutes of it became a gap. In an outage of over
nine hours those readings had not been covered, and never counted.

**The cause.** A packed segment is one stream of code under one checksum. Nothing after the damage can be decoded, and nothing before it can be checked.

**The fix** is in `log/src/copies.rs`. Each packed segment is written twice. The background check makes the copies that are missing, as in a log of release 0.2.0, and
replaces those that are damaged. A copy is used only if it adds up to the next segment's checkpoint.

Parity would have taken less room, but mends only damage up to its own size, and not a file that is missing or that the disk refuses to read.

**Tests.** `damage_of_any_width_to_segments_with_no_mirror_loses_nothing`, `copies_that_are_missing_or_damaged_are_made_again_and_go_with_their_segments` and
`a_full_disk_gives_up_its_copies_for_readings`. The tests of real depots that need a gap now remove the copy as well as the mirror.

**Cost.** The log takes twice the room, and the background check reads twice as much. Copies shorten nobody's retention: a disk with under 128 MiB free, or a tenth if it is small,
gives them up, oldest first. Those segments are then as exposed as they were.

A test that fills a depot's disk once may find that it is not full, since the copies make way. It has to go on filling it until the first 507.
