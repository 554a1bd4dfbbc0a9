# The first fixes for 0.5

## Outside tests of release 0.4.0

Three tests read the code where features meet, and showed each find on real processes.

| Of | New bugs | What held |
|---|---|---|
| The core | 8, six of them in excursions | 18 recordings under faults, with about 650,000 rows checked against SQLite. No row was wrong, and no reading doubled |
| Clients and connectors | 8 | 14 runs of random SQL, with about 240,000 values. 143 ways to save a fleet |
| The operator's tools | 16 | |

Reading found nearly all of them. None tried certificates, replacing a root, or clones.

## Second readings

Each batch of fixes was then given to someone who had not written it. They found nine bugs that fixes had made. Five are fixed, and two went with a fix that was undone.
One that is left is [a door that an upgrade leaves unlisted](../bugs/tightened-rule-misses-an-open-door.md). The other is that a retired depot can raise an old alarm (until [0.6](../retirement-stages.md)). Its fix stays, since the old bug lost readings.

- [Gateways](review-of-gateways.md)
- [Retirements and disk errors](review-of-retirements-and-disk-errors.md)
- [Upgrades, and readers of the archive](review-of-upgrades-and-readers.md)
- [Pages](review-of-pages.md)
- [Saved totals](review-of-saved-totals.md)
- [Rule edits, and limited tokens](review-of-rule-edits-and-scope.md)

## Runs

| At | Run | Result |
|---|---|---|
| fa14f96c | Every test, on a busy machine | 7 of 2,248 failed. Two were plans or seeds that had been drawn anew, two demanded that an impossible alarm is saved, and three were of documents |
| fa14f96c | The 86 scripts of earlier releases' bugs | All pass but the reboot with one root down, which was never fixed |
| e8c22d8d | Seeds 0 to 1,999 | Six failed that had not, and six passed that had failed |
| 61d4ae56 | Every test | [The search for shapes](../bugs/the-search-for-shapes-was-blind.md) failed |

Each of the six new ones was shrunk, and its plan was played on 0.4.0's state machines under 100 timings.

| Seed | What goes wrong | At 0.4.0 |
|---|---|---|
| 1347 | A pending reading is not shown | Fails |
| 1498, 1970 | A depot is stale | Fail |
| 848, 1766 | A depot is stale after its archive is back | Pass, by taking the archive's error for "has nothing" |
| 1347 | An excursion under a new rule is missing | Passes. The judge now demands more of such rules. Not traced |
| 1972 | A depot and the roots give one open run different ids | Passes, so a fix may be the cause. Not traced |

Seed 320224 was among those that a test demands to pass. It now fails as 1972 does, and its plan fails at 0.4.0 too. It has become an expected failure that allows no other violation.

What the fixes cost in time and traffic has not been measured.
