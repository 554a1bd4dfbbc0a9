"""A depot that is off, and wholly archived, gets 409 while its hub is down.

An earlier period should get 200. With CONTROL=1 the hub stays up.
"""

import json
import os
import time
from pathlib import Path

from harness import Net, finish, http, now, say, until


def read(n, path, token=None):
    url = json.loads(Path(n.dir, "net/nodes.json").read_text())["reader"]["http"] + "/api/v1/" + path
    return http("GET", url, token or n.token, timeout=60)


def archived(n, *depots):
    t = now()
    assert until(lambda: all((n.source(d)["archived_to"] or 0) > t for d in depots), 200)
    return t


CONTROL, QUERIES = os.environ.get("CONTROL"), {"q": {"sql": "SELECT max(value) FROM latest", "within": 0}}


def main():
    depots = {f"d{i}": (f"h{i}", "a") for i in range(1, 5)}
    depots["d5"] = ("h2", "a")
    with Net(depots, {"s" + d[1]: (d, "acme") for d in depots}, QUERIES, extra=["--tune", "archive=5"]) as n:
        began = now()
        for d in depots:
            n.feed(d)
        time.sleep(5)
        to = now()
        time.sleep(2)
        archived(n, *depots)
        time.sleep(12)
        n.kill("d2")
        time.sleep(8)
        is_whole = until(lambda: (s := n.source("d2"))["archived_to"] >= s["covered_to"], 60)
        archived(n, "d5")
        archived(n, "d5")
        if not CONTROL:
            n.kill("h2")
        time.sleep(20)
        say(is_whole, n.source("d2"))
        replies = [
            read(n, path + f"&from={began}&to={to}")
            for path in ("record?sensor=s2", "ask?sql=SELECT+count(*)+FROM+readings")
        ]
        return any(r[0] != 200 for r in replies), str([(r[0], str(r[1])[:170]) for r in replies])


finish(main)
