"""Readers of the archive take a reading that a depot's key signed after it was revoked.

A copy of the network, which has not heard of the revocation, writes the object. It is then put in the store.

No reader should give it as sound, and `archive verify` should fail. With CONTROL=1 it is signed by a key that the
network never issued.
"""

import json
import os
import shutil
import time
from pathlib import Path

from harness import Net, finish, http, now, say, until

CONTROL = bool(os.environ.get("CONTROL"))


def network():
    return Net(
        {"d1": ("h1", "a")},
        {"s1": ("d1", "temperature")},
        {"q": {"sql": "SELECT max(value) FROM latest", "within": 0}},
        extra=["--tune", "archive=2"],
    )


def stop(n):
    n.up.terminate()
    n.up.wait(30)
    until(lambda: not any(map(n.alive, list(n.live))), 15)
    Path(n.dir, "net/nodes.json").unlink(missing_ok=True)


def store(n, time, value):
    r = until(lambda: (r := n.post("d1", [("s1", time, value)]))[0] == 200 and r[1], 60)
    assert r and not r["rejected"], r
    assert until(lambda: (n.source("d1")["archived_to"] or 0) >= r["through"], 150)


def main():
    began, thief = now(), network()
    with network() as n:
        store(n, now(), 4)
        stop(n)
        if not CONTROL:
            shutil.copytree(n.dir + "/net", thief.dir + "/net")
        n.__enter__()
        assert n.answers(wait=60)
        code, text = n.cli("cert", "revoke", "--tls", n.nodes["d1"]["tls"])
        assert code == 0, text
        stop(n)
        time.sleep(2)
        false_at = now()
        with thief:
            assert all(thief.dir in v["data"] for v in thief.nodes.values())
            store(thief, false_at, 77)
            for path in Path(thief.dir).glob("net/archive/incoming/*/*.tta"):
                if not (own := n.dir / path.relative_to(thief.dir)).exists():
                    shutil.copy(path, own)
        n.__enter__()
        assert until(lambda: n.api("GET", "revocations")[1] not in ([], None) and n.api("GET", "status")[0] == 200, 60)
        archive, period = f"file://{n.dir}/net/archive", (str(began), str(false_at))
        url = json.loads(Path(n.dir, "net/nodes.json").read_text())["reader"]["http"]
        status, csv = http(
            "GET", url + "/api/v1/record?sensor=s1&partial=true&from={}&to={}".format(*period), n.token, timeout=60
        )
        say("reader", status, repr(csv))
        code, text = n.cli("record", "s1", "--archive", archive, "--from", period[0], "--to", period[1])
        say("record", code, repr(text))
        verified, said = n.cli("archive", "verify", "--archive", archive)
        say("verify", verified, repr(said))
        gives = [
            name
            for name, does in (
                ("the reader", status == 200 and ",77" in csv),
                ("record", code == 0 and text.endswith(",77")),
            )
            if does
        ]
        return bool(
            gives
        ) or verified == 0, f"the false reading is given by {gives or 'nothing'}; archive verify exits {verified}"


finish(main)
