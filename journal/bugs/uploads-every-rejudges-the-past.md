# A change of `uploads_every` rejudges runs that the roots have yet to hear of

It is [open](../../docs/known-issues/wrong/a-change-of-uploads-every-rejudges-runs-that-the-roots-have-yet-to-hear-of.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** One change gave a fridge an `uploads_every` and took a logger's away. After a restore the fridge's excursion was gone, and the logger had one. A cut uplink showed the same in one run.

**Cause.** The log records when a `period` changed (`depot/src/hearing.rs`), but not an `uploads_every`. `Run::deadline` uses the present one for old log too.

**Fix to try.** Log it as periods are. That changes a log's facts, which hubs and the archive keep in totals, so it needs a new format of those.

**Tests.** `known_issue_a_restore_drops_an_excursion_from_before_its_sensor_had_an_uploads_every` and `known_issue_a_restore_invents_an_excursion_from_when_its_sensor_had_an_uploads_every`.
