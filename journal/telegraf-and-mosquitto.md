# What Telegraf and Mosquitto really do

**Status.** It stands.

**Problem.** A review of both sides' code found assumptions that nobody had tested. Neither Debian nor conda-forge packages Telegraf, so its part was confirmed in its source
(`plugins/outputs/influxdb*`), and is tested with requests written by hand. Mosquitto 2.0.11 was run.

| We had assumed | It does | Now |
|---|---|---|
| A sender repeats a batch after 408 or 429 | `influxdb` drops it at any 4xx. `influxdb_v2` and `_v3` drop it at 408 | Both are 503 on the paths of line protocol |
| It reads a 201's "send the rest again" | `_v2` and `_v3` return before reading the body | A history that is too wide gets 503, and each try logs more of it |
| InfluxDB 1 and 2 are all there is | `_v3` posts to `/api/v3/write_lp`, and drops every batch at our 404 | Served |
| `persistence true` keeps a queue | Of 50 queued messages, none outlived a `kill -9` four seconds later. With `autosave_interval 2`, all did | The guide sets the interval |
| A session is never lost | A broker with no persistence starts a new one, and the depot said nothing | `lost_session` |

A 401 stays a 401, though `influxdb` drops the batch. A depot cannot tell a token that has yet to reach it from a wrong one, and a 503 would hide a typing error for ever. The guide advises the newer outputs, which keep the batch.

A partial write stays a 201. A 400 would make Telegraf log it, but promises that nothing changed.

A lost session is not put in `lost`. That lists log that is known to be gone, and a broker that restarts between two messages has lost none.
