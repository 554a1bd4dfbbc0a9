# The simulator called a slow backlog lost

**Found by** the simulator, in seeds 816627, 816809, 817940 and 818869. Each said that an acknowledged reading never counted.

**Cause.** The judge. Each has 29 to 45 hours of history to send, under half of the default limit or less. It moved steadily, and needed more than the 7 minutes that the judge waits.

**Fix.** The wait starts again whenever a backlog has got further than ever, while half of the limit is in use. That is what is promised. One that stalls, or keeps starting afresh, fails as before.

**Test.** Those seeds' kept plans, in which every reading now counts.

**Cost.** None. The product is unchanged.
