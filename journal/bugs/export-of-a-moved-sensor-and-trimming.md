# An export was wrong about whether a moved sensor's readings were trimmed

**How it showed.** Testers found both ways. A whole export with `--from` before the sensor's move warns that readings may have been trimmed. And if its later depot has trimmed some while the first has trimmed none,
an export from before its first reading lacks those and says nothing. `tiertrack record` has them all.

**Cause.** [The warning](exports-left-things-out.md) asks whether the present depot has a reading from before the period, and then whether the history has one before the first that was exported.
But each depot trims from the start of its own log, so what is gone can be in the middle of the export.

**What was tried.** The needless warning was dropped where another depot still had a reading from before the period. A tester then showed that it had also covered what a later depot had trimmed, so that more exports
were short without a word. A hidden loss is worse than a needless warning, and the change was undone.

**Fix.** Each of the sensor's depots says which of its times may be missing from its log, at `GET /api/v1/gaps`.

**Tests.** `an_export_warns_of_what_a_later_depot_has_trimmed` and `an_export_does_not_take_readings_at_an_earlier_depot_for_trimmed_ones`.
