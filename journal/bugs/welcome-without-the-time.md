# A welcome without the time made a depot keep a clock that was days ahead

**How it showed.** A tester booted a depot three days fast, together with a root whose clock was unset. The depot took no reading, and yet its log was three days ahead for good.

**Cause.** A clock that has leapt by over a day is tentative, and the root's time overrules it. But a root that is still asking its hubs gives out no time. Its welcome made the clock final all the same.

**Fix.** A depot whose clock is tentative hangs up on such a welcome, and dials again. It does so for 18 s at most, which outlasts the root's vote. After that, or once it has taken a reading, its clock is believed as before.

**Test.** `a_clock_that_is_days_ahead_is_overruled_though_the_root_boots_without_the_time`.

**Cost.** A quiet depot that has truly been off for over a day, and starts together with the root, may need a few more handshakes, and be current up to 5 s after the root has the time.
