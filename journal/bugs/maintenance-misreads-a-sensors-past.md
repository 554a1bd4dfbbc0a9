# A maintenance went by labels that its sensor did not have then

**How it showed.** An outside test of clients and connectors found it. A logger was warm on the road, moved to a depot that was under maintenance, and uploaded there. It never paged. In another run a column was renamed during a
maintenance that used it. A note from the maintenance then counted, and a freezer that was still warm paged nobody. And after a relabel the page marked the wrong unit as held.

**Cause.** What a window held is worked out afresh each time, from too little. A stay's first labels were taken to go back for ever, and the past was matched against the present columns.
The page had a second copy of the matching, on the labels that had confirmed the excursion.

**Fix.** `Whereabouts` has every place of the sensor's name, each from the time of its fleet. The timeline notes when each column was added or dropped, and the catalog already kept dropped texts.
A dropped column ends the hold, so what is warm pages then. The roots name the window in the list, and the page matches nothing.
At first they did so unasked, which broke the test that a maintenance changes no record.

**Tests.** `a_run_that_a_logger_brings_from_its_last_depot_is_excused_only_by_a_maintenance_there`, `a_maintenance_holds_a_sensor_just_while_the_fleet_has_its_column`, `the_mark_of_maintenance_goes_by_the_labels_that_a_sensor_has_now`.

**Not chosen.** Refusing to drop a column that a window uses would have left ended windows wrong. Ending an excursion's last place at its sensor's next move would page for the seconds until its depot cuts the run.

**Cost.** A new sensor's readings from before it was added lie in no maintenance. The catalog keeps a sensor's last 16 dropped texts, and a window on an older one loses its past.
