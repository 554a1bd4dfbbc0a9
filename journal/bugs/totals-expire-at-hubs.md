# Hubs dropped the only totals that a depot could be rebuilt from

**Found by** an outside test of long runs. 300 sensors read hourly, with no archive. On day 8 their depot's disk was lost, and the exact count of warm units fell to 0.

**Cause.** Totals were treated as a saving, and renewed when they seemed worth their bytes: here after two weeks. But once a log's start has left the hubs, they are the only place that a rebuild can begin. The store dropped them after a week, like anything else.

Reading for the same mistake found four more ways:
- A depot that was away for over a week had neither totals nor records left.
- A guest was asked only after an hour of one *session*, so never over a link that drops more often.
- Totals that the store failed to write were taken as kept.
- The oldest records of the week had no totals before them, so a rebuilt depot could call them a hole.

**Fix.** Totals are renewed at least daily. A guest's hour runs from when it last reported elsewhere. A failed write is made good when the store next works.
And the store merges its old tables into one *remnant*, which has each depot's newest old totals and the records after them.

**Options.** Daily renewal alone passes the outside test, and fails the depot that is away. To keep all records until later totals come would keep every guest's for good. To keep whole tables would let one dead depot stop all expiry.

**Cost.** One set of totals a day on each link. The store holds up to a day more, rewrites the remnant at each expiry, and keeps a departed depot's last day until it needs the room. With no room for the remnant, or after a day of failures, it drops old tables whole as before.

**Tests.** `every_depots_week_begins_at_totals_however_long_it_has_been_silent` asserts the invariant at each of 720 hours. Also `totals_of_any_size_are_due_before…`, and the simulator's `totals.rs`. The failed write has no test.
A simulated case of 600 sensors for 80 minutes did not end in ten: the judge of rows is quadratic in a depot's sensors.
