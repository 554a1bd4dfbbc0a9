# No reader said that readings were pending

**Found by** an outside test of the exports, and by reading the code of the other commands.

**How it showed.** A depot acknowledged four readings of a moved truck, three of them as pending. `export readings` printed one, with no remark. `record` and `ask` were as silent, and a report said that the depot had logged nothing. Only `record` and `report` told of a late upload that may have been lost.

**Cause.** Readers asked only which log was lacking. A pending reading is in log that is whole.

**Fix.** `GET /api/v1/gaps` counts the pending readings that an export leaves out. The archive has each pending record and each that settles one, so `aftermath.rs` follows those. Where it meets a loss, the commands that read a fleet judge that depot's sensors by the code that `record` uses.

**Cost.** Each command opens the period's indexes a second time, and those of the week after. A reading that turned pending over a week after the period is not named.

**What else was tried.** At first a reading was named until its depot had logged it as settled. An older test then failed once in two runs: the reading had counted at the new depot, and the old one had yet to hear. One that the archive has is no longer named.
An object's name could span its pending readings, as it does its rejected ones, and then no week would be needed. But readers check a name against its index, so that takes a new format of object.

**Test.** `every_command_names_pending_readings_until_they_are_settled`, `every_command_names_a_gap_that_a_lost_upload_may_have_left` and `an_export_of_a_depots_log_counts_the_pending_readings_that_it_leaves_out`.
