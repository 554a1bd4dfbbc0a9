"""After a new limit, a late excursion of a sensor with a `period` is never listed.

Four sensors stand at 15 for 25 s, and `max_c` then goes from 8 to 7. One is heard on time, and the others after the
change.

All four should be listed. With CONTROL=1 there is no relabel.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, now, until

NAMES = ["on_time", "one_batch", "newest_first", "still_warm"]


def main():
    net = Net({"d1": ("h1", "a")}, {"x": ("d1", "t")}, {"q": {"sql": "SELECT count(*) FROM latest", "within": 0}})

    def label(max_c):
        Path(net.fleet, "sensors.csv").write_text(
            "sensor,depot,max_c,period\n" + "".join(f"{s},d1,{max_c},1h\n" for s in NAMES)
        )

    label(8)
    Path(net.fleet, "rules.toml").write_text('[warm]\nwhen = "value > max_c"\nfor = "10s"\n')
    with net as n:

        def post(*batch):
            status, receipt = n.post("d1", batch)
            assert status == 200 and receipt["accepted"] == len(batch), receipt

        def covered():
            t = now()
            assert until(lambda: (n.source("d1")["covered_to"] or 0) > t, 60)

        covered()
        post(*[(s, now() - 60000, 4) for s in NAMES])
        warm = now()
        post(("on_time", warm, 15))
        time.sleep(25)
        if not os.environ.get("CONTROL"):
            label(7)
            code, text = n.cli("fleet", "apply", n.fleet, "--yes")
            assert code == 0, text
            assert until(lambda: n.source("d1")["fleet"], 40)
        time.sleep(2)
        cold = now()
        post(("on_time", cold, 4))
        post(("one_batch", warm, 15), ("one_batch", cold, 4))
        post(("newest_first", cold, 4))
        post(("newest_first", warm, 15))
        post(("still_warm", warm, 15))
        time.sleep(20)
        covered()
        listed = sorted(e["sensor"] for e in n.api("GET", "excursions?withdrawn=false")[1]["excursions"])
        return listed != sorted(NAMES), f"four sensors stood at 15 for over 25 s; listed: {listed}"


finish(main)
