# What readers can make a root hold

**Status.** It stands.

**Problem.** Six streams of a week's history, read slowly with a `view` token, grew a root to 3 GB. Each held two million rows
and their JSON. The same was open for every large reply: 1,024 connections may each stall on a different one.

| Option | Outcome |
|---|---|
| Lower the limit on rows | Not built. It is still multiplied by 1,024 connections, and it refuses history that is promised. |
| A budget, with 503 when it is spent | Not built. Whoever hoards the budget then locks out every other reader. |
| A budget for each token | Not built. All the screens of a control room share one token, and they share frames. |
| A budget that ends the oldest replies | Built. A screen that keeps up always holds the newest, so stalled ones lose first. |

Current windows and history have separate budgets, so that no amount of history ends a screen's stream. A snapshot of history
is written 20,000 rows at a time from the ledger's packed pages. A stream of history is rebuilt five times a second, so it is
limited to 100,000 rows.

**Measured** on a development build, with 191 groups and 9,900 windows. Each step includes the ones before it.

| Load | The root's peak memory |
|---|---|
| One snapshot of all history, 286 MB of JSON | 34 MB |
| 200 such snapshots, none of them read | 193 MB |
| 100 streams of 95,000 rows, none of them read | 257 MB |

**Wrong guess.** I first let history share the four threads that serialise current answers. Behind 200 requests for history,
a current snapshot then took up to 4.9 s. With threads of its own for each pool, the slowest took 0.02 s.
