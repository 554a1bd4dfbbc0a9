# A depot forgot a hub that it had learned of, and was stale for good

**How it showed.** A tester replaced a hub by the book: the new one went in `hubs.csv`, its depots were given it as their home, and the old one was retired. All was well until a depot
restarted. It dialled only the old hub, for ever, and 47 of its 138 readings counted. By reading, a depot also never followed a learned hub to a new address.

**Cause.** What it learned was only in memory.

**Fix.** The note has the learned hubs, in their order. A learned address follows the fleet's. While a link to that hub is open, only that hub can change it, so that another's stolen key cannot.

**Tests.** `a_depot_that_restarts_finds_the_hub_that_replaced_all_those_it_was_started_with` and `a_learned_home_follows_the_fleet_to_a_new_address_and_is_recalled_in_its_place`.

**Cost.** A field in the note, which is written when the home changes. A depot that loses its disk knows only the hubs on its command line.

**Found by a tester of the fix.** A new address reached a depot only when it moved, so one that knew no other hub was stale for good once its hub had gone there. The root now sends the address when the fleet is applied,
and the hub keeps it for later welcomes. The test is `a_depot_follows_the_only_hub_that_it_has_learned_of_to_a_new_address`.

At first the new address took the old one's place, and a tester showed that a mistyped one then stranded the depot. Both are now dialled in turn, and kept in the note, until the new one has answered.
The test is `a_learned_homes_old_address_is_dialled_too_until_a_new_one_has_answered`.

**Found by reading.** The root sent a new address only once, so a hub that was cut off then never passed it on. Nor did one that was just adopting the depot. The root now repeats, after each sync, the address of every home that has ever
changed it, and the hub tells the members that have not heard it. That costs a message and a field in the roots' state. The test is `a_hub_that_was_cut_off_when_its_new_address_was_applied_passes_it_on`.
