# Two judges demanded runs of sensors that were not in the fleet

**Found by** the simulator, in seeds 802576 and 804673.

**How it showed.** A true run was not listed, and a rule ended 9 s too early.

**Cause.** Both were the judges'. A sensor was retired before its rule's `since`, which the judge of readings in order allows for, and that of late readings did not.
And a rule was to last while a period could confirm a run, though the only such sensor had yet to be brought back.

**Fix.** Both now go by when the sensor was in the fleet.

**Test.** The plans of those seeds.
