"""The record of a run: all that clients sent and got back, and what was done to the nodes. One JSON object a line."""

import csv
import json
import lzma
import math
import threading
import time
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple, Self

Json = dict[str, Any]
DAY = 86_400_000
# In the 503 of roots that await their operator.
EPOCH_REFUSAL = "an epoch has begun"


def now() -> int:
    return time.time_ns() // 1_000_000


def millis(rfc3339: str) -> int:
    return round(datetime.fromisoformat(rfc3339).timestamp() * 1000)


def csv_rows(text: str) -> list[list[str]]:
    """The rows after the header."""
    return list(csv.reader(text.splitlines(keepends=True)))[1:]


class Reading(NamedTuple):
    sensor: str
    time: int
    value: float


@dataclass
class Call:
    """An HTTP request and its reply. The status is 0 if none came."""

    purpose: str
    node: str
    method: str
    path: str
    body: Any
    sent: int
    received: int
    status: int
    reply: Any
    # The file that `tiertrack import` was sending.
    file: str = ""

    @property
    def succeeded(self) -> bool:
        """A `DELETE` that is repeated may find its work done."""
        return 200 <= self.status < 300 or (self.method, self.status) == ("DELETE", 404)


@dataclass
class Command:
    """A run of the command line, about one sensor, query or rule."""

    subject: str
    words: list[str]
    code: int
    stdout: str
    stderr: str
    # Of an import: the readings that its file stands for.
    meant: list[Json] = field(default_factory=list)


@dataclass
class Fault:
    """A node was surely out of action from `began` to `ended`, or barely ran if starved, or ran twice if cloned."""

    kind: str
    node: str
    began: int
    ended: int
    # Of an epoch: the roots began again with all that they had had by then.
    back_to: int = 0


@dataclass
class Delivery:
    """What a node posted to a siren or to Alertmanager."""

    path: str
    body: Any
    received: int


class Recorder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()

    def add(self, event: Call | Command | Fault | Delivery) -> None:
        line = json.dumps({"event": type(event).__name__, **vars(event)})
        with self._lock, self.path.open("a", encoding="utf-8") as file:
            print(line, file=file)


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)

    @classmethod
    def load(cls, path: Path) -> Self:
        record = cls()
        data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        for fields in map(json.loads, data.splitlines()):
            match fields.pop("event"):
                case "Call":
                    record.calls.append(Call(**fields))
                case "Command":
                    record.commands.append(Command(**fields))
                case "Fault":
                    record.faults.append(Fault(**fields))
                case "Delivery":
                    record.deliveries.append(Delivery(**fields))
                case other:
                    raise ValueError(f"{path} has an unknown event: {other}")
        return record

    def answered(self, *purposes: str) -> list[Call]:
        """The calls for these purposes that succeeded, in the order of their replies."""
        return [call for call in self.calls if call.purpose in purposes and call.succeeded]

    def epochs(self) -> list[Fault]:
        """Each is a fault of every root, and is given once."""
        return list({fault.ended: fault for fault in self.faults if fault.kind == "epoch"}.values())

    def is_undone(self, seen: Call | Delivery, by: float = math.inf) -> bool:
        """Whether an epoch may have taken the roots back to before this."""
        began = seen.sent if isinstance(seen, Call) else seen.received
        return any(it.back_to <= seen.received and began < it.ended <= by for it in self.epochs())

    def last_that_stands(self, calls: list[Call], later: Call) -> Call | None:
        """The last of these that came before `later`, and that no epoch had undone by then."""
        earlier = (call for call in reversed(calls) if call.received <= later.sent and call is not later)
        return next((call for call in earlier if not self.is_undone(call, later.received)), None)
