"""Cuts what `tiertrack deploy` wrote into an archive for each machine."""

import csv
import json
import shutil
import subprocess
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Any

from .network import SAMPLE_EVERY, Depot, Machine, Network

# No generated query has windows by depot, and only a row of one depot can be checked from a sample.
SAMPLE_QUERIES = {
    "sample_readings": ("count(*) FROM readings WHERE", 'every = "1m"\nwithin = 60'),
    "sample_peak": ("max(value) FROM readings WHERE kind = 'temperature' AND", 'every = "1m"\nwithin = 0.5'),
    "sample_mean": ("avg(value) FROM latest WHERE kind = 'temperature' AND", "within = 0.2"),
}


def read_depots(fleet: Path) -> list[dict[str, str]]:
    with (fleet / "depots.csv").open() as file:
        return list(csv.DictReader(file))


def add_sample_queries(fleet: Path) -> None:
    names = ", ".join(f"'{depot['depot']}'" for depot in read_depots(fleet)[::SAMPLE_EVERY])
    with (fleet / "queries.toml").open("a") as queries:
        for name, (select, keys) in SAMPLE_QUERIES.items():
            queries.write(f'\n[{name}]\nsql = "SELECT depot, {select} depot IN ({names}) GROUP BY depot"\n{keys}\n')


def pack(plan: Path, packs: Path) -> None:
    listed = json.loads((plan / "nodes.json").read_text())
    by_host = defaultdict[str, list[Any]](list)
    for node in listed["nodes"]:
        by_host[node["host"]].append(node)
    host_of = {node["name"]: node["host"] for node in listed["nodes"] if node["role"] == "depot"}
    sensors = split_fleet(plan, host_of)
    depots = [
        Depot(name, row["hub"], host_of[name], sensors[name], not row.get("stale_after"), number % SAMPLE_EVERY == 0)
        for number, row in enumerate(read_depots(plan / "fleet"))
        for name in [row["depot"]]
    ]
    roots = [node["http"] for node in listed["nodes"] if node["role"] == "root"]
    hubs = [node["name"] for node in listed["nodes"] if node["role"] == "hub"]
    (plan / "network.json").write_text(json.dumps(asdict(Network(listed["token"], roots, hubs, depots))))

    packs.mkdir(parents=True, exist_ok=True)
    archive(plan, ["network.json"], packs / "network.tar.zst")
    archive(plan, ["fleet", "token"], packs / "fleet.tar.zst")
    for host, nodes in by_host.items():
        folder = f"hosts/{host}"
        (plan / folder / "nodes.json").write_text(json.dumps(listed | {"nodes": nodes}))
        files = [file for file in (plan / folder / "files").read_text().splitlines() if file.startswith("tls")]
        files += [file for file in (f"{folder}/nodes.json", f"{folder}/fleet") if (plan / file).exists()]
        archive(plan, files, packs / f"host-{host}.tar.zst")


def split_fleet(plan: Path, host_of: dict[str, str]) -> Counter[str]:
    """Gives each machine of depots its part of a generated fleet. Returns how many sensors each depot has."""
    folders = {host: plan / "hosts" / host / "fleet" for host in set(host_of.values())}
    for folder in folders.values():
        folder.mkdir(exist_ok=True)
        shutil.copy(plan / "fleet/queries.toml", folder)
    rows = Counter[str]()
    for name, column in ("depots.csv", 0), ("sensors.csv", 1):
        rows.clear()
        with ExitStack() as stack:
            lines = stack.enter_context((plan / "fleet" / name).open())
            parts = {host: stack.enter_context((folder / name).open("w")) for host, folder in folders.items()}
            header = next(lines)
            for part in parts.values():
                part.write(header)
            for line in lines:
                depot = line.split(",", 2)[column]
                rows[depot] += 1
                parts[host_of[depot]].write(line)
    return rows


def archive(folder: Path, files: list[str], to: Path) -> None:
    command = ["tar", "-I", "zstd -T4", "-cf", str(to), "-C", str(folder), "-T", "-"]
    subprocess.run(command, input="\n".join(files), text=True, check=True)


def unpack(machine: Machine, packs: Path, fed: list[str]) -> None:
    """A machine with no nodes is the watcher, which edits the fleet."""

    def extract(name: str) -> None:
        subprocess.run(["tar", "--zstd", "-xf", packs / f"{name}.tar.zst", "-C", machine.work], check=True)

    (machine.folder / "pids").mkdir(parents=True, exist_ok=True)
    extract("network")
    if (packs / f"host-{machine.host}.tar.zst").exists():
        extract(f"host-{machine.host}")
    else:
        (machine.folder / "nodes.json").write_text('{"nodes": []}')
    if all(node["role"] == "root" for node in machine.nodes.values()):
        extract("fleet")
    for host in fed:
        extract(f"host-{host}")
