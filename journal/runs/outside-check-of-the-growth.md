# An outside check of quiet depots, depots' own lists and richer queries

A model that had written none of it listed the promises, and recorded real processes under uneven, late and repeated load. It killed, paused, wiped and put back nodes, restored the roots, and checked the record against SQLite.
Its checker caught a planted lost, doubled and mislabelled reading. That checker is not yet in the repository.

**At 99c509bf no covered reading was lost or counted twice.** These held too:

- Arithmetic, several aggregates, `mkt`, `count(DISTINCT)`, zones, `from`, CSV, `ask` and `rules test`.
- `copied_to`, and covered readings' labels after a restore with an old image.
- A depot's excursions, ids, notes and webhook siren, and maintenance.
- Tokens with `--only`, and `fleet export` and `apply`.

Only tokens, edits, defrosts, and crashes and restores without an archive were run again, at 6583eb30.

| Found | Outcome |
|---|---|
| At a quiet depot, an excursion that outlasted its grace paged up to 65 s late, with no fault | The two features were built apart, and a resting depot did not look at spells. It now reports when one ends. A simulated case shows that, and real processes have not been tried since |
| Readings that an old image takes before it links count under newer labels than their receipt names | [Fixed later](../bugs/old-image-and-newer-labels.md) |
| `record` and `ask` called archived readings lost after an old image | [Fixed](../bugs/fetched-log-listed-as-lost.md) |

It corrected two errors of its own after failed runs, and nobody has checked those. It had kept a relabelled sensor in `latest`, and its gateway had sent again only from the last of two resets.

It did not try partitions, power loss, clocks, clones, holes, moves of a sensor that is sending, MQTT, S3, Parquet, a real Alertmanager or a large fleet.
