# The siren never connected where CONNECTs are paced

**Found by** an outside test that held the product against other services' specifications, with a stand-in for a broker that takes one CONNECT a second under each client id. Nothing was published in 40 s, and 82 sessions were left there.

**Cause.** To learn whether a broker has [one session for all of its connections](sirens-connection-erased-the-queue.md), a depot asks for a session under a new id, and at once connects again to erase it. The second was always refused, and each try drew another id.

**Fix.** If the second is refused, it is tried again after 1.2 s. To wait every time would have cost every other broker's siren most of its 2 s at a start.

**Cost.** At such a broker a new connection takes 1.2 s longer. It was not run against AWS IoT Core itself.

**Test.** `the_siren_is_told_at_a_broker_that_takes_one_connect_a_second_from_each_client`.
