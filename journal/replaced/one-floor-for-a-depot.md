# A reset dropped acknowledged readings that had never counted

**How it showed.** After an old copy, an empty disk, damage, a restore past a trim, or a retirement and return, a gateway's buffered
readings never counted. Nor did any sensor's fresh ones while another sensor's clock was fast. An old copy whose lost log had run ahead
lost all that it took before a welcome. Nothing was listed.

**Cause.** The floor of a reset was one reading time for the whole depot, and one log time. Whatever was under either was left out.

**Fix.** The root keeps a bound on each sensor's last covered time (`lasts.rs`), and the marks of what was covered (`past.rs`). At a
reset the depot settles its disk against those (`depot/settlement.rs`). A disk that holds all that was covered takes exact floors from its
own log. Readings above their floors count, and those in covered log time are logged again after it. The rest are in doubt: they are kept,
listed in `lost`, and raise `readings_lost`. Intake rejects only what is under its own sensor's floor.

**Tests.** Those in `sim/cases/resets.rs`. The simulator no longer excuses any reading on a disk, and checks every bound at every look. One
seed in four has old copies whose logs ran ahead, copies that take a depot's place, and gateways that send everything again.

**Cost.** Reports, places, welcomes, cursors, the root's state and the note each gain a field. Sensors that keep step cost no bytes. Others
cost about six for each change of bound, from a bucket that refills at 0.36% of raw volume for a depot of 40. A reset reads the log from
where the disks part, once. A depot that has logged readings again is current up to 3 s later, as after a restart.
In one run of `bench calm --hubs 2 --workload hard`, with the other fixes of this release, steady ingress went from 0.464% to 0.468%.

**What is left.** Exact floors for a disk that is gone would take about 3% of raw volume. So a reading up to 1.5 s newer than its sensor's
last covered one may be rejected, or listed as in doubt, [if its hub fails too](../bugs/doubt-after-a-lost-disk.md). If a copy and the depot both took readings of one sensor, [some of the depot's](../bugs/outage-in-doubt-after-a-copy.md) are in doubt.
So may some of an image's be, if it was made [between several starts in one outage](../bugs/image-from-two-starts-before.md).
