# A broker without MQTT 5 dropped the siren's message unnoticed

**Found by** a review of what the documents called limits.

**How it showed.** With a list that was too long, or a topic that was forbidden, the broker acknowledged the message and went on giving out the last all clear.

**Cause.** In 3.1.1 an acknowledgement cannot say no.

**Fix.** The depot reads the retained message back. If that is another, it tries the short list. If there is none, it counts a failure and publishes again. It does not shorten then, since it may only lack the right to read.
It reads on a second connection, since some brokers hang up on a forbidden subscription, and a new state never waits for it.
Mosquitto hangs up after such an acknowledgement. The first fix took that for an ordinary failure, and never tried the short list.

**Cost.** A connection for each change. A depot that may write the topic and not read it counts failures, and publishes every second or two.

**Tests.** `the_siren_sounds_though_a_broker_without_mqtt_5_acknowledges_a_long_list_and_drops_it` and `a_sirens_message_that_a_broker_without_mqtt_5_forbids_in_silence_is_a_failure`.
