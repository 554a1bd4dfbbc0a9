"""Depots that return one after another raise a false `too_late`.

A sliding mean of two depots is never over 4, and has an alarm above 5. Both links drop, and the warmer is back 15 s
before the other.

There should be no such alarm. With CONTROL=1 no link is cut.
"""

import os
import time

from harness import Net, finish, say, until


def main():
    query = {"sql": "SELECT avg(value) FROM readings", "within": 0, "every": "10s", "over": "3m", "alarm": {"above": 5}}
    with Net(
        {"d1": ("h1", "a"), "d2": ("h1", "a")}, {"chilled": ("d1", "t"), "frozen": ("d2", "t")}, {"mean": query}
    ) as n:
        links = [n.uplink(d) for d in ("d1", "d2")]
        assert until(lambda: all(s["covered_to"] for s in n.answers()["sources"]), 60)
        n.feed("d2", lambda _: 0)
        time.sleep(1)
        value = {"chilled": 8}
        n.feed("d1", value.get)
        time.sleep(12)
        if not os.environ.get("CONTROL"):
            for link in links:
                link.cut()
        time.sleep(25)
        value["chilled"] = 1
        time.sleep(25)
        links[0].heal()
        assert until(lambda: not n.source("d1")["stale"], 60)
        time.sleep(15)
        links[1].heal()
        assert until(lambda: not n.source("d2")["stale"], 60)
        time.sleep(15)
        alarms = n.api("GET", "alarms")[1]
        say(alarms)
        late = [a["reason"] for a in alarms["active"] + alarms["cleared"] if a["kind"] == "too_late"]
        return bool(late), f"the mean was never above 4, and is {n.rows('mean')[-1]['value']}; too_late: {late}"


finish(main)
