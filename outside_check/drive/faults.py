"""What is done to the nodes. Each tier has one fault at a time, and the tiers' faults overlap.

They stay within what the promises allow for. Only one hub ever loses its disk, and a root that has lost its disk has
rejoined before another fails.
"""

import math
import random
import shutil
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

from ..fleet import CUSTOMER, DEPOTS, HUBS, QUERIES, ROOTS, SENSORS
from ..record import Fault, now
from .gateways import Gateways
from .network import until

KINDS_BY_TIER = {
    "depots": ("kill", "pause", "cut", "wipe", "image", "clone"),
    "hubs": ("kill", "pause", "cut", "wipe", "image"),
    "roots": ("kill", "pause", "wipe", "image", "restore", "epoch"),
    "store": ("vault",),
    "operator": ("move", "relabel", "query", "backup"),
}
KINDS = sorted({kind for kinds in KINDS_BY_TIER.values() for kind in kinds})
# The busiest depot suffers most. One is spared, so that others' faults are all that could make it stale.
VICTIMS = {"depots": ("d1", "d1", "d2", "d3"), "hubs": HUBS, "roots": ROOTS, "store": ("vault",), "operator": ROOTS}

# Seconds between faults.
RESTS = {"depots": (0.3, 2, 6), "hubs": (0.3, 2, 6), "roots": (3, 8, 15), "store": (20, 45), "operator": (3, 8, 15)}


class Saboteur:
    def __init__(self, gateways: Gateways, tier: str, seed: int, enough: threading.Event) -> None:
        self._gateways, self._network, self._screen = gateways, gateways.network, gateways.screen
        self._tier, self._enough = tier, enough
        self._dice = random.Random(f"{seed} {tier}")
        # Each is changed at most once, so that a stay is a sensor and a depot.
        self._unchanged = [name for name, sensor in SENSORS.items() if not sensor.unit]
        self._dice.shuffle(self._unchanged)
        self._unasked = [name for name, query in QUERIES.items() if query.looks_back]

    def run(self, kinds: Sequence[str]) -> None:
        """Goes through its tier's faults again and again, in a new order each time."""
        acts: dict[str, Callable[[str], None]] = {
            "kill": self._kill,
            "pause": self._pause,
            "cut": self._cut,
            "wipe": self._wipe,
            "image": self._put_back_image,
            "clone": self._clone,
            "restore": self._restore,
            "epoch": self._begin_epoch,
            "vault": self._hide_vault,
            "move": self._move,
            "relabel": self._relabel,
            "query": self._add_query,
            "backup": self._back_up,
        }
        deck = [kind for kind in KINDS_BY_TIER[self._tier] if kind in kinds]
        rests = RESTS[self._tier]
        while deck:
            self._dice.shuffle(deck)
            for kind in deck:
                if self._enough.wait(self._dice.choice(rests)):
                    return
                acts[kind](self._dice.choice(VICTIMS[self._tier]))

    @contextmanager
    def _fault(self, kind: str, *nodes: str, back_to: int = 0) -> Iterator[None]:
        began = now()
        yield
        ended = now()
        for node in nodes:
            self._network.recorder.add(Fault(kind, node, began, ended, back_to))

    @contextmanager
    def _dead(self, kind: str, *nodes: str, back_to: int = 0) -> Iterator[None]:
        self._network.kill(*nodes)
        with self._fault(kind, *nodes, back_to=back_to):
            yield
        self._network.start(*nodes)
        for root in set(nodes) & set(ROOTS):
            self._network.insist("waiting", "GET queries", nodes=[root])

    def _linger(self) -> None:
        time.sleep(self._dice.choice((0.1, 3, 8) if self._tier == "roots" else (0.1, 3, 14, 25)))

    def _disk(self, node: str) -> Path:
        return Path(self._network.nodes[node]["data"])

    def _empty_disk(self, node: str) -> None:
        shutil.rmtree(self._disk(node))
        self._disk(node).mkdir()

    def _kill(self, node: str) -> None:
        is_everyone = self._tier == "roots" and self._dice.random() < 0.3
        with self._dead("kill", *(ROOTS if is_everyone else [node])):
            self._linger()

    def _pause(self, node: str) -> None:
        self._network.processes[node].send_signal(signal.SIGSTOP)
        with self._fault("pause", node):
            self._linger()
        self._network.processes[node].send_signal(signal.SIGCONT)

    def _cut(self, node: str) -> None:
        self._network.links[node].cut(is_silent=self._dice.random() < 0.5)
        with self._fault("cut", node):
            self._linger()
        self._network.links[node].mend()

    def _wipe(self, node: str) -> None:
        victim = HUBS[0] if node in HUBS else node
        with self._dead("wipe", victim):
            self._empty_disk(victim)

    def _take_image(self, node: str) -> Path:
        """Copies a node's disk, and lets it run on, so that the copy is old."""
        image = self._network.folder / f"{node}+{now()}"
        with self._dead("kill", node):
            shutil.copytree(self._disk(node), image)
        self._linger()
        return image

    def _put_back_image(self, node: str) -> None:
        victim = HUBS[0] if node in HUBS else node
        image = self._take_image(victim)
        with self._dead("image", victim):
            self._empty_disk(victim)
            shutil.copytree(image, self._disk(victim), dirs_exist_ok=True)

    def _clone(self, depot: str) -> None:
        """Runs an old image beside the depot and sends to both. It has a last turn before it is switched off."""
        image = self._take_image(depot)
        clone, command = image.name, self._network.nodes[depot]["command"].copy()
        keys = shutil.copytree(self._network.nodes[depot]["tls"], f"{image}-tls")
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        for option, value in (("--data", image), ("--tls", keys), ("--http", address)):
            command[command.index(option) + 1] = str(value)
        command[command.index("--alarm-webhook") + 1] += "-clone"
        self._network.nodes[clone] = {"command": command, "http": f"http://{address}"}

        gateway = self._gateways.at[depot]
        with self._fault("clone", depot):
            self._network.start(clone)
            gateway.nodes = [depot, clone]
            time.sleep(8)
            # A turn ends after 10 s with no reading, so each has one while only it is sent any.
            for node in (clone, depot):
                gateway.nodes = [node]
                self._outwait_faults(partial(gateway.has_counted_through, node, now()))
            self._network.kill(clone)

    def _outwait_faults(self, holds: Callable[[], bool]) -> None:
        """Patience runs out only once the other tiers' faults have stopped."""
        until(lambda: holds() or self._enough.is_set(), math.inf)
        until(holds)

    def _back_up(self, _root: str) -> None:
        """One that fails, as while the roots are down, leaves no file."""
        self._network.run(*self._network.backup_command())

    def _any_backup(self) -> Path:
        return self._dice.choice(sorted(self._network.folder.glob("*.backup")))

    def _put_back(self, backup: Path, root: str) -> None:
        for each in ROOTS:
            self._empty_disk(each)
        node = self._network.nodes[root]
        self._network.must_run("restore", str(backup), "--name", root, "--data", node["data"], "--tls", node["tls"])

    def _restore(self, root: str) -> None:
        """Every root is lost while the vault is whole."""
        with self._network.vault_lock:
            self._network.wait_for_the_vault("whole")
            with self._dead("restore", *ROOTS):
                self._put_back(self._any_backup(), root)

    def _begin_epoch(self, _root: str) -> None:
        """Every root is lost while the vault is behind, or the vault is lost with them."""
        network, backup, is_behind = self._network, self._any_backup(), self._dice.random() < 0.5
        with network.vault_lock:
            back_to = int(backup.stem)
            if is_behind:
                back_to = now()
                network.wait_for_the_vault("whole")
                hidden = self._take_vault_away()
                network.wait_for_the_vault("behind")
                self._screen.wait_for_a_hub_to_hear()
            with self._dead("epoch", *ROOTS, back_to=back_to):
                if is_behind:
                    hidden.rename(network.vault)
                else:
                    self._take_vault_away()
                    network.vault.mkdir()
                # A hub that had more of the history than the restored root would hold up every change.
                self._put_back(backup, max(ROOTS, key=self._length_of_history))

    def _length_of_history(self, root: str) -> int:
        return Path(self._network.nodes[root]["tls"], "history").stat().st_size

    def _take_vault_away(self) -> Path:
        return self._network.vault.rename(self._network.folder / f"vault+{now()}")

    def _hide_vault(self, name: str) -> None:
        with self._network.vault_lock:
            hidden = self._take_vault_away()
            with self._fault("vault", name):
                time.sleep(self._dice.choice((3, 25)))
            hidden.rename(self._network.vault)

    def _move(self, root: str) -> None:
        if self._unchanged:
            name = self._unchanged.pop()
            depot = self._dice.choice([other for other in DEPOTS if other != SENSORS[name].depot])
            self._change_sensor(root, name, depot, SENSORS[name].labels())
            self._gateways.move(name, depot)
            self._screen.wait_for_a_hub_to_hear()

    def _relabel(self, root: str) -> None:
        if self._unchanged:
            name = self._unchanged.pop()
            sensor = replace(SENSORS[name], customer="zed" if SENSORS[name].customer == CUSTOMER else CUSTOMER)
            self._change_sensor(root, name, sensor.depot, sensor.labels())
            self._screen.wait_for_a_hub_to_hear()

    def _change_sensor(self, root: str, name: str, depot: str, labels: dict[str, str]) -> None:
        row = {"name": name, "depot": depot, "labels": list(labels.values())}
        self._network.insist("fleet", "PATCH fleet", {"sensor_labels": list(labels), "sensors": [row]}, [root])

    def _add_query(self, root: str) -> None:
        while self._unasked:
            name = self._unasked.pop()
            settings = QUERIES[name].settings() | {"from": now() - QUERIES[name].looks_back}
            self._network.insist("query", f"PUT queries/{name}", settings, [root])
        self._screen.wait_for_a_hub_to_hear()
