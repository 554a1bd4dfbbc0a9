# The reader failed once its program's file was replaced

**Found by** a reading of what Linux gives for a running program's path, and then on real processes.

**How it showed.** After `install` or `mv`, every request got 500, and the reader stayed ready.

**Cause.** It starts a process for each request, by a path that then ends in " (deleted)". A node that restarts itself did the same.

**Fix.** Both use `/proc/self/exe` if that path is gone, which is also the very release that is running.

**Cost.** None.

**Test.** `it_goes_on_once_its_programs_file_has_been_replaced`.
