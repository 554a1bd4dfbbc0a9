# Any hub can replace any depot's record in the archive

It is partly fixed, and [the rest is open](../../docs/known-issues/theft/any-hub-can-replace-any-depots-record.md).

**Found by** a review of SECURITY.md.

**How it showed.** A forged object with checksums that fit passed `tiertrack archive verify`.

**Cause.** Every hub can write every object, and nothing in one came from its depot.

**Fix.** Sections keep their depot's [proofs](../signed-copies.md), and `verify` checks them against authorities that it has from a root or from `--ca`.

**What is left, and what to try.**

| Gap | Why | To try |
|---|---|---|
| A sensor's readings under another's name | A record has only a number, and the hub supplies the names | Have the depot sign its table of names, and store that as an object of its own |
| Readings that are taken out | A section may claim a time with no records | Have `verify` demand that marks join up, except across a loss |
| The other readers | A proof is over all of a depot's sensors in log order. `record` reads one block of four sensors, and would have to hash 1.3 billion readings for a year of 40 | Check only the days that are asked for, when those are few |

Only the store can stop a deletion.

**Tests.** `verify_names_an_object_with_a_reading_that_its_depot_did_not_sign`, and `known_issue_any_hub_can_replace_any_depots_record`.
