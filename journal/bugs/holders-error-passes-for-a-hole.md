# An error at a hub's disk or the archive passed for "has nothing"

**Found by** reading every call that can fail, after an outside test found the like in the depot's log.

**Causes.** A hub's store took one `EIO` for damage. At a start it deleted that table or journal, and otherwise it forgot the block. Its tests failed reads with an error of another kind, and fail now that it is `EIO`.
And a store or an archive that failed gave the same answer as one that lacks the records. A depot with an empty disk then made a break after 12 s, which nothing undoes.

**Fix.** The store keeps what it cannot read, and raises `hub_disk`. A lack now says whether it is *unsure*, as it is too if the archive has not answered in time. A depot with no session makes a hole only after 12 s without such an answer.
One that has a session does not wait, since its hole only keeps readings pending. Nor does any wait if some hub has the log.

**Cost.** One bit on the wire. A depot whose log is really gone is stale for as long as the archive is down, or the disk of a hub in its reach fails. [An alarm](no-alarm-named-a-wait-for-the-archive.md) names that wait.
A hub that is down or hung is still taken to have nothing.

**On the way.** A depot takes no readings while it fetches its log, so at first it refused them for the whole outage. An older case, which expected a break there, showed that. It now logs on from when it would have given up.

The new bit drew the hostile cases anew, and seed 99 of `made_up_messages_of_every_kind…` found an older bug. A stolen hub had staged a false piece of a backlog, and the roots then refused every honest hub that tried to publish that backlog, for good. They now drop what was staged when they refuse such a report.

**Tests.** `reads_that_fail_at_a_start_cost_no_file`, and the simulator's `passing_errors.rs`. Its judge of freshness allows that wait only while the plan has the archive down and has left some record with no other holder.
