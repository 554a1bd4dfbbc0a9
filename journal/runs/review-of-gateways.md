# Review of the fixes to MQTT, webhooks and line protocol

By someone who wrote none of them, on real processes and with Mosquitto.

| Tried | Outcome |
|---|---|
| An upgrade from 0.4.0, with 250 equal pulses queued or arriving under two filters, with and without copies | Each counted once |
| Three ways of naming a sensor by lines, through that upgrade | Each kept its sensor, and two humidities were refused |
| Messages without times on a shared broker through a move, with neither depot or one cut off | Each counted once |
| The same, with both cut off | [Some counted twice](../bugs/passed-reading-overtook-its-kept-twin.md) |
| Webhooks to both depots, with times and without | Once with times. [One counted twice](../bugs/twins-were-sought-only-for-a-broker.md) without |
| Repeated LoRaWAN frames through a move | [They counted twice](../bugs/kept-frame-counted-twice.md) |
| A device whose frame count never rises | [An open door showed shut](../bugs/stuck-frame-count-hid-an-open-door.md) |
| A move between two depots' Telegrafs | [Every line was refused](../bugs/moved-sensor-refused-for-its-host.md) |

Reading the code also showed [a claim that is told without end](../bugs/refused-claim-told-for-ever.md). Refused filters, the siren and repeated JSON keys were only read.

## Tests that those fixes changed

| Test | Verdict |
|---|---|
| `each_kind_of_client_can_write` | Right. It sent two series as one sensor, which is now forbidden. It checks the same clients and rows |
| `filters_that_overlap_are_joined_unless_the_broker_refuses…` | As strict. It names each filter where it had counted them |
| `filters_that_only_one_for_all_topics_can_join…` | Stricter: once from the first message |
| `at_a_broker_without_mqtt_5_the_first_message…counts_twice`, removed | Right. It demanded a double count, and the test above demands the opposite |
| `a_broker_that_reuses_an_id_at_once…` | Right. It demanded a loss, and is now an expected failure |
| `while_filters_are_level…`, removed with its design | Its two claims are tested by `a_message_is_read_once_at_every_step_of_any_change_of_filters` and `equal_messages_count_once_each_wherever_a_crash_falls_among_their_copies` |

## Leads that were not run

- A depot's machine is replaced, and Telegraf on it has a new `host`. All its sensors are refused until a mapping ignores that.
- `climate,sensor=fridge humidity=50,rssi=-70` raises `rejecting` for good if `fridge` itself comes as JSON.
- Changed values under one time that are kept for a moved sensor may count again if the broker repeats them.
- A mapping reads only the last of two equal field keys in one line.
