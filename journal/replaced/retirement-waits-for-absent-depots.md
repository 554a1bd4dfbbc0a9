# Retiring a depot did nothing while another of its hub's was away

**How it showed.** A tester switched off two depots of different regions, restarted their hub, and retired one. It stayed a source, its sensors stayed in `latest`, and its region's windows
did not settle, for as long as the other was away. No alarm said why.

**Cause.** The root has only the sum over a cohort, so a retired depot left only with all the others. [Remnants](reset-waits-for-absent-depots.md) were for resets alone, and so was the alarm.

**Fix.** A retired depot leaves a remnant too, if it shares no merged row over `latest` with those that stay. Otherwise it waits, and `waiting` names the depots that it waits for.

**Tests.** `a_retired_depot_does_not_wait_for_an_absent_neighbour_that_it_shares_no_row_over_latest_with` and `a_retired_depot_names_the_neighbour_that_it_waits_for`.

**What is left.** A sum over the whole fleet is such a row, so in many fleets it still waits. Its values cannot be taken out of that row. To list it as retired meanwhile would make the row wrong, and
to hold the row would stop it for every other depot. To settle its windows while it is a source would break what `settled` means.
`known_issue_a_retired_depot_waits_for_an_absent_neighbour_that_it_shares_a_row_over_latest_with` shows it.
