# A copy of a depot took half of its MQTT messages, unseen

**How it showed.** A spare machine with an image of a depot's disk was switched on at the same site, with no uplink. 254 of 500 readings counted, and no alarm was raised.

**The cause.** Both have one client id, and a broker gives the session to whoever connected last. No hub ever heard the copy, so none refused it.

**The fix** is in `mqtt/takeovers.rs`. A process that has no hub neither logs nor acknowledges a message until it has kept the session for 5 s. The one that was taking messages is back within
about a second, and the broker sends it the same ones. The one that loses such a trial stays away for 15 s. In the same case all 500 now count.

After three takeovers in a minute, a depot reports `shared_session`, which raises the `rejecting` alarm. At first any three hang-ups did, even a proxy's. Now, after one hang-up, the depot opens an idle
connection under another name, and counts the next only if that connection outlasts it.

**What is left.** While the depot is off, the spare keeps the session, and it holds on to it until the depot has a hub. No rule of the spare's own can prevent that. A depot that restarts during an outage must take messages, or
the broker drops them, and so must one whose card has been moved to another machine. The spare has the same bytes as either, and nobody to ask. What it took is in its log. At QoS 0, it also takes what is
published in the second of each trial.

A session of its own for a machine that the disk has not run on would leave the depot's alone. But a moved card with no hub would then get nothing of what was queued for it, and by the time that a hub let it, those readings would be
too old, while the broker dropped all after its first 1,000. That loses readings for good, where the spare's log at least has them.

**Tried: a reserve session.** The broker keeps a second session, which only a process with a hub reads, so a spare cannot empty it. The depot logs its readings with times before it turns to the first. A script stood in
for that client, beside a real depot and Mosquitto with its default queue. It was not built in, because of the last two of these cases.

| Case | Published | Logged |
|---|---|---|
| A spare takes 50, and the depot returns with a hub | 65 | 65 |
| The same, but the depot returns with no hub. It must take the later messages, so the reserve's are too old | 65 | 15 |
| No spare. The depot takes 1,100 with no hub, which fills the reserve, and is then off for 50 | 1,155 | 1,105 |

In the last, the reserve has a gap that the depot cannot see, and its newer messages make those in the first session too old. That loses readings for good in an ordinary outage, which loses none now. Merging the two sessions
by time might mend that. But it would do nothing for the second case, nor for messages without times, which cannot be matched between sessions, and the broker would send everything twice.

**Found in review.** When the broker hung up in a trial, the messages at QoS 0 were logged, since they never come again. An earlier one at QoS 1 for the same sensor was then too old when it did come. It is now logged first, without an
acknowledgement. The test is `a_message_at_qos_0_does_not_overtake_one_that_is_held_when_the_broker_hangs_up`.

**Tests.** `a_depot_with_no_hub_acknowledges_nothing_until_it_has_kept_the_session_for_a_while`, `another_client_that_keeps_taking_the_depots_session_is_reported` and
`a_proxy_that_hangs_up_on_every_connection_is_not_taken_for_a_copy`.

**Cost.** `rejecting` has a new reason. A depot with no hub takes its messages 5 s late after it connects, and up to 20 s late if the broker hangs up meanwhile. Those at QoS 0 wait in memory for that time.
