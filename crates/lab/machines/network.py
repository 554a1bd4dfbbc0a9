"""What every machine knows of the network, and where it keeps its own files."""

import json
import time
import urllib.request
from dataclasses import dataclass
from functools import cached_property
from http.client import HTTPResponse
from pathlib import Path
from typing import Any

# One depot in so many has its readings kept, and its answers checked against them.
SAMPLE_EVERY = 50


def now() -> int:
    return time.time_ns() // 1_000_000


def sleep_until(at: int) -> None:
    time.sleep(max(0, at - now()) / 1000)


def read_lines(file: Path) -> list[Any]:
    """A file of JSON lines, less a last one that is still being written."""
    with file.open() as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


@dataclass(frozen=True)
class Depot:
    name: str
    home: str
    host: str
    sensors: int
    # It is on the 10 s rule. The others have a longer `stale_after`.
    is_prompt: bool
    is_sampled: bool


@dataclass(frozen=True)
class Network:
    token: str
    roots: list[str]
    hubs: list[str]
    depots: list[Depot]

    @staticmethod
    def load(work: Path) -> "Network":
        fields = json.loads((work / "network.json").read_text())
        return Network(**fields | {"depots": [Depot(**depot) for depot in fields["depots"]]})

    def ask(self, root: str, path: str, timeout: float = 90, method: str = "GET", body: object = None) -> HTTPResponse:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{root}/api/v1/{path}", data, headers, method=method)
        reply: HTTPResponse = urllib.request.urlopen(request, timeout=timeout)
        return reply


@dataclass(frozen=True)
class Machine:
    host: str
    # Keys, fleets and process ids.
    work: Path
    # What is to be gathered afterwards.
    results: Path

    @property
    def folder(self) -> Path:
        return self.work / "hosts" / self.host

    @cached_property
    def network(self) -> Network:
        return Network.load(self.work)

    @cached_property
    def nodes(self) -> dict[str, Any]:
        """Its entries of nodes.json, by name."""
        return {node["name"]: node for node in json.loads((self.folder / "nodes.json").read_text())["nodes"]}

    def pid_file(self, name: str) -> Path:
        return self.folder / "pids" / name

    def note(self, event: str, **details: object) -> None:
        line = json.dumps({"at": now(), "event": event} | details)
        print(line, flush=True)
        with (self.results / "events.jsonl").open("a") as events:
            print(line, file=events)
