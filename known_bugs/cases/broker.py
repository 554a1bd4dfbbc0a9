"""A Mosquitto and a gateway, for the cases of MQTT."""

import json
import socket
import time
from pathlib import Path

from harness import Net, free_port, http, say, until


def packet(kind, body):
    return bytes([kind, len(body)]) + body


def text(s):
    return len(s).to_bytes(2, "big") + s.encode()


class Broker:
    """A Mosquitto of the script's own, and a gateway that publishes to it at QoS 1."""

    def __init__(self, n, settings=""):
        self.n, self.port = n, free_port()
        self.address, self.base = f"127.0.0.1:{self.port}", f"{n.dir}/broker{self.port}"
        Path(self.base + ".conf").write_text(
            f"user root\nlistener {self.port} 127.0.0.1\nallow_anonymous true\n"
            f"persistence_file {self.base}.db\nmax_queued_messages 1000000\nset_tcp_nodelay true\n{settings}\n"
        )
        self.start()

    def start(self):
        self.process = self.n.spawn(["mosquitto", "-c", self.base + ".conf"], self.base + ".log")

        def dial():
            try:
                return socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                pass

        self.s = until(dial, 20, 0.05)
        self.replies = self.s.makefile("rb")
        self.s.setsockopt(6, socket.TCP_NODELAY, 1)
        self.s.sendall(packet(0x10, text("MQTT") + b"\4\2\x0f\x3c" + text("gateway")))
        self.replies.read(4)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def publish(self, messages):
        messages = list(messages)
        for i in range(0, len(messages), 10):
            some = messages[i : i + 10]
            self.s.sendall(
                b"".join(packet(0x32, text(t) + bytes([0, k + 1]) + p.encode()) for k, (t, p) in enumerate(some))
            )
            assert len(self.replies.read(4 * len(some))) == 4 * len(some)


def z(name, value=4):
    return "zigbee2mqtt/" + name, json.dumps({"temperature": value}, separators=(",", ":"))


def state(n):
    a = n.answers()
    every = a["sources"] + (a.get("retired") or [])
    return int(sum(r["value"] or 0 for r in n.rows("n", a))), sum(s.get("pending") or 0 for s in every)


def settle(n, total, seconds=40):
    until(lambda: state(n)[0] >= total, seconds, 1)
    time.sleep(4)
    return state(n)


def report(n):
    say(n.cli("pending", "list")[1][:700])
    say("alarms", [(a.get("kind"), a.get("depot")) for a in n.api("GET", "alarms")[1]["active"]])


def metric(n, depot, name):
    body = http("GET", n.nodes[depot]["http"] + "/metrics", n.token)[1]
    return sum(float(it.split()[-1]) for it in str(body).splitlines() if name in it and it[0] != "#")


def connected(n, depot):
    assert until(lambda: metric(n, depot, "mqtt_connected"), 60)


def connect(n, depot, address, *more):
    n.nodes[depot]["command"] += ["--mqtt", address, *more]
    n.kill(depot)
    n.start(depot)
    connected(n, depot)
    time.sleep(3)


def network(sensors, mappings='[zigbee]\npreset = "zigbee2mqtt"\n'):
    net = Net(
        dict.fromkeys(sensors.values(), ("h1", "a")),
        {s + "/temperature": (d, "t") for s, d in sensors.items()},
        {"n": {"sql": "SELECT count(*) FROM readings", "every": "1d", "within": 0}},
    )
    Path(net.fleet, "mappings.toml").write_text(mappings)
    return net


def verdict(n, total, seconds=30):
    c, p = settle(n, total, seconds)
    report(n)
    return (c, p) != (total, 0), f"{total} sent, {c} count, {p} pending"
