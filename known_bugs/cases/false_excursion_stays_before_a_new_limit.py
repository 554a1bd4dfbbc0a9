"""A run of seconds stays listed under a rule of 30 minutes, just before a new limit.

A logger with a `period` uploads in two parts after `max_c` has changed. Its two warm readings are one run until the
second part splits it.

None should be left. With CONTROL=1 there is no relabel.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, now, until


def main():
    net = Net({"d1": ("h1", "a")}, {"x": ("d1", "t")}, {"q": {"sql": "SELECT count(*) FROM latest", "within": 0}})

    def label(max_c):
        Path(net.fleet, "sensors.csv").write_text(f"sensor,depot,max_c,period\nfridge,d1,{max_c},15m\n")

    label(8)
    Path(net.fleet, "rules.toml").write_text('[warm]\nwhen = "value > max_c"\nfor = "30m"\n')
    with net as n:

        def covered():
            t = now()
            assert until(lambda: (n.source("d1")["covered_to"] or 0) > t, 60)

        def post(*batch):
            status, receipt = n.post("d1", [("fridge", *r) for r in batch])
            assert status == 200 and receipt["accepted"] == len(batch), receipt
            covered()

        covered()
        post((now() - 7200000, 4))
        t = now()
        if not os.environ.get("CONTROL"):
            label(7)
            code, text = n.cli("fleet", "apply", n.fleet, "--yes")
            assert code == 0, text
            assert until(lambda: n.source("d1")["fleet"], 40)
        time.sleep(2)
        post((t - 3600000, 15), (t - 1000, 15), (now(), 4))
        post(*[(t - m * 60000, 4) for m in (59, 45, 30, 15, 1)])
        time.sleep(5)
        runs = [
            ((e["end"] - e["start"]) / 1000, e["cut"])
            for e in n.api("GET", "excursions?withdrawn=false")[1]["excursions"]
        ]
        return bool(runs), f"no run lasted over a minute, and the rule needs 30; listed, as (seconds, cut): {runs}"


finish(main)
