# A depot's note stayed on an id that went to another excursion

**Found by** the simulator, in seeds 3000421 and 3000976. The roots had it on the right one.

**Cause.** A new rule's run may get another id at the roots than at its depot, which then takes theirs. Its notes were kept by id, and so left its page. An edit of the rule then gave the old id to the next excursion, which showed them.

**Fix.** Notes follow their run to its new id. That showed a second fault, in seed 3003052: a rebuilt depot gave a run the id of an earlier excursion that it had forgotten, and the roots put its note on that one. So a list that is new, or of another line, is compared before any note is sent. The first form of the fix moved every note under the old id, even an earlier rule's (seed 3004543). Each note now remembers its rule.

**Test.** Those seeds' kept plans. The judge took an id to mean one excursion for good. It now allows that one case, if the depot and the roots both have the note once on that run's other excursion, and neither under the old id.

**Cost.** After a rebase, notes wait for up to four comparisons, and so for any look back.
