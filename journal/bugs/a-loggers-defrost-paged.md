# The defrost of a logger that uploads in batches paged

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** One upload fell between the defrost's end and the probe's recovery. The excursion paged and sounded the siren when the grace ran out, and the next upload showed it explained.

**Cause.** An open excursion was taken to have lasted as far as its depot was covered. A logger's readings trail that by up to `uploads_every`.

**Fix.** The roots and the depot share one function, `lasted_to`. A logger's run has lasted to its newest reading, or to `uploads_every` and 10 s ago. The roots did not know that reading's time, so a new event, `UploadedTo`, gives it.

**Not taken.** Only waiting `uploads_every` longer, with no event. A daily logger whose upload shows it warm past its grace would then page up to a day late.

**Tests.** `a_loggers_defrost_pages_only_once_an_upload_shows_it_past_its_grace_or_fails_to_come`.

**Cost.** One event for each upload that ends out of range, under a rule with `unless`. A logger that stays warm pages at its next upload, and no longer before.
