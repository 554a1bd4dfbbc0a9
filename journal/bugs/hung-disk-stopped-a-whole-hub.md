# A hung disk stopped a whole hub

**Found by** a review of the design, and then shown by an outside test of the system's limits.

**How it showed.** Within 2 s of its disk's freezing, a hub stopped reporting. `hub_disk` never came, and it stayed ready.

**Cause.** Its main loop wrote `dials` and `minute`, and also `history` and `revoked-serials` beside its keys. A start wrote `dials` too. Every node wrote its log's lines on whichever thread made them.

**Fix.** Each is [written by a thread of its own](../a-supervisor-for-every-daemon.md). A start waits 3 s for the disk, and then goes on as if the files were lost.

**Cost.** Four threads. If a sync takes over 200 ms, a hub acts on a change before it is on its disk, as it did already when the write failed.

**Tests.** `hubs_whose_small_files_hang_start_and_report`, `a_log_that_nobody_reads_holds_up_no_line_and_says_how_many_it_left_out`.
