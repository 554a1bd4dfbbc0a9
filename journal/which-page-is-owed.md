# Which page is owed

**Status.** It stands.

Five missed pages had one cause. Whether an excursion paged was decided from when the roots had *learned* of things: `listed_at`, `ended_at`, and an `explained_until` that later
reports revise. The decision was split between the state and the daemon, and no test had a model of it.

## The rule

[`owed.rs`](../crates/root/src/state/excursions/owed.rs) takes from the excursion's own time what is explained, and what lies within a window whose labels its sensor then had.
The last stretch that is left is owed a page. The end of the hold before that stretch is the page's identity, and notes count from there. The daemon only delivers it.

Two facts cannot come from own times, so each excursion keeps them: when the roots last stopped *showing* it as explained or over, since that is what a note's author saw, and whether it had an alert before that.

## Options

| Option | Work | Why not |
|---|---|---|
| Keep `held` in each notice, and change it at ticks | A pass over up to 100,000 notices at each edge of a window, in every root's apply | A window's edge and a tick come from different roots' clocks. One step back frees and holds again, and pages |
| Identity from the start of the stretch | None | A report that cuts `explained_until` back would change it, and page twice |
| **Identity from the end of the last hold** | Notices times the windows that end after their starts, at the leader, off the state's lock | Chosen. Windows are kept while a notice may rest on them |
| A page for every stretch | | Three pages at once after an outage, for one fridge, tell nobody more than one does |

## An alert that a window cuts short

The usual story is a page, then a window for the repair, then the end within that window. The time before the window is owed a page, and has had it. But the roots take an alert to have paged only
after twice Alertmanager's longest timer, which is 10 minutes by default, and a window resolves it sooner.

| Option | Why not |
|---|---|
| Take any alert that was sent to have paged | It may still be waiting for its group's `group_interval`, and the window may be for a whole depot |
| Keep it firing until it has paged | A window would seem to do nothing for 10 minutes |
| Always page again at the window's end | A second page for nearly every repair |
| **Resolve it, and judge afterwards** | Chosen |

The second timer is there only so that a receiver which hangs is counted as failed. The alert need not fire for that. So one that has fired, unmuted, for one timer and 2 s has paged if the counters later show a success
and no failure. Otherwise, or if the leader changes in between, it pages again at the window's end.

## The judge

`paging_tests.rs` plays one fridge's story through the real state, with an Alertmanager that pages once for each identity. A property test draws defrosts, windows, a relabel, an outage and notes at both ends,
and compares the pages with a definition that goes second by second. The simulator's seeds have no maintenance yet.
