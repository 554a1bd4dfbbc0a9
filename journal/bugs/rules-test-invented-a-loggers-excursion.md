# `rules test` invented an excursion between two uploads

**Found by** an outside test of the archive's commands.

**How it showed.** A logger with `uploads_every = 6h` ended an upload on one warm sample. The running rule listed nothing. `rules test` listed an open excursion, until the next upload.

**Cause.** The archive's history of the fleet had no `uploads_every`. The trial also counted the silence from the sample's own time, where a rule counts from when it was logged.

**Fix.** A change of fleet with any `uploads_every` has a second format. A run that only silence could confirm is judged by the rule's own code, with the true log times of its readings.

**Cost.** Release 0.4.0 cannot read that format. An archive of 0.4.0 gets the column when a hub next stores the history, which is at the next change of fleet or restore.

**What else was tried.** Writing every change in the new format would rename them all, and double every archive's history. A side object for each change would go missing unnoticed. Decoding log times in every scan would slow all for the sake of a few runs. None was built.

**Test.** `a_loggers_silence_confirms_a_run_only_once_an_upload_is_overdue`.
