# A joined file's second header was read as a row, and swapped labels

**Found by** an outside test of clients and connectors. Two regions' `depots.csv` were joined, with their label columns in different orders. `check` passed it.
The second header became a depot `depot` at a hub `hub`, and the rows below counted under the wrong labels.

**Cause.** `Header::is_repeated_by` knows only an identical header, and anything else was a row.

**Fix.** Below the first row, one that names both fixed columns is refused, if it also names a label column or has a fixed column's name where its own name should be.
A fleet whose one depot is called `depot`, at a hub `hub`, is read as before.

**Test.** `a_joined_file_whose_header_differs_is_refused`.

**Cost.** A depot `depot` at a hub `hub`, or a sensor `sensor` at a depot `depot`, has to be in its file's first row.
