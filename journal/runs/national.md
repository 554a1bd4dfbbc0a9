# The first runs of the national fleet

Each is one run of `tiertrack-lab scale --workload national`, in a release build, on a machine of 32 cores that ran nothing else. [Thirty hubs](../a-large-hub.md) recovered within the targets. A hundred did not finish starting.
