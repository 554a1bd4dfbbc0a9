# The siren's connection erased the broker's queue

**Found by** an outside test with Mosquitto. With `use_username_as_clientid`, 0 of 40 queued messages counted, and 13 of 40 later ones. Now all 80 do.

**Cause.** The depot took another client id for another session. That setting names every session after its user, so the siren's clean start wiped the depot's, and the two threw each other out for good.
The connection that looks for a rival did the same after any hang-up, so a restart of such a broker cost its queue with no siren at all.

| Option | Why not |
|---|---|
| Name the setting in the guide, or take a second user for the siren | The default would still lose readings |
| Always publish on the readings' connection | That stands still while the log is rebuilt, and Mosquitto hangs up after a message that it refuses. Every site would pay for a rare setting |
| Never ask for a clean session | Saves the queue, but the two still throw each other out, and each start leaves a session behind at an ordinary broker |
| Take turns: connect, publish and leave | Each change of the siren would cost a second of messages at QoS 0 |
| **Ask first to resume a session under a name never used** | Chosen. That erases nothing. If a session is present it is the depot's, and the siren borrows that connection from then on. If not, there is nothing to erase |

The depot's own session must not begin between that question and the clean connection, so they share a lock. It is taken after the dial, so that a broker which drops packets does not keep the siren waiting behind the readings.
A connection of the siren now costs three handshakes. The answer "one session" is kept until the depot restarts, since asking throws the readings out.

**Failed at first.** On the borrowed connection the siren retried a forbidden message twice a second. Mosquitto 2.0.11 hangs up after each refusal, so the readings never stayed subscribed. A refusal is now remembered
for a minute, for messages that are at least as long, so that a shortened list or an all-clear still goes at once. The borrowed connection speaks MQTT 5, since it cannot read a message back.

**Tests.** `with_mosquitto::one_session`.
