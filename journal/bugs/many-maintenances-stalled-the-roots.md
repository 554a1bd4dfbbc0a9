# Many maintenances stalled the roots once a minute

**Found by** an outside test of the system's limits.

**How it showed.** With 900 maintenances and 80,000 waiting alerts, no root answered for 22 s in each minute.

**Cause.** Each alert was matched against each window's labels, twice, in one command. The pager did the same in each round.

**Fix.** [An index](../../crates/root/src/state/excursions/windows.rs) joins the windows that have the same labels, and files each such kind under its rarest label. An alert looks only at the kinds under its own labels, and only at the times that bear on it.

Remembering the result for each sensor was the first idea. It leaves sensors times windows, which is 60 million for a thousand nightly windows in a mass thaw.

**Cost.** The index is made again after each change, and once a minute. [The counts](../the-work-of-one-step.md).

**Tests.** `an_alert_is_matched_only_against_its_own_sensors_maintenances`, `an_alert_is_not_matched_against_maintenances_that_are_yet_to_come`.
