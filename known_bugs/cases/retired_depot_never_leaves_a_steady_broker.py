"""A retired depot never leaves a steady broker, and every later message becomes a twin.

Two depots share a Mosquitto that has a message every 210 ms. One's connection drops once. Its sensor is then moved,
and it is retired.

The twins should stop. With CONTROL=1 there is no drop.
"""

import os
import threading
import time

from broker import Broker, connect, network, state, z
from harness import Uplink, finish, say

CONTROL = bool(os.environ.get("CONTROL"))


def neverleaves():
    with network({"f": "d1", "other": "d2"}) as n:
        b = Broker(n)
        link = Uplink()
        connect(n, "d1", link.front(b.address))
        connect(n, "d2", b.address)
        sent, stop, seen = [0], threading.Event(), []

        def run():
            while not stop.wait(0.21):
                b.publish([z("f", sent[0])])
                sent[0] += 1

        t = threading.Thread(target=run)
        t.start()
        time.sleep(5)
        if not CONTROL:
            link.cut()
            link.heal()
        time.sleep(8)
        n.sensors["f/temperature"] = ("d2", "t")
        del n.depots["d1"]
        n.write_fleet()
        code, out = n.cli("fleet", "apply", n.fleet, "--yes")
        assert code == 0, out
        for _ in range(15):
            time.sleep(10)
            seen.append(state(n)[1])
            say(sent, state(n))
        stop.set()
        t.join()
        return seen[-1] > seen[-4] + 50, f"pending, every 10 s after the retirement: {seen}"


finish(neverleaves)
