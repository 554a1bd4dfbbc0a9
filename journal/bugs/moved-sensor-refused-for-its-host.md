# A moved sensor was refused for its new depot's `host`

**Found by** a review of the fixes to gateways, on real processes. It needed no fault, and was in no release.

**How it showed.** Each depot had its own Telegraf, set up as the guide said. After a move, each of the sensor's lines got 400, for good. Release 0.4.0 took them.

**Cause.** [A series](../which-series-a-sensor-is.md) had come to include its tags, and to follow its sensor. Telegraf adds `host` by default, and that differs between depots.

**Fix.** Until its series has come since its last move here, a sensor goes to a line that differs from that only in `host`. Any other tag, and any second host after that, is still refused.

| Option | Why not |
|---|---|
| Always ignore `host` | Two gateways at one depot, each with a `probe1`, would be one sensor |
| Forget all tags at a move | A core probe could take the air probe's sensor |

**Cost.** Of two such gateways at the new depot, the first has the sensor and the second raises the alarm. They draw again if that depot loses its disk.
A `host` that changes with no move still stops its sensors, aloud. The guide offered `omit_hostname` as a remedy, but once lines have come that too makes a new series. It now says so.

**Test.** `a_moved_sensor_takes_the_host_of_its_first_line_and_no_other_tag`.
