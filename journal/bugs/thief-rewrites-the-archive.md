# Any hub can replace any depot's record in the archive

It is partly fixed, and [the rest is open](../../docs/known-issues/theft/any-hub-can-replace-any-depots-record.md).

**Found by** a review of SECURITY.md.

**How it showed.** A forged object with checksums that fit passed `tiertrack archive verify`.

**Cause.** Every hub can write every object, and nothing in one came from its depot.

**Fix.** Sections keep their depot's [proofs](../signed-copies.md). Every reader opens objects through one function, which checks each section that is read against the authorities from a root or from `--ca`.
A proof is now also over the names of its sensors. Three more gaps were found on the way: a late reading's value in its block was not compared with its signed record, a block could have readings
that its order lacked, and its index could give other times than it had, and so pass for one of 0.4.0.

| To bind names | Why not |
|---|---|
| Hash the name into each leaf | Whoever cuts a proof would need the names, and a watcher has none |
| A table that the depot signs, as an object of its own | A depot that is gone cannot sign one, and its hub's copy must still be archived |
| The names in every proof | 5,000 sensors would add 40 kB to each kilobyte that is fetched |
| **Their hash in every proof, spelled out only in the archive** | Chosen |

A hub whose fleet does not give that hash has the depot send the piece again. `verify` also demands that marks join up, except across a loss or a hole, so it finds readings that were taken out.

So that no true reading is refused, a root remembers each authority that it has had, and how far each depot's log was ahead at the upgrade.

**Cost,** counted from the fields. About 18 bytes in the first proof on a link, in a block and in a section, and 8 more in a section for each sensor: 340 bytes on a day of 40 sensors.
A reader that checks must fetch each object whole, and hash all of that depot's sensors. Its time has not been measured.

**What is left, and what to try.**

| Gap | Why | To try |
|---|---|---|
| Readers do not find what was taken out | That shows only at the next true record, which may be outside the period | Have depots sign the log times between which they logged nothing |
| Labels and moves | Hubs write them from the catalog's history, without its signatures | Store the signed blocks |
| A reader with no root and no `--ca` | It has nothing to trust that a hub could not have written | Nothing |

Only the store can stop a deletion.

**Tests.** Those in `system/archive_forgeries.rs`.
