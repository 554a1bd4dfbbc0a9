# Twins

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

A queued message's pairing leaves a fresh one its twin. Only the real runs showed the need: `a_stream_of_equal_messages_counts_once_though_some_waited_for_the_old_depot` passes without that.

**Cost.** Nothing for a reading with a time. A stamp of a delivery has one more bit, which the coder nearly always predicts. A parcel has two more bytes for each such reading. The depot wakes four times a second, where it woke twice.

A broker that sends copies, refuses `#` and lacks MQTT 5 makes a twin of every message on such a topic. That is a standing alarm in place of a standing double count.

## What is left

**A broker that is only slow** is [a known issue](../docs/known-issues/lost-or-doubled/a-message-without-a-time-counts-twice-if-a-shared-broker-is-slow-through-a-move.md). It was first listed as a limit, which a second reader refused.
A message is no older than the last ping that was answered, but those are 15 s apart, so every move of a door between two brokers would then need an operator. Pings every half second would cure that on a site's own network, and cost hundreds of megabytes a month on a cellular one.
The depot also knows when it has given up waiting for a queue's end. To doubt all that follows would do the same at every busy broker. The marker would settle both.

**Pairing counts equal bytes, and ignores their order.** So where one depot's queue reaches back further than the other's copies, a new message can be paired with a later one's twin. Discarding every twin lost 6 of 167 door messages in one of four runs, and none with a value of its own. That cause is inferred, and was not traced.
