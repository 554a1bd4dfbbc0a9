# Messages just after a move were passed over

**Found by** runs with a real Mosquitto.

**How it showed.** A sensor was moved in the fleet a little before it left its site. Ten messages to the old depot's own broker counted nowhere, with no alarm.

**Cause.** They look just like those that a shared broker sends for good, so a `*` listed them as unused.

**Fix.** They are rejected, and each sensor's first since a start raises `rejecting`.

**Cost.** One warning for each move at a shared broker, or each retired field, and again after a restart.

**Tests.** `a_sensor_that_goes_on_sending_to_the_depot_that_it_has_left_raises_one_alarm`
