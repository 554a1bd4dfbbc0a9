# A hub compresses what it sends its watchers

**Status.** It stands.

**Problem.** A comparison with VictoriaMetrics found that each hub sent [its two watchers](hub-copy.md) 48 kB/s, which is twice its depots' raw volume. A report of under 280 bytes became a push of over 1,100:
its readings in plain postcard, and the depot's certificate with every proof.

**Choice.** A push is coded by the log's own coder, with a new model each time, and leaves out the certificate if that link has carried it for that depot.
One that is too large goes plain as before, so that neither hub's loop codes for more than about a millisecond, however hostile the bytes.

| Two seconds of 38 probes, with a certificate of 400 bytes | Bytes |
|---|---|
| Plain | 1,334 |
| Compressed | 727 |
| And without the certificate | 332 |

These are from the unit test, whose values are made up. At 19 reports a second, with 74 bytes of headers for each of two watchers, that is 15.4 kB/s by arithmetic.
About 130 of the 332 bytes are the signature and its hashes, which no coder can shrink.

| Option | Why not |
|---|---|
| Pass on the depot's own bytes | They can be read only with the models of the depot's whole link, which a watcher that has just linked does not have |
| A warm model for each depot on each link | It would take about 120 bytes a push. But the largest hub would keep four more models of all its sensors, and code each report twice. One frame that is passed over would spoil all after it |
| Name the certificate by its serial, and let the watcher ask | A round trip in the path of `copied_to`, and another message |

The two ends of a link keep the same table, since they see the same pushes in the same order. If they should ever differ, the watcher refuses the push, and the hub then sends every certificate again.
