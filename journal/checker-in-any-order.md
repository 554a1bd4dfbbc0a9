# How a black box can know when a reading counted

**Status.** It stands.

**Problem.** The lab's checker took a reading's log time from its receipt, and checked every count and row at its stated coverage. After a rebase or a move, a reading counts
once, but later than its receipt said, or at another depot. The checker also had 200 lines that modelled floors, doubts and tallies, and so agreed with the product about what a lost disk loses.

## The options

| Option | For | Against |
|---|---|---|
| Check only at the close, against the set that was sent | Needs no log times | A count that is wrong for a minute passes. So does every row of a depot that was ever wiped |
| Model the rebase, and predict each log time | Every answer is checked from receipts alone | It needs to know which hub had which tail. It would follow the product again |
| Take the truth from `record --logged` | The contract calls that the truth | There is none without an archive, or on many machines. The archive would be judged by itself |
| **Take the times from the depot's log at the close, once that has been held to the receipts** | Every answer is still checked, and the archive by a second witness | One more request, for the few depots that need it |

The log is believed only about *when*. It must have each acknowledged reading once, with its value, and nothing else. What was covered before the first fault keeps its receipt's time.
The tests doctor the log and make the answers fit it, so that only the receipts can show the lie.

## Late readings

SQLite still runs each query's own text over small pieces. A late reading B between A and C adds two rows, and takes back C's old piece. Sums negate. An extreme that reads `previous` keeps all its values, as a percentile does.

Excursions have no single right list once readings are late. A run that no late reading touched must be listed exactly. For the others the checker works out the true runs just before and just after each late batch.
Each must be overlapped by one excursion from then on, and each excursion must overlap one of them, or a run of the readings that came in order. It does not check that such an excursion's extremes are the run's, only that they were read.

## What went

Four excuses: windows that were open at a reset need not settle, a depot that was lost with its hub may wait for its neighbours, a lost disk's last minute need not be archived, and restored roots may lack what a depot has trimmed.

## A run that was asked for before it was true

`bench chaos --hubs 3 --seconds 240 --seed 1` sometimes found a `flicker` run missing from one list. The depot's log showed that the checker was wrong. When the run's first reading came, its `previous` was 3.6,
and the rule needs 6. A second later a late 8.8 came between them, which made the run true without being in it. The checker had dated the run by its own readings alone.
It now asks for it from the first log time at which they all hold. A test shows that a list which is any later still fails.
