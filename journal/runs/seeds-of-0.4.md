# The last sweep of new seeds for 0.4

The aim was 50,000 new seeds that lose, double and misstate nothing. **It was missed.** These are the 50,000 from 800,000, run at 103fe8ca.
Of them 484 failed, and 260 for something else than lateness. A seed can fail in several ways.

| Kind | Seeds | The first |
|---|---|---|
| A depot with a path is stale | 174 | 800088, 800160, 800226, 800302, 800446 |
| A depot's list is not the roots' | 54 | 800641, 801253, 803521, 804043, 805783 |
| A row is not current | 39 | 800632, 801301, 803365, 804874, 807208 |
| No spell explains an excursion | 31 | 800626, 805633, 805738, 805945, 809269 |
| A depot's note is not on its run at the roots | 26 | 805456, 807595, 810364, 811609, 813538 |
| An open excursion has another id at its depot | 21 | 800848, 802795, 803671, 809884, 812017 |
| A loss is wider than its damage | 12 | 819741, 823344, 823411, 823744, 833187 |
| copied_to is behind | 11 | 803173, 804142, 808626, 813304, 818728 |
| A source's fleet is wrong | 8 | 802574, 811012, 812197, 812781, 814645 |
| A depot has not gone home | 7 | 815485, 829382, 841045, 845848, 847187 |
| An acknowledged reading was never counted | 7 | 807334, 816627, 816809, 817940, 818869 |
| A depot and the roots differ on what is explained | 6 | 806941, 809269, 814135, 816994, 823759 |
| A reading on a hub's disk was never counted | 6 | 801462, 804227, 804492, 817343, 824405 |
| An excursion ends wrongly | 6 | 809796, 812364, 815352, 826088, 826684 |
| An excursion is listed that did not happen | 5 | 809083, 817593, 828413, 832930, 837904 |
| An excursion's extremes are wrong | 5 | 806867, 810352, 819927, 822087, 842868 |
| A hole is shown for log that is in reach | 4 | 800713, 803175, 803766, 839896 |
| A record is on no hub's disk | 4 | 807529, 809623, 813123, 817643 |
| A row is out of bound | 4 | 803755, 816965, 841960, 848120 |
| A rule ends too early | 4 | 804673, 834152, 841615, 842186 |
| An excursion is explained wrongly | 4 | 804436, 804943, 808801, 826132 |
| An excursion is listed twice | 4 | 823300, 825058, 836406, 842983 |
| An excursion is missing | 4 | 808237, 820845, 827433, 841586 |
| Stays were ended for log that is in reach | 4 | 812530, 822860, 830702, 839803 |
| A depot's note is not at the roots once | 3 | 801718, 805705, 812068 |
| A hub's copy lacks a record | 3 | 800560, 813030, 823703 |
| A reset without a lost disk | 3 | 801599, 832866, 842542 |
| A row is missing | 3 | 804746, 833330, 840836 |
| The archive is behind | 3 | 828686, 829517, 834453 |
| A destroyed reading is not listed as lost | 2 | 804229, 834789 |
| A lost disk is not shown | 2 | 822812, 825923 |
| A panic | 2 | 815483, 828046 |
| A restore has undone a change that a hub holds | 2 | 817332, 839482 |
| A true run is not listed | 2 | 802576, 824221 |
| The archive has a reading under the wrong log time or fleet | 2 | 820595, 833003 |
| The archive lacks a reading | 2 | 800554, 817373 |
| The roots take no changes | 2 | 825956, 831105 |
| A clock is misjudged | 1 | 845515 |
| A depot and the roots differ on what is open | 1 | 801781 |
| A depot with no copy is said to have one | 1 | 805652 |
| A hub is still throttled | 1 | 827635 |
| A minute is over the limit | 1 | 848579 |
| A quiet sensor is not silent | 1 | 819093 |
| A reading counts where its sensor had left | 1 | 800577 |
| A reading on a clone was never counted | 1 | 832828 |
| A reading that counts is still pending | 1 | 805630 |
| A step is not allowed | 1 | 802810 |
| An excursion is left open | 1 | 835300 |
| An interval misses the truth | 1 | 838728 |
| Log time is not true | 1 | 837467 |
| Null and a number disagree | 1 | 823922 |
| Pending readings are not shown | 1 | 845848 |

## What was traced

Few were. The known issues that came of them are shown by their seeds, in `sim/src/open_seeds.rs`, and have not been shrunk into cases.

| Seeds | What is known |
|---|---|
| 803755, 823922 | A row was wrong. Both pass with the fix for 600698 in [the earlier sweeps](../bugs/new-seeds-before-0.4.md) |
| 801462, 804227, 804492 | [A lost disk's last report stays on a hub](../bugs/last-report-stays-on-a-hub.md). Only their plans were read |
| 804229, 800577 | [Listed](../../docs/known-issues/README.md). Only their plans were read |
| 816965 | A sum over `latest` with a `for` is out of bound, also with that fix. It is not traced |
| 807334 | An upload of 38 hours of history had not counted after 13 minutes, under a limit of 0.6%. Its hub was still staging it, so it was late and not lost |
| 816627, 816809, 817940, 818869 | The uncounted reading is dated over a day back, as in that upload, and its depot still has it. They are not traced |
| 815483 | The panic is the simulator's own, in `gateways.rs` |

Depots' lists, explanations, fleets after a restore and the archive have the same kinds as seeds that were read in the earlier sweeps. That they have the same causes is a guess.
