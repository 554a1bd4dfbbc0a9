# Telling a broker's copies from messages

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
| Keep the copy of the highest filter that matches | The highest goes. Dropping it and promoting the next are two packets, and a message between them is lost or doubled |
| Drop a message that equals the one before and came by another filter | The depot crashes between two copies. Or a pulse by the old filter is followed, however much later, by an equal one by the new |
| **The first as a rule, and the second only while the set changes** | Chosen. Each id stands for the rule that was in force when the broker queued the message, so a queue is read rightly however late |

A unit test publishes after every packet of every change between subsets of five filters. Against Mosquitto, 1,500 equal pulses count once through three kills, and a stream of 1,000 messages a second through four changes of topic.

**What is left** lies inside the round trip of a change, and needs more besides: a crash between one message's two copies, or equal messages between two packets that were written together. A depot that upgrades with filters that already overlap
gets copies with no ids for the first round trip.

## A repeat that left the spool early

A test failed once under load. Its depot had been killed before an acknowledgement left, so the broker sent a spooled reading again. By the new clock that was under a minute ahead, so it was logged at once, and shut out a true one.
A repeat now waits for its time if the spool has its sensor that far ahead.
