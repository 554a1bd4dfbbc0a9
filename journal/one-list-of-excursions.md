# One owner for the list of excursions

**Status.** It stands.

**The problem.** A depot and the roots each worked out the list from the log's events. But an id also depends on things that only the roots know: which preview of a look back reached them first,
and under which version of a rule they first heard of a run. The depot guessed at those from three side tables. Ten of the simulator's kept plans showed a wrong guess, and its judge excused
every cut excursion, every open run from before its rule, and all that had ended at a depot with any disk fault.

| Option | For | Against |
|---|---|---|
| Make an id from the rule's version and the run's first reading under it | No message | That reading leaves the disk in a long run, so a rebuilt depot still cannot know it. Which version lists a run still depends on the order of reports. The ids of 0.4.0 would need the old scheme beside it |
| The depot logs each event with its id, and both lists are made from those records | One evaluation | A rebase or a clone's turn makes logged events false, so each would have to be taken back. A look back would write into the past. The roots would still decide cuts |
| The roots push each change | No question | It is lost with a link, so a depot must be able to ask anyway. It doubles an excursion's traffic on a cheap link |
| **The roots own the list, and a depot compares its copy when in doubt** | It cures causes that nobody has found yet. No id changes at the roots | The depot still follows its log, as its siren needs no uplink. An id that it has shown can change when it compares |

The first three were rejected by argument, and not built.

**How.** The depot sends digests of up to eight parts of its list, over the relay that carries notes. The roots name the first part that differs, and send up to 64 entries once that part has at most 32.
Lists that agree cost one small question, out of spare budget. 5,000 excursions come to an empty disk in some 80.

- **A sensor is left alone if it has news that the roots lack,** and is compared again later. Replaying that news onto their list would need a buffer of events, and goes wrong when two answers are of different times.
- **An open excursion is never dropped** unless the roots have that run open under another id. So a fault at the roots cannot silence a siren, and the judge still sees one that misses a run.
- **Steady readings cause no question.** `local/comparing.rs` lists the doubts. The judge now demands the same id, start, end, cut, extremes and explanation for every excursion at every depot, so a missing doubt would show.

**What went.** The table of previews, the two log times at which rules had come, and the code that swapped ids to match the roots' order. What stays is the list as a memory of ids for restored roots, which is now their own word and no guess.

**Cost.** The depot's saved list has a new format, and is made afresh at the upgrade. It then gets back from the roots what its log no longer shows, which it could not before.

**Tests.** `cases/one_list.rs`, `a_rebuilt_depot_gives_a_run_from_before_its_rule_the_roots_id`, and the plans of seeds 1333, 1972, 320224, 511798, 513976, 602554, 602887, 815485 and 931219.
In that of 930199 a wrong guess had also given restored roots a start that they did not yet cover.
