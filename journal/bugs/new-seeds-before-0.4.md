# What new seeds found before 0.4

Of seeds 500,000 to 501,999, ten failed for something else than lateness. None lost or doubled a reading. They had nine causes, so the tail is long: expect each further sweep to find new ones.

## In the product

| Seed | Cause | Fix |
|---|---|---|
| 500383 | Explanations expired only by the roots' time. One at a depot whose log had leapt an hour ahead stood for that hour | Each report also expires those that its cursor has passed |
| 500814 | A full disk could not log a rule's end, so reports kept the rule in force. After a restart with no link, it judged readings from a minute after its end | The rule ends with the first report that covers the whole log and reaches the present |
| 500938 | An image from an earlier boot [went into a hole](../holes.md#an-image-from-an-earlier-boot) | The root keeps the ends of boots |
| 501219 | Log that a hub had supplied, and a full disk had not taken, was shown as a hole. The alarm told operators to start a hub that was running | It is not shown |

## In the judges

| Seed | The judge believed | The fact |
|---|---|---|
| 501146, 501160 | A hub can read all that its neighbours hold | It reads [only what has crossed that link](../fetching.md#who-finds-the-other-holders). The judge now keeps each copy's origin |
| 501357 | A pending reading waits for what its record says | One that was kept for a slow clock was dated after the log heard of its sensor's retirement, so it waits for an operator |
| 501832 | A first report ends at the same place with saved totals and without | Without them it has more events, which take up room in a step. Both are now compared where the shorter stopped |
| 500997 | No spared reading ever had a log time in a lost range | A slow clock dates new readings among those that an open cut may have taken. The judge demands that each is logged again after the range |
| 501407 | Restored roots have something to forget | The plan had kept them off since their first millisecond |

## Later sweeps

From seeds 510,000 to 513,999, and most of 600,000 to 604,999.

| Seed | Cause | Fix |
|---|---|---|
| 513278 | With `from=0`, a query in several parts began at its first part's oldest window. An `mkt` could have an older one in a later part | It begins at the oldest of any part |
| 512746 | A new reading shared a log time with one that a branch had given back. Damage took both, and the branch then vouched for that time | Offering seals its last log time |
| 510891 | The judge remembered the stay of a sensor whose number a restore had freed | It works them out again at each change of fleet |
| 512645 | The judge took a reading that came due during a rebuild for one that the rebuild had found | It knows which were pending for being ahead |
| 600698 | A window that a depot had passed over for a hole was **settled without its readings**. A shortcut in the root, for reports that change no value, also skipped holding such rows | The shortcut is not taken if the cursor's filling has moved. The row is then held, so that seed now fails as not current |
| 424, 1297, 600373, 601864, 604840 | A depot's note on a run that the roots have in parts went to the newest part | It goes to the part that has its start |

Nearly every failure had its own cause. [The last sweep](../runs/seeds-of-0.4.md) has what is left.
