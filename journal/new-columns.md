# How far back a new column speaks

**This stands.** It replaces the rule of 0.5.0, by which a new column spoke for all of the past unless it came with a drop.

## The problem

A token with `--only` sees a reading by the labels of its number. Adding a column gives texts to numbers that have readings already. An outside test found four ways in which that gave one
customer another's readings, none of which needed a fault. Each was a rename that the guard did not take for one.

## The judge

`crates/query/tests/query/owners.rs` knows only whose each sensor was while each number worked. It draws owners, moves, relabels and up to two columns of owners, under four names, in either file or in
neither. No number may have the name of one owner and the readings of another. It also demands that the files, a patch and the history's entry give the same labels. Under the edition of 0.6.0 it finds all four
leaks, and a fifth: a drop, and later an add under another name.

## The choice

[`new_columns.rs`](../crates/query/src/new_columns.rs) has the rule. A number gets a new text if it had that text in the column which the new one copies, or if it is its sensor's last and has lost nothing that the new column may be.

| Option | Why not |
|---|---|
| Never describe the past: each new column relabels | A rename would take each customer's whole past from it |
| Compare each sensor with itself: it keeps its past if it loses the text that it gains | With `owner=bolt` and `carrier=acme` dropped, and `customer=acme` added, acme gets bolt's past. Only the other sensors show which column is the copy |
| Any drop in the same change relabels all whose new text is not one that they lose | To rename `kind` and add `room` at once would relabel the fleet, which the guide says that it does not. So a column that copies nothing is simply new, if every dropped one has its own copy |
| Any column that was ever dropped makes each later one suspect | One drop would make every later add a relabel. A column that was dropped earlier is suspect only if it shares a text with the new one |

## What the judge found in the fix

- A sensor that is retired by the very change that adds a depot's column got its depot's new owner. An entry of the history has no row for an unchanged sensor either, so "no row" could not mean "retired".
- A number that the same change relabels or moves is no longer its sensor's last. It must be tried both ways, since whether it is relabelled depends on what it is given.

## What an outside test found in it

A column `carrier`, with acme in it, had been dropped. An exact copy of `owner` was then taken for `carrier`, since sources were sought only among the columns that were gone. Acme got bolt's past again.
A column that stays is now a source too, if it agrees no less. And one that was dropped earlier is no suspect if a column that stays agrees better.

The same test made a first column of owners pass for a copy of `carrier`, by one equal cell in four. One that replaces nothing is now a copy only if most of its texts agree.

## What no code can tell

A column that is only added, to a sensor that has never been relabelled, may be a new fact or a new owner. It is taken for a fact, and `fleet apply` says so.

## Cost

An entry of the history that adds a column is marked with this edition, so 0.6.0 cannot read it, and it waits while the way back is open. A depot's new column leaves its retired numbers apart from its working ones, so their labels are now found by bisection.
