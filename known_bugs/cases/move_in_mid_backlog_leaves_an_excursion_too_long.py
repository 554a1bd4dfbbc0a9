"""A move in the middle of a backlog leaves an excursion too long.

After ten hours' outage a gateway sends its live reading, and then its backlog. The fridge was warm from minute 60
to 110. The backlog pauses at minute 99, the sensor is moved, and the rest counts at the new depot.

No excursion should go past minute 110. With CONTROL=1 there is no move.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, now, say, until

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
    n = Net({"d1": ("h1", "a"), "d2": ("h1", "a")}, {"fridge": ("d1", "t"), "x": ("d1", "t"), "y": ("d2", "t")}, Q)
    Path(n.fleet, "rules.toml").write_text('[warm]\nwhen = "value > 8"\nfor = "30m"\n')
    with n:
        start = now() - 600 * MINUTE

        def backlog(minutes):
            return [("fridge", start + m * MINUTE, 12 if 60 <= m < 110 else 4) for m in minutes]

        def runs():
            return [
                ((e["start"] - start) // MINUTE, e["end"] and (e["end"] - start) // MINUTE, e["cut"])
                for e in listed(n, "?withdrawn=false")
            ]

        send(n, "d1", backlog([0, 600]))
        n.feed("d1")
        n.feed("d2")
        send(n, "d1", backlog(range(1, 100)))
        assert until(runs, 20), "nothing was listed"
        say("the backlog has paused:", runs())
        if not CONTROL:
            n.sensors["fridge"] = ("d2", "t")
            n.write_fleet()
            code, text = n.cli("fleet", "apply", n.fleet, "--yes")
            assert code == 0, text
        time.sleep(5)
        status, receipt = n.post(n.sensors["fridge"][0], backlog(range(100, 600)))
        assert status == 200 and not receipt["rejected"], receipt

        def is_right():
            return runs() and all(end is not None and end <= 110 for _, end, _ in runs())

        until(is_right, 45)
        sources = n.answers()["sources"]
        assert not any(s["stale"] or s.get("pending") for s in sources), sources
        return (
            not is_right(),
            f"the fridge was warm from minute 60 to 110, and every reading has counted; listed as (start, end, "
            f"cut): {runs()}",
        )


finish(main)
