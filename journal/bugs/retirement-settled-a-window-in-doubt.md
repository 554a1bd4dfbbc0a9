# Retiring a depot said that nothing was read in a window that its lost disk had read into

**How it showed.** In 2 of 7,500 new simulated seeds (90000131 and 90004993), a settled count said `no_readings`, and so would have been exported as empty, though a sensor had read.

**Cause.** A zero in a window that was open when a disk was lost [does not settle](rows-misstated-their-sources.md), since that disk never said whether its sensors read.
The doubt was dropped for every row with no depot left to wait for. That was meant for windows that began after a retirement, and it also took in all the earlier windows of a retired depot.

**Fix.** The doubt stays if the window began, or the disk was lost, before the row's sensors were retired.

**Test.** `retiring_a_depot_does_not_empty_a_window_that_was_open_when_its_disk_was_lost`.

**Cost.** Such a zero stays unsettled after the retirement, as it was before.

**The same for a depot that was slow to hear.** The simulator found it, in seed 291065. A depot logged for a retired sensor until it heard, and had yet to report the end of that window. The row's other
depots were retired later, so the doubt was dropped, and the row said `no_readings` until that report. It now waits for it. The test is
`a_window_that_a_retired_sensor_read_into_is_not_empty_once_the_rows_other_depots_are_retired`.
