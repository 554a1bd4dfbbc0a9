# A supervisor for every daemon

**Problem.** A depot that had taken no reading for 90 s said that it was ready, and so did a hub that had stopped altogether. Readiness read flags that only the stuck thread set. A depot's tasks for MQTT, sirens and renewal
were joined by nobody, and a root stopped watching its tasks once one had returned. In one harsh run a depot wrote nothing for 15 minutes, and left no clue.

**Decision.** [One supervisor](../crates/tiertrack/src/daemon/supervisor.rs), with a thread of its own. Each main loop has a pulse, which names its step. After 10 s without one the node is not ready, and logs that step and what the kernel says of each thread.
A task that ends, in any way, starts the process again.

What to do about a loop that stays stuck:

| Option | Why not |
|---|---|
| Only say so | An unattended depot in a true loop would stay stopped for good |
| Abort after a fixed time, or use systemd's watchdog | A step that is only long, on a small machine, would be killed at each start and never end. So would a node on a hung disk |
| Abort only if it uses no processor time | That finds a deadlock, and misses a loop |
| **Start again after 5 minutes, and double that each time** | Chosen. Any finite step ends, and the time that is wasted is at most what it needs |

Time is counted in the supervisor's own turns, so a process that was paused wakes with none gone. It does nothing while any thread waits for a disk: a new process would wait too, and `exec` itself waits for such a thread.
It starts again by `exec`, as roots did already, since `up` and many containers start nothing again.

A stamp at each step alone would call an idle loop stuck. A timer alone would starve behind a busy one. So a pulse has both.

**Small files.** [`KeptFile`](../crates/tiertrack/src/daemon/kept_file.rs) gives each a thread, writes only the newest value, and tries again after a failure. A hub still wants its history and revocations on disk before it acts on them, so it waits
200 ms for those, and not again until the disk has caught up. The log's lines have a thread too, since the log is often on the disk that hangs.

**Cost.** Two more threads in every node, and four more in a hub. A node that is killed may lose its last log line, and a hub the last moment's `dials` or `minute`.

**Not done.** No stack is printed, since that needs a signal handler that is not safe. A message that made the task for MQTT panic would now start its depot again and again. None is known.
A `--tls` folder that does not even answer `stat` still stops its node, which then says so.
