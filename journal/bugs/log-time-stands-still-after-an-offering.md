# Log time stood still after a restart in the middle of a rebase

**Found by** the simulator, in seeds 930233 and 3000595. A sensor that had been quiet for over 10 s was not `silent`.

**Cause.** A start sets the log's clock by the end of the line. The branches were 45 s ahead of that, and kept their log times when they were offered. The clock then had to catch up.

**Fix.** The clock moves on to the log's end when the offering is over, as it does to a cursor.

**Test.** Those seeds' kept plans, which fail without the fix.

**Cost.** None.
