# Objects that 0.4.0 archived with pending readings were read as damaged

**Found by** the seeded test of upgrades, in 2 of its first 17 stories. It was in no release.

**How it showed.** After an upgrade, `tiertrack record` failed: "the object … is damaged: it has been renamed". Merging passed such objects over too.

**Cause.** A fix of the archive's readers (082b2810) made an object's name span its pending readings, so that a reader finds them by their own times. A reader works the name out again, and compares.
The version byte stayed 2, so the objects of 0.4.0 were held to the new rule. The samples have pending readings, but only between counted ones.

**Fix.** The wider name is version 3. An object whose name is the same under both rules is still written as version 2, so that 0.4.0 reads it during an upgrade, and says of the others that they are newer.
Taking either name under version 2 would have been shorter, but 0.4.0 would then call the new objects damaged.

**Test.** `the_second_format_has_no_pending_reading_in_its_names`, on an object that 0.4.0 wrote.

**Cost.** A name is worked out twice for each object that is written.
