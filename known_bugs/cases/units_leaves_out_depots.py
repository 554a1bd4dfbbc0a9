"""`units` leaves out a depot at which a row's first count is zero.

A query counts the units above 15, and beside that all those above 8. d1 has one at 20 and one at 10, and d2 has two
at 10.

All four should be listed. With CONTROL=1 the two counts are selected in the other order.
"""

import os
import time

from harness import Net, finish, until


def main():
    items = ["count(CASE WHEN value > 15 THEN 1 END) AS hot", "count(*) AS warm"]
    if os.environ.get("CONTROL"):
        items.reverse()
    values = {"a": 20, "b": 10, "c": 10, "d": 10}
    sensors = {s: ("d1" if s in "ab" else "d2", "t") for s in values}
    with Net(
        {"d1": ("h1", "x"), "d2": ("h1", "x")},
        sensors,
        {"q": {"sql": "SELECT {} FROM latest WHERE value > 8".format(", ".join(items)), "within": 0}},
    ) as n:
        for depot in n.depots:
            n.feed(depot, values.get)
        assert until(lambda: n.rows("q")[0]["values"]["warm"]["value"] == 4, 40)
        time.sleep(3)
        found = until(lambda: (r := n.api("GET", "units?query=q"))[0] == 200 and not r[1]["unreachable"] and r[1], 40)
        names = sorted(it["sensor"] for it in found["units"])
        return names != list("abcd") and not found[
            "truncated"
        ], "the row has 4 warm units, and `units` lists {}, with truncated {}".format(names, found["truncated"])


finish(main)
