# A retired depot was let go while it asked for a place, and never handed over its last readings

**Found by** seeds 5007886 and 5012588, in the last sweep for 0.5. The second was traced.

**How it showed.** A depot was retired while no hub could pass it on to the roots. Its acknowledged readings never counted, though it was linked for minutes afterwards.

**Cause.** The roots wait 15 s for a retired depot, and then let it go once a hub has given its last values. The depot's request came after the wait, and 6 ms before those values. It was at a hub that was not its home, so it was not placed at once.
A request takes back only a depot that has been let go already, and a hub names a link only once.

**Fix.** `awaits_arrears` keeps a depot that owes readings for as long as its request stands at a hub that is up. One with a last report from an old release's folder is not kept, since only letting it go takes that report.
[A review](../runs/review-of-the-last-mends.md) read that in the code, and could not show it, so that guard has no test.

**Tried first.** Any link renewed the 15 s. That cured both plans, but changed the course of runs that had no such race. The fixed plan of 3000685 then lacked an excursion as its depot was brought back, which was not traced.
That plan lacks one under another timing without either change, so [its bug may not be all cured](../../docs/known-issues/README.md).

**Test.** The plans of both seeds, which fail without the fix. It has not been shown on real processes.

**Cost.** Windows wait for a retired depot that asks for a place and cannot yet be given one.
