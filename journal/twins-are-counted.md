# Twins are counted

**Status.** It stands.

**Problem.** [Twins](twins.md) were paired by time spans alone, and by what the answering depot remembered. A depot does not know exactly where its queue began, so a message that it had been sent already could make a twin of a new one, and discarding that lost it.
The end of a stall could count one twice, and so could a queue that a broker paced for over a minute. Four tests showed these.

**Decision.** Keep the fact that was missing: which equal messages the depot has been sent. A shared broker sends both depots the same ones in the same order, so they can be counted off.

- A message that does not count here leaves a **mark**: its stamp, with no reading. Marks for those from before a sensor came are made when the inbox is read for it, so they cost no sync and nothing at all until a move. A pending reading leaves one when another depot has dealt with it.
- A parcel tells of the equal messages before its readings. [Each takes the first that is left](../crates/protocol/src/twins.rs), so from any moment at which neither depot had a message in doubt, the first meets the first and the second the second.
- The answer rests only on the parcel and the log. So a restart between two parcels changes nothing, and a hub runs the same function. The depot's memory of pairings is gone, but for gateways that post to both depots.
- A parcel tells of three seconds. If a queue at the other depot began earlier, that answers `TellMore`, and gets up to 48 messages or queues.
- A reading that is passed on takes the place of its message's mark, with that one's narrower span.

| Option | Why not |
|---|---|
| An ordinal in each stamp, "the third since the one at T" | It needs a counter on disk before each acknowledgement, for every topic, whether or not anything moves. And it fails where the other depot's queue covers T, which was the commonest case |
| A file of recent arrivals | The inbox has them already, with their packet ids |
| The other depot lists what it has counted, and the asker pairs | A long queue's list does not compress, and readings that are passed on go the other way |
| Always tell of 48 | A sensor with a steady value would add 400 bytes to each parcel, and parcels get 60 B/s when the budget is tight |

## What each step gained

A door tours six moves among three depots on one broker, with crashes, cuts and stalls. A third of the seeds have under 3 s between outages, which the earlier test never had. Before, 4 of 24 seeds failed with 5 to 15 s between them.
All the failures below had under 3 s, but for one in the first row.

| Step | Seeds that lose or double a message |
|---|---|
| Marks, and earlier messages in parcels | 12 of 240 |
| A passed reading has its mark's span. A reading that one depot has handed to the other is paired by its time first | 4 of 480 |
| The answering depot's own marks take part, and a message that has counted at one stop is flagged for the next, where it had been dropped. A passed reading that has another's millisecond is no duplicate | 1 of 600 |
| A reading may be paired with a mark of the answering depot's, if that order accounts for all that has counted there | 2 of 1,500 |
| Only a queue that straddles an earlier move is left untold. A message that is later than all that is told needs no accounting for | 0 of 1,500 |

Only the first row had double counts. They came from a fault that was older: when a sensor came back before a reply did, a reading was paired with a neighbour though it had itself been passed on.

**With a real Mosquitto,** one of five runs then counted a door's message twice, which no seed had. The door sent more than a parcel tells of, so the count began amid a queue of the new depot's.
That left it two marks too many, and no pause followed in which the count would have come right. A reading may now take a mark only after such a pause.

**Wrong guesses.** That the depot that is asked needs no marks, since only what has counted matters: its own queue may reach back into a third depot's stay. That a second mark could say that the first was spent: the passed reading then kept its wide span, and made false twins at the next move.

## A paced queue

After a minute with no silence, a depot took its queue to have ended. It now keeps whether the broker has ever sent faster than 50 new messages a second on this connection, measured from a ping's sending so that a link which bunches them cannot fake it.
Until then an unbroken stream may be a paced queue, however long. Mosquitto shows that at once, since six queued messages are enough.

To doubt every site that is never silent would pair each door with its own past for good. So a broker that holds a message back behind faster traffic is [a limit](../docs/known-issues/limits.md#gateways-and-brokers).
The price is a site whose messages at QoS 1 never pause for 250 ms and never pass 50 a second, and whose depot comes back to no queue. It stays in doubt until the next burst, so readings that are passed on to it wait, with an alarm.

A second reader looked for a fact or a safe result in that limit, and found none that is worth its price. The two runs leave every log the same, which a test now shows.

| Idea | Why not |
|---|---|
| Marks show that the broker is shared, so check a sensor's messages until one has no twin | A door that was quiet before its move has none. With marks, a bridge that dropped a message looks the same. And nothing would count at the new depot while the old one is dead, which is the commonest reason for a move |
| Doubt a resumed session for longer | Any length leaves the same two runs, and holds up each pass for that long |

## Found by reading

- A check's route went by the reach of a sensor's first and last pending readings, so the middle of a queue could miss an earlier depot. The index now keeps the greatest.
- The search of the log stopped at the first message that was too late, and so missed a reading that had been passed on under a later time. The index of stamps now lists those.

## What is left

- A new disk does not know where its queue began. That is a limit if the old depot hears no more from the broker. If it does, the two could count back from the end, which was not built.
- A parcel tells of 48 messages from 20 minutes at most. That was first listed as a limit, but it is [a bug](../docs/known-issues/stuck-or-late/new-messages-can-wait-as-twins-after-a-long-queue.md): `TellMore` could say where the queue began, and all since then could be told as one count.
  To tell the older ones as one count unasked is not safe. Any that the other depot was never sent would use up its queue, and a true twin would then count twice. Past 20 minutes the inbox would have to leave a count for each topic and hash.
- A hub reads no marks, and answers `Unknown` where they would matter.
- The index keeps 100,000 marks, from a week at most. A depot that may lack some makes more twins.

## The oracle, read a second time

`kept` excuses a message that came within the contract's two seconds before its sensor was put at that depot. It allows one count and no more, so it is exact.
`passes_to_one_that_has_it` was too wide: it also excused a message that came after the old depot's release, when nothing new is passed on. It no longer does, and 600 seeds pass.
