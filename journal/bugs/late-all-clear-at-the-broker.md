# A late all clear replaced the siren's retained message

**Found by** an outside test of the siren, with 15 s of dropped packets.

**How it showed.** An empty list reached Mosquitto 27 s after it was sent, and after a newer one with an open excursion. It stayed retained.

**Cause.** A connection that was given up was closed gracefully, so the kernel went on sending its bytes. The next had another random name, so the broker kept both.

**Fix.** Such a connection is reset when it is closed, or its process dies. All of one process's have one name, so the broker ends the old one even if a proxy holds its bytes.

To repeat the state now and then would also heal it. But that leaves a gap, and rings a receiver that acts on each message.

**Cost.** None.

**Test.** `a_sirens_connection_that_is_given_up_is_reset_and_the_next_takes_its_place_at_the_broker`.
