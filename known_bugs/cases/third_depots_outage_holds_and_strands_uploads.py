"""One depot's outage holds up thaws of sensors that were never there, and strands an upload.

A is down. A logger moves from A to B, uploads, and moves on to C. A fridge then moves from B to C, and uploads a
thaw. B is retired and switched off, and A returns.

The thaw should be listed at once, and both uploads should count. With CONTROL=1 A stays up.
"""

import os
import signal
import time
from pathlib import Path

from harness import Net, finish, now, until

CONTROL = bool(os.environ.get("CONTROL"))


def main():
    sensors = {"logger": ("A", "t"), "fridge": ("B", "t"), **{"at" + d: (d, "t") for d in "ABC"}}
    net = Net(
        dict.fromkeys("ABC", ("h1", "a")),
        sensors,
        {"q": {"sql": "SELECT sensor, count(*) FROM readings GROUP BY sensor", "within": 0, "every": "1d"}},
    )
    Path(net.fleet, "rules.toml").write_text('[warm]\nwhen = "value > 8"\nfor = "5m"\n')
    with net as n:

        def apply(**moves):
            n.sensors.update({s: (d, "t") for s, d in moves.items()})
            n.write_fleet()
            code, text = n.cli("fleet", "apply", n.fleet, "--yes")
            assert code == 0, text
            time.sleep(5)

        def upload(depot, sensor, value):
            status, r = n.post(depot, [(sensor, began - 60000 * i, value) for i in range(10)])
            assert status == 200 and not r["rejected"], r

        def count(sensor):
            return sum(r["value"] for r in n.rows("q") if r["group"]["sensor"] == sensor)

        assert until(lambda: all(s["covered_to"] for s in n.answers()["sources"]), 60)
        began = now()
        if not CONTROL:
            n.kill("A")
        apply(logger="B")
        upload("B", "logger", 4)
        apply(logger="C")
        apply(fridge="C")
        upload("C", "fridge", 15)
        is_listed = bool(until(lambda: n.api("GET", "excursions")[1]["excursions"], 40))
        del n.depots["B"], n.sensors["atB"]
        apply()
        time.sleep(15)
        n.kill("B", signal.SIGTERM)
        if not CONTROL:
            n.start("A")
        until(lambda: count("logger") == count("fridge") == 10, 50)
        return (
            not is_listed or count("logger") != 10,
            f"the fridge's thaw was listed within 40 s: {is_listed}; "
            f"in the end {count('logger')} of the logger's 10 readings count",
        )


finish(main)
