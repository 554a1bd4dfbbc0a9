# A change of topic made messages pass for copies

**Found by** an audit of the limits, and shown by an outside test of brokers.

**How it showed.** Five pulses came, the mapping's topic was changed, and five more were dropped.

**Cause.** The first five were remembered for up to 30 s, and the two filters' ids shared a bit.

**Fix.** They are forgotten about a second after they came. [A queue can still meet it](../repeats-that-an-id-cannot-tell.md).

**Cost.** None.

**Tests.** `a_message_can_have_a_copy_until_a_ping_shows_that_none_is_on_its_way_however_long_that_takes`
