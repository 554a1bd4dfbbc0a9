# Owed windows settled as empty while their depot's log was ahead

**Found by** a record of clients' requests, with wrong clocks.

**How it showed.** A depot started once with its clock an hour fast, and was later cut off for 140 s. All 13 windows of the outage were settled with `no_readings`, were exported so, and raised a critical alarm for too few readings. Each had 100.

**Cause.** An owed row covers its depot to the start of the outage, in log time, which was an hour past each window's end. That was capped by the true time of the *present* cursor.

**Fix.** The roots keep how far the depot had really lived when each owed outage began, and rows and alarms go by that. Working it out from the present lead was not taken: a log leaves out downtime, and its lead may have ended since.
The simulator's new judge of settled rows had the same blind spot, since it asked that a reading be in time by the log as well. It now goes by the true time alone while the network's own is right.

**Cost.** Under such a log the present windows are owed too, and do not settle until they are paid. A held row still goes by its depot's present lead.

**Test.** `owed_windows_wait_for_a_depot_whose_log_is_ahead_of_them`.
