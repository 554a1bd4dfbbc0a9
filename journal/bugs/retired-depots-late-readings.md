# A retired depot's late readings vanished unlisted

**Found by** an outside test of fleet changes.

**How it showed.** A logger uploaded 100 old readings at a depot that was cut off, and then retired. They never counted, and `lost` was empty.

**Cause.** The depot gave the log time of its last reading *in order* as the end of its log. Readings in order fared little better: they were listed as lost, though a linked disk had them.
A run that a new rule had yet to look back for was never listed either.

**Fix.** `Tip::last_reading_logged_at` takes in late and pending readings. And a retired depot that turns up [is taken back](../handing-over.md) until they have counted, and its look back is over.
`Tip::last_logged_at` would not do: it takes in every record, so a note of rejections would call the depot back.

**Cost.** A retired depot's key can report readings until it is revoked. Windows that had settled without the depot wait for it again while it reports.

**Tests.** `what_a_cut_off_depot_took_before_it_heard_counts_once_it_is_back`, `what_only_an_old_image_holds_counts_though_its_depot_has_been_let_go` and `a_depot_that_is_retired_while_it_looks_back_lists_what_it_finds`.
