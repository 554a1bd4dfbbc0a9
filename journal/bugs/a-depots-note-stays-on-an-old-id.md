# A depot's note went to another excursion that had its id

**Found by** the simulator, in seeds 3000421, 3000976 and 3003052. The depot, or the roots, showed it on the same run under another version of the rule.

**Cause.** A new rule's run may get another id at the roots than at its depot, which then takes theirs. Notes were kept and sent by id. The roots may have the old id for that run under an earlier rule, or give it to a later one.

**Fix.** A note names its rule's version, and the roots go by that first. At the depot it follows its run to the new id.

To move every note under the old id was wrong for a list that is made afresh (seed 3004543). To hold notes back until a new list had been compared mended only rebuilt depots, and was removed.

**Test.** Those seeds' kept plans. The judge took an id to mean one excursion for good, and so passed a note on the wrong one. It now allows an id to move only if the depot and the roots both have the note once on that run's other excursion, and neither under the old id.

**Cost.** Two bytes in each such note, on the wire and in the history.
