"""After its queue has once overflowed, a crashed broker's queue counts twice.

The dropped messages use up packet ids, so the depot takes Mosquitto for a broker that uses them again at once.

No more than 310 should count. With CONTROL=1 it overflows by less.
"""

import os
import signal
import time

from broker import Broker, connect, connected, network, settle, state, z
from harness import finish, say

CONTROL = bool(os.environ.get("CONTROL"))


def main():
    with network({"fridge": "d1"}) as n:
        b = Broker(n, "max_queued_messages 1000\npersistence true")
        connect(n, "d1", b.address)
        for i in range(5):
            b.publish([z("fridge", i)])
            time.sleep(0.5)
        time.sleep(2)
        n.kill("d1", signal.SIGTERM)
        b.publish([("zigbee2mqtt/bridge/logging", "{}")] * (5000 if CONTROL else 66000))
        n.start("d1")
        connected(n, "d1")
        time.sleep(4)
        for i in range(5):
            b.publish([z("fridge", 10 + i)])
            time.sleep(0.5)
        time.sleep(2)
        n.kill("d1", signal.SIGTERM)
        b.publish(z("fridge", 100 + i) for i in range(300))
        b.process.send_signal(signal.SIGUSR1)
        time.sleep(1)
        n.start("d1")
        say(settle(n, 310))
        b.process.kill()
        b.process.wait()
        b.start()
        time.sleep(12)
        c, p = state(n)
        return c != 310, f"310 sent, {c} count, {p} pending"


finish(main)
