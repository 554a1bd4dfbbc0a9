"""Any change of the fleet during an outage freezes a large depot on its return.

The depot logs 36 million readings while it is cut off, and a sensor is added at another. It then drops what it had
folded, and reads the whole outage again in one step.

It should be current within 30 s, and take readings throughout. With CONTROL=1 the fleet is not changed.
"""

import os
import threading
import time

from harness import Net, finish, http, now, say, until

MILLIONS = int(os.environ.get("MILLIONS", 36))


def main():
    sensors = {**{f"s{i:04d}": ("d1", "dairy") for i in range(1200)}, "other": ("d2", "dairy")}

    def hourly(total, above):
        return {"sql": f"SELECT {total} FROM readings WHERE value > {above}", "within": 1, "every": "1h"}

    queries = {
        f"q{i}": hourly(["mkt(value)", "avg(value * 1.8 + 32)", "max(value)", "sum(elapsed)"][i % 4], -i)
        for i in range(20)
    }
    with Net({"d1": ("h1", "a"), "d2": ("h1", "a")}, sensors, queries, extra=["--no-archive"]) as n:
        link, start = n.uplink("d1"), now() - MILLIONS * 1000000 // 1200 * 1000
        assert until(lambda: n.post("d1", [("s0000", start - 1, 4)])[0] == 200 and n.source("d1")["readings"], 60)
        time.sleep(5)
        link.cut()
        cut = time.monotonic()
        line = ",".join(f'{{"sensor":"s{i:04d}","time":@,"value":4.5}}' for i in range(1200))
        for first in range(0, MILLIONS * 1000000 // 1200, 150):
            body = (
                "[{}]".format(",".join(line.replace("@", str(start + 1000 * i)) for i in range(first, first + 150)))
            ).encode()
            assert until(
                lambda body=body: (
                    http("POST", n.nodes["d1"]["http"] + "/api/v1/readings", n.token, body, 120)[0] == 200
                ),
                120,
            )
        if not os.environ.get("CONTROL"):
            n.sensors["new"] = ("d2", "dairy")
            n.write_fleet()
            code, text = n.cli("fleet", "apply", n.fleet, "--yes")
            assert code == 0, text
        time.sleep(max(20, cut + 130 - time.monotonic()))
        say("the link is back")

        slowest = [0]

        def ask():
            while not n.done.is_set():
                t = time.monotonic()
                n.post("d1", [("s0001", now(), 4)], timeout=200)
                slowest[0] = max(slowest[0], time.monotonic() - t)
                time.sleep(0.5)

        threading.Thread(target=ask, daemon=True).start()
        link.heal()
        back = time.monotonic()
        is_current = until(lambda: not n.source("d1")["stale"], 120, 0.5)
        took = time.monotonic() - back
        say(n.log_tail("d1", 8))
        return (
            took > 30,
            f"the depot was {'current' if is_current else 'still stale'} {took:.0f} s after its return, "
            f"and a reading waited {slowest[0]:.0f} s",
        )


finish(main)
