# `ask` said "none" of a sensor that the archive had not heard of

**Found by** an outside test of records.

**How it showed.** While the store took no writes, a fridge was added and thawed. `ask` counted 0 warm readings, with no lack.

**Cause.** A scan spares each depot at which the archive's fleet has no sensor that it needs.

**Fix.** It tells the root its newest fleet, and the root adds every number that came later. Its test showed that a customer's report on such a sensor got 404, which is now 409.

**Cost.** Until the archive has a change of fleet, the changed sensors' readings are named even if the question does not need them.

**Test.** `a_question_names_a_sensor_that_the_archive_has_not_heard_of`.
