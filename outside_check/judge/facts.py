"""What several judges need to know of a record: which readings counted, and how the fleet changed."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from ..fleet import DEPOTS, EDITED, EDITIONS, QUERIES, SENSORS, WARM, WARM_RUNS, Query, Trial
from ..record import Call, Delivery, Fault, Json, Record, csv_rows, millis

Coverage = Mapping[str, int | None]


class Counted(NamedTuple):
    sensor: str
    time: int
    value: float
    depot: str
    logged_at: int
    fleet: int


class Change(NamedTuple):
    """A sensor's move or relabel."""

    version: int
    depot: str
    labels: dict[str, str]
    asked_at: int
    confirmed_at: int
    moved_at: int | None


class Edit(NamedTuple):
    """A change that was confirmed, and when it was first tried."""

    call: Call
    asked_at: int


class Run(NamedTuple):
    sensor: str
    depot: str
    start: int
    end: int | None
    min: float
    max: float


def coverage_of(snapshot: Json) -> dict[str, int | None]:
    return {source["depot"]: source["covered_to"] for source in snapshot["sources"]}


class Facts:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.snapshots = record.answered("answers")
        self.counted = sorted(
            Counted(command.subject, millis(time), float(value), depot, millis(logged_at), int(fleet))
            for command in record.commands
            if command.words[0] == "record"
            for time, value, depot, logged_at, fleet in csv_rows(command.stdout)
        )
        self.log_times = {depot: sorted(r.logged_at for r in self.counted if r.depot == depot) for depot in DEPOTS}
        # By sensor and depot, in the order of the readings' own times.
        self.stays: dict[tuple[str, str], list[Counted]] = defaultdict(list)
        for reading in self.counted:
            self.stays[reading.sensor, reading.depot].append(reading)

        self.changes: dict[str, Change] = {}
        for call in record.answered("fleet"):
            (row,) = call.body["sensors"]
            labels = dict(zip(call.body["sensor_labels"], row["labels"], strict=True))
            first_try = min(other.sent for other in record.calls if other.body == call.body)
            version, moved_at = call.reply["version"], call.reply.get("moved_at")
            self.changes[row["name"]] = Change(version, row["depot"], labels, first_try, call.received, moved_at)
        self.moves = {name: change for name, change in self.changes.items() if change.depot != SENSORS[name].depot}
        self._editions = {
            call.reply["id"]: query
            for call in record.answered("edit")
            for query in EDITIONS
            if call.body and call.body["sql"] == query.sql()
        }
        self.audit: list[Json] = record.answered("audit")[-1].reply

        # By the id of their excursion.
        self.alerts: dict[str, list[tuple[Delivery, Json]]] = {}
        for delivery in record.deliveries:
            for alert in delivery.body if delivery.path.endswith("/alerts") else ():
                if alert["labels"]["alertname"] == "TiertrackExcursion":
                    self.alerts.setdefault(alert["labels"]["excursion"], []).append((delivery, alert))

    @property
    def excursions(self) -> list[Json]:
        """The roots' last list."""
        return list(self.record.answered("excursions")[-1].reply["excursions"])

    @property
    def warm_excursions(self) -> list[Json]:
        return [excursion for excursion in self.excursions if excursion["rule"] == WARM]

    def edits(self, purpose: str) -> list[Edit]:
        """They are made one at a time, and each is repeated until it is confirmed."""
        edits: list[Edit] = []
        asked_at = 0
        for call in (call for call in self.record.calls if call.purpose == purpose):
            asked_at = asked_at or call.sent
            if call.succeeded:
                edits.append(Edit(call, asked_at))
                asked_at = 0
        return edits

    def query_of(self, answer: Json) -> Query:
        return self._editions[answer["id"]] if answer["query"] == EDITED else QUERIES[answer["query"]]

    def sources(self) -> Iterator[tuple[Call, Json]]:
        return ((call, source) for call in self.snapshots for source in call.reply["sources"])

    def count(self, source: Json) -> int:
        return bisect.bisect_right(self.log_times[source["depot"]], source["covered_to"] or 0)

    def was_logged_anew(self, seen: Call, source: Json) -> bool:
        """Whether an epoch undid this, and its depot's other copy then put another log in the archive."""
        clones = [fault for fault in self.record.faults if (fault.kind, fault.node) == ("clone", source["depot"])]
        return source["readings"] != self.count(source) and any(
            epoch.back_to <= seen.received and clone.began < seen.sent < epoch.ended < clone.ended
            for epoch in self.record.epochs()
            for clone in clones
        )

    def lost_disks(self, node: str) -> list[Fault]:
        return [fault for fault in self.record.faults if fault.node == node and fault.kind in ("wipe", "image")]

    def runs(self, coverage: Coverage | None = None, trial: Trial = WARM_RUNS) -> Iterator[Run]:
        """The true excursions among the covered readings, or among all."""
        for (sensor, depot), stay in self.stays.items():
            covered = [r for r in stay if coverage is None or r.logged_at <= (coverage[depot] or 0)]
            spells = [list(spell) for _, spell in itertools.groupby(covered, lambda r: trial.holds(r.value))]
            for spell, following in itertools.zip_longest(spells, spells[1:]):
                if trial.holds(spell[0].value) and spell[-1].time - spell[0].time >= trial.lasts:
                    values = [reading.value for reading in spell]
                    end = following[0].time if following else None
                    yield Run(sensor, depot, spell[0].time, end, min(values), max(values))
