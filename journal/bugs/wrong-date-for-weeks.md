# A wrong date that lasted for weeks made things expire early

**How it showed.** Every clock and most sensors were a year ahead for two weeks. Hourly windows and readings that were weeks old were then forgotten.
And a depot that never ran for a minute at a time forgot nothing at all.

**Cause.** The [calendar](clock-ahead-erases-windows.md) believed a lead that had lasted a week, however long things were to be kept. A depot first
advanced and saved it a minute after its start.

**Fix.** A wrong date cannot be told from a long shutdown, so a lead is now believed only once it has lasted as long as things are kept. All that was dated
before it is then old enough by the time that was seen to pass, and what came later is dated by the same clock as judges it. That goes for a date that is
wrong from the founding too. A depot's calendar waits for its retention. The roots have nine, which wait from one week to 256, and each query goes by the quickest
that waits long enough. One alone would have kept windows of 10 s for years after a long shutdown.

A depot also saves its calendar 7.5, 15 and 30 s after its start, and trims then if its runs have added up to another minute.

**Tests.** `no_window_is_forgotten_early_however_long_every_clock_is_wrong`, `a_wrong_date_that_all_clocks_and_sensors_keep_lets_nothing_expire_early` and
`a_depot_that_never_runs_for_a_minute_still_trims_its_log`.

**Cost.** About 100 bytes in the snapshot, and three more writes of the note after each start. After a node has been off, it keeps that much more for up to
twice its retention, or four times at the roots. Hubs go by the slowest date in use, so they pass on that much more of a backlog's short windows.
