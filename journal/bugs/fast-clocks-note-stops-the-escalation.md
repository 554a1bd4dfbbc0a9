# A fast clock dates a note after its maintenance

It is fixed, unless the depot restarts again before it reaches the roots.

**Found by** an outside test of pages, against a real Alertmanager.

**How it showed.** A cut-off depot restarted 40 s fast, and took a note during a maintenance. The first page went out afterwards, but was taken for answered, and never escalated.

**Cause.** The roots believe a note's `at`.

**Fix.** A depot that has not heard the roots' time since its start remembers when each note was written, by its monotonic clock. Once it hears that time, it saves how far ahead each was dated.
It adds that to the `Sight::age` that it sends, but not to the one that its own siren reads, which could then not be hushed after a defrost. A note keeps its `at`.

**Still open.** A second restart loses the monotonic time. The clock's present error would only be a guess at the earlier one. To let no such note count would page after every note from a depot that restarts twice in an outage.

**Tests.** `a_fast_clocks_note_answers_a_page_only_if_it_was_written_after_the_maintenance`, and `known_issue_a_fast_clock_dates_a_note_after_its_maintenance_if_its_depot_restarts_again`.

**Cost.** `notes.json` has a new field, which earlier releases ignore. A defrost's end may be dated by the same fast clock, so a note that follows it by less than the clock's lead [stops no page](fast-clocks-note-after-a-defrost-may-not-count.md).
