# Holding the 2% limit without slowing recovery

The fixed budgets, the pace and the refunds described here were later replaced: see [pool.md](pool.md). The envelope stays.

**Problem.** Ingress must stay under the limit in *every* sliding minute, handshakes and replay included. A hub's part is
about 26 KB a minute. A storm needs about a third of that at once; a flood wants it all, evenly.

## The hard rule

| Option | Why not, or why |
|---|---|
| The root stops reading when the limit nears | The bytes have already arrived, and count. |
| A token bucket at each hub | Its burst and a minute of its rate must share the budget, so a burst that fits a storm halves the rate for good. |
| A plain sliding window | A flood spends the minute in seconds, and the hub then says nothing for over 30 s. |
| **An envelope over the last minute** | Chosen. No stretch holds more than 36 s of budget plus 0.4 s for each second of its length. That is a large burst *and* the full rate. A separate pace spreads routine reports under overload. |

It applies to bytes, not messages, so a report larger than the whole burst trickles up and cannot break it.

## What went wrong

**Guessing a report's size from the last one.** The first version waited until there was room for another report like the
last. After the one large report at start-up, hubs waited most of a minute for room that they did not need: on the first
run with a generated fleet they were throttled in 95% of answers while the worst minute was only 1.14%. Now a report is
composed without side effects, sized by counting its values, and thrown away if it does not fit.

**A welcome cost 3 KB.** In `bench chaos --hubs 3` hubs were throttled 78% of the time. A log of every message showed that
after each query change or move, 1,500 to 2,000 per-depot maxima went up over the next few beats, although nothing had
changed. Each welcomed depot had started from exact values and centred new intervals on them. A welcome now hands the depot
the intervals that the root already has.

**Fixed budgets starved the host.** In the same run all three hubs' depots ended up on one small hub, which had only its
own budget, while two budgets lay unused.

| Option | Why not, or why |
|---|---|
| Budgets follow the depots | Two hubs' minutes overlap while a budget moves, so the sum is no longer safe. |
| The root keeps a reserve and lends it ahead | Every hub loses that part for good, and credit that is not used is wasted. |
| **The absent home pays afterwards** | Chosen. The root moves the guests' share of bytes *already sent* to their home's account, up to 75% of it, and refunds the host. The home learns what it has paid when it returns. |

**A hub forgets when it restarts.** Its first sync therefore tells it what its name has spent in the last minute.

## Finding the leader costs nothing

A hub used to try the roots in turn and be referred to the leader: one or two handshakes of about 1 KB from every hub at
the worst moment, and a paused leader was noticed only after its pulse was 2 s overdue. Now a hub keeps an idle link to
every root, and whichever wins an election answers the hello that it has been holding. Recovery from a paused leader went
from 6.1 s to 2.0 s (`tiertrack-lab bench failover --variant paused --hubs 3`, one run each).
