# Junk after the end of a mirror is listed as lost

**How it showed.** A tester added zeros to a mirror, and a whole log listed a loss. That was [fixed](short-segment-and-damaged-mirror.md) where the file `length` vouches for the segment's end. If it is missing or old,
as in a copy of the folder, the range is still listed.

**Still open, and no fix is possible with these files.** Take a log with one more batch, cut that off its segment, and zero it in the mirror. Every byte is then the same, and an acknowledged batch is gone.
The test builds both and compares them. A start must treat them alike, and a range that is listed for nothing does less harm than a loss that is not.

A power cut alone cannot cause it: a frame is mirrored only once it is synced in its segment, so a mirror is never the longer.

An end mark after each frame would tell the two apart. But the next frame would have to be written over it, and the log is safe through power cuts because it never writes over synced bytes. A copy of a live
folder could also lack the mark, and would then list a loss in its turn.

**Test.** `junk_after_the_end_of_a_mirror_is_listed_as_lost_if_its_length_is_unknown`.
