"""While a long queue is taken, live messages at QoS 0 are dropped in silence.

A depot comes back to 100,000 messages with times, while a Zigbee sensor publishes ten a second.

All should count. With CONTROL=1 the queue has 10,000.
"""

import os
import signal
import time
from pathlib import Path

from broker import Broker, connect, metric, network, packet, text, verdict
from harness import finish, now, say, until

CONTROL = bool(os.environ.get("CONTROL"))


def qos0():
    with network({"live": "d1", **{f"f{i}": "d1" for i in range(40)}}) as n:
        b = Broker(n)
        connect(n, "d1", b.address)
        total, t0 = 10000 if CONTROL else 100000, now() - 200000
        n.kill("d1", signal.SIGTERM)
        b.publish(
            (f"readings/f{i % 40}", f'{{"sensor":"f{i % 40}/temperature","time":{t0 + i},"value":4}}')
            for i in range(total)
        )
        before = Path(b.base + ".log").read_text().count("as tiertrack-d1")
        n.start("d1", wait=0)
        assert until(lambda: Path(b.base + ".log").read_text().count("as tiertrack-d1") > before, 60, 0.02)
        time.sleep(0.1)
        sent = 0
        say("connected")
        while sent < 20 or (metric(n, "d1", "mqtt_messages") < total and sent < 1500):
            b.s.sendall(packet(0x30, text("zigbee2mqtt/live") + b'{"temperature":%d}' % sent))
            sent += 1
            time.sleep(0.1)
        say("drained", sent, "connections", Path(b.base + ".log").read_text().count("as tiertrack-d1") - before)
        return verdict(n, total + sent, 12)


finish(qos0)
