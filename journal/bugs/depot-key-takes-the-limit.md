# One depot's key could take the whole traffic limit

**How it showed.** In the simulation, a depot that added 100 made-up events to each report kept the three others stale for 519 of 600 s on average.

**Cause.** A hub staged a report only if that one report was a backlog. The account that catches [history in small batches](history-stales-others.md) is the
depot's own, which a thief does not keep. And events that claim to be recent were never a backlog below 262,144.

**Fix.** The hub keeps an account for each depot. It earns, at each beat, more than that depot's live sensors can cause under its layout, and more while there
is budget to spare. A catch-up also earns for the log time that it covers, up to the present. A report that would overdraw it is staged, so it waits for spare
budget. No report is refused for it.

**Tests.** `a_depot_that_makes_up_events_at_every_beat_makes_no_other_stale`.

**Cost.** One honest report with over 1,200 late entries, or 150 late events, may now be staged by the hub where it used to go at once.

**What is left.** A thief can still cause as much traffic as the busiest honest depot with its layout could: every value changing, and an event for each sensor
under each rule, at every beat. No hub can tell that from the truth. In a fleet so small that one such depot fills the limit, the others are throttled.
