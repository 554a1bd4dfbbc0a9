"""Prints where the time went in each phase of a run.

The phases are a CSV file, in order of time, with the header `phase,from,to,until,struck`. `struck` is `all`, or hubs
and machines with spaces between. A hub stands for the depots that it had at `from`, or with `home` for its own. `until`
is what each of those must reach: `current`, `home` or a new `fleet`. It is empty if the phase has no end.
"""

import bisect
import csv
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .follow import NO_HUB, Sighting, read_sightings, unseen
from .network import Depot, Network, read_lines

# A depot is current if it is covered to within this of the present. A quiet one has its `stale_after` instead.
CURRENT = 3000
LONGEST_LAG = 600_000
BUSIEST = 3


@dataclass
class Phase:
    name: str
    begin: int
    end: int
    until: str
    struck: list[str]
    depots: set[int] = field(default_factory=set)
    finished: dict[int, Sighting] = field(default_factory=dict)
    turned_stale: set[int] = field(default_factory=set)
    moves: int = 0
    fleet: int = 0
    # Readings are taken to be logged evenly, so each step of coverage adds one to a range of lags. These are the edges.
    lag_edges: Counter[int] = field(default_factory=Counter)

    def strike(self, network: Network, latest: list[Sighting]) -> None:
        self.fleet = max(seen.fleet for seen in latest)
        for depot, seen in zip(network.depots, latest, strict=True):
            hub = depot.home if self.until == "home" or seen.hub == NO_HUB else network.hubs[seen.hub]
            if {"all", hub, depot.host} & set(self.struck):
                self.depots.add(seen.depot)

    def see(self, network: Network, before: Sighting, seen: Sighting) -> None:
        depot, is_struck = network.depots[seen.depot], seen.depot in self.depots
        self.moves += before.hub not in (seen.hub, NO_HUB)
        if seen.is_stale and not before.is_stale:
            self.turned_stale.add(seen.depot)
        if depot.is_prompt and before.covered_to and (not is_struck or "all" in self.struck):
            self.lag_edges[min(max(0, seen.at - seen.covered_to), LONGEST_LAG)] += 1
            self.lag_edges[min(max(0, seen.at - before.covered_to), LONGEST_LAG)] -= 1
        if is_struck and seen.depot not in self.finished and not seen.is_stale and seen.covered_to > self.begin:
            has_finished = {
                "current": not depot.is_prompt or seen.at - seen.covered_to <= CURRENT,
                "home": network.hubs[seen.hub] == depot.home,
                "fleet": seen.fleet > self.fleet,
            }
            if has_finished.get(self.until):
                self.finished[seen.depot] = seen

    def lag(self, part: float) -> float:
        density = itertools.accumulate(self.lag_edges.get(ms, 0) for ms in range(max(self.lag_edges, default=0) + 1))
        within = list(itertools.accumulate(density))
        return bisect.bisect_left(within, part * within[-1]) / 1000

    def ranked(self, network: Network, is_prompt: bool) -> list[tuple[float, int]]:
        """Struck depots, each with the seconds that it took."""
        chosen = (it for it in self.depots if network.depots[it].is_prompt == is_prompt)
        return sorted(
            ((self.finished[it].at - self.begin) / 1000 if it in self.finished else math.inf, it) for it in chosen
        )


def play(network: Network, phases: list[Phase], sightings: Iterator[Sighting]) -> None:
    latest, waiting, active = unseen(network), phases[::-1], list[Phase]()
    for seen in sightings:
        while waiting and waiting[-1].begin <= seen.at:
            active = [it for it in active if it.end >= seen.at] + [waiting.pop()]
            active[-1].strike(network, latest)
        for phase in active:
            if seen.at <= phase.end:
                phase.see(network, latest[seen.depot], seen)
        latest[seen.depot] = seen


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def between(lines: list[Any], begin: float, end: float) -> list[Any]:
    return [line for line in lines if begin < line["at"] <= end]


def seconds_at(ranked: list[tuple[float, int]], part: float) -> float:
    return ranked[math.ceil(part * len(ranked)) - 1][0]


def marks(ranked: list[tuple[float, int]]) -> str:
    times = " / ".join(f"{seconds_at(ranked, part):.1f}" for part in (0.5, 0.9, 0.999, 1))
    unfinished = sum(math.isinf(took) for took, _ in ranked)
    return f"{times} of {len(ranked)}" + (f", {unfinished} unfinished" if unfinished else "")


def commonest(names: Iterable[str]) -> str:
    return ", ".join(f"{name} {count}" for name, count in Counter(names).most_common(BUSIEST)) or "none"


def print_tail(network: Network, phase: Phase, ranked: list[tuple[float, int]]) -> None:
    last = [depot for _, depot in ranked[len(ranked) * 9 // 10 :]]
    traits: dict[str, Callable[[Depot], str]] = {
        "home": lambda it: it.home,
        "machine": lambda it: it.host,
        "sensors": lambda it: f"{it.sensors // 1000},000+",
    }
    print(f"- The last {len(last)}, by", end=" ")
    for name, trait in traits.items():
        print(f"{name}: {commonest(trait(network.depots[it]) for it in last)};", end=" ")
    print("hub:", commonest(network.hubs[phase.finished[it].hub] for it in last if it in phase.finished))
    print("- The very last:", ", ".join(f"{network.depots[it].name} {took:.1f} s" for took, it in ranked[-BUSIEST:]))


def print_split(meters: dict[str, list[Any]], begin: int, end: float) -> None:
    """Machines in parts of their cores. Threads in cores, as those of one name are added up."""
    threads = defaultdict[tuple[str, str], list[list[int]]](list)
    resident, span = Counter[str](), end - begin
    print(
        "\n| Machine | Computing | Kernel | Disk | Stolen | Idle | kB/s in | kB/s out | kB/s written |\n"
        + "|---" * 9
        + "|"
    )
    for host, meter in meters.items():
        total = Counter[str]()
        for line in between(meter, begin, end):
            total.update(line["machine"])
            for node, figures in line["nodes"].items():
                resident[node] = max(resident[node], figures["mb"])
                for thread, times in figures["threads"].items():
                    threads[node, thread].append(times)
        times = [total[it] for it in ("user", "kernel", "disk", "stolen", "idle")]
        if sum(times):
            rates = (f"{total[it] / span:.0f}" for it in ("received", "sent", "written"))
            print_row(host, *(f"{it / sum(times):.0%}" for it in times), *rates)
    cores = {key: [sum(column) / span for column in zip(*lines, strict=True)] for key, lines in threads.items()}
    print("\n| Thread | Computing | Kernel | Awaiting a core | Disk | Node's MB |\n" + "|---" * 6 + "|")
    for (node, thread), figures in sorted(cores.items(), key=lambda it: -sum(it[1]))[: 6 * BUSIEST]:
        print_row(f"{node} {thread}", *(f"{it:.2f}" for it in figures), resident[node])


def print_table(network: Network, phases_file: Path, gathered: Path) -> None:
    """`gathered` has a folder of results for each machine."""
    with phases_file.open() as file:
        rows = list(csv.DictReader(file))
    phases = [Phase(it["phase"], int(it["from"]), int(it["to"]), it["until"], it["struck"].split()) for it in rows]
    (sightings,) = gathered.glob("*/sightings")
    play(network, phases, read_sightings(sightings))
    frames, statuses = (read_lines(sightings.with_name(name)) for name in ("frames.jsonl", "status.jsonl"))
    meters = {file.parent.name: read_lines(file) for file in sorted(gathered.glob("*/meter.jsonl"))}

    print(
        "| Phase | Half / 90% / 99.9% / last, s | Quiet depots | Lag: typical / slowest 1%, s | Turned stale | Moves |"
    )
    print("|---" * 6 + "|")
    for phase in phases:
        times = (marks(ranked) if (ranked := phase.ranked(network, kind)) else "" for kind in (True, False))
        stale = f"{len(phase.turned_stale & phase.depots)} struck, {len(phase.turned_stale - phase.depots)} others"
        print_row(phase.name, *times, f"{phase.lag(0.5):.2f} / {phase.lag(0.99):.2f}", stale, phase.moves)
    print("\nCoverage went back", sum(frame["went_back"] for frame in frames), "times.")

    for phase in phases:
        print(f"\n## {phase.name}\n")
        during, until = between(frames, phase.begin, phase.end), float(phase.end)
        silence = max(
            b - a for a, b in itertools.pairwise(sorted([phase.begin, *(it["at"] for it in during), phase.end]))
        )
        throttled, largest = (max((it[key] for it in during), default=0) for key in ("throttled", "bytes"))
        print(f"- No root spoke for {silence} ms. Most hubs throttled: {throttled}. Largest event: {largest} bytes")
        ingress = [round(it["ingress_bytes_per_s"]) for it in between(statuses, phase.begin, phase.end)]
        print("- Ingress over the minute before each look, bytes/s:", *ingress)
        print("- Turned stale, by home:", commonest(network.depots[it].home for it in phase.turned_stale))
        if ranked := phase.ranked(network, True):
            print_tail(network, phase, ranked)
            until = min(until, phase.begin + 1000 * seconds_at(ranked, 0.9))
        print(f"- The split is of the first {(until - phase.begin) / 1000:.1f} s")
        print_split(meters, phase.begin, until)
