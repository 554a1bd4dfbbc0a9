# An old copy from between several starts listed readings as lost that had counted

**How it showed.** A review of [an earlier fix](../bugs/image-from-two-starts-before.md) found it. An image was made after its depot had started once in an outage, and the depot started twice more. When the
image was put back, its last readings were listed in `lost`. So were all of an image's, if its depot had started 16 times since.

**Cause.** A cursor has a fixed size, so it could say where only two boots had ended. And a hub passes on only the newest cursor, so starts were missed while it was cut off from the root.

**Fix.** A report lists the end of each boot that it passes, beside its cursor. The hub keeps those until the root has them. The root keeps 128 for each era.

**Tests.** `an_image_from_between_the_starts_of_one_outage_has_nothing_in_doubt`, `an_image_from_between_starts_that_only_its_hub_heard_has_nothing_in_doubt` and
`an_image_from_before_a_hundred_starts_has_nothing_in_doubt`.

**Cost.** A list in reports, in place of a field in the cursor. The root keeps 24 bytes for each start in which a depot logged anything.

**What is left.** Boots have random ids, so a root that keeps a bounded record of a depot must forget some: now those before the last 128. A report looks for at most 32, since each takes a search of the log.

No fix is possible with a bounded record. An image knows only its own boots, and any start may have been a copy's, so no numbering shows that one is in the line that counted. Only the root's memory of that boot does.
A summary such as a Bloom filter errs by saying yes, which would take a copy's readings for counted and drop them unlisted. Raising the limits only moves the case.
