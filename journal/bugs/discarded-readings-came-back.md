# Readings that were discarded at an absent, retired depot counted when it reported again

**Found by** a case of the simulator, which was kept as a known issue.

**How it showed.** An operator discarded what was pending at a retired depot that was away. The depot was brought back, and passed the reading on. It counted.

**Cause.** Only the roots noted the order.

**Fix.** They keep how far the depot was covered then, and each warrant has that as `written_off_to`. The depot discards what it had kept by that log time before it judges any pending reading.
What it kept later was never shown to the operator, and stays.

**What is left (until [0.6](../small-causes.md)).** The time is not in the depot's note. A depot that is brought back, and crashes between its welcome and its session, judges by itself until its next welcome.
`known_issue_a_discarded_reading_counts_if_its_depot_crashes_just_after_it_is_brought_back` shows a reading count so. No fix has been tried. One is to save the time in the note, with the config.

**Cost.** A field in the warrant, and one in the roots' record of a depot.

**Test.** `readings_that_were_discarded_while_their_depot_was_retired_and_away_stay_so_if_it_is_brought_back`.
