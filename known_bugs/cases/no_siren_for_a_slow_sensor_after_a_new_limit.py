"""After a new limit, a slow sensor's live thaw is listed as over, and sounds no siren.

Its clock is an hour slow. Its `max_c` goes from 8 to 7, and it then thaws.

The excursion should be open, and the siren should sound. With CONTROL=1 there is no relabel.
"""

import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import Net, finish, now, until


def main():
    sounded = []

    class Siren(BaseHTTPRequestHandler):
        def do_POST(self):
            sounded.extend(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["open"])
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    siren = ThreadingHTTPServer(("127.0.0.1", 0), Siren)
    threading.Thread(target=siren.serve_forever, daemon=True).start()
    net = Net(
        {"d1": ("h1", "a")},
        {"x": ("d1", "t")},
        {"q": {"sql": "SELECT count(*) FROM latest", "within": 0}},
        extra=["--alarm-webhook", f"http://127.0.0.1:{siren.server_port}/"],
    )

    def label(max_c):
        Path(net.fleet, "sensors.csv").write_text(f"sensor,depot,max_c\nfridge,d1,{max_c}\n")

    label(8)
    Path(net.fleet, "rules.toml").write_text('[warm]\nwhen = "value > max_c"\nfor = "5s"\n')
    with net as n:

        def covered():
            t = now()
            assert until(lambda: (n.source("d1")["covered_to"] or 0) > t, 60)

        def read(value, seconds):
            for _ in range(seconds):
                assert n.post("d1", [("fridge", now() - 3600000, value)])[1]["accepted"] == 1
                time.sleep(1)

        covered()
        read(4, 3)
        if not os.environ.get("CONTROL"):
            label(7)
            code, text = n.cli("fleet", "apply", n.fleet, "--yes")
            assert code == 0, text
            assert until(lambda: n.source("d1")["fleet"], 40)
        read(4, 3)
        read(15, 20)
        covered()
        runs = [
            (e["end"] and (e["end"] - e["start"]) // 1000, e["cut"])
            for e in n.api("GET", "excursions")[1]["excursions"]
        ]
        return (
            not sounded or runs != [(None, False)],
            f"warm for 20 s and still warm; listed, as (seconds to its end, cut): {runs}; "
            f"the siren sounded: {bool(sounded)}",
        )


finish(main)
