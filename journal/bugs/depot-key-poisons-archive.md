# One depot's key could plant an object that killed every hub

**How it showed.** A piece that listed 20,000 lost stretches was stored. Every hub that merged it, and every `record` of any
sensor, then ran out of memory, also after the key was revoked.

**Cause.** `Ranges::without` took memory in the square of the number of stretches, and nothing limited that number. In the
same way a merge held all readings with one time, of which a piece could have two million, and one run of each of 240 objects.

**Fix.** `without` is one sweep. A hub refuses a piece with over 1,024 lost stretches, or over 64 readings of a sensor at one
time, and an honest depot ends its piece before that. A merge takes in at most 64 MB of runs at once, and folds too many
stretches into one that is lost. A hub reads a history without putting it in order.

An object that release 0.2.0 stored may have such a part beside other depots' honest ones. Readers pass over that part. The
next merge carries the honest parts on, and moves the object to `aside/`, where `archive verify` reports it.

**Tests.** `crates/archive/src/forgeries.rs`.

**Cost.** None in bytes or format. A merge of over 32 long runs of one depot writes several objects in place of one.
