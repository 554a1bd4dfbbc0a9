# Depots sign what hubs keep

**Status.** It stands. [Bugs since](bugs/by-decision.md#signed-copies).

**Problem.** A rebuilt depot believed whatever a hub gave it. A copy is cut anywhere: by log time, by the bytes that a link takes, into blocks, and by expiry. It is read backward, from several holders.
A signature over a report is of no use once half of that report is gone, and a true reading that cannot be checked is as good as lost.

| Option | Cost for 38 sensors at 1 Hz, whose records take 6.9 B/s | Why not |
|---|---|---|
| A signature in the log at each report | 32 B/s on the link, in the log, in the stores and in the archive. A sync at each beat | The archive would be nearly six times as large. A full disk could not report |
| A hash of the log in each cursor | 16 B × 750/s = 12 kB/s of ingress | The hub supplies the cursor |
| A hash chain, signed at its end | 64 B a block | A cut must bring along all records up to the next signature |
| One signature a minute, and fetches that are widened to whole minutes | 1 B/s | The last minute is unsigned, and so is the edge of each lack. The fetcher needs a second state machine |
| **A chain of hash trees, with proofs that anyone can cut and join** | About 41 B/s on the link, and 1 to 2 B/s at rest | Chosen |

These figures are arithmetic. In the simulator's `reconnection_storm`, the payload from 40 depots to their hub grew from 99 to 249 KB, and in `budget_thrash`, whose depots are tiny, from 8 to 52 KB.
A quiet depot's ten reports and their answers take 1,136 bytes, where they took under 600. No proof goes to the roots. Each record costs two SHA-256 blocks at its depot and at each hub that keeps it, and each report one signature.

With the last, every stretch proves itself. So the check is one call on each answer, with no state. [The format](../docs/formats/records.md#proofs) has the details.

**In band.** A proof is a last kind of record that adds nothing to a mark. So it passes through pushes, journals, blocks and outlines with no new version of any format. The price is a rule: whoever cuts a stretch must part its proof.

**Which keys.** Any that the authority has issued under the depot's name, ended or not. A new machine has a new key, and the roots do not know certificates that were issued by hand, so the certificate travels with the proof.

**Unsigned copies.** A hub could strip a proof and call its forgery a copy from 0.4.0. So the roots record the time of their conversion, plus a day, and sign that in each warrant. A network that began on this release believes nothing unsigned.
Marking new boots by their ids was considered, but a hub can make up an old boot.

**An answer that fails is not a lack.** It counts as a holder that failed to look, so the depot waits and makes no break. A replaced authority looks just the same, and `--believe-unsigned-to` is for that.

**What went wrong.** Proofs were first joined as a store read them, and then cut into pieces for the link. Each cut carries a hash for every later link, about 500 bytes on a piece of 1,000.
A rebuild at 16 kbit/s then missed its time in the simulator. They are now joined after the cut.
The time of a folder's conversion was first read from the clock, so a conversion that was killed and repeated gave another log. It is now that of the folder's last tick.
A chain first went on from one boot to the next, and the archive joined its proofs across that. The simulator's archive does not use that code, so it took a test of real processes, with a move, to show it.
