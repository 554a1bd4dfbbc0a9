# A large depot's rebuild called the rest of its hour a hole

**Found by** an outside test at the stated limits. A depot of 2,400 sensors lost its disk 8.6 million readings after its totals, and broke, though two hubs had them all.

**Cause.** A fetch is held in memory, and stopped at 8 million records. Totals came hourly at best, and a limit of 1,000 B/s, meant to guard the archive against a thief, made large ones rarer still. Nothing tied the two numbers together.

**Fix.** One constant now gives both. Totals are due after 4 to 16 million records, by their size, whatever the time. A fetch takes four times that. The thief's limit holds only for what goes to the archive.

Two more limits on that path were below the stated size of a depot, by arithmetic:

| Limit | Reached by | Now |
|---|---|---|
| Totals of over 8 MiB were never sent, in silence | 65,535 sensors with 128 bytes each of name, labels and state | 64 MiB, as far as the depot's sensors warrant, and a warning past that |
| A store refused a depot at 32,768 blocks | About 1,800 sensors at 1 Hz within the week, and 65,535 in 9 hours | Only small blocks count towards that. Past 4 billion records, the oldest go |

**Not done.** A fetch of any length needs a rebase in stages, and a rebase is one write on purpose. So the bound remains, at 67 million records. It can be met only if the hubs' totals are gone too.

**Cost.** A rebuild of the largest depot holds 400 MB of records, and a fetch at worst 1.6 GB where it held 200 MB. That goes for a hub's own fetches too.

**Tests.** `a_rebuild_reaches_totals_that_were_just_about_to_be_renewed`, `totals_of_any_size_are_due_before…` and `a_large_depot_has_room_for_its_week…`.
