# Import gave the temperatures another column's unit

**Found by** an outside test of the fixes of import, before release 0.7.0. Release 0.6.0 had it for `%`, and a longer list of units had made it worse.

**How it showed.** With `Time,Temperature,Pressure,Unit` and `39.2,1003,hPa`, `--unit F` was dropped, and 39.2 was stored as °C. With two values and a unit beside each, both units were ignored.

**Cause.** A table had one column of units, which was its only one if none stood beside the value.

**Fix.** Each series has its own. One that stands beside another measure is that measure's.

**Test.** `a_column_of_units_is_only_its_own_values`.

**Cost.** None.
