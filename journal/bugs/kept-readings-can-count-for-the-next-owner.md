# Kept readings count for the next owner, if a sensor is added, retired and added again in one outage

It was fixed by [the inbox](../the-inbox-is-a-branch.md). What follows was written before that.

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes, which has the steps.

**Cause.** `ingest_kept` takes the name's last stay, and should take the one that admitted the reading.

**Tried,** in 1a5cd93d. The depot asked the roots when each later addition was applied, and picked the stay in which the message had arrived. All kept readings waited for the answer.
Intake also had to stop making such a reading pending, since a depot that was cut off can log a retirement at a time before the outage.
That cured this case, unless the sensor was then moved away. But [the wait gave other sensors' readings away](kept-wait-gave-a-visitors-readings-away.md): of 243 histories, 12 were mended and about 40 went newly wrong.

**Left to try.** Hold back only the sensor that is in doubt, and its move away with it. `Record::Added` would have to go by sensor as well as by version.
