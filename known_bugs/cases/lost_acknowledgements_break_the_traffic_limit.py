"""A downlink that flaps takes the roots' ingress over the traffic limit.

Three hubs carry 6,000 sensors, at about 1.2% of raw volume. What the roots send to them is then lost for 2 s in
every 4. TCP sends the hubs' reports again, and the budget does not count those bytes.

No minute should be over 115,200 bytes. With CONTROL=1 nothing is lost. It makes a network namespace of its own.
"""

import os
import random
import subprocess
import sys
import threading
import time

from harness import Net, finish, say

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", "sh", "-c", 'ip link set lo mtu 1500 up && exec python3 -B "$@"', "sh", *sys.argv],
        dict(os.environ, IN_NAMESPACE="1"),
    )
EACH = int(os.environ.get("EACH", 2000))
NOISY, LOST, CLEAR = (
    int(os.environ.get("NOISY", 350)),
    float(os.environ.get("LOST", 2)),
    float(os.environ.get("CLEAR", 2)),
)


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def main():
    depots = {f"d{i}": (f"h{i}", f"r{i}") for i in range(3)}
    sensors = {f"s{i}_{j}": (f"d{i}", "noisy" if j < NOISY else "calm") for i in range(3) for j in range(EACH)}
    limit = 60 * max(len(sensors) * 16 * 0.02, 3 * 480)
    with Net(
        depots,
        sensors,
        {"q": {"sql": "SELECT sensor, sum(value) FROM latest WHERE kind = 'noisy' GROUP BY sensor", "within": 0}},
        roots=3,
        extra=["--spread"],
    ) as n:
        hubs, roots = (
            "{{ {} }}".format(",".join(v["host"] for v in n.nodes.values() if v["role"] == role))
            for role in ("hub", "root")
        )
        nft(
            f"table inet sent {{\nchain i {{ type filter hook input priority 10; "
            f"ip saddr {hubs} ip daddr {roots} counter; }}\n}}\ntable inet fault {{\n"
            f"chain i {{ type filter hook input priority 0; }}\n}}"
        )
        for d in depots:
            n.feed(d, lambda s: random.randrange(9000) / 1000 if sensors[s][1] == "noisy" else 4)
        counts = []

        def meter():
            while not n.done.wait(0.5):
                t = time.monotonic()
                words = subprocess.run(
                    ["nft", "list", "table", "inet", "sent"], capture_output=True, text=True
                ).stdout.split()
                counts.append((t, time.monotonic(), int(words[words.index("bytes") + 1])))

        threading.Thread(target=meter, daemon=True).start()
        time.sleep(40)
        end = time.monotonic() + 75
        while time.monotonic() < end:
            if not os.environ.get("CONTROL"):
                nft(f"add rule inet fault i ip saddr {roots} ip daddr {hubs} drop")
            time.sleep(LOST)
            nft("flush chain inet fault i")
            time.sleep(CLEAR)
        worst = max(max(z[2] for z in counts[i:] if z[1] <= a[0] + 60) - a[2] for i, a in enumerate(counts))
        say(n.cli("status")[1])
        return worst > limit, f"the worst minute had {worst} bytes, which is {2 * worst / limit:.2f}% of raw volume"


finish(main)
