"""Plain upload leaves an excursion imported after an edit.

Late readings should correct what a rule had listed, by its own terms. CONTROL=1 leaves the trigger out.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, http, now, until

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
        start = now() - 300 * MINUTE
        send(n, "d1", [("fridge", now(), 4)])
        n.feed("d1")
        history = [
            {"sensor": "fridge", "time": start + m * MINUTE, "value": 9 if 40 <= m < 100 else 4}
            for m in range(0, 200, 2)
        ]
        assert http("POST", n.nodes["d1"]["http"] + "/api/v1/readings?history=true", n.token, history)[0] == 200
        assert until(lambda: [e for e in listed(n) if e["imported"]], 20), "it was not imported"
        if not CONTROL:
            status, reply = n.api("PUT", "rules/warm", {"when": "value > 8", "for": "25m"})
            assert status == 200, reply
        time.sleep(6)
        send(n, "d1", [("fridge", start + 61 * MINUTE, 25)])
        time.sleep(3)
        [it] = [e for e in listed(n, "?withdrawn=false") if e["max"] == 25]
        return it["imported"], "a plain batch has raised its max to {max}; imported: {imported}".format(**it)


finish(main)
