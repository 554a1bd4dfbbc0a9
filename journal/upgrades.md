# Reading earlier releases

**Status.** It stands. [Bugs since](bugs/by-decision.md#upgrades).

**Problem.** Between 523ac1b and 0.2.0 the roots' state changed its format eight times, and nothing converted one to the next. An
upgrade would have lost every settled window. A link between two versions closed at its first byte.

**Choice.** Old backups are imported by founding a new network and giving it the old cursors and ledger. From 0.2.0 on, formats
are [frozen by samples](../docs/formats/releases.md), and links agree on a version in the TLS handshake.

| Option for 523ac1b's state | Why not, or why |
|---|---|
| Translate it field by field | Every change to the state would need the translation changed, for parts that a restore throws away anyway. |
| Have depots report everything again | They keep 400 days only if their disks last, and it would take hours within the limit. |
| Export JSON with the old release | The old release has no such export, and its answers lack cursors' marks. |
| **Replay the fleet and queries, and keep cursors, open intervals and the ledger** | It uses the same calls as an operator's changes. It needs no change when a part of the state that a restore discards does. |

Maxima over `latest` were kept under measure numbers that only the old compiler knew. They have no history, so they restart as new
queries. That left 170 of 1,942 rows without coverage until their depots were upgraded.

| Option for agreeing on a version | Why not, or why |
|---|---|
| The dialler's first byte names its version, as before | A newer dialler cannot know that the listener is older without failing first. |
| An exchange before the hello | One more round trip in every recovery. |
| **ALPN** | It adds 11 bytes to a hub's handshake and no round trip, and TLS authenticates it. |

**Measured.** A network of 523ac1b with 3 roots, 2 hubs, 75 depots and 301 queries was upgraded under load by the documented steps.
All 926 settled rows were unchanged, and the roots counted exactly the 371,221 readings in the depots' logs.

`bench chaos --variant upgrade --hubs 2 --seconds 180` restarts all 80 nodes into a second program and back. Twice it gave no wrong answer
but broke promise 6, because hubs were throttled after the roots' restarts with ingress at only 1.6%. Once the budget went by the kernel's
count of bytes, it had no violation in 65,920 rows, though recovery still took up to 27 s. The second program was the same code under
another release number.

**Not shown.** There is only one frozen wire version, so no release has yet had to speak two.
