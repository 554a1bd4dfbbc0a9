# Twins

**Status.** It stands, but for its pairing and what it left open, which [counting](twins-are-counted.md) replaces.

**Problem.** Two double counts of messages without times had been called limits, and [a review](runs/review-of-the-redesigns-of-0.6.md#limits) refused both. One waits in a shared broker's queue for one depot of a move.
The other comes twice from a broker that has no subscription ids. In [runs with a real Mosquitto](runs/messages-through-moves-and-crashes.md), the first made 4 to 13% more count than were sent.

**Decision.** The depot keeps one more fact: since when a message may have waited. An equal message that may be the same one then does not count, and is not dropped. It is pending as `twin`, with an alarm, until an operator says which it is.

- [`Backlog`](../crates/intake/src/broker/backlog.rs) knows to when the depot has taken all that was published. A stamp has that time if its message came from a queue. It is saved once a minute, and when it passes a move.
- A parcel carries that and 16 bits of the message's hash. [The other side](../crates/protocol/src/twins.rs), a depot or a hub, pairs each with at most one of its own. So only as many wait as can be doubles.
- A reading that is passed on keeps both, since a third depot may have counted the message.
- A depot takes what is passed on only once it has caught up with its own broker past that time. Otherwise its own copy would come later, and meet nothing.

| Option | Why not |
|---|---|
| The old depot publishes a marker at its release | It would settle a shared broker with no operator. But the depot must be allowed to publish, and the new one to subscribe, before anything moves. Some brokers hang up on a refusal, and others drop it in silence, which looks like a broker of its own. It could be added to this |
| A setting that says that the broker is shared | The default would still be wrong for some |
| A session for each filter that overlaps | Each needs its own packet ids, queue and end of queue. A filter that changes sessions has the same round trip in which both bring copies. A broker with one session for each user has no second |
| Keep pending all that was queued across a move | It needs no pairing. But an operator could not say which to discard |

**Wrong guesses**, each of which was built.

| Guess | What showed it |
|---|---|
| Pair by value | Seed 25: a cut-off depot reads the same bytes by an older mapping |
| A passed reading needs no stamp | With three depots on one broker, 40 of about 170 such messages still counted twice |
| Two equal readings within half a second are one, whether or not they waited | Depots that come back together take their queues together. Only two that did not wait are now taken for one |
| The first within half a second is the twin | From reading: parcels go newest first, so a steady stream would leave its earliest none. It is now the nearest |

A queued message's pairing leaves a fresh one its twin. Only the real runs showed the need: `a_stream_of_equal_messages_counts_once_though_some_waited_for_the_old_depot` passed without that, until [it was mended](#twins-that-were-new).

**Cost.** Nothing for a reading with a time. A stamp of a delivery has one more bit, which the coder nearly always predicts. A parcel has two more bytes for each such reading. The depot wakes four times a second, where it woke twice.

A broker that sends copies, refuses `#` and lacks MQTT 5 makes a twin of every message on such a topic. That is a standing alarm in place of a standing double count.

## What was left at first

The next sections replace this.

**A broker that is only slow** was a known issue. It was first listed as a limit, which a second reader refused.
A message is no older than the last ping that was answered, but those are 15 s apart, so every move of a door between two brokers would then need an operator. Pings every half second would cure that on a site's own network, and cost hundreds of megabytes a month on a cellular one.
The depot also knows when it has given up waiting for a queue's end. To doubt all that follows would do the same at every busy broker. The marker would settle both.

**Pairing counts equal bytes, and ignores their order.** So where one depot's queue reaches back further than the other's copies, a new message can be paired with a later one's twin. Discarding every twin lost 6 of 167 door messages in one of four runs, and none with a value of its own. That cause is inferred, and was not traced.

## A ping is the marker

**Problem.** A depot took a message for fresh if its connection stood. But a link that has stalled is as quiet as an idle one.

**Decision.** Only an answered ping moves the bound on a message's age. A broker sends what it has before it answers, up to its window. The depot counts the most that it has ever owed at once, and if fewer come before the answer, the broker had no more.
A message that comes over half a second after that ping is `Unsure`, and its stamp has the ping's time. It is one with an equal reading that is dated within half a second, as before. Otherwise it is paired as a queued one is.

That deleted three guesses: that the depot had caught up whenever a message came, that it had until it was held up, and that any queue had ended after ten minutes.

More pings only narrow the doubt, so safety does not rest on them. A broker that has answered within 5 ms is on the site's network, and gets four a second. Any other gets one at each move, and one a second after each message without a time.

| Option | Why not |
|---|---|
| The old depot publishes a marker at its release | It needs a right that depots lack today, and its absence looks like a broker of one's own. So every guess would have had to stay beside it. A ping needs no right |
| Notice a stall by a ping that is overdue | A stall that falls between two pings goes unseen, and a cellular round trip can itself be half a second |
| Ping often only near a move, or while cut off | The stall that hides a move begins before the depot knows of either |
| Take `Unsure` for queued | At a far broker, all that a cut-off old depot passes on would need an operator |
| Trust only a ping that nothing overtakes | A far, busy broker answers none so, which is why the ten minutes were there |

A ping that messages have overtaken bounds only the later ones on its connection. The saved time waits for the next, since those would come again if their acknowledgements were lost.

## Twins that were new

A door was toured through six moves, with crashes, cuts and stalls, in 24 simulated seeds. Each pairing was traced. The guess above, that pairing ignores order, had missed the cause:
**a depot does not know where its queue began,** so messages that it had been sent already make twins of new ones.

| Build | Seeds that lose or double a message |
|---|---|
| Without `Unsure` | 16 |
| Without the save below | 13 |
| With both | 4 |
| With both, and 90 s between outages where those had 5 to 15 s | 0 |

After a crash, a queue seemed to begin at the last save, up to a minute early. [The saved time](../crates/intake/src/broker/saving.rs) now passes each message without a time a second after it. That costs one small file for a lone message, and one a second for a stream.
In the last four, the other depot had itself just taken a queue, and dated it after that saved time. The real run that lost 6 did not do so again, with or without the fixes, so that its cause was one of these is inferred.

**Order did matter, the other way.** A traced real run counted two of 168 door messages twice. A queue was passed on newest first, and its last readings took the earliest twins, which left its first none that was early enough.
Each now takes the latest that it can. All of a queue reach back as far, so that is best in whatever order they come. A hub matches the prompt ones first. No real run was made after this.

**A wrong guess,** which was built and taken out: one reading can stand for both a queued message and a fresh one, so the queued one was paired again, and counted if nothing was left for it.
That never freed one, in 40 seeds of each kind or in the real runs, since parcels that are passed on go newest first.

**Pairing by order was not built.** The overlap is the end of one list and the start of the other, but parcels come in either direction, and a list mixes a depot's own readings with passed ones. A greedy match in order can then find fewer than the overlap, which counts twice in silence.
A door that opens and shuts in turn has the same order everywhere.

`a_stream_of_equal_messages_…` passed without its fix because both depots gave each message the same millisecond, which made the second a duplicate anyway. One now gets it a tick later, and it then failed without the fix.
Since a queue takes the latest twins, that fix matters only for a fresh message just after one, which has a test of its own.

## What is left

**A paced queue** of over a minute looks like a busy site. To doubt until a silence would, at a site that is never silent, pair every new message of a door with those of past months, and hold up all that is passed on.
A marker that the depot publishes to itself would end the doubt where the broker allows it and keeps its place in the queue. It cannot where that is refused.

**The end of a stall.** An `Unsure` reading is one with any equal one within half a second, and can so take the twin of a fresh one that follows it. That then counts twice. The first should be paired again when the second comes.

**The start of a queue** is compared from half a second early, since clocks differ, and a crash can add a second. If the other depot has had a queue too, only the time at which it took that bounds its messages.
The fact that would settle it is a count: this is the depot's third equal message since the one that came at such a time. The other depot would find that one by the nearest time, and count on from it. That would also need no memory between parcels, and would hold through a paced queue.
The count must be on disk before each acknowledgement, which the inbox could provide.
