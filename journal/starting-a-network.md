# Starting 1,541 processes, and getting the same ports back

**Status.** It stands. [Bugs since](bugs/by-decision.md#starting-a-network).

**Problem.** A node's command must work again after the node is killed, while other networks start and stop on the same
machine. Asking the kernel for a free port fails in two ways: the port is in the range that is lent to outgoing
connections, and nothing reserves it while the node is down.

**Choice.** The launcher takes blocks of 32 ports outside that range, and owns each block by listening on its first
port.

**What decided it.** The kernel then settles any contest for a block, and frees it when the launcher dies. A network of
Coldway's size starts in 3.4 s.

| Option | Why not |
|---|---|
| Hand the node an open socket | Its command would not work without the launcher. |
| Lock files in a shared folder | They are shared by file system, but ports are shared by network namespace. |

Blocks are tried in random order, so a stopped network's ports are seldom taken before it resumes. If they are, `up`
says so and stops.

We measured a release build of `tiertrack up` on `tiertrack generate --hubs 40`, with `--tune limit=100`, on 32 cores
with a load of 50 from other work. It took 0.7 s to write 1,541 keys and certificates, 3.4 s until `nodes.json`
appeared, and 0.35 s to stop.

**We changed our mind about readiness.** At first a hub was ready only when it had a root. That forces an order on
restarts, though the protocol needs none, and a hub with no root was still of use, because it told depots to look
elsewhere. It is now ready once it listens.

**The demo's storm.** Pausing a hub is no regional outage, because its depots just move to another. Firewall rules need
privileges. So the demo puts a small relay in the links of one region, and cuts those. Its first run found a real fault:
before the compact encoding, the first full reports used up the hubs' budget, and all 75 depots were stale for 40 s.
