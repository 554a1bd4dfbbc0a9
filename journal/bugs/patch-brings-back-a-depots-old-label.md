# A column that a PATCH brought back kept its old text

**Found by** an outside test of the operator's tools, in release 0.4.0. It needs no fault.

**How it showed.** `region` was dropped, and `PATCH /api/v1/fleet` brought it back with a depot in the south. That depot's new readings counted in the north.

**Cause.** A patch that relabels a depot implies the rows of its sensors. Only present columns were compared, though one that comes back has its old texts.

**Fix.** Dropped texts are compared too.

**Test.** `a_depots_column_that_comes_back_with_another_text_relabels_its_sensors`.

**Cost.** None.
