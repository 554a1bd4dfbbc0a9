# A customer's chart had the former owner's readings

**Found by** an outside test of tokens, in release 0.4.0.

**How it showed.** A sensor was relabelled while its depot was cut off. What it read meanwhile counted for the old owner, and the roots' `/history` showed it to the new one.

**Cause.** The root cut the period at the time of the relabel. But a reading has the labels that its depot had heard of.

**Fix.** The token's labels go down with the question. The depot reads only the numbers that have them. The archive leaves out the versions of the fleet under which the sensor was another's. Cutting at the time when the depot heard was not enough: it hides the new owner's late readings, and shows the old one's that are dated ahead.

**Test.** `no_route_stream_or_export_shows_anothers_value_while_sensors_are_handed_round`.

**Cost.** A field in two messages, of one or two bytes for other tokens. Archived readings that have no version are left out of such a chart, which then says that it is incomplete.
