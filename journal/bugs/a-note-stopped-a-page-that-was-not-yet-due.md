# A note on an explained or held excursion stopped its later page

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** Somebody noted "only a defrost" while the depot was cut off and the roots still showed the excursion as explained. The depot came back, the explanation was cut back to before the note, and the freezer paged nobody.
So it went when late readings widened a noted excursion to before its defrost, and for a note at a cut-off depot during a maintenance.

**Cause.** A note counted if it was later than `explained_until`, which later reports revise. A window counted only if the roots had listed the excursion before it ended.

**Fix.** An excursion keeps when the roots last stopped showing it as explained or over, and earlier notes do not count. Nor does one that is dated within a window, or in the future.
The roots' counts and `acknowledged=false` leave out those earlier notes too, so the excursion is again among those that nobody has.

**Tests.** `a_note_on_what_was_shown_as_explained_stops_no_page` and `a_note_at_a_cut_off_depot_stops_a_page_only_if_that_was_not_held`.

**Cost.** A note that a cut-off depot took while its siren sounded does not count if the roots still showed the excursion as explained. That errs towards a page.
