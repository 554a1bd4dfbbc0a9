"""A week's backlog under sliding queries stalls the roots.

A depot of 100 sensors comes back with 4 million rows, which count in one command. No root answers meanwhile.

No answer should wait for 5 s, and no root take over 1 GB. With CONTROL=1 no query slides. The idle depot and the
setting only raise the traffic limit.
"""

import os
import random
import time
from pathlib import Path

from harness import Net, finish, now, until

SENSORS, MINUTES = [f"s{i}" for i in range(100)], 10_000


def main():
    sensors = {
        **dict.fromkeys(SENSORS, ("d1", "probe")),
        "fridge": ("d2", "other"),
        **{f"i{i}": ("idle", "other") for i in range(60_000)},
    }
    mean = {
        "sql": "SELECT sensor, avg(value) FROM readings WHERE kind = 'probe' GROUP BY sensor",
        "every": "1m",
        "within": 0.5,
    }
    queries = {
        "mean": mean,
        **{
            "mean_" + over: dict(mean, over=over) for over in ([] if os.environ.get("CONTROL") else ["15m", "1h", "3h"])
        },
    }
    with Net(
        {"d1": ("h1", "a"), "d2": ("h2", "a"), "idle": ("h3", "a")},
        sensors,
        queries,
        roots=3,
        extra=["--tune", "limit=100"],
    ) as n:

        def look():
            return n.answers("?depot=d1&depot=d2&answers=false&most_silent=0", wait=120)

        look()
        n.feed("d2")
        link, start = n.uplink("d1"), now() - 60_000 * MINUTES
        assert until(lambda: n.post("d1", [(s, start - 60_000, 4) for s in SENSORS])[0] == 200, 60) and until(
            lambda: n.source("d1", look())["readings"], 60
        )
        link.cut()
        cut_at = time.monotonic()
        for first in range(0, MINUTES, 500):
            status, r = n.post(
                "d1",
                [
                    (s, start + 60_000 * m, random.randint(20, 80) / 10)
                    for m in range(first, first + 500)
                    for s in SENSORS
                ],
            )
            assert status == 200 and not r["rejected"], r
        n.feed("d1")
        time.sleep(max(0, 125 - (time.monotonic() - cut_at)))
        link.heal()
        worst = {"wait": 0, "behind": 0}

        def is_covered():
            began = time.monotonic()
            a = look()
            assert a, "no answer for two minutes"
            worst["wait"] = max(worst["wait"], time.monotonic() - began)
            worst["behind"] = max(worst["behind"], (a["time"] - n.source("d2", a)["covered_to"]) / 1000)
            return n.source("d1", a)["readings"] > len(SENSORS) * MINUTES

        assert until(is_covered, 180), "the week never counted"
        peak = max(
            int(line.split()[1]) // 1024
            for r in n.roots
            for line in Path(f"/proc/{n.live[r]}/status").read_text().splitlines()
            if line.startswith("VmHWM")
        )
        return (
            worst["wait"] > 5 or peak > 1024,
            f"no root answered for {worst['wait']:.0f} s, and the other depot was {worst['behind']:.0f} s behind. "
            f"A root took {peak} MB",
        )


finish(main)
