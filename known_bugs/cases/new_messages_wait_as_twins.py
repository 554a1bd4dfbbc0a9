"""A steady fridge's new messages wait as twins, though no broker has crashed.

Mosquitto's packet ids have gone round on other traffic, or with CASE=session it was stopped cleanly with no
persistence. 50 new messages are then queued while the depot restarts.

All should count. With CONTROL=1 there is little other traffic, or persistence.
"""

import os
import signal
import time

from broker import Broker, connect, connected, metric, network, settle, verdict, z
from harness import finish, say, until

CONTROL = bool(os.environ.get("CONTROL"))


def wrap():
    with network({"fridge": "d1"}) as n:
        b = Broker(n)
        connect(n, "d1", b.address)
        b.publish([z("fridge")] * 200)
        say(settle(n, 200))
        k = 1000 if CONTROL else 65335
        b.publish([("zigbee2mqtt/bridge/logging", "{}")] * k)
        assert until(lambda: metric(n, "d1", "mqtt_messages") >= k + 200, 120)
        time.sleep(2)
        n.kill("d1", signal.SIGTERM)
        b.publish([z("fridge")] * 50)
        n.start("d1")
        return verdict(n, 250, 15)


def newsession():
    with network({"fridge": "d1"}) as n:
        b = Broker(n, "persistence true" * CONTROL)
        connect(n, "d1", b.address)
        b.publish([z("fridge")] * 200)
        say(settle(n, 200))
        b.stop()
        time.sleep(2)
        b.start()
        connected(n, "d1")
        time.sleep(3)
        n.kill("d1", signal.SIGTERM)
        b.publish([z("fridge")] * 50)
        n.start("d1")
        return verdict(n, 250, 15)


finish(newsession if os.environ.get("CASE") == "session" else wrap)
