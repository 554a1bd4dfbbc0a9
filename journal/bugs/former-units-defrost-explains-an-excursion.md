# A defrost of a probe's former unit explained its excursions

**Found by** an outside test of pages, with a real Alertmanager.

**How it showed.** A probe was relabelled from unit A to unit B. The end of a defrost in A then explained an excursion in B, which never paged. It also took away an explanation that B's own defrost gave, which then paged.

**Cause.** A's spells are told under the probe's old number. The roots and the depot applied that to every number that its runs go on through, and those go by the rule's condition and not by `same`.

**Fix.** News of a spell applies only to an excursion that was listed under a number in the same unit. It can still shorten the explanation of one whose start has moved, since that may have taken in an excursion of the other unit.

**Test.** `only_the_unit_that_a_probe_was_in_when_it_warmed_explains_that`, for the roots. The depot's own list was checked on real processes. The kept plan of seed 3009187, which relabels a probe into another unit, passes now.

**Cost.** If late readings or an edit of the rule come on top of such a relabel, the former unit's defrost can still end an explanation early. That errs towards paging.
