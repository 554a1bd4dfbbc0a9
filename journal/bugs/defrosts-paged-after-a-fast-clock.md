# Defrosts paged at a depot whose clock had once been fast

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** A depot started once with its clock two hours ahead. Long after that was put right, each defrost paged from its first moment, and sounded the siren.

**Cause.** Log time never steps back, and loses only one part in twenty. The roots and the depot compared it with the end of the grace, which is in the readings' time.

**Fix.** The depot goes by its best date. The roots go by their own time, and by the depot's readings where its system clock agrees that the roots are behind. Neither goes past what is covered.

**Not taken.** The roots' time alone. Roots whose clocks are slow would then hide a warm freezer for as long as they are behind.

**Tests.** `a_log_that_has_leapt_ahead_neither_ends_an_explanation_nor_prolongs_it`. It replaces `an_explanation_ends_with_the_report_that_covers_its_end_however_far_that_leaps`, which demanded the false page.
The simulator's judge made the same comparison, and now goes by true time.

**Cost.** None.
