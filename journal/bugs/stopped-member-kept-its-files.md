# A member that was stopped as it started went on opening its files

**Found by** CI. `a_disk_from_before_a_rebuild_rejoins_when_all_reboot` sometimes got no answer in a minute.

**Cause.** The test starts a member, stops it at once, wipes it and starts it again. Stopping dropped the task that waited for the thread which opens the data, but not that thread. If it was late, it made and locked
a log in the new folder. The new member then could not open its own, and ended. A real root's threads end with its process.

**How it was traced.** Of 1,500 runs on a loaded machine two hung, both just after that wipe. Reading the test for threads that outlive a stop gave the guess, and strace made the thread late:
`strace -f -e inject=mkdir:delay_enter=30000`. At delays of 3 and 10 ms none of 8 runs hung, and at 30 and 100 ms 7 of 8 did. The earlier guesses, a late snapshot and a fault in `await_replacement`, were wrong.

**Fix.** Each thread that touches the files holds an `Occupant`, and a member ends only once none is left. No new one is given out after that. Then 4,000 runs passed, and 24 with a delay of 60 ms.

**Cost.** A root that is stopped finishes the snapshot that it is saving.

**Test.** `a_member_that_is_stopped_as_it_starts_ends_only_once_it_has_let_go_of_its_files` holds that thread on a pipe.
