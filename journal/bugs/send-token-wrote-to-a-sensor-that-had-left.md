# A depot's `send` token wrote to a sensor that had left

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** With `?rescued=true`, the old depot's token posted a reading dated now, and it counted at the new depot, in the next owner's row.

**Cause.** Any sender could choose that option.

**Fix.** It has its effect only with an administrator's token. With another, the batch is judged as a gateway's, so a dump of sensors that are still there goes in as before.

**Test.** `only_an_administrator_rescues_readings_of_a_sensor_that_has_left`.

**Cost.** `log send` needs an administrator's token for sensors that have left.
