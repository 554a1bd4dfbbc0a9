# A LoRaWAN frame counts twice if its sensor moves between its two hearings

It was fixed by [stamps in the log](../stamps-in-the-log.md). What follows was written before that.

**Found by** an outside test of clients and connectors. Two depots shared a broker, and a frame was heard twice, 4 s apart, with a `fleet apply` between. It counted at both, in 2 runs of 2. A move after both hearings passed.

**Cause.** `Frames` knows only the hearings that its own depot has taken in. The new depot has kept the first as a stranger's, but `Stranger::belongs_here` leaves that out, since it is from before the move.

**Why it is open.** No fix has been tried. Showing `Frames` the kept hearings from before a move would mend it at a shared broker, but not where each depot has its own webhook.
There the new depot has to ask the old one by frame, and a move's questions are only by time.

**Test.** `known_issue_a_frame_counts_twice_if_its_sensor_moves_between_its_hearings`.
