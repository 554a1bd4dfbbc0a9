"""Real processes on loopback. Every request to them, and every command, goes into the record."""

import http.client
import json
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

from .. import fleet
from ..record import Call, Command, Json, Reading, Recorder, now
from .link import Link

# Longer than promise 6's 30 s, a quiet depot's `stale_after`, and any fault together.
PATIENCE = 120


def until(holds: Callable[[], object], seconds: float = PATIENCE) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.25)
    return True


class Network:
    def __init__(self, program: Path, folder: Path, recorder: Recorder, receiver: str) -> None:
        """Has `tiertrack up` found the network, and stops it again, so that the nodes can be started behind links."""
        self.program, self.folder, self.recorder = str(program), folder, recorder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        fleet.write(folder / "fleet")
        plan = folder / "network/nodes.json"
        command = [self.program, "up", "--no-sensors", "--fleet", str(folder / "fleet"), "--data", str(plan.parent)]
        command += ["--roots", "3", "--alertmanager", receiver, "--alarm-webhook", receiver + "/siren/{depot}"]
        with self._spawn("up", command) as up:
            try:
                until(lambda: plan.exists() or up.poll() is not None)
            finally:
                up.terminate()
        if not plan.exists():
            raise RuntimeError(f"the network did not start: see {folder}/up.log")
        found = json.loads(plan.read_bytes())
        self.token: str = found["token"]
        self.archive: str = found["archive"]
        self.vault = Path(found["vault"].removeprefix("file://"))
        # Held by a fault that hides the vault, or needs it.
        self.vault_lock = threading.Lock()
        # Held by a fault that begins an epoch or takes a depot's disk, and by an outage that must be spared that.
        self.epoch_lock = threading.Lock()
        self.disk_locks = {name: threading.Lock() for name in fleet.DEPOTS}
        # A repeated change is told the fleet's present version, which is its own only if none came between.
        self.fleet_lock = threading.Lock()
        self.nodes: dict[str, Json] = {node["name"]: node for node in found["nodes"]}
        self.nodes[fleet.READER] = found["reader"]
        self.links = {name: self._put_behind_link(name) for name in (*fleet.DEPOTS, *fleet.HUBS)}

    def _put_behind_link(self, name: str) -> Link:
        link, command = Link(), self.nodes[name]["command"]
        for place, word in enumerate(command):
            if word in ("--hub", "--root"):
                parent, address = command[place + 1].split("=")
                command[place + 1] = f"{parent}={link.front(address)}"
        return link

    def _spawn(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("ab") as log:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    @contextmanager
    def running(self) -> Iterator[None]:
        try:
            self.start(*self.nodes)
            yield
        finally:
            self.kill(*self.processes)

    def start(self, *names: str) -> None:
        for name in names:
            self.processes[name] = self._spawn(name, self.nodes[name]["command"])

    def kill(self, *names: str) -> None:
        victims = {name: self.processes.pop(name) for name in names}
        died = {name: process.returncode for name, process in victims.items() if process.poll() is not None}
        for process in victims.values():
            process.kill()
        for process in victims.values():
            process.wait()
        if died:
            raise RuntimeError(f"{died} ended without being killed: see the logs in {self.folder}")

    def run(self, *words: str, subject: str = "", meant: Sequence[Reading] = ()) -> Command:
        environment = {"TIERTRACK_URL": self.nodes[fleet.ROOTS[0]]["http"], "TIERTRACK_TOKEN": self.token}
        done = subprocess.run(
            [self.program, *words], env=environment, capture_output=True, timeout=PATIENCE, check=False
        )
        command = Command(subject, list(words), done.returncode, done.stdout.decode(), done.stderr.decode())
        command.meant = [reading._asdict() for reading in meant]
        self.recorder.add(command)
        return command

    def must_run(self, *words: str) -> str:
        command = self.run(*words)
        if command.code:
            raise RuntimeError(f"{words} failed: {command.stderr}")
        return command.stdout.strip()

    def backup_command(self) -> list[str]:
        """A backup is named for when it was asked for."""
        return ["backup", str(self.folder / f"{now()}.backup")]

    def call(self, purpose: str, node: str, request: str, body: object = None, token: str = "") -> Call:
        """Makes one request, such as `GET answers`."""
        method, path = request.split()
        headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json"}
        address = self.nodes[node]["http"].removeprefix("http://")
        sent, patience = now(), 4 if method == "GET" and node != fleet.READER else 20
        try:
            with closing(http.client.HTTPConnection(address, timeout=patience)) as connection:
                connection.request(method, f"/api/v1/{path}", None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                status, text = response.status, response.read().decode()
            reply = json.loads(text) if "json" in response.getheader("Content-Type", "") else text
        except (OSError, http.client.HTTPException) as error:
            status, reply = 0, repr(error)
        call = Call(purpose, node, method, path, body, sent, now(), status, reply)
        self.recorder.add(call)
        return call

    def wait_for_the_vault(self, standing: str) -> None:
        """It has a minute to become whole."""
        until(lambda: self.insist("status", "GET status").reply["vault"] == standing, 60)

    def insist(self, purpose: str, request: str, body: object = None, nodes: Sequence[str] = fleet.ROOTS) -> Call:
        """Asks each node in turn until one is sure. Any refusal but 503 ends the run."""
        deadline = time.monotonic() + PATIENCE
        while True:
            for node in nodes:
                call = self.call(purpose, node, request, body)
                if call.succeeded:
                    return call
                if call.status not in (0, 503) or time.monotonic() > deadline:
                    raise RuntimeError(f"{node} answered {request} with {call.status}: {call.reply}")
            time.sleep(0.3)
