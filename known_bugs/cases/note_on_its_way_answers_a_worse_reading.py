"""A note that is on its way to the roots answers a worse reading, which its author never saw.

Staff at a depot note ended runs at 9 degrees, one after another, so that some notes wait at the hub. A second after
each note, a late reading shows that the run had reached 25, and its report overtakes the note.

Every run should wait for a note at the roots. With CONTROL=1 the late readings come once the roots have the notes.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, free_port, http, now, say, until

K = int(os.environ.get("UNITS", 24))


def main():
    n = Net(
        {"d1": ("h1", "a")},
        {f"s{i}": ("d1", "t") for i in range(K)},
        {"q": {"sql": "SELECT count(*) FROM latest", "within": 0}},
    )
    Path(n.fleet, "rules.toml").write_text('[warm]\nwhen = "value > 8"\nfor = "5s"\n')
    pager = f"127.0.0.1:{free_port()}"
    Path(n.dir, "am.yml").write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]\n")
    n.spawn(
        [
            "prometheus-alertmanager",
            "--config.file",
            n.dir + "/am.yml",
            "--storage.path",
            n.dir + "/am",
            "--web.listen-address",
            pager,
            "--cluster.listen-address",
            "",
        ],
        n.dir + "/am.log",
    )
    n.args += ["--alertmanager", "http://" + pager]
    with n:

        def url(node):
            return n.nodes[node]["http"] + "/api/v1/excursions"

        def get(node, tail=""):
            return until(lambda: (r := http("GET", url(node) + "?limit=100" + tail, n.token))[0] == 200 and r[1], 10)[
                "excursions"
            ]

        def all_are_sent():
            return http("GET", url("d1").replace("excursions", "uplink"), n.token)[1]["unsent_notes"] == 0

        start = now() - 40000
        assert until(
            lambda: (
                n.post("d1", [(s, start + k * 3000, v) for s in n.sensors for k, v in enumerate([4, 9, 9, 9, 9, 4])])[0]
                == 200
            ),
            20,
        )
        assert until(lambda: len(get("r1")) == K == len(get("d1")), 30)
        time.sleep(3)
        for e in get("d1"):
            assert (
                e["max"] == 9
                and http(
                    "POST", "{}/{}/acknowledge".format(url("d1"), e["id"]), n.token, {"note": "only 9, stock kept"}
                )[0]
                == 200
            )
            time.sleep(1)
            if not os.environ.get("CONTROL"):
                assert n.post("d1", [(e["sensor"], start + 7000, 25)])[1]["accepted"] == 1
        if os.environ.get("CONTROL"):
            assert (
                until(all_are_sent, 90) and n.post("d1", [(s, start + 7000, 25) for s in n.sensors])[1]["accepted"] == K
            )
        assert until(lambda: all_are_sent() and all(e["max"] == 25 for e in get("r1")), 90)
        time.sleep(25)
        alerts = [it["labels"] for it in http("GET", f"http://{pager}/api/v2/alerts", "")[1]]
        for name in ["TiertrackAcknowledged"]:
            say(name, "fires for", sorted({it["sensor"] for it in alerts if it["alertname"] == name}))
        waits = {node: {e["sensor"] for e in get(node, "&acknowledged=false")} for node in ("r1", "d1")}
        return (
            len(waits["r1"]) < K,
            f"of {K} thaws at 25 that nobody saw, {len(waits['r1'])} wait for a note at the roots, "
            f"and {len(waits['d1'])} at the depot; taken as answered: {sorted(set(n.sensors) - waits['r1'])}",
        )


finish(main)
