"""Samples a machine, and the threads of its roots, hubs and a few stores. Each line adds to the one before."""

import contextlib
import itertools
import json
import os
import re
import threading
import time
import urllib.request
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from .network import Machine, now
from .nodes import running

LOOK_EVERY = 0.05
LOOKS_IN_A_LINE = 5
MOST_STORES = 8
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
SECTOR = 512
PAGE = os.sysconf("SC_PAGE_SIZE")
METRICS = re.compile(r"^tiertrack_(hub_members|hub_depots_connected|root_is_leader|root_applied_index) (\S+)", re.M)


@dataclass
class Thread:
    """Its figures are in milliseconds: in its own code, in the kernel, waiting for a core, and waiting for a disk."""

    stat: int
    schedstat: int
    name: str = ""
    on_disk: float = 0
    last: tuple[int, ...] = (0, 0, 0, 0)

    def fields(self) -> list[bytes]:
        head, rest = os.pread(self.stat, 1024, 0).rsplit(b")", 1)
        self.name = head.split(b"(", 1)[1].decode()
        return rest.split()

    def look(self, elapsed_ms: float) -> None:
        if self.fields()[0] == b"D":
            self.on_disk += elapsed_ms

    def added(self) -> list[int]:
        fields, queued = self.fields(), int(os.pread(self.schedstat, 128, 0).split()[1])
        totals = (int(fields[11]) * TICK_MS, int(fields[12]) * TICK_MS, queued // 1_000_000, int(self.on_disk))
        before, self.last = self.last, totals
        return [total - earlier for total, earlier in zip(totals, before, strict=True)]


class Process:
    def __init__(self, pid: int) -> None:
        self.folder = Path(f"/proc/{pid}")
        self.threads = dict[str, Thread]()

    def look(self, elapsed_ms: float) -> None:
        for thread in self.threads.values():
            with contextlib.suppress(OSError):
                thread.look(elapsed_ms)

    def added(self) -> dict[str, object]:
        """Threads of one name are added up."""
        alive = {task.name: task for task in (self.folder / "task").iterdir()}
        for tid in self.threads.keys() - alive.keys():
            thread = self.threads.pop(tid)
            os.close(thread.stat)
            os.close(thread.schedstat)
        by_name = defaultdict[str, list[int]](lambda: [0, 0, 0, 0])
        for tid, task in alive.items():
            with contextlib.suppress(OSError):
                if tid not in self.threads:
                    stat, schedstat = (os.open(task / it, os.O_RDONLY) for it in ("stat", "schedstat"))
                    self.threads[tid] = Thread(stat, schedstat)
                added = self.threads[tid].added()
                name = "main" if tid == self.folder.name else self.threads[tid].name
                by_name[name] = [a + b for a, b in zip(by_name[name], added, strict=True)]
        resident = int((self.folder / "statm").read_text().split()[1]) * PAGE >> 20
        busy = {name: figures for name, figures in by_name.items() if any(figures)}
        return {"threads": busy, "mb": resident}


def machine_totals() -> dict[str, int]:
    ticks = [int(it) * TICK_MS for it in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    user, nice, system, idle, iowait, irq, softirq, stolen = ticks
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes show on two devices.
    received, sent = (max((int(it[column]) for it in devices if it[0] != "lo"), default=0) for column in (1, 9))
    times = {"user": user + nice, "kernel": system + irq + softirq, "disk": iowait, "stolen": stolen, "idle": idle}
    # A process's own count has all of each large page that it touches, and is ten times too high for a log.
    written = max((int(it.split()[9]) * SECTOR for it in Path("/proc/diskstats").read_text().splitlines()), default=0)
    return times | {"received": received, "sent": sent, "written": written}


def scrape(machine: Machine) -> None:
    last = dict[str, object]()
    with (machine.results / "metrics.jsonl").open("a", buffering=1) as out:
        while True:
            for name, node in machine.nodes.items():
                if node["role"] != "depot":
                    with (
                        contextlib.suppress(OSError),
                        urllib.request.urlopen(f"{node['http']}/metrics", timeout=1) as page,
                    ):
                        figures = {key: float(value) for key, value in METRICS.findall(page.read().decode())}
                        if last.get(name) != figures:
                            last[name] = figures
                            print(json.dumps({"at": now(), "node": name} | figures), file=out)
            time.sleep(0.5)


def meter(machine: Machine) -> None:
    threading.Thread(target=scrape, args=[machine], daemon=True).start()
    stores = [depot.name for depot in machine.network.depots if depot.host == machine.host and depot.is_prompt]
    names = [name for name, node in machine.nodes.items() if node["role"] != "depot"] + stores[:MOST_STORES]
    processes, totals, looked = dict[tuple[str, int], Process](), machine_totals(), time.monotonic()
    with (machine.results / "meter.jsonl").open("a", buffering=1) as out:
        for turn in itertools.count():
            time.sleep(LOOK_EVERY)
            earlier, looked = looked, time.monotonic()
            for process in processes.values():
                process.look((looked - earlier) * 1000)
            if turn % LOOKS_IN_A_LINE:
                continue
            nodes = {}
            for name in names:
                if pid := running(machine, name):
                    with contextlib.suppress(OSError):
                        nodes[name] = processes.setdefault((name, pid), Process(pid)).added()
            before, totals = totals, machine_totals()
            added = {key: total - before[key] for key, total in totals.items()}
            print(json.dumps({"at": now(), "machine": added, "nodes": nodes}, separators=(",", ":")), file=out)
