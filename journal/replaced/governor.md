# A traffic governor at each hub

> **Replaced.** Last present at 523ac1b. One traffic budget for the whole network, kept at the root, takes its place.
> Its fixed budgets had already given way to [the refund pool](pool.md).

**Problem.** Ingress must stay under the limit in *every* sliding minute, including handshakes and replay. A hub's part
is about 26 KB a minute. A region that reconnects needs about a third of that at once, while a flood wants all of it,
evenly.

**Choice.** Each hub enforced its own part with an *envelope* over the last minute: no stretch of time could hold more
than 36 s of budget plus 0.4 s for each second of its length. A separate pace spread routine reports under overload. The
rule applied to bytes and not messages, so a report larger than the whole burst went up slowly and could not break it.

**What decided it.** The envelope allows both a large burst and the full rate. A token bucket would have halved the
rate, and a plain sliding window would have silenced a hub for over 30 s.

| Option | Why not, or why |
|---|---|
| The root stops reading when the limit nears | The bytes have already arrived, and count. |
| A token bucket at each hub | Its burst and a minute of its rate must share the budget, so a burst that fits a storm halves the rate for good. |
| A plain sliding window | A flood spends the minute in seconds, and the hub then says nothing for over 30 s. |

## What went wrong

**We guessed a report's size from the last one.** After the one large report at start-up, hubs waited most of a minute
for room that they did not need. They were throttled in 95% of answers while the worst minute was only 1.14%. After
that, a report was composed without side effects, sized by counting its values, and thrown away if it did not fit.

**A welcome cost 3 KB.** In `bench chaos --hubs 3`, hubs were throttled 78% of the time. After each query change or
move, 1,500 to 2,000 per-depot maxima went up although nothing had changed, because each welcomed depot centred new
intervals on its exact values. The fix was for a welcome to hand the depot the intervals that the root already has.

**Fixed budgets starved a hub that took guests.** In the same run, all three hubs' depots ended up on one small hub. It
had only its own budget, while two budgets lay unused.

| Option | Why not, or why |
|---|---|
| Budgets follow the depots | Two hubs' minutes overlap while a budget moves, so the sum is no longer safe. |
| The root keeps a reserve and lends it ahead | Every hub loses that part for good, and credit that is not used is wasted. |
| **The absent home pays afterwards** | Chosen. The root moves the guests' share of bytes *already sent* to their home's account, up to 75% of it, and refunds the host. The home learns what it has paid when it returns. |

**A hub forgot what it had spent when it restarted.** Its first sync therefore told it what had been spent under its
name in the last minute.

**Finding the leader was expensive.** A hub first tried the roots in turn and was referred to the leader. That cost one
or two handshakes of about 1 KB from every hub at the worst moment, and a paused leader was noticed only after its
heartbeat was 2 s overdue. So each hub came to keep an idle link to every root, and the winner of an election answered
[the greeting that it had been holding](lobby.md). Recovery from a paused leader went from 6.1 s to 2.0 s
(`tiertrack-lab bench failover --variant paused --hubs 3`, one run each).

## The lesson

Hubs waited while the network as a whole had room. One limit that is kept in many accounts strands budget in the wrong
ones.
