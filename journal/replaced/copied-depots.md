# A copy of a depot is switched on

**Problem.** An image of a depot's card has its key and a prefix of its log. Switched on for 20 s beside the real depot, it said
that the disk was lost. The root believed it, and readings that were safe on the real disk were never counted.

**Choice.** Each start of a depot draws a random id, and the root lets the process that is reporting keep its place
([`tenure.rs`](../../crates/root/src/state/ownership.rs)). With the same fault, 650 readings were acknowledged and 650 counted.

| Option | Why not, or why |
|---|---|
| An id in the data folder | The copy has it too. |
| The machine's id | A card that is moved to a new machine would be refused, and the id is often on the card. |
| Ignore "lost" while the depot is reporting | An image that is up to date never says it. It takes over, and then the *real* log is the one that does not match. |
| Let the hub decide | The copy may dial another hub. |
| **An id for each process, judged at the root** | Chosen. It costs four bytes in each lookup. |

A restart has a new id too. It is admitted at once if its hub saw the old link close, and otherwise when the old process has been
silent for 10 s. A copy is proven when the holder confirms in after the newcomer was first heard of, and then waits for an hour
of silence. It does not wait for ever, because the process that is refused may be the real one, with nobody on site.

**Wrong guess.** A holder behind a throttled hub was given 30 s. In 4 of 5,000 simulated seeds its reports were held back for longer,
and the copy got in. It now keeps its place while that hub is throttled and still there.

**When the hub fails too.** A holder that has lost its hub cannot confirm in, so a copy that had only just started could not be proven.
Worse, a hub named one link for each depot, and the root looked at one request. So the copy's could hide the original's until the 10 s
were up. A hub now names both if each has gone on talking since the other's hello, and the root serves the holder's request first.
That also raises the alarm. It does not start the hour's wait, since a mistake there would shut out a depot that had only restarted.

**A false alarm.** A second refusal at one hub was taken as proof that a process had dialled again. But if the first was lost with the hub's
link, the hub named a dead process twice. Refusals are now forgotten when their hub's link changes. Four refusals anywhere were
proof too, since a depot has three links. But one that dies while it searches can leave a link at every hub, so a hub's first no longer counts.

**When the move waits for budget.** In `chaos --variant harsh --workload hard --hubs 4`, seed 610417, a depot left a deaf hub, and its move waited 32 s for
budget. Its new hub died, its old one welcomed a copy, and 4,472 acknowledged readings were dropped from the archive and 1,634 from the count. So
while the budget holds a depot up, its process keeps its place for a minute from when it last confirmed in or asked for a hub. Only its own hub's word that
its link has closed cuts that short, and not if it is moving. In 36 simulated plans of that shape a copy got in 11 times before, and twice
after: once at a depot that had never been adopted, and once after a minute. The price is that a depot which restarts while its hub is down and the
budget is short may wait that minute too. Keeping the place only for a holder that was known to be moving stopped three of the first six failures.

**Since then** [hubs vouch for the depots that they hear](../bugs/copy-displaces-connected-depot.md), which closed those two cases.

**Left.** A copy that first appears while the original is out of reach cannot be told from a restore.
