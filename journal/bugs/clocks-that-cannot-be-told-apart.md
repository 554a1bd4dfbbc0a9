# Wrong clocks that are left, and why

Most of these come in pairs of histories that look the same to every node, and call for different things.

## No fix is possible

**A reading that a fast clock let in shuts out its sensor.** A depot that is cut off boots three hours fast, and so does its gateway. That looks just like three
hours without power, after which it must take readings: only a depot "that boots with its clock behind its log, or over 7 days ahead of it, may answer 503". Once the
reading is logged, "a reading no newer than its sensor's last is never logged", and unless it is a duplicate, "it is `rejected`". Both steps are demanded. But a wrong
clock should never lock a sensor out, so it stays a known issue: `known_issue_a_reading_that_a_fast_clock_let_in_shuts_out_its_sensor`.

**A slow clock that the root shares.** Every node is half an hour slow and the gateway is right, or every node is right and the gateway is half an hour fast. The messages
are the same. In the second case the reading must be rejected, so it is in the first. Counting sensors does not help, since one gateway dates them all.
Since readings can be pending, there is [a fix to try](shared-slow-clock-rejects-readings.md).

**A hub that alone answers moves a root ahead.** The root's own clock is years out, the recorded time is three days old by the hub's, and no other machine answers. Either the hub
lies, or the network was off for three days. In the second case depots must be current within 30 s, which needs the hub's time. A second hub outvotes it, and [is now waited for](../replaced/first-hub-sets-the-time.md).

## Open

**A lone hub whose clock stood still overrules a lone root.** The root says that a month has passed, and the hub says none. Or the root has booted a month fast after a
short stop, and must be overruled. Those two machines cannot decide it. Depots' wall clocks could, once they connect, but they are not sent up, and that was not built.

**Readings over 8 days ahead.** Two boots in one outage, each six days fast, look like two real stops, so the depot must log. The root could take those readings. But the
bound on how far ahead a window may be is all that keeps a depot's key from filling the roots' memory, and any wider one lets that key shut sensors out for
longer. It would need a quota of future windows for each depot, which was not built. Nothing is lost or wrong meanwhile: the depot is shown as stale.

**A stolen key puts a log ahead, or shuts out its sensors.** A depot's key can say all that a depot with a fast clock says, which must be believed, and coverage may never go back.
A hub's key can do it too, in three ways: by a cursor that it gives the depot, by a time that it gives the depot, a day at a step, and by a cursor that it gives the root.
The depot could check the first two with another hub, but that gains nothing while the third is open, since every honest hub then repeats the root's cursor. The root cannot wait
for a second hub's word, because a depot with one path must be current. So each depot would have to sign its leaps, and the roots their time, which was not built.
[Bounds on all three ways were tried](what-a-thief-can-still-do.md#tried-and-undone), and the third left honest depots stale.
A lower bound on the lead would not help: a log gives back one part in twenty, so the seven days that must be allowed take 140 days.

Nor can a revocation lift a floor that a false reading has raised. The roots cannot tell which readings were the thief's, and a fast gateway that sent a true one again
would have it counted twice.
