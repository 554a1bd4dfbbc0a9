# A judge that knows only the set of distinct readings

**Problem.** The simulator's truth follows the product: it models floors, doubts and resets, and excuses what they lose. So it passed runs in which most back-filled readings
never counted. The redesign of recovery needs a judge that was written before it, and that cannot be bent to fit it.

**Choice.** A second judge, `distinct`, runs once a network is at rest. It takes the covered readings as a bag, sorts each stay by the readings' own
times, and works out every settled window, `latest` and true run from nothing. It has six terms and no excuses. Where the *plan* has a fault that the product does not
yet survive, a breach is counted under `unmet`. `--all-terms` makes it a violation. The redesign is done when `Plan::outruns` is deleted.

## The options

| Option | For | Against |
|---|---|---|
| Teach the running judge take-backs and rebases | Checks every snapshot | It would be changed in step with the product, by the same hands. It must keep passing meanwhile, so its excuses would stay |
| Recompute from the set at every command | No running totals to get wrong | A seed has 1,450 commands and 4,200 readings, so that is about 3 million readings evaluated for each query |
| **Recompute from the set at rest** | Simple enough to read whole. One pass a world | It misses an answer that is wrong only for a while. The running judge still has to learn take-backs |
| SQLite, with `LAG` | The contract's own words | It doubles the simulator's build. The evaluator's property tests and the lab's checker already use it |

## What it says of the product before rebases

Of seeds 0 to 299, with the new worlds in which gateways back-fill, shuffle and repeat:

| Term | Seeds that breach it | Why, in those that we read |
|---|---|---|
| `Taken` | 153 | A reading is older than its sensor's newest |
| `Runs` | 56 | A lost disk cuts a run, or hides its start |
| `Windows` | 17 | Not read. `previous` starts afresh after a reset or a relabel |
| `Latest` | 2 to 4 | A run for `for` starts afresh |
| `Counted` | 2 | Not read |
| `Once` | 0 | See below |

In worlds with no lost disk and no correction it agreed with the product from its first run. The two share no evaluator, so that is some evidence for both.

**`Once` is hardly ever breached, and that is the simulator's fault.** It was in one of 500 further seeds. A moved sensor's readings do count twice in the product. But each simulated depot makes up its own readings, so two depots
are hardly ever sent the same one.

## Next steps

1. Let a device, not a depot, own its readings and its memory, so that a moved logger dumps the same readings at both depots.
2. Take the covered readings from the records that trace back from the root's mark, in place of `DepotTruth::facts`, which rests on the depot's claims. Then check that each was sent.
3. Add holes, which end a stay, and pending readings, which satisfy `Counted`. The plan must decide whether every copy was destroyed.
4. Allow a min or max that says `superseded`.
5. Close what a second reader found that `--all-terms` would let through: the first value must stand, a relabel that a rule does not read must cut no run, readings that survive only on an image or a hub must count, a row must
   not be missing, `moved_at` must divide the readings, and a late reading must never split or remove an excursion.
6. Give `rows.rs` take-backs, so that late readings are checked at every command too.
