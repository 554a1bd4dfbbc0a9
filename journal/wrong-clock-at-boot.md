# Clocks that are years out at boot

**Status.** It stands, as amended by [the roots' time](network-time.md).

**Problem.** A machine with a flat battery boots in 1970, or at some date that its firmware chose. Two such boots were tried from outside.
A depot in 1970 acknowledged and discarded a third of its broker's messages, as being from the future. A depot in next year wrote that
date into its log, which cannot go back, so its windows stayed empty, settled and fresh, and a wipe did not cure it. Our own tests
missed both: the simulator's clocks erred by an hour at most, and libfaketime never reached the daemons.

The options below were weighed by reasoning. Only the chosen ones were built.

## Depots

| Option | Why not, or why |
|---|---|
| Let log time go back | Coverage would go back with it. |
| Never take readings until a hub is reached | A power cut during an outage would stop a depot with a good clock. |
| Carry on from the end of the log | The downtime is left out, so current readings look like the future, and undated ones get wrong dates. |
| **Believe a clock that fits the log; otherwise answer 503 until the root's time is heard** | Chosen. |

A clock that is days ahead can still be taken back if a hub answers before anything is written. That first applied from 10 minutes on, and made
readings wait 2.5 s after every ordinary power cut. It now applies from 25 hours, as the root's doubt does. So a depot that boots an hour fast still runs its log an
hour ahead, which is also how checks from outside see that they have changed its clock.

A clock can fit the log and be wrong, as when a machine starts from the time at which it was shut down. HTTP senders are told of a
rejection, but MQTT publishers are not. So a reading from the future waits until the root has confirmed the clock. At first it waited
with the broker, to spare the depot a second file to keep in order. But then one sensor with a fast clock blocked the queue of a depot that had restarted
during an outage, and Mosquitto by default drops all but 25 s of a blocked queue. So it now waits in a spool on the depot's disk.
Such a depot also used to refuse for ever to follow the root by over 25 hours. That limit now applies only
once its wall clock has agreed with the root.

## Roots

A root cannot tell a clock that is a year fast from a year's shutdown. It once [put that to a vote of the hubs](replaced/votes-on-the-time.md), and now [asks a person](network-time.md).

## Certificates

They last 825 days, so a clock three years fast refuses every peer that could correct it. Skipping the check of expiry would let old keys
in everywhere. A node therefore distrusts its clock only when that says that its *own* certificate has ended. At first it then went by the time
at which its certificate was installed. That was wrong: certificates are issued together and so expire together, and every such node
would have let every expired key in. It now goes by the network's time. [SECURITY.md](../SECURITY.md) has what remains.

## Unknowable windows

A lost disk can make a new query's windows unknowable. Only the first 1,000 were marked, which is under three hours of a 10 s query, and later ones
settled without the lost readings. Marking each would let a wrong date fill the root's memory. The root now holds a range for each cell, and marks
one by one only those windows that already have a value to keep.
