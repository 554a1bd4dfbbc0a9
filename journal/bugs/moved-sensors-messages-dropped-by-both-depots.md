# A moved sensor's messages were acknowledged and dropped while its new depot was cut off

**Found by** an outside test of moves.

**How it showed.** Ten of twenty messages with times, at QoS 1, never counted, and the excursion in them was never listed. Nothing was pending or rejected. Webhooks lost them too.

**Cause.** The old depot had heard of the move, so it passed them over. The new one had not, so it listed them as unused fields. It took its own fleet for the present one. The depots need not share a broker: it is enough that the sensor talks to the new one.

| Option | Why not |
|---|---|
| Leave them unacknowledged | A broker sends about 20 ahead of its acknowledgements, so one lamp would stop every reading |
| The old depot passes everything on until the new has heard | It does nothing for two brokers or a webhook, and sends raw readings through the root |
| Keep them as pending, in the log | The log knows sensors by number, and is copied over the uplink. Every battery level would go with it |
| Keep them only while the link is down | A dead link looks alive for seconds, and a change takes seconds to arrive over a live one |
| **Always keep them in a file, until the depot would have heard** | Chosen |

**Fix.** `daemon/depot/strangers/`. A reading whose sensor the depot lacks is synced before its message is acknowledged. When a fleet brings that sensor by a move, those that came since the request go to intake, ahead of any newer message.
One without a time has its date saved with the packet id, so a repeat is a duplicate.

**Cost.** One more sync for each group of messages that has an unused number in it, and two more if that has no time and is at QoS 1. Up to 64 MiB of disk. Hubs have no copy, as of anything that a cut-off depot takes.
A sensor that is new to the fleet has no time from which it belongs, so it still counts only from when its depot hears.

**Tests.** `what_a_broker_sends_the_new_depot_before_that_has_heard_counts_once`, `so_does_what_a_webhook_brings`, and those in `strangers.rs`.
