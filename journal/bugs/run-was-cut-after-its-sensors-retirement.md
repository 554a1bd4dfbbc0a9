# A new rule's run was cut 350 ms after its sensor's retirement

**Found by** the simulator, at seed 8602353.

**How it showed.** A sensor was retired, and its rule was edited half a second later. The new version's excursion ended at the next report, and not at the one that had shown the retirement.

**Cause.** The run was held as a repeat of the old version's, and those were cut without looking for an earlier retirement.

**Fix.** Both places ask `cut_by_earlier_retirement`. It costs nothing.

**Test.** The kept plan `an-excursion-ends-wrongly-8602353.json`.
