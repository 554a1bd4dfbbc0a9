# A full disk that copies on write could lose acknowledged batches at a start

**How it showed.** A review of [an earlier fix](full-disk-leftovers.md) ran the log through random kills, power cuts and full disks, and found two ways.

**A start cut off a batch that had been acknowledged.** A last frame that a whole mirror lacks is taken for one that was never synced. But a write to the mirror could fail, and so could the removal of the file that calls it whole,
which needs room on such a disk. The batch was acknowledged all the same. It is now refused until that file is gone.

**Batches were logged behind a frame that was not on the disk.** Its sync had failed, and the next start had no room to write it again and no mirror to judge it by. A power cut then left a hole, which took its neighbours with it.
Nothing now follows such a frame until it has been written again.

**Test.** `kills_power_cuts_and_full_disks_lose_no_batch_and_no_seal_and_list_nothing`. The tests' disk no longer tears bytes that are written over with what it has already.

**Cost.** A disk that cannot even remove a file refuses readings.
