"""A depot that is restarted at the end of a long outage takes no readings for about a minute.

It has ten days of 40 sensors, under 200 windowed queries. What it had folded was only in memory, so its first
report reads the whole outage in one step.

No reading should wait for over 10 s of the depot's processor time. With CONTROL=1 it is not restarted.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, http, now, say, until

SENSORS = [f"s{i}" for i in range(40)]


def load(n, first, last):
    """Each sensor of d1 reads once a second, from one thousand seconds to another."""
    block = b"".join(
        b"%s value=%.1f @%03d\n" % (s.encode(), 4 + (7 * i + k) % 13 / 10, i)
        for i in range(1000)
        for k, s in enumerate(SENSORS)
    )
    for at in range(first, last, 5):
        body = b"".join(block.replace(b"@", b"%d" % thousands) for thousands in range(at, min(last, at + 5)))
        status, text = http("POST", n.nodes["d1"]["http"] + "/write?precision=s", n.token, body, 300)
        assert status == 204, text


def cpu(n):
    return sum(map(int, Path(f"/proc/{n.live['d1']}/stat").read_text().rsplit(") ", 1)[1].split()[11:13])) / 100


def longest_wait(n, is_over):
    """The most processor time that the depot has spent while one reading waited for its receipt."""
    longest = 0
    while not is_over():
        before = cpu(n)
        n.post("d1", [("live", now(), 4)], timeout=280)
        longest = max(longest, cpu(n) - before)
        time.sleep(0.3)
    return longest


def main():
    aggregates = ["count(*)", "sum(elapsed)", "max(value)", "avg(value)"]
    queries = {
        f"q{i}": {
            "sql": f"SELECT {aggregates[i % 4]} FROM readings WHERE value > {3 + i / 20:.2f}",
            "every": "1d",
            "within": 100,
        }
        for i in range(200)
    }
    with Net(
        {"d1": ("h1", "a")}, dict.fromkeys([*SENSORS, "live"], ("d1", "t")), queries, extra=["--tune", "limit=100"]
    ) as n:

        def source():
            return n.source("d1", n.answers("?answers=false"))

        n.answers(wait=90)
        link, last = n.uplink("d1"), now() // 1000_000
        load(n, last - 865, last - 864)
        assert until(lambda: source()["readings"], 60), "the depot never reported"
        link.cut()
        cut_at = time.monotonic()
        load(n, last - 864, last)
        time.sleep(max(10, 125 - (time.monotonic() - cut_at)))
        say("ten days are logged")
        if not os.environ.get("CONTROL"):
            n.kill("d1")
        link.heal()
        back_at = now()
        if not os.environ.get("CONTROL"):
            n.start("d1", wait=0)
        waited = longest_wait(n, lambda: source()["covered_to"] > back_at or now() > back_at + 150_000)
        return (
            waited > 10,
            f"a reading waited for {waited:.0f} s of processor time, "
            f"and the depot was stale for {(now() - back_at) / 1000:.0f} s",
        )


finish(main)
