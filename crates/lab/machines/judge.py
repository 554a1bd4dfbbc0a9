"""Holds the counts, values and windows that roots showed of sampled depots to SQLite, over the kept batches."""

import csv
import json
import math
import sqlite3
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .network import read_lines

# A depot's log time may differ by this much from the tap's clock.
SLACK = 1000
MINUTE = 60_000
# Values are kept in thousandths.
ROUNDING = 0.0011


@dataclass
class Reading:
    sensor: str
    time: int
    value: float
    # It was logged between these two, which differ only if a batch that had it went unanswered.
    earliest: float = math.inf
    latest: float = math.inf


def readings_by_depot(lines: list[Any], found: Counter[str]) -> dict[str, list[Reading]]:
    replies = {line["batch"]: line for line in lines if "receipt" in line}
    depots = defaultdict[str, dict[tuple[str, int], Reading]](dict)
    for batch in (line for line in lines if "readings" in line):
        reply, rejected = replies.get(batch["batch"]), set[int]()
        earliest, latest = batch["sent"] - SLACK, math.inf
        if reply:
            receipt = reply["receipt"]
            rejected = {it["index"] for it in receipt["rejected"]}
            if not receipt["pending"]:
                earliest, latest = receipt["logged_at"] or math.inf, receipt["logged_at"] or reply["answered"] + SLACK
            found.update(rejected=len(rejected), pending=receipt["pending"])
        found.update(batches=1, unanswered=not reply)
        for index, sent in enumerate(batch["readings"]):
            if index not in rejected:
                it = depots[batch["depot"]].setdefault((sent["sensor"], sent["time"]), Reading(**sent))
                it.earliest, it.latest = min(it.earliest, earliest), min(it.latest, latest)
    return {depot: list(readings.values()) for depot, readings in depots.items()}


class Truth:
    """One depot's readings, as the tables that queries name. Coverage may only move forward."""

    def __init__(self, sensors: list[dict[str, str]], readings: list[Reading]) -> None:
        self.waiting = sorted(readings, key=lambda it: -it.latest)
        self.in_doubt = [it for it in readings if it.earliest != it.latest]
        self.count = 0
        self.database = sqlite3.connect(":memory:")
        self.database.executescript(f"""
            CREATE TABLE sensors ({", ".join(sensors[0])}, PRIMARY KEY (sensor));
            CREATE TABLE log (sensor, time, value, PRIMARY KEY (time, sensor));
            CREATE TABLE newest (sensor PRIMARY KEY, time, value);
            CREATE TABLE span (start); INSERT INTO span VALUES (0);
            CREATE VIEW latest AS SELECT * FROM newest JOIN sensors USING (sensor);
            CREATE VIEW readings AS SELECT * FROM span CROSS JOIN log CROSS JOIN sensors USING (sensor)
                WHERE time >= start AND time < start + {MINUTE};""")
        places = ", ".join("?" * len(sensors[0]))
        self.database.executemany(f"INSERT INTO sensors VALUES ({places})", (list(it.values()) for it in sensors))

    def cover(self, to: int) -> int:
        """Returns how many more readings may or may not be covered."""
        while self.waiting and self.waiting[-1].latest <= to:
            it = self.waiting.pop()
            row = (it.sensor, it.time, round(it.value, 3))
            self.database.execute("INSERT INTO log VALUES (?, ?, ?)", row)
            newer = "DO UPDATE SET time = excluded.time, value = excluded.value WHERE excluded.time > time"
            self.database.execute(f"INSERT INTO newest VALUES (?, ?, ?) ON CONFLICT {newer}", row)
            self.count += 1
        return sum(it.earliest <= to < it.latest for it in self.in_doubt)

    def value(self, sql: str, window: int | None) -> float | None:
        self.database.execute("UPDATE span SET start = ?", [window])
        row = self.database.execute(sql).fetchone()
        value: float | None = row[1] if row else 0 if "count(*)" in sql else None
        return value


def is_right(row: dict[str, Any], truth: float | None, within: float) -> bool:
    if truth is None or row["value"] is None:
        return truth is None and row["value"] is None
    is_near = abs(row["value"] - truth) <= (0 if row["settled"] else within) + ROUNDING
    return bool(is_near and row["low"] - ROUNDING <= truth <= row["high"] + ROUNDING)


def judge(fleet: Path, batches: Path, answers: Path) -> Counter[str]:
    """Prints each thing that is wrong, and counts what it checked."""
    found, queries = Counter[str](), tomllib.loads((fleet / "queries.toml").read_text())
    readings, sensors = readings_by_depot(read_lines(batches), found), defaultdict[str, list[dict[str, str]]](list)
    with (fleet / "sensors.csv").open() as file:
        for sensor in csv.DictReader(file):
            if sensor["depot"] in readings:
                sensors[sensor["depot"]].append(sensor)
    # By depot: its coverage, the query or "" for its count, and what was shown. Most are shown many times.
    shown, last = defaultdict[str, set[tuple[int, str, str]]](set), dict[str, Any]()
    for snapshot in read_lines(answers):
        sources = {source["depot"]: source for source in snapshot["sources"]}
        last |= sources
        for depot, source in sources.items():
            shown[depot].add((source["covered_to"] or 0, "", str(source["readings"])))
        for answer in snapshot["answers"]:
            for row in answer["rows"]:
                depot = row["group"]["depot"]
                if to := row["coverage"].get(depot, sources[depot]["covered_to"]):
                    claim = {key: row[key] for key in ("window", "value", "low", "high", "settled")}
                    shown[depot].add((to, answer["query"], json.dumps(claim)))
    for depot, sent in readings.items():
        truth = Truth(sensors[depot], sent)
        for to, query, text in sorted(shown[depot]):
            doubtful, claim = truth.cover(to), json.loads(text)
            if not query:
                kind, true, holds = "counts", float(truth.count), truth.count <= claim <= truth.count + doubtful
            elif doubtful:
                found["rows_in_doubt"] += 1
                continue
            else:
                kind = "settled_windows" if claim["settled"] else "open_windows" if claim["window"] else "values"
                value = truth.value(queries[query]["sql"], claim["window"])
                true, holds = math.nan if value is None else value, is_right(claim, value, queries[query]["within"])
            found.update({kind: 1, "wrong": not holds})
            if not holds and found["wrong"] <= 20:
                print(f"{depot} at {to}: {query or 'readings'} was {text}, and the truth is {true}")
        source = last.get(depot, {})
        found.update(depots=1, readings=len(sent), uncovered_at_end=sum(it.latest < math.inf for it in truth.waiting))
        found.update(losses=bool(source.get("lost") or source.get("reset_at")))
    return found
