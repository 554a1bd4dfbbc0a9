# A depot's note stayed on an id that went to another excursion

**Found by** the simulator, in seeds 3000421 and 3000976. The roots had it on the right one.

**Cause.** A new rule's run may get another id at the roots than at its depot, which then takes theirs. Its notes were kept by id, and so left its page. An edit of the rule then gave the old id to the next excursion, which showed them.

**Fix.** Notes follow their run to its new id.

**Test.** Those seeds' kept plans. The judge took an id to mean one excursion for good. It now allows that one case, if the depot and the roots both have the note once on the earlier excursion, and neither on the later.

**Cost.** None.
