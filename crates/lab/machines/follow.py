"""Follows every root's stream of sources, and keeps each state of a depot as the first root showed it."""

import json
import multiprocessing
import struct
import threading
import time
from collections.abc import Iterator
from multiprocessing.queues import Queue
from pathlib import Path
from typing import Any, NamedTuple

from .network import Machine, Network, now, read_lines

RECORD = struct.Struct("<qqIHH?")
NO_HUB = 0xFFFF
STATUS_EVERY = 20
CALM_FOR = 10


class Sighting(NamedTuple):
    at: int
    covered_to: int
    fleet: int
    # These two are places in the network's lists.
    depot: int
    hub: int
    is_stale: bool


def unseen(network: Network) -> list[Sighting]:
    return [Sighting(0, 0, 0, depot, NO_HUB, True) for depot in range(len(network.depots))]


def read_sightings(file: Path) -> Iterator[Sighting]:
    records = file.read_bytes()
    return map(Sighting._make, RECORD.iter_unpack(records[: len(records) - len(records) % RECORD.size]))


def read_stream(network: Network, root: str, queue: "Queue[tuple[dict[str, Any], list[Any]]]") -> None:
    """Runs in a process of its own, so that one root's large event delays no other's."""
    depots = {depot.name: place for place, depot in enumerate(network.depots)}
    hubs = {hub: place for place, hub in enumerate(network.hubs)}
    covered = [0] * len(depots)
    parent = multiprocessing.parent_process()
    while parent and parent.is_alive():
        try:
            for line in network.ask(root, "answers/stream?query=warm_units&most_silent=0", timeout=10):
                if not parent.is_alive():
                    break
                if line.startswith(b"data:"):
                    at, event = now(), json.loads(line[5:])
                    rows, went_back = [], 0
                    for source in event["sources"]:
                        depot, to = depots[source["depot"]], source["covered_to"] or 0
                        went_back, covered[depot] = went_back + (to < covered[depot]), to
                        rows.append(
                            (at, to, source["fleet"] or 0, depot, hubs.get(source["hub"], NO_HUB), source["stale"])
                        )
                    frame = {"at": at, "root": root, "time": event["time"], "bytes": len(line)}
                    queue.put((frame | {"throttled": len(event["throttled"]), "went_back": went_back}, rows))
        except Exception as error:  # A root may die at any byte.
            print(now(), root, repr(error), flush=True)
        time.sleep(0.2)
    queue.cancel_join_thread()


def keep_status(machine: Machine) -> None:
    with (machine.results / "status.jsonl").open("a", buffering=1) as out:
        while True:
            for root in machine.network.roots:
                try:
                    began, status = now(), json.load(machine.network.ask(root, "status", timeout=15))
                except (OSError, ValueError):
                    continue
                short = {key: status[key] for key in ("root", "vault", "ingress_bytes_per_s", "held_rows")}
                print(json.dumps(short | {"at": began, "took_ms": now() - began}), file=out)
                time.sleep(STATUS_EVERY)
            time.sleep(1)


def summarise(machine: Machine, latest: list[Sighting]) -> None:
    network = machine.network
    homes = [network.hubs.index(depot.home) for depot in network.depots]
    with (machine.results / "summary.jsonl").open("a", buffering=1) as out:
        while True:
            time.sleep(1)
            line = {"at": now()}
            for kind, is_prompt in ("prompt", True), ("quiet", False):
                seen = [it for it in latest if network.depots[it.depot].is_prompt == is_prompt]
                line[f"{kind}_stale"] = sum(it.is_stale for it in seen)
                line[f"{kind}_away"] = sum(it.hub not in (homes[it.depot], NO_HUB) for it in seen)
            print(json.dumps(line), file=out)


def follow(machine: Machine) -> None:
    queue: Queue[tuple[dict[str, Any], list[Any]]] = multiprocessing.Queue()
    for root in machine.network.roots:
        multiprocessing.Process(target=read_stream, args=(machine.network, root, queue), daemon=True).start()
    latest = unseen(machine.network)
    threading.Thread(target=keep_status, args=[machine], daemon=True).start()
    threading.Thread(target=summarise, args=[machine, latest], daemon=True).start()
    with (
        (machine.results / "sightings").open("ab", buffering=0) as sightings,
        (machine.results / "frames.jsonl").open("a", buffering=1) as frames,
    ):
        while True:
            frame, rows = queue.get()
            print(json.dumps(frame), file=frames)
            news = bytearray()
            for seen in map(Sighting._make, rows):
                last = latest[seen.depot]
                if (seen.covered_to, seen.is_stale) > (last.covered_to, last.is_stale):
                    latest[seen.depot] = seen
                    news += RECORD.pack(*seen)
            sightings.write(news)


def await_calm(machine: Machine, patience: int) -> bool:
    """Calm is ten seconds in which no depot is stale, and all on the 10 s rule are at home."""
    began = now()
    while True:
        time.sleep(1)
        lines = [line for line in read_lines(machine.results / "summary.jsonl") if line["at"] > began]
        troubled = [line["prompt_stale"] + line["quiet_stale"] + line["prompt_away"] for line in lines]
        is_calm = troubled[-CALM_FOR:] == [0] * CALM_FOR
        if is_calm or now() > began + patience * 1000:
            for line in lines[:: max(5, len(lines) // 12)]:
                print(f"{(line['at'] - began) // 1000} s:", *(f"{key} {n}" for key, n in line.items() if key != "at"))
            machine.note("calm" if is_calm else "not calm", **(lines[-1] | {"at": now()} if lines else {}))
            return is_calm
