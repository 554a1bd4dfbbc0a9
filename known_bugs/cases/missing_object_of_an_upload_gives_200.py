"""A record passes for whole though the archive lacks the object of a late upload.

A logger uploads yesterday's thaw. The store then loses the one object that has it, and has later ones.

The record should have the thaw, or name a lack. With CONTROL=1 the object stays.
"""

import json
import os
from pathlib import Path

from harness import Net, finish, http, now, until

DAY, HOUR = 86_400_000, 3_600_000
SENSORS = {"logger": ("d1", "t"), "live": ("d1", "t")}
QUERIES = {"q": {"sql": "SELECT max(value) FROM latest", "within": 0}}


def await_archive(n):
    t = now()
    assert until(lambda: (n.source("d1")["archived_to"] or 0) > t, 200)


def main():
    with Net({"d1": ("h1", "a")}, SENSORS, QUERIES, extra=["--tune", "archive=5"]) as n:
        day = (now() // DAY - 1) * DAY
        times, thaw = range(day, day + DAY, 300_000), range(day + 10 * HOUR, day + 14 * HOUR)
        reader = json.loads(Path(n.dir, "net/nodes.json").read_text())["reader"]["http"]

        def record(more=""):
            url = f"{reader}/api/v1/record?sensor=logger&from={day}&to={day + DAY - 1}{more}"
            status, text = http("GET", url, n.token, timeout=60)
            return status, str(text).count(",15")

        def objects():
            return {it for it in Path(n.dir, "net/archive/incoming").rglob("*") if it.is_file()}

        n.feed("d1", lambda sensor: 4 if sensor == "live" else None)
        assert n.post("d1", [("logger", t, 5) for t in times if t not in thaw])[0] == 200
        await_archive(n)
        before = objects()
        assert n.post("d1", [("logger", t, 15) for t in times if t in thaw])[1]["accepted"] == 48
        await_archive(n)
        new, aside = sorted(objects() - before), Path(n.dir, "aside")
        await_archive(n)
        assert record() == (200, 48)
        for path in [] if os.environ.get("CONTROL") else new:
            path.rename(aside)
            if record("&partial=true")[1] == 0:
                break
            aside.rename(path)
        status, warm = record()
        return status == 200 and warm < 48, f"the record gets {status}, with {warm} of 48 warm readings"


finish(main)
