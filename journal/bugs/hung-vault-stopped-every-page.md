# A vault on a share that hung stopped every page

**Found by** an outside test of the system's limits, on a frozen file system and on a mount that answered nothing.

**How it showed.** Within 2 to 12 s the leader judged no alarm, paged nobody and gave no answer. It stayed ready and went on leading, since consensus has threads of its own.
A root that was started meanwhile opened no port.

**Cause.** A timeout ends a future, and not the call that its thread is in. The vault shared threads in four ways:

| What | Ran on |
|---|---|
| Each write to the folder | The API's 32 blocking threads, which also judge alarms and page |
| The look at the folder before each write | The thread that was to time it out |
| The notes of pledges | The blocking threads of consensus. Found by reading |
| Making the folder as a root takes over | A thread of consensus itself. Found by reading |

**Fix.** Every request goes through `Vault::ask`, to a runtime that nothing else uses, and its timeout runs on the caller's. The look at a folder is a blocking job in the archive too, where it
held up a hub's timeouts for fetches.

A write that hangs keeps its bytes, and a state is written again after each timeout. That would have been a megabyte a second for as long as the hang lasted. So only two states may be on their way.
A bound on all requests was considered, and dropped: requests to a bucket can be cancelled, and those that are stuck on an old mount would have kept out the ones to a new one.

**Cost.** Two threads at a root, and two hand-overs between threads for each write.

**Test.** `a_folder_that_hangs_takes_no_thread_from_its_callers`.
