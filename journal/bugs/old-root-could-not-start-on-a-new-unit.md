# An old root could not start on the unit that the guide had installed

**Found by** an outside test of upgrades, before release 0.7.0.

**How it showed.** The new units have `--default`, which 0.6.0 refuses. The guide installed them while the old roots still served, so one that restarted stayed down, and so did all after going back.

**Cause.** The order of the guide's steps. Any new option in a unit would have done the same.

**Fix.** Units are installed with the package, and the old ones are kept for the way back.

**Test.** None. It is a change of the guide.

**Cost.** None.
