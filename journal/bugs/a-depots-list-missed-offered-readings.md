# A depot's own list missed late readings that were offered at a log time which it had passed

**Found** by seed 7100113, with debts forced. Its shrunk plan also failed with none, under one timing in 24.

**Cause.** Offered readings are logged at the first log time that is not sealed, which can be that of the last batch. The list has usually passed that, and notices by a digest of the tip.
But a tip has only each sensor's last *log time* with a late reading. So if the sensor already had one at that very time, the digest stayed the same. The roots were told of the longer run, and the depot's page never was.

**Fix.** While the newest log time with readings has late ones, the digest also counts that time's records.

We thought of counting all records. News of the catalog would then have every depot make a day's list afresh. Logging each offered batch a millisecond later would take a large branch ahead of the clock.

**Test.** The kept plan `a-depots-list-is-not-the-roots-7100113`.
