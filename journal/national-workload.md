# A workload for a national fleet

**Status.** It stands.

**Problem.** Both earlier workloads have even hubs, and sensors that all read each second, in order. The largest real fleets are wide, slow and uneven: 29,000 vaccine stores in India, and 7 million points in 4,600 stores of one grocer.
Tuning against Coldway times 100 would find other limits than theirs.

## Choices

**Hubs' sizes.** A hundred must have from 10 to 3,000 depots, and 30,000 in all. Geometric decay gives that with a ratio of 0.897, but then the last thirty have about 10 each. A power of the rank, less its value at the last rank, does it with an
exponent of 0.49, and leaves a median of about 150. Depots of each size are dealt among hubs at random, so the largest hub also has a tenth of the sensors.

**The standard queries, with their bounds.** An absolute bound of 10 is far tighter over 7 million sensors than over 60,000. Scaling the bounds up would make the traffic target easier by choice of test, so they stay.

**Old readings come in bursts.** One in twenty is late or repeated. Were their ages even over 30 days, each would be an entry in every windowed query, and the workload would measure little else. A logger uploads its memory in one go, so
old readings are runs of 20 to 380, newest first. Each is of one value, which flatters the coder for that 1%.

**Slow sensors skip.** The models move a second at a time. Stepping them once for each reading would keep a door open for five hours, and stepping them each second would cost 7 million steps a second. So a door's state after a wait
is drawn from its chain's closed form, and a count of pallets from a normal.
