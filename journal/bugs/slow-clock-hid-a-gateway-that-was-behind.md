# A depot's slow clock made hours-old readings pass for current

**Found by** a record of clients' requests, with wrong clocks.

**How it showed.** A linked depot's system clock was a day slow. Its gateway sent readings that were three hours old. No sensor was `behind`, and they cleared a standing alarm.

**Cause.** A reading's age went by [the earlier of the roots' time and the depot's own clock](../what-a-row-can-prove.md#a-gateway-that-is-hours-behind), so that roots which run fast would not silence the whole fleet.

**Fix.** The depot's witness is the time on which its clock and the roots last agreed, carried on by the monotonic clock. That tells which of the two has moved. A clock that has never agreed with them since the start has no say.

**Cost.** A depot that starts while the roots are over five minutes fast shows its sensors as `behind` until they are put right. It cannot tell that from a slow clock of its own, and this is the result that warns.

**Test.** `it_is_silent_too_at_a_depot_whose_own_clock_is_as_slow`.
