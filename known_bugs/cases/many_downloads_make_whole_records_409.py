"""Many downloads make whole records get 409.

Records that are wholly archived are read one after another. Each asks the hub, out of its part of the traffic
limit, until that is used up.

Each should get 200. With CONTROL=1 there are only 10.
"""

import json
import os
import time
from pathlib import Path

from harness import Net, finish, http, now, until


def read(n, path, token=None):
    url = json.loads(Path(n.dir, "net/nodes.json").read_text())["reader"]["http"] + "/api/v1/" + path
    return http("GET", url, token or n.token, timeout=60)


def archived(n, *depots):
    t = now()
    assert until(lambda: all((n.source(d)["archived_to"] or 0) > t for d in depots), 200)
    return t


CONTROL, QUERIES = os.environ.get("CONTROL"), {"q": {"sql": "SELECT max(value) FROM latest", "within": 0}}


def main():
    sensors = {f"s{i}": ("d1", "acme") for i in range(int(os.environ.get("SENSORS", 40)))}
    with Net({"d1": ("h1", "a")}, sensors, QUERIES, extra=["--tune", "archive=5"]) as n:
        token = n.api("POST", "tokens", {"name": "acme", "role": "view", "only": {"kind": "acme"}})[1]["token"]
        began = now()
        n.feed("d1")
        time.sleep(5)
        to = now()
        time.sleep(2)
        archived(n, "d1")
        path = "ask?sql=SELECT+count(*)+FROM+readings" if os.environ.get("ASK") else "record?sensor=s1"
        replies, start, stale = [], time.time(), 0
        while len(replies) < (10 if CONTROL else 400) and time.time() - start < 60:
            replies.append(read(n, path + f"&from={began}&to={to}", token))
            stale += n.source("d1")["stale"]
        bad = [(i, r) for i, r in enumerate(replies) if r[0] != 200]
        return (
            bool(bad),
            f"{len(replies)} requests in {time.time() - start:.0f} s, {len(bad)} refused, "
            f"stale at {stale}: {str(bad[:1])[:220]}",
        )


finish(main)
