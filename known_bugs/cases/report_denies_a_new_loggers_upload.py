"""A report by label or depot gets 404 for a new logger's upload, until that is archived.

The report, or a 409, should name the upload. With CONTROL=1 it waits for the archive.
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
    with Net(
        {"d1": ("h1", "a")}, {"logger": ("d1", "acme"), "live": ("d1", "bolt")}, QUERIES, extra=["--tune", "archive=30"]
    ) as n:
        token = n.api("POST", "tokens", {"name": "acme", "role": "view", "only": {"kind": "acme"}})[1]["token"]
        day = (now() // 86400000 - 1) * 86400000
        n.feed("d1", lambda sensor: 4 if sensor == "live" else None)
        time.sleep(2)
        archived(n, "d1")
        through = n.post("d1", [("logger", day + 300000 * i, 15) for i in range(200)])[1]["through"]
        assert until(lambda: n.source("d1")["covered_to"] >= through, 20)
        if CONTROL:
            archived(n, "d1")
        replies = [
            read(n, f"report?{it}&from={day}&to={day + 86399999}", token) for it in ("label=kind=acme", "depot=d1")
        ]
        return any(r[0] == 404 for r in replies), str([(r[0], str(r[1])[:50] * (r[0] != 200)) for r in replies])


finish(main)
