# Repeats that an id cannot tell

**Status.** It stands.

**Problem.** Three rows of the limits guessed. A crashed broker's queue counted twice, a new message under a reused id was dropped, and so was a change back after a crash. In each the two runs do look alike, but the guess was not the safe result.

**Decision.** [Each waits as a twin](../crates/depot/src/stamps/replays.rs). A live message never does, so a steady fridge makes none unless its broker crashes or reuses ids.

| Question | Options | Choice |
|---|---|---|
| How does the depot see a crash? | Any queued message whose id and bytes are in the log. But ids go round in 27 minutes at 40 a second, so a steady fridge would make twins at every outage. Or save the last ids beside the log, which an old image gets wrong | The id must also be at or behind that of its sensor's last reading, which is in the log. It stores nothing, and only then is the log searched |
| How does it see that a broker goes round? | Wait for 65,535 messages. Or take any broker to, until it reuses an id, which drops the first such message | A broker that takes the lowest free id never passes over one. So one id above the number in doubt is proof. A session of 0.6.0 is taken to have it |
| When may an original be forgotten? | After 15 to 30 s, as before | Once a ping shows that all from a second after it has come |

**A trap.** A twin that kept its message's id was found to be a repeat when it was accepted. So it gets an id of its own.

**Left.** A crash is not seen at a broker that reuses ids, nor for a sensor that has no reading here to go by. A marked change back at such a broker is still taken for a repeat.
If a topic is changed while the old filter's messages are still queued, one set of filters in 144 can still take an equal new message for a copy, since the ids' twelve bits collide.
