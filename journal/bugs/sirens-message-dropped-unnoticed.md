# A broker dropped the siren's message, and nobody was told

**Found by** an outside test of brokers.

**How it showed.** Mosquitto's list of access left the siren's topic out, and the depot counted no failure. With `message_size_limit`, "all clear" stayed retained while 40 fridges were warm. A broker that allows no retained message never told the siren.

**Cause.** The siren spoke MQTT 3.1.1, in which a broker may acknowledge what it refuses, and cannot state its terms.

**Fix.** It speaks 5 where the broker does, and a refusal is a failure. A count alone sounds nothing, so it then tries a list of one excursion, and then without retaining. Where the broker says that it retains nothing, the state is repeated every 2 s.

To subscribe to the topic and wait for the echo would also work in 3.1.1. But a depot that may write and not read it would then count failures for ever, with a siren that works.

**Cost.** Up to three more short connections for each failed try.

**Tests.** `a_sirens_message_that_the_broker_forbids_is_a_failure`, `the_siren_sounds_though_the_list_is_too_long_for_the_broker` and `the_siren_sounds_though_the_broker_allows_no_retained_message`.
