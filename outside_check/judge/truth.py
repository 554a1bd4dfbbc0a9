"""What SQLite answers over the covered readings."""

import bisect
import json
import math
import sqlite3
from datetime import datetime, timedelta
from functools import cache
from zoneinfo import ZoneInfo

from ..fleet import DEPOTS, SENSORS, Query
from .facts import Coverage, Facts

# The aggregates of each window and group.
Answer = dict[tuple[int | None, str], tuple[float | None, ...]]

# Where docs/queries.md says that its SQL differs from SQLite's, or adds to it.
DIALECT = {
    "mkt(value)": "(-10000 / ln(avg(exp(-10000 / (value + 273.15)))) - 273.15)",
    "percentile_disc(value,": "percentile_of(json_group_array(value),",
    "max_c + 1": "(CAST(nullif(max_c, 'n/a') AS REAL) + 1)",
    "sum(": "total(",
    "local_hour": "hour(time, :zone)",
    "local_weekday": "weekday(time, :zone)",
}
FIXED_LENGTHS = {"10s": 10_000, "1m": 60_000}


def _local(moment: int, zone: str) -> datetime:
    return datetime.fromtimestamp(moment / 1000, ZoneInfo(zone))


@cache
def window_of(moment: int, every: str, zone: str) -> int:
    if length := FIXED_LENGTHS.get(every):
        return moment // length * length
    day = _local(moment, zone).replace(hour=0, minute=0, second=0, microsecond=0, fold=0)
    start = {"1d": day, "1w": day - timedelta(days=day.weekday()), "1mo": day.replace(day=1)}[every]
    return round(start.timestamp() * 1000)


def _percentile_of(array: str, share: float) -> float:
    values: list[float] = sorted(json.loads(array))
    return values[math.floor(share * (len(values) - 1))]


class Truth:
    def __init__(self, facts: Facts) -> None:
        self._db = sqlite3.connect(":memory:")
        self._db.create_function("window_of", 3, window_of)
        self._db.create_function("percentile_of", 2, _percentile_of)
        self._db.create_function("hour", 2, lambda moment, zone: _local(moment, zone).hour)
        self._db.create_function("weekday", 2, lambda moment, zone: _local(moment, zone).isoweekday())
        # Not every build of SQLite has these.
        self._db.create_function("ln", 1, math.log)
        self._db.create_function("exp", 1, math.exp)

        rows = []
        for reading in facts.counted:
            change = facts.changes.get(reading.sensor)
            if change and change.version <= reading.fleet:
                labels, outdated_by = change.labels, None
            else:
                labels, outdated_by = SENSORS[reading.sensor].labels(), change.version if change else None
            region = DEPOTS[reading.depot].region
            rows.append({**reading._asdict(), **labels, "region": region, "outdated_by": outdated_by})
        columns = "sensor, time, value, depot, logged_at, kind, customer, max_c, region, outdated_by"
        self._db.execute(f"CREATE TABLE log ({columns})")
        self._db.executemany(f"INSERT INTO log VALUES (:{columns.replace(', ', ', :')})", rows)

        self._log_times = {depot: [0, *times] for depot, times in facts.log_times.items()}
        self._loaded = ("", False)
        self._known: dict[tuple[str, str, str], Answer] = {}

    def whole(self, query: Query) -> Answer:
        return self.windows(query, {depot: times[-1] for depot, times in self._log_times.items()})

    def windows(self, query: Query, coverage: Coverage) -> Answer:
        return self._ask(query, coverage, f"window_of(time, '{query.every}', :zone)", "TRUE")

    def between(self, query: Query, coverage: Coverage, start: int, end: int) -> Answer:
        return self._ask(query, coverage, "NULL", f"time >= {start} AND time < {end}")

    def latest(self, query: Query, coverage: Coverage, fleets: dict[str, int]) -> Answer:
        """A sensor is left out once its depot has a change, until it has had a newest reading under that."""
        outdated = " OR ".join(f"depot = '{depot}' AND outdated_by <= {fleet}" for depot, fleet in fleets.items())
        return self._ask(query, coverage, "NULL", f"({outdated}) IS NOT TRUE", "latest")

    def _ask(self, query: Query, coverage: Coverage, window: str, among: str, table: str = "readings") -> Answer:
        sql = (
            f"SELECT {window} AS start, {query.group}, {', '.join(query.items)} FROM {table}"
            f" WHERE {among} AND ({query.where or 'TRUE'}) GROUP BY start, {query.group}"
        )
        for theirs, sqlites in DIALECT.items():
            sql = sql.replace(theirs, sqlites)
        # Coverages that hold the same readings share their answers.
        covered = " OR ".join(
            f"depot = '{depot}' AND logged_at <= {times[bisect.bisect_right(times, coverage[depot] or 0) - 1]}"
            for depot, times in self._log_times.items()
        )
        key = (covered, sql, query.zone)
        if key not in self._known:
            self._load(covered, query.group)
            self._known[key] = {row[:2]: row[2:] for row in self._db.execute(sql, {"zone": query.zone})}
        return self._known[key]

    def _load(self, covered: str, group: str) -> None:
        """A reading has no `previous` or `elapsed` from one that a relabel has left in another group."""
        if (covered, group == "customer") != self._loaded:
            self._loaded = (covered, group == "customer")
            follows = f"iif(lag({group}) OVER stay = {group}, 1, NULL)"
            self._db.executescript(f"""
                DROP TABLE IF EXISTS readings;
                CREATE TABLE readings AS
                SELECT *, {follows} * lag(value) OVER stay AS previous,
                       {follows} * (time - lag(time) OVER stay) / 1000.0 AS elapsed,
                       lead(time) OVER stay IS NULL AS is_newest
                FROM log WHERE {covered} WINDOW stay AS (PARTITION BY sensor, depot ORDER BY time);
                DROP TABLE IF EXISTS latest;
                CREATE TABLE latest AS SELECT * FROM readings WHERE is_newest;
                UPDATE latest SET (kind, customer, max_c, outdated_by) = (new.kind, new.customer, new.max_c, NULL)
                FROM (SELECT *, min(logged_at) OVER later AS passed_at FROM readings
                      WINDOW later AS (PARTITION BY sensor, depot ORDER BY time DESC)) AS new
                WHERE (new.sensor, new.depot) = (latest.sensor, latest.depot) AND latest.outdated_by
                      AND new.outdated_by IS NULL AND new.passed_at = new.logged_at""")
