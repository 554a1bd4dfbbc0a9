# Review of the last mends

A model's review of 88a1de8a, afdf8241, 02d425b0, 9a168713 and 3edbf0e8, in 15 minutes. "Before" is 030f773b. No Rust test or simulator plan was run.

## Finds

- **A report quotes a passing owner's note (regression of 3edbf0e8).** With the hub down, a unit with an open excursion goes to another customer, gets a note, and comes back. The first one's report quotes the note until the archive catches up. 2 of 2; not before, nor without the way back. `is_all_ours` asks the root only for the present labels.

## Can 88a1de8a hold windows for good?

- By the code, `place` passes over a depot that has a last report (from a folder of 0.3.0 or earlier), and only letting it go takes that report. If such a depot asks, it is now kept, and `review_catch_up` waits for it. Fix to try: `&& !self.has_last_report(id)` in `is_asking`.
- **That is a lead, and was not shown.** Six upgrades from 0.3.0 by restart, with the retired depot running, all answered within 4 s of the last start. Four put an old image on its disk, and one of those wiped the hub. Why it was let go was not traced. With the depot cut off before its retirement, the conversion is refused (with 030f773b too), so that case was not reached. Clones and a paused depot were not tried.
- A depot that was retired while cut off, and came back through one hub by a deaf or a flapping link, held no window and had all its readings counted (once each). Neither run is known to have reached the new clause.

## What held, on real processes, once each

- The scripts that first showed these bugs pass: `unless`, the renamed value, the visitor's reading, the busy device, the edited limit, the retirement in a round, the long scale, the second upgrade, the customer's own note and the dropped column.
- Only read: the week's passing in 02d425b0, and the cutting of keys in 9a168713. I saw no fault in either.

## Tests, read and not run

- `a_long_queue_that_is_kept_for_an_unknown_sensor_is_taken_no_faster_than_it_can_be_dated`, removed: accepted. It demanded the sleep that lost other readings. Its bug is listed again, with a test of the dates that wait for intake. A fix that spaces them later, at admission, would have to change that test.
- `a_kept_reading_counts_for_the_owner_that_its_sensor_had_when_it_came`, turned round: accepted. Its steps and assertions stand, it expects the owner's message, and the issue is listed again. What follows that assertion no longer runs.
- `known_issue_roots_that_are_founded_anew_on_a_history_of_0_4_disown_its_copies`: accepted, and stricter. Its history is now 0.4.0's, and trusting this release's too fails it with another message.
