# Telling a broker's copies from messages

**Status.** It stands, as amended by [stamps](stamps-in-the-log.md) and [twins](twins.md). [Bugs since](bugs/by-decision.md#mqtt-copies).

**Problem.** A broker may send a message once for each filter that it matches, and one without a time then counts for each. Joining filters [hid most of it](bugs/mqtt-filters.md). It left filters that only `#` joins,
and the round trip in which one filter takes over from another.

| Option | Why not |
|---|---|
| `fleet apply` refuses topics that overlap | Breaks fleets that work, since Mosquitto 2.0 sends no copies under 3.1.1. The root does not know a depot's `--mqtt-topic`. The round trip stays |
| A session for each filter | Needs more client names at the broker, and the round trip stays |
| Always MQTT 5 | Measured: under 5, Mosquitto sends 2 copies where under 3.1.1 it sends 1. Every site would change for the sake of a few |
| **MQTT 5 once filters overlap and some mapping dates on arrival** | Chosen. It falls back to 3.1.1 and the old joining |

## Which copy to keep

| Rule | Fails when |
|---|---|
| Keep the copy of the highest filter that matches | The broker [sends only one copy](bugs/brokers-only-copy-dropped.md). Or the highest goes: dropping it and promoting the next are two packets |
| Drop a message that equals the one before and came by another filter | The depot crashes between two copies. Or a pulse by the old filter is followed by an equal one by the new |
| The first as a rule, and the second while the set changes, with a table of what each id stands for | Release 0.4.0 did so. It has the first's fault, and the table [goes with the disk](bugs/queued-copies-after-a-lost-disk.md) |
| Subscribe to `#`, so that there are no copies | The broker's queue fills with other traffic, or it refuses. It is used only where there are no ids |
| **The second, with its two faults mended** | Chosen. It drops nothing whose original it has not seen |

Its verdicts and its recent messages are saved with the times of unacknowledged messages, in a write that was made anyway. That mends the crash.

The other fault is real: copies by the filters A, B, A, B, A, B are three messages if the broker had both throughout, and four if B replaced A and its copies come first. So an id has 16 bits for its filter, and 12 that say which others
it overlapped when it was asked for. The first A then had no B beside it, and cannot be the original of one. One time in twelve, a third filter has set B's bit already.

A unit test publishes after every packet of every change between subsets of five filters. Against Mosquitto, 1,500 equal pulses count once through three kills, and a stream of 1,000 messages a second through four changes of topic.

**What is left** needs equal messages within half a minute on both sides of a change of filters, and also one between two packets that were written together, or that shared bit. One of them is then taken for a copy, or several if both filters have such a bit.
A copy that comes over 15 s or 4,096 messages after its original may count again. A depot that first speaks MQTT 5 with filters that already overlap gets copies with no ids for a round trip.

## A repeat that left the spool early

A test failed once under load. Its depot had been killed before an acknowledgement left, so the broker sent a spooled reading again. By the new clock that was under a minute ahead, so it was logged at once, and shut out a true one.
A repeat now waits for its time if the spool has its sensor that far ahead.
