# A depot's wrong clock refused or misdated good readings

**How it showed.**

- A connected depot's machine was 3 days fast for 3 s, and its gateway dated readings by the same clock. They were logged, and those sensors' true
  readings were then rejected as too old for 3 days.
- A depot came back from 90 s without power with its clock where it had stopped. It rejected true readings as being in the future, and senders drop those.
- After one boot an hour fast, readings without a time were dated an hour ahead for 20 hours.

**Cause.** One limit, the later of log time and the wall clock, decided both what to log and what to reject, whatever the root said. Dates came from log time.

**Fix.** There are now two limits (`LogClock::doubtful`). A reading is logged if the likeliest true time allows it, which is the root's once that has been
heard. It is rejected only if the root has confirmed the clock and no clock allows it. In between, its batch is answered 503, and over MQTT it is
spooled. Readings without a time get that likeliest time too.

**Tests.** Those in `sim/cases/depot_clocks.rs`. The lab's checker no longer excuses a rejection at a depot whose clock is wrong.

**Cost.** At a depot that has restarted during an outage, a batch with a reading from the future waits whole until a hub is reached, or until its time has
come. Readings that are dated by a fast clock that the depot shares are late by that clock's error.

**What is left.** A depot that has not heard the root since it started has only its own clock, and so has one whose root shares the error. A reading
that it logs by that clock still shuts out its sensor's earlier ones. Undoing that would break the order that makes sending again safe.
[Neither case can be told from one with true clocks](clocks-that-cannot-be-told-apart.md).
