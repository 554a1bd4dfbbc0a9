# Where the time goes in the national fleet

**The question for many machines.** With the vault in the path of every command, at the full size and at peak: how long does each phase of the main job take beside its limit,
and is that time spent computing, sending, on disk or waiting? One machine cannot say. The whole fleet is 30,103 processes, and with a quarter of it
[32 cores were full](runs/national.md) in every recovery, so the times were the rig's. An earlier run needed about 190 cores to keep the rig out of the way.

A first run on 196 cores never became calm: hosts stole up to 60% of the hubs' machines, and the archive's first merge came on top. So the second has twice as many machines for hubs, and no archive.
