# A report misread the fleet's columns, and listed other depots' excursions

A tester found both.

**A column spelt `Period`** is the period to the roots, but the report looked only for `period`, and guessed. A sensor that missed 24 readings in 25 was 100% on record. The report now reads the column as the roots do.
By reading, `Kind` was missed too, and an empty `kind` took a sensor's limits away. The test is `a_report_reads_the_period_and_the_kind_however_their_columns_are_spelt`.

**A report on a depot** listed the excursions that its sensors had after they left it, since it asked by sensor alone. It now names the depot too. The test is `a_report_on_a_depot_lists_no_excursion_that_was_at_another`.
