# A report did not mention rejected readings

**Problem.** A depot refused 15 readings of 14 °C, and the auditor's report said of that gap: "The depot logged nothing from it at that time."

| Option | Why not |
|---|---|
| Ask the depot through the root, as `tiertrack rejections` does | It keeps three samples, in memory, and the report must work years later with no node running |
| Keep the root's `rejecting` alarms | They name no sensor, time or value |
| Log each rejected reading | A broken gateway is refused thousands of times a second |
| **Log a sum for each sensor and reason, once a minute at most** | Chosen. It reaches the archive like any record |

The first is logged at once. Nothing is written to an empty log, or to a disk that may be an old copy until a hub has welcomed it, since resets
still read meaning into a log's marks. So a depot that has never taken a reading notes nothing, and a restart forgets up to a minute.

The same report had a three-day excursion beside "Time above 8: 0 s". Both were right: one warm reading, and then silence. Counting the gap as warm
would assume what nobody saw, so the report now gives that time beside the other, and says how much of each excursion lies in gaps.
