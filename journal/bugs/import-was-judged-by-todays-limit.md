# An import was judged by today's limit

**Found by** an outside test of a month's routine.

**How it showed.** A fridge was at 11 °C under a limit of 8, which only a USB logger saw. The limit was raised to 12, and the file was imported afterwards. No excursion was listed.

**Cause.** Its readings were newer than any that the sensor had, so they came in order, under the present labels.

**Fix.** [A reading has the labels of its own time](../labels-of-its-own-time.md), which also says what that costs.

**Test.** `readings_come_to_the_same_whether_they_are_on_time_or_late`.
