"""A query that is edited during an outage keeps the depot stale for minutes.

A depot of 40 sensors is cut off for 20 hours, and early in that a query's bound is changed. On its return the depot
sends all 1,200 of that query's windows ahead of the present.

It should be current within 30 s of having a path. With CONTROL=1 the query is not edited.

The network is founded 20 hours ago with libfaketime. The depot is restarted for each hour, so that its log has true
times.
"""

import os
import random
import signal
import time
from pathlib import Path

from harness import Net, faketime, finish, now, say, until

CONTROL, HOURS = bool(os.environ.get("CONTROL")), 20


def main():
    sensors = {f"s{i:02d}": ("d1", "temperature") for i in range(40)}
    queries = {
        "warm": {"sql": "SELECT count(*) FROM latest WHERE value > 8", "within": 0},
        "peak": {"sql": "SELECT sensor, max(value) FROM readings GROUP BY sensor", "within": 0.5, "every": "1m"},
    }
    n, plain, rng = Net({"d1": ("h1", "a")}, sensors, queries), dict(os.environ), random.Random(1)
    os.environ.update(faketime(-HOURS * 3600))
    with n:
        os.environ.clear()
        os.environ.update(plain)
        n.shims += [n.up.pid, *n.live.values()]
        assert n.post("d1", [(s, now() - HOURS * 3600000, 4) for s in sensors])[0] == 200 or until(
            lambda: n.post("d1", [(s, now() - HOURS * 3600000, 4) for s in sensors])[0] == 200, 60
        )
        assert until(lambda: n.source("d1")["readings"], 60)
        time.sleep(3)
        n.kill("d1", signal.SIGTERM)
        if not CONTROL:
            assert n.api("PUT", "queries/peak", dict(queries["peak"], within=0.3))[0] == 200
        for node in "h1", n.roots[0]:
            n.kill(node, signal.SIGTERM)
        for ago in range(HOURS - 1, -1, -1):
            n.kill("d1", signal.SIGTERM)
            n.start("d1", env=faketime(-ago * 3600) if ago else None, wait=0)
            end = now() - ago * 3600000
            batch = [(s, end - 60000 * m, round(rng.uniform(3, 6), 1)) for m in range(59, -1, -1) for s in sensors]
            assert until(lambda batch=batch: n.post("d1", batch)[0] == 200, 30, 0.1)
        n.feed("d1", lambda s: 12 if s == "s00" else 4)
        Path(n.nodes[n.roots[0]]["tls"], "time").unlink()
        os.kill(n.live["d1"], signal.SIGSTOP)
        n.start(n.roots[0], wait=0)
        n.start("h1", wait=0)
        assert until(lambda: (a := n.answers(wait=60)) and abs(a["time"] - now()) < 5000, 90)
        time.sleep(5)
        os.kill(n.live["d1"], signal.SIGCONT)
        back, throttled = time.monotonic(), 0

        while (waited := time.monotonic() - back) < 240:
            a = n.answers()
            source = n.source("d1", a)
            throttled += bool(a["throttled"])
            if not source["stale"] and n.rows("warm", a)[0]["value"] == 1:
                break
            time.sleep(1)
        say(source, "throttled in", throttled, "answers")
        if waited > 60 and throttled > waited / 2:
            raise RuntimeError("the hub was throttled")
        return (
            waited > 60,
            f"the depot was {'still stale' if source['stale'] else 'current'} {waited:.0f} s after its return",
        )


finish(main)
