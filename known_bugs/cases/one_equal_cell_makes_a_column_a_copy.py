"""One equal cell makes a new column a copy of another, and gives an owner the former's past.

`unit` passes from bolt to acme, and is relabelled, as the guide advises. Its `carrier` has always been acme. A
first column of owners is then added, which agrees with `carrier` in one row of four.

Acme should get nothing of bolt's. With CONTROL=1 `unit` has another carrier.
"""

import json
import os
import time
from pathlib import Path

from harness import Net, finish, http, now, say, until

CARRIER = "ups" if os.environ.get("CONTROL") else "acme"
STEPS = [
    ("bolt", ["contract", "carrier"]),
    ("acme", ["contract", "carrier"]),
    ("acme", ["contract", "carrier", "customer"]),
]


def main():
    n = Net(
        {"d1": ("h1", "a")},
        {},
        {"q": {"sql": "SELECT max(value) FROM latest", "within": 0}},
        extra=["--tune", "archive=5"],
    )

    def write(owner, columns):
        rows = [("unit", owner, CARRIER), ("c1", "cora", "dhl"), ("c2", "cora", "dhl"), ("b1", "bolt", "dhl")]
        lines = [["sensor", "depot", *columns]] + [
            [s, "d1"] + [{"carrier": c, "contract": f"no-{ord(o[0])}", "customer": o}[it] for it in columns]
            for s, o, c in rows
        ]
        Path(n.fleet, "sensors.csv").write_text("".join(",".join(it) + "\n" for it in lines))

    write(*STEPS[0])
    Path(n.fleet, "rules.toml").write_text('[warm]\nwhen = "value > 8"\nfor = "5s"\n')
    with n:
        began = now()
        for value in [77] * 8 + [4]:
            assert until(lambda value=value: n.post("d1", [("unit", now(), value), ("c1", now(), 5.5)])[0] == 200, 30)
            time.sleep(1)
        run = until(lambda: [x for x in n.api("GET", "excursions")[1]["excursions"] if x["end"]], 30)[0]
        assert (
            n.api("POST", "excursions/{}/acknowledge".format(run["id"]), {"note": "Bolt's batch 12 is spoilt"})[0]
            == 200
        )
        for step in STEPS[1:]:
            write(*step)
            code, text = n.cli("fleet", "apply", n.fleet, "--yes")
            say([it for it in text.splitlines() if it[0] != " "])
            if code:
                return False, "the change is refused: " + text
        acme, cora = [
            n.api("POST", "tokens", {"name": it, "role": "view", "only": {"customer": it}})[1]["token"]
            for it in ("acme", "cora")
        ]
        time.sleep(5)
        n.post("d1", [("unit", now(), 3), ("c1", now(), 3)])
        end = now()
        assert until(lambda: (n.source("d1")["archived_to"] or 0) > end, 150)
        reader, root, depot = (
            json.loads(Path(n.dir, "net/nodes.json").read_text())["reader"]["http"],
            n.nodes["r1"]["http"],
            n.nodes["d1"]["http"],
        )

        def get(url, token):
            status, body = http("GET", url + f"&from={began}&to={end}", token, timeout=60)
            assert status == 200, (url, body)
            return body

        shown = [
            name
            for name, url, has in [
                ("the reader's record", reader + "/api/v1/record?sensor=unit&partial=true", lambda it: ",77" in it),
                (
                    "the root's history",
                    root + "/api/v1/history?sensor=unit",
                    lambda it: any(p["max"] == 77 for p in it["points"]),
                ),
                (
                    "the root's excursion with its note",
                    root + "/api/v1/excursions?sensor=unit",
                    lambda it: "spoilt" in json.dumps(it),
                ),
                ("the depot's excursion", depot + "/api/v1/excursions?sensor=unit", lambda it: it["excursions"]),
            ]
            if has(get(url, acme))
        ]
        own = get(reader + "/api/v1/record?sensor=c1&partial=true", cora).count(",5.5")
        return bool(
            shown
        ) or own != 9, f"acme gets of bolt's: {shown or 'nothing'}; cora's record has {own} of its 9 earlier readings"


finish(main)
