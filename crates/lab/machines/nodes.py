"""Starts, feeds and ends one machine's processes. Each has a file with its id, and no other is ever signalled."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from .network import Machine, now, sleep_until

FED_FOR = 7200


def started_at(pid: int) -> str | None:
    """With its id, this names a process for good. None if it has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields[19]


def running(machine: Machine, name: str) -> int | None:
    try:
        pid, started = machine.pid_file(name).read_text().split()
    except (FileNotFoundError, ValueError):
        return None
    return int(pid) if started_at(int(pid)) == started else None


def spawn(machine: Machine, name: str, command: list[str], log: Path) -> None:
    log.parent.mkdir(parents=True, exist_ok=True)
    with log.open("a") as out:
        pid = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=out).pid
    machine.pid_file(name).write_text(f"{pid} {started_at(pid)}")


def spawn_own(machine: Machine, name: str, *words: str) -> None:
    """Runs another of this program's commands in the background."""
    place = ["--host", machine.host, "--work", str(machine.work), "--results", str(machine.results)]
    spawn(machine, name, [sys.executable, "-m", str(__package__), *place, *words], machine.results / f"{name}.log")


def start(machine: Machine, names: list[str], at: int, over: float) -> None:
    """Starts those that are not running, evenly over so many seconds, and notes when each was ready."""
    names = [name for name in names or machine.nodes if name in machine.nodes and not running(machine, name)]
    if not names:
        return
    sleep_until(at)
    began = now()
    machine.note("start", nodes=len(names), first=names[0])
    for number, name in enumerate(names):
        sleep_until(began + int(over * 1000 * number / len(names)))
        node = machine.nodes[name]
        log = Path(node["log"]) if node["role"] == "depot" else machine.results / f"{name}.log"
        spawn(machine, name, node["command"], log)
    took = dict[str, int]()
    while waiting := [name for name in names if name not in took]:
        for name in waiting:
            if not running(machine, name):
                sys.exit(f"{name} has stopped")
            with contextlib.suppress(OSError):
                urllib.request.urlopen(f"{machine.nodes[name]['http']}/-/ready", timeout=5).close()
                took[name] = now() - began
        time.sleep(0.1)
    times = sorted(took.values())
    machine.note("ready", nodes=len(names), half_ms=times[len(times) // 2], last_ms=times[-1])


def end(machine: Machine, names: list[str], at: int, how: signal.Signals) -> None:
    """Names may be patterns. Those that match nothing here are other machines'."""
    files = [file for name in names for file in (machine.folder / "pids").glob(name)]
    pids = {file.name: pid for file in files if (pid := running(machine, file.name))}
    if not pids:
        return
    sleep_until(at)
    for pid in pids.values():
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, how)
    machine.note(how.name, nodes=len(pids), first=min(pids))


def feed(machine: Machine, host: str, tap: str, home: str | None, is_off_peak: bool) -> None:
    """Each call adds the load once more to a machine's depots. Sampled ones are fed through the tap."""
    folder = machine.work / "hosts" / host
    listed = json.loads((folder / "nodes.json").read_text())
    sampled = {depot.name for depot in machine.network.depots if depot.is_sampled}
    listed["nodes"] = [
        node | {"http": f"http://{tap}/{node['name']}"} if node["name"] in sampled else node
        for node in listed["nodes"]
        if home in (None, node["home"])
    ]
    if not running(machine, f"tap-{host}"):
        spawn_own(machine, f"tap-{host}", "tap", host, tap)
    name = f"feed-{host}-{len(list((machine.folder / 'pids').glob(f'feed-{host}-*')))}"
    (folder / f"{name}.json").write_text(json.dumps(listed))
    command = ["tiertrack-lab", "feed", "calm", "--seconds", str(FED_FOR), "--seed", str(sum(host.encode()))]
    command += ["--off-peak"] * is_off_peak
    command += ["--fleet", str(folder / "fleet"), "--nodes", str(folder / f"{name}.json")]
    spawn(machine, name, command, machine.results / f"{name}.log")
    machine.note("feed", name=name, depots=len(listed["nodes"]))
