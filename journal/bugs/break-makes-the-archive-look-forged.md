# After a break, an honest hub stored readings with no signature

**Found by** a tester who recorded what clients sent under random faults.

**How it showed.** A depot and its hub lost their disks seconds after a change of fleet. From then on `record` and `ask` failed with "a hub has forged them", and the reader gave 500.

**Cause.** A hub cuts such a piece where its fleet becomes known. It dropped the later batches, and a proof is on the last batch that it speaks for.

**Fix.** Both places that cut a piece use one function, which parts the proof first.

What is stored so cannot be checked: the lengths of its chain's links went with the proof. To accept an unsigned run before a break would let any hub forge one. So it takes an operator's word, by `--believe-unsigned-to`. That read an archive which 0.6.0 had spoilt.

**Cost.** None.

**Test.** `a_piece_that_is_cut_where_its_fleet_becomes_known_keeps_its_proof`.
