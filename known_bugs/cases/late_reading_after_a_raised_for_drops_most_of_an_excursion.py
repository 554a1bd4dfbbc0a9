"""Late reading after a raised `for` drops most of an excursion.

Late readings should correct what a rule had listed, by its own terms. CONTROL=1 leaves the trigger out.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, now, until

CONTROL, MINUTE = bool(os.environ.get("CONTROL")), 60000
Q = {"q": {"sql": "SELECT count(*) FROM latest", "within": 0}}


def listed(n, tail=""):
    return until(lambda: (r := n.api("GET", "excursions" + tail))[0] == 200 and r[1], 20)["excursions"]


def send(n, depot, readings):
    """Posts readings, and waits until the roots have them."""
    status, receipt = n.post(depot, readings)
    assert status == 200 and not receipt["rejected"], receipt
    assert until(lambda: (n.source(depot)["covered_to"] or 0) >= receipt["through"], 40), "it was not covered"


def main():
    n = Net({"d1": ("h1", "a")}, {"fridge": ("d1", "t")}, Q)
    Path(n.fleet, "rules.toml").write_text('[warm]\nwhen = "value > 8"\nfor = "30m"\n')
    with n:
        start = now() - 120 * MINUTE

        def runs():
            return sorted(
                ((e["start"] - start) // MINUTE, (e["end"] - start) // MINUTE, e["max"])
                for e in listed(n, "?withdrawn=false")
            )

        send(
            n,
            "d1",
            [
                ("fridge", start + m * MINUTE, 9 if 40 <= m < 50 else 25 if 50 <= m < 101 else 4)
                for m in range(120)
                if m != 42
            ],
        )
        n.feed("d1")
        assert until(runs, 20) == [(40, 101, 25)]
        if not CONTROL:
            status, reply = n.api("PUT", "rules/warm", {"when": "value > 8", "for": "1h"})
            assert status == 200, reply
        time.sleep(6)
        send(n, "d1", [("fridge", start + 42 * MINUTE, 7.9)])
        has_thaw = until(lambda: any(a <= 43 and b == 101 and top == 25 for a, b, top in runs()), 15)
        return (
            not has_thaw,
            f"the fridge was warm from minute 43 to 101, and reached 25; listed as (start, end, max): {runs()}",
        )


finish(main)
