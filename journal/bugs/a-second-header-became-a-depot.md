# A second header row became a depot

**Found by** an outside test of fleets as people save them, in release 0.4.0. It needs no fault.

**How it showed.** Two `depots.csv` were joined. The fleet gained a depot `depot`, under a hub `hub`, which never reported.

**Cause.** Every row below the header was data.

**Fix.** A row that repeats the header is passed over, with or without a byte order mark.

**Test.** `every_ordinary_way_to_save_a_file_gives_the_same_fleet`.

**Cost.** None.
