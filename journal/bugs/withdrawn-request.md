# A depot was moved on a request that it had taken back

A hub passes over a place for a depot that has just withdrawn its request. It remembered that for 3 s from when it heard the depot, and judged a place by when it arrived.
A slow hub can spend those seconds waiting to send both messages, and waiting for the answer. It took 2 of 480 simulated timings.

The 3 s now run from when the withdrawal left the hub to when the root sent the place. To remember it for good would cost the next true failover a round trip.

By then other traffic had redrawn the timing that showed it, and 3,000 others did not. So this cause was read from the code and the first trace's description, and only a unit test holds it.
