# An alarm that could not clear hid its row's next breach

**How it showed.** A tester let one fridge page and recover, while another sensor of its row was dead. The alarm stayed, as it should. A second fridge then read 25 and paged nobody.

**Cause.** For a row over `latest`, or a sliding one, nothing remembered that it had been inside its limit in between.

**Fix.** An alarm notes that its row has been inside its limit for 5 s, in data that was not all current. The next breach is then news, with a new reason and an alert of its own.

**Test.** `a_breach_that_returns_under_an_alarm_that_could_not_clear_is_a_new_alert`.

**Found by reading.** A row that went stale and came back more often than every 5 s still hid its next breach. Each change restarted both the proof that would clear its alarm and the 5 s that make a breach news. Time inside the
limit now adds up across such changes. The test is `so_it_is_if_its_row_kept_going_stale_and_coming_back`.
