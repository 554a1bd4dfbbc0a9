# After an upgrade was undone and done again, the archive had the first one's labels

**Found by** an outside test of upgrades.

**How it showed.** A fridge was relabelled `food` during the first try, and `vaccine` under the older release. After the second, the roots counted it as `vaccine`, and `ask` as `food`.

**Cause.** There were two. The hub still had the first try's history when the roots asked it to store theirs, and it confirmed that one. And both histories begin at the network's founding, so a reader would have mixed them by version.

**Fix.** A hub stores nothing while its history has another beginning than the roots'. A reader follows each change to the beginning of its history, keeps the later of two that begin at one time, and takes forks in the order that they were made.

**Cost.** Moves reach the archive later while a hub's history is in doubt.

**What else was tried.** From the code, the reader alone was blamed. The failing run's archive had no second history at all. The first fix of the hub held back only while it was ahead of the roots, and passed its test. The outside script still failed, since roots tell a hub that they want no more as soon as its history has parted from theirs.

**Test.** `the_labels_of_an_upgrade_that_was_undone_describe_nothing`, and `a_history_with_another_beginning_than_the_roots_is_not_stored_in_the_archive`.
