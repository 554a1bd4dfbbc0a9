# A claim that the roots would not take was told without end

**Found by** a review of the fixes to gateways, in the code alone. It was in no release.

**How it would show.** A depot that is cut off gives a sensor to another series, and the sensor is moved meanwhile. That depot then sends its claim once in each round trip, for good.

**Cause.** The roots take no later claim from a depot that the sensor has left, and reply with their own. The depot ignores an earlier claim, so its own stayed untold, and any reply ends its rest.

**Fix.** A claim that is answered with an earlier one counts as told. It costs nothing.

**Test.** `a_later_claim_that_the_roots_will_not_take_is_told_once`.
