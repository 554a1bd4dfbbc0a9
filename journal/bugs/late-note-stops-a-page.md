# A note answered more than its author had seen

**How it showed.** An outside test of clients and connectors found it. A note from a maintenance, which the browser kept while the root was down, took the page that followed. Staff at a cut-off depot wrote "only the defrost", late readings took the
explanation away, and the roots counted the note. And at a depot a note from a defrost hushed the siren for good. Reading then showed that "Acknowledge these" left out an excursion whose note no longer counted.

**Cause.** The roots judged a note by when it arrived and by what they themselves had shown. A depot and the page did not judge it at all.

**Fix.** A note carries what its author saw. The page sends `seen_at`, when its list was last fetched, and a depot adds whether it showed the excursion as explained or over. The roots keep that beside the note,
and `seen_at` in the history. A depot asks for a new note as they do. The list says `needs_new_note`, and the siren's `acknowledged` is then null. In the list it stays the last note, which programs rely on.

**Tests.** `a_note_that_was_long_on_its_way_is_judged_by_when_it_was_written`, `a_note_on_what_a_cut_off_depot_showed_as_explained_or_over_stops_no_page`,
`a_note_from_a_defrost_does_not_hush_the_siren_after_it_until_it_is_given_again`, `a_note_that_the_browser_kept_through_the_end_of_a_defrost_is_asked_for_again`.

**Not chosen.** Dating the note itself by `seen_at` would let a client backdate the record. Sending an age would miss a request that waits in a paused root.

**Cost.** 3 bytes on a depot's note, and 16 for each excursion at a root. A program that sends no `seen_at` is judged by arrival. So is a page that has never had the roots' time.
