# 6,000 seeds with maintenances and an Alertmanager

`tiertrack-sim --only-pages --first 5000000 --seeds 6000`, in runs of 200, at about 42edfa17. 27 failed. Later changes of timing have drawn the seeds anew.

| Failure | Seeds | Cause |
|---|---|---|
| A page is missed | 5004022, 5004210, 5004523 | [A note from a maintenance](../bugs/note-in-a-maintenance-stopped-a-page.md), on readings that were dated ahead. Fixed |
| A page is missed | 5001381 | It looks like [seed 139](../bugs/page-between-two-maintenances.md). Not traced |
| A page is missed | 5002020, 5003020, 5003103, 5004078, 5005954 | The judge was wrong. Each ended in one maintenance, and got a note in a later one, which does not hold the page of an excursion that is over |
| An excursion is explained wrongly | 5001007 | It needs a clone, and errs towards paging, as [seed 510319](../bugs/explanation-missing-after-a-rebuild.md) does. Shrunk, and not traced |
| A true run is not listed | 5001024 | It needs a clone. The run ended 4 s before its rule was put. Shrunk, and not traced |
| A depot and the roots differ on what is open | 5005132 | Not traced |
| A depot with a path is stale | 5000029, 5000071, 5000296, 5000863, 5001031, 5001615, 5004305, 5004366, 5004871, 5004969, 5005084 | Not traced |
| A depot has not gone home | 5001278, 5003744 | Not traced |
| A row is not current | 5001529 | Not traced |
| A minute is over the limit | 5005540 | Not traced |

The causes of the missed pages were read from each verdict's times. The two bugs were then shown by tests of their own.
