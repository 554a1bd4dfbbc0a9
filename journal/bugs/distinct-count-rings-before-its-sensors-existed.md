# `count(DISTINCT)` rang for the hour before its sensors existed

**Found by** an outside test of alarms, in release 0.4.0. It needs no fault.

**How it showed.** An hourly `count(DISTINCT sensor)` with an alarm below 2 raised `breached` as the network was founded, though both sensors had always read.

**Cause.** One `Fold` answered two questions: whether more readings can undo a breach, and whether missing readings can be its whole cause. Anything made of several parts was called a mean.
That is safe for the first question and wrong for the second.

| Option | Against |
|---|---|
| Call `count(DISTINCT)` a count | `count(*) / 60` and `20 - count(DISTINCT sensor)` still ring |
| Work the row out over no readings | `count(*) / count(DISTINCT sensor)` is then null, and still rings for a first, partial hour |
| Excuse whatever has a count or a sum in it | `sum(value * elapsed) / sum(elapsed)` is a mean, and would miss a warm first window |
| **Work out what the row tends to as readings dwindle** | 60 lines |

**Fix.** `query/shortfall.rs` gives each part a power and a factor, and keeps the leading term. A breach is a shortfall just if that limit is past the alarm's too.

**Tests.** `counts_and_arithmetic_on_them_have_a_value_without_readings_and_means_have_none` has 16 aggregates. `no_aggregate_rings_for_readings_that_were_missing_before_its_sensors_existed` has the judge's side.

**Cost.** None.
