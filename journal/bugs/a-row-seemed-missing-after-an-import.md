# A row seemed to be missing after an import

**Found by** seed 7103302, which shrinks to one import under a query with `previous = 6`. The fault was the judge's.

**Cause.** A request from the beginning leaves out the windows before the network's start, up to the first in which a reading matches. The judge demanded a row from the first window that had ever had a term.
An imported batch gave an earlier batch's reading the `previous` 6, and its own next reading replaced that in the same millisecond. So at no coverage did anything in that window match, and the depot rightly sent nothing.

**Fix.** The judge demands a row from the first window that has a term which still stands. [The API's guide](../../docs/api.md) now says which windows are left out.
To send an empty entry for each window that a late reading touches would have cost bytes, for a row whose value is null.

**Test.** The kept plan, which passes under 24 timings.
