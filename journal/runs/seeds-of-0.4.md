# The last sweep of new seeds for 0.4

The aim was 50,000 new seeds that lose, double and misstate nothing. **It was missed.** These are the 25,000 from 800,000 that had ended when this was written, at 103fe8ca.
Of them 239 failed, and 137 for something else than lateness. A seed can fail in several ways.

| Kind | Seeds | The first |
|---|---|---|
| A depot with a path is stale | 80 | 800088, 800160, 800226, 800302, 800446 |
| A depot's list is not the roots' | 30 | 800641, 801253, 803521, 804043, 805783 |
| A row is not current | 18 | 800632, 801301, 803365, 804874, 807208 |
| No spell explains an excursion | 14 | 800626, 805633, 805738, 805945, 809269 |
| A depot's note is not on its run at the roots | 13 | 805456, 807595, 810364, 811609, 813538 |
| An open excursion has another id at its depot | 9 | 800848, 802795, 803671, 809884, 812017 |
| copied_to is behind | 6 | 803173, 804142, 808626, 813304, 818728 |
| A depot and the roots differ on what is explained | 5 | 806941, 809269, 814135, 816994, 823759 |
| A reading on a hub's disk was never counted | 5 | 801462, 804227, 804492, 817343, 824405 |
| A source's fleet is wrong | 5 | 802574, 811012, 812197, 812781, 814645 |
| An acknowledged reading was never counted | 5 | 807334, 816627, 816809, 817940, 818869 |
| A loss is wider than its damage | 4 | 819741, 823344, 823411, 823744 |
| A record is on no hub's disk | 4 | 807529, 809623, 813123, 817643 |
| An excursion's extremes are wrong | 4 | 806867, 810352, 819927, 822087 |
| A depot's note is not at the roots once | 3 | 801718, 805705, 812068 |
| A hole is shown for log that is in reach | 3 | 800713, 803175, 803766 |
| A hub's copy lacks a record | 3 | 800560, 813030, 823703 |
| An excursion ends wrongly | 3 | 809796, 812364, 815352 |
| An excursion is explained wrongly | 3 | 804436, 804943, 808801 |
| A row is out of bound | 2 | 803755, 816965 |
| A true run is not listed | 2 | 802576, 824221 |
| An excursion is listed that did not happen | 2 | 809083, 817593 |
| An excursion is missing | 2 | 808237, 820845 |
| Stays were ended for log that is in reach | 2 | 812530, 822860 |
| The archive lacks a reading | 2 | 800554, 817373 |
| A depot and the roots differ on what is open | 1 | 801781 |
| A depot has not gone home | 1 | 815485 |
| A depot with no copy is said to have one | 1 | 805652 |
| A destroyed reading is not listed as lost | 1 | 804229 |
| A lost disk is not shown | 1 | 822812 |
| A panic | 1 | 815483 |
| A quiet sensor is not silent | 1 | 819093 |
| A reading counts where its sensor had left | 1 | 800577 |
| A reading that counts is still pending | 1 | 805630 |
| A reset without a lost disk | 1 | 801599 |
| A restore has undone a change that a hub holds | 1 | 817332 |
| A row is missing | 1 | 804746 |
| A rule ends too early | 1 | 804673 |
| A step is not allowed | 1 | 802810 |
| An excursion is listed twice | 1 | 823300 |
| Null and a number disagree | 1 | 823922 |
| The archive has a reading under the wrong log time or fleet | 1 | 820595 |

## What was traced

Few were. The known issues that came of them are shown by their seeds, in `sim/src/open_seeds.rs`, and have not been shrunk into cases.

| Seeds | What is known |
|---|---|
| 803755, 823922 | A row was wrong. Both pass with the fix for 600698 in [the earlier sweeps](../bugs/new-seeds-before-0.4.md) |
| 801462, 804227, 804492 | [A lost disk's last report stays on a hub](../../docs/known-issues/lost-or-doubled/a-lost-disks-last-report-can-stay-uncounted-on-a-hub.md). Only their plans were read |
| 804229, 800577 | [Listed](../../docs/known-issues/wrong/some-seeds-misstate-for-causes-that-have-not-been-traced.md). Only their plans were read |
| 816965 | A sum over `latest` with a `for` is out of bound, also with that fix. It is not traced |
| 807334 | An upload of 38 hours of history had not counted after 13 minutes, under a limit of 0.6%. Its hub was still staging it, so it was late and not lost |
| 816627, 816809, 817940, 818869 | The uncounted reading is dated over a day back, as in that upload, and its depot still has it. They are not traced |
| 815483 | The panic is the simulator's own, in `gateways.rs` |

Depots' lists, explanations, fleets after a restore and the archive have the same kinds as seeds that were read in the earlier sweeps. That they have the same causes is a guess.
