"""`import` stores two series as one sensor, though the file says which row is whose.

The files have two tables under `Sensor:` lines, a column `Cabinet` of 1 and 2, and a column `Fridge` that is filled
only in each group's first row.

Each should be refused. With CONTROL=1 they have only the first series.
"""

import os
import time
from pathlib import Path

from harness import Net, finish, http, now, say

N = 1 if os.environ.get("CONTROL") else 2


def at(i, k):
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(now() // 600000 * 600 - 600 * (30 - i) + 7 * k))


def rows(line, of=None):
    return "".join(line(at(i, k), k, i) + "\n" for k in of or range(N) for i in range(15))


NAME, VALUE = ["Dairy", "Frozen"], [4.1, -18.2]
CASES = {
    "sections": (
        "\n".join(
            f"Sensor: {NAME[k]}\nTime,Temp (°C)\n" + rows(lambda t, k, i: f"{t},{VALUE[k]}", [k]) for k in range(N)
        ),
        "--sensor @",
        [4.1],
    ),
    "numbered": (
        "Time,Cabinet,Temp (°C)\n" + rows(lambda t, k, i: f"{t},{k + 1},{VALUE[k]}"),
        "--column 3=@",
        [4.1],
    ),
    "grouped": (
        "Fridge,Time,Temp (°C)\n" + rows(lambda t, k, i: f"{NAME[k] * (i == 0)},{t},{VALUE[k]}"),
        "--sensor @",
        [4.1],
    ),
}


def main():
    names = [f"{c}{s}" for c in CASES for s in ("", "-b")]
    with Net(
        {"d1": ("h1", "a")},
        dict.fromkeys(names, ("d1", "t")),
        {"q": {"sql": "SELECT max(value) FROM latest", "within": 0}},
    ) as n:
        wrong = {}
        for case, (text, options, right) in CASES.items():
            Path(n.dir, "file.csv").write_text(text)
            code, said = n.cli(
                "import",
                n.dir + "/file.csv",
                "--network",
                n.dir + "/net",
                "--yes",
                "--zone",
                "UTC",
                *options.replace("@", case).split(),
            )
            log = http("GET", n.nodes["d1"]["http"] + "/api/v1/readings?sensor=" + case, n.token)[1].splitlines()[1:]
            got = sorted({float(line.split(",")[3]) for line in log})
            say(case, "exit", code, got, said[-150:] if code else "")
            assert not (code and os.environ.get("CONTROL")), said
            if not code and got != right:
                wrong[case] = got
        return bool(wrong), f"stored with exit 0, and wrong: {wrong}"


finish(main)
