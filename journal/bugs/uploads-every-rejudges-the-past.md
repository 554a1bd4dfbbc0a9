# A change of `uploads_every` rejudges runs that the roots have yet to hear of

**Found by** an outside test of restores.

**How it showed.** One change gave a fridge an `uploads_every` and took a logger's away. After a restore the fridge's excursion was gone, and the logger had one. A cut uplink showed the same in one run.

**Cause.** The log records when a `period` changed (`depot/src/hearing.rs`), but not an `uploads_every`. `Run::deadline` uses the present one for old log too.

**Fix.** The depot logs each sensor's former wait beside the `Heard` that ends it, and a deadline goes by the wait of its own time. A log's facts have a frozen format, so the note keeps these at hand.
A depot whose note lacks them reads the batches of the hearings since a day before its cursor.

**What failed first.** The first version kept them only in the note. It passed its own cases, and seed 206 then showed that events depended on more than the log and the catalog.

**Cost.** A new kind of record. A change that 0.4.0 heard of was never logged, and still applies to all the past.

**Tests.** `a_restore_drops_no_excursion_from_before_its_sensor_had_an_uploads_every` and its neighbour. Seed 808237 was worse: the depot took restored roots to have an open run, and never told of it.
That is `restored_roots_hear_of_an_open_run_whose_sensor_has_lost_its_period`.
