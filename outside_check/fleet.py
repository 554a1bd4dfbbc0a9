"""The fleet under test, and what is asked of it. Its busiest sensor reads twenty times as often as its quietest."""

import csv
import json
from dataclasses import dataclass
from pathlib import Path

from .record import DAY, Json


@dataclass(frozen=True)
class Depot:
    hub: str
    region: str
    stale_after: int = 10_000
    # Its gateway wrongly calls some live batches history.
    misuses_history: bool = False


DEPOTS = {
    "d1": Depot("h1", "a"),
    "d2": Depot("h2", "b", misuses_history=True),
    "d3": Depot("h1", "b", 30_000),
    "d4": Depot("h3", "a"),
}
HUBS = ("h1", "h2", "h3")
ROOTS = ("r1", "r2", "r3")
READER = "reader"


@dataclass(frozen=True)
class Sensor:
    depot: str
    customer: str
    max_c: str
    # Milliseconds between readings, at the least.
    pace: int
    # The share of its readings that are held back, and sent out of order.
    late: float = 0.2
    # Its gateway trusts a receipt, and never sends the reading again for a new `log`.
    is_forgotten: bool = False
    # It falls silent now and then.
    naps: bool = False
    # Its gateway is this far behind for the first minute.
    lag: int = 0
    kind: str = "temperature"
    unit: str = ""

    def labels(self) -> dict[str, str]:
        return {"kind": self.kind, "customer": self.customer, "max_c": self.max_c, "unit": self.unit}


CUSTOMER, RIVAL = "acme", 'rival, "é"'
SENSORS = {
    "s01": Sensor("d1", CUSTOMER, "5", 100),
    "s02": Sensor("d1", RIVAL, "7.5", 100, is_forgotten=True),
    "s03": Sensor("d1", "zed", "-2", 200),
    "s04": Sensor("d1", CUSTOMER, "n/a", 300, late=0),
    "s05": Sensor("d1", RIVAL, "5", 500, naps=True),
    "s06": Sensor("d1", "zed", "7.5", 2000),
    "s07": Sensor("d2", CUSTOMER, "5", 400),
    "s08": Sensor("d2", RIVAL, "-2", 600, is_forgotten=True),
    "s09": Sensor("d2", "zed", "5", 1000),
    "s10": Sensor("d3", CUSTOMER, "7.5", 800),
    "s11": Sensor("d3", RIVAL, "5", 400, late=0, unit="freezer"),
    "s12": Sensor("d3", RIVAL, "5", 400, late=0, unit="freezer", kind="defrost"),
    "s13": Sensor("d4", "zed", "5", 400, late=0, unit="freezer"),
    "s14": Sensor("d4", "zed", "5", 400, late=0, unit="freezer", kind="defrost"),
    "s15": Sensor("d4", "zed", "5", 2000, late=0, lag=310_000, unit="cooler"),
}
# Files of old readings are imported for these.
IMPORTED = ("s01", "s07", "s10", "s13")

LIMIT, FOR, GRACE = 8, 5000, 3000
RULE: Json = {
    "when": f"value > {LIMIT}",
    "for": f"{FOR // 1000}s",
    "unless": {"when": "kind = 'defrost' AND value = 1", "same": "unit", "grace": f"{GRACE // 1000}s"},
}


@dataclass(frozen=True)
class Trial:
    """What a rule asks for: runs on one side of a limit."""

    limit: float
    lasts: int
    is_above: bool = True

    def holds(self, value: float) -> bool:
        return value > self.limit if self.is_above else value < self.limit

    def settings(self) -> Json:
        return {"when": f"value {'>' if self.is_above else '<'} {self.limit}", "for": f"{self.lasts // 1000}s"}


# The rule that the network is founded with, and one that is put, changed and deleted while it runs.
WARM, TRIAL = "warm", "trial"
WARM_RUNS = Trial(LIMIT, FOR)
TRIALS = (Trial(LIMIT, 6000), Trial(LIMIT, 9000), Trial(7.5, 7000), Trial(7.5, 9000, is_above=False))


@dataclass(frozen=True)
class Query:
    group: str
    items: tuple[str, ...]
    where: str = ""
    within: float = 0
    is_relative: bool = False
    every: str = ""
    zone: str = "UTC"
    over: int = 0
    top: int = 0
    # It is added while the network runs, and asks for this much of the past.
    looks_back: int = 0

    @property
    def aliases(self) -> str:
        return "abc"[: len(self.items)]

    def sql(self) -> str:
        named = [f"{item} AS {alias}" for item, alias in zip(self.items, self.aliases, strict=True)]
        return (
            f"SELECT {self.group}, {', '.join(named if len(named) > 1 else self.items)}"
            f" FROM {'readings' if self.every else 'latest'}"
            + (f" WHERE {self.where}" if self.where else "")
            + f" GROUP BY {self.group}"
            + (f" ORDER BY {self.items[0]} DESC LIMIT {self.top}" if self.top else "")
        )

    def settings(self) -> Json:
        settings: Json = {"sql": self.sql(), "within": f"{self.within}%" if self.is_relative else self.within}
        if self.every:
            settings |= {"every": self.every, "zone": self.zone}
        if self.over:
            settings["over"] = f"{self.over // 1000}s"
        return settings


QUERIES = {
    "count": Query("customer", ("count(*)",), every="1mo", zone="America/New_York"),
    "several": Query("sensor", ("min(value)", "max(value)", "avg(value)"), within=0.5, every="1w"),
    "weighted": Query("kind", ("sum(value * elapsed) / sum(elapsed)", "count(*)"), within=1, every="10s"),
    "kinetic": Query("depot", ("mkt(value)",), within=0.1, every="1m"),
    "distinct": Query("region", ("count(DISTINCT sensor)",), "value > max_c + 1", every="10s"),
    "steps": Query("customer", ("sum(abs(value - previous))",), "", 1, True, every="1d", zone="Europe/London"),
    "hours": Query("depot", ("count(*)",), "local_hour < 9 OR local_weekday > 5", 3, every="1d", zone="Asia/Kathmandu"),
    "jumps": Query("region", ("max(value)",), "previous < 3", every="1m"),
    "median": Query("region", ("percentile_disc(value, 0.5)",), "value BETWEEN -20 AND 20", 1, every="1m"),
    "spread": Query("region", ("max(value) - avg(value)", "mkt(value)", "count(DISTINCT kind)"), within=0.2),
    "rising": Query("customer", ("count(*)", "sum(value - previous)"), "value > max_c + 1"),
    "warmest": Query("sensor", ("max(value)",), within=0.5, top=3),
    "past": Query("customer", ("count(*)", "sum(elapsed)"), every="1d", zone="Australia/Sydney", looks_back=9 * DAY),
    "sliding": Query("customer", ("count(*)", "avg(value)"), every="10s", over=60_000, looks_back=60_000),
}
# One more query is each of these in turn, and sometimes deleted.
EDITED = "edited"
EDITIONS = (
    Query("depot", ("count(*)",), "value > 5", every="10s"),
    Query("region", ("sum(value)", "count(*)"), within=2, every="10s", looks_back=180_000),
    Query("kind", ("avg(value)",), within=0.3),
    Query("depot", ("max(value)",), within=0.5, every="10s", over=30_000, looks_back=30_000),
    Query("customer", ("sum(elapsed)",), "value > 8", every="1m", looks_back=300_000),
)
# Seconds for which a visitor's token is good.
VISIT = 25


def write(folder: Path) -> None:
    """Writes the files that the network is founded with."""
    folder.mkdir(parents=True)
    depots = [
        {"depot": name, "hub": depot.hub, "region": depot.region, "stale_after": f"{depot.stale_after // 1000}s"}
        for name, depot in DEPOTS.items()
    ]
    _write_csv(folder / "depots.csv", depots)
    _write_csv(folder / "sensors.csv", [{"sensor": n, "depot": s.depot, **s.labels()} for n, s in SENSORS.items()])
    _write_toml(folder / "queries.toml", {name: q.settings() for name, q in QUERIES.items() if not q.looks_back})
    _write_toml(folder / "rules.toml", {WARM: RULE})


def _write_csv(path: Path, rows: list[dict[str, str]]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def _write_toml(path: Path, tables: Json) -> None:
    def inline(value: object) -> str:
        if isinstance(value, dict):
            return "{" + ", ".join(f"{key} = {inline(item)}" for key, item in value.items()) + "}"
        return json.dumps(value)

    path.write_text("".join(f"{name} = {inline(table)}\n" for name, table in tables.items()), encoding="utf-8")
