# `maintenance add --for` went by the operator's clock

**Found by** a reading of the code.

**How it showed.** From a machine whose clock was a day fast, `--for 2h` would hold pages for 26 hours.

**Cause.** The window began by the roots' time, and ended by the command's own clock.

**Fix.** The command asks the root for the time.

**Tests.** `a_windows_length_is_counted_from_the_roots_time`.

**Cost.** One more request.
