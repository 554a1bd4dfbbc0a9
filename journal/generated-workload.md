# The generated queries are all different, which makes them narrower

**Status.** It stands.

**Problem.** The traffic model behind the design drew 300 queries with repeats. The benchmark needs 300 different ones.

**Choice.** The generator keeps the model's mix, bounds and draws, but draws again when the SQL is already taken.

**What decided it.** Counting the same SQL under another bound as a different query would have stayed closer to the
model, but a depot computes such queries only once. With our choice, depots have a little more to send than in the model
(272 distinct cells against 250), and the root has 12% fewer rows. Compare shares with that in mind.

There are few broad queries and they run out first, so more queries have filters. With seed 1 and 40 hubs,
`tiertrack check` and the `costs` example give these figures:

| | Model | Generated |
|---|---|---|
| Rows | about 6,500 | 5,713 |
| Cells per depot | 620 | 423 |
| Distinct ones | 250 | 272 |

**We made one mistake.** We capped `--queries` at 1,200 by counting the pallet queries. The means run out first, at
1,110, and the generator looped for ever. A test that draws the largest allowed number hung; the cap is now 1,100.

**Volatile sensors** draw afresh each second around their limits, as in the model, and so cross a limit on at most half
of all seconds. Strict alternation would cross every second, but look constant to a 2 s beat and flatter the result.
