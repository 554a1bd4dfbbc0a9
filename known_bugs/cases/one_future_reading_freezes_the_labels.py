"""One reading that is dated ahead keeps a sensor's old owner and limit after a relabel.

A cut-off depot boots two days fast, logs one reading, and is put right. The fridge then passes from acme to bolt,
and reads 15.

Those readings should count for bolt, and be listed. With CONTROL=1 the clock is true.
"""

import os
import time
from pathlib import Path

from harness import Net, faketime, finish, now, say, until

AHEAD = 0 if os.environ.get("CONTROL") else 2 * 86400


def main():
    net = Net(
        {"d1": ("h1", "a")},
        {"fridge": ("d1", "t")},
        {
            "q": {
                "sql": "SELECT owner, count(*) FROM readings WHERE value = 15 GROUP BY owner",
                "within": 0,
                "every": "1h",
            }
        },
    )

    def label(text):
        Path(net.fleet, "sensors.csv").write_text(
            f"sensor,depot,owner,max_c\nfridge,d1,{text}\na,d1,acme,20\nb,d1,bolt,8\n"
        )

    label("acme,20")
    Path(net.fleet, "rules.toml").write_text('[warm]\nwhen = "value > max_c"\nfor = "5s"\n')
    with net as n:
        link = n.uplink("d1")

        def post(time, value):
            status, receipt = n.post("d1", [("fridge", time, value)])
            assert status == 200 and receipt["accepted"] == 1, receipt
            return receipt

        def covered(receipt):
            assert until(lambda: (n.source("d1")["covered_to"] or 0) >= receipt["through"], 60)

        assert until(lambda: n.source("d1")["covered_to"], 60)
        covered(post(now(), 4))
        link.cut()
        n.kill("d1")
        assert n.start("d1", env=faketime(AHEAD), wait=40)
        post(now() + AHEAD * 1000, 4)
        n.kill("d1")
        link.heal()
        assert n.start("d1", wait=60)
        covered(post(now(), 4))
        label("bolt,8")
        code, text = n.cli("fleet", "apply", n.fleet, "--yes")
        assert code == 0, text
        assert until(lambda: n.source("d1")["fleet"], 40)
        time.sleep(6)
        began = now()
        for _ in range(12):
            receipt = post(now(), 15)
            time.sleep(1)
        covered(receipt)
        time.sleep(3)
        counts = {}
        for row in n.rows("q", n.answers(f"?from={began - 3600000}")):
            counts[row["group"]["owner"]] = counts.get(row["group"]["owner"], 0) + row["value"]
        runs = n.api("GET", "excursions?withdrawn=false")[1]["excursions"]
        say(runs, n.api("GET", "alarms")[1])
        return counts.get(
            "bolt"
        ) != 12 or not runs, f"bolt's 12 live readings count as {counts}; excursions: {len(runs)}"


finish(main)
