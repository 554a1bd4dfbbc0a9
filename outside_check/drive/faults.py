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
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from pathlib import Path

from ..fleet import CUSTOMER, DEPOTS, HUBS, QUERIES, ROOTS, SENSORS
from ..record import Fault, now
from .editor import Editor
from .gateways import Gateways
from .network import until

KINDS_BY_TIER = {
    "depots": ("kill", "pause", "cut", "wipe", "image", "clone"),
    "hubs": ("kill", "pause", "cut", "wipe", "image", "starve"),
    "roots": ("kill", "pause", "wipe", "image", "restore", "epoch"),
    "store": ("vault",),
    "operator": ("move", "relabel", "query", "backup"),
    "editor": ("edit", "rehome", "spare"),
    "rules": ("rule",),
    "region": ("outage",),
}
KINDS = sorted({kind for kinds in KINDS_BY_TIER.values() for kind in kinds})
# The busiest depot suffers most. One is spared, so that others' faults are all that could make it stale.
VICTIMS = {"depots": ("d1", "d1", "d2", "d3"), "hubs": HUBS, "store": ("vault",)}
VICTIMS |= {"region": VICTIMS["depots"]} | dict.fromkeys(("roots", "operator", "editor", "rules"), ROOTS)

# Seconds between faults.
RESTS = {"depots": (0.3, 2, 6), "hubs": (0.3, 2, 6), "roots": (3, 8, 15), "store": (20, 45), "operator": (3, 8, 15)}
RESTS |= {"editor": (0.3, 5, 15), "rules": (0.3, 25, 40), "region": (5, 25)}


class Saboteur:
    def __init__(self, gateways: Gateways, tier: str, seed: int, enough: threading.Event) -> None:
        self._gateways, self._network, self._screen = gateways, gateways.network, gateways.screen
        self._tier, self._enough = tier, enough
        self._dice = random.Random(f"{seed} {tier}")
        # Each is changed at most once, so that a stay is a sensor and a depot.
        self._unchanged = [name for name, sensor in SENSORS.items() if not sensor.unit]
        self._dice.shuffle(self._unchanged)
        self._unasked = [name for name, query in QUERIES.items() if query.looks_back]
        self._editor = Editor(self._network, self._dice)
        self._has_had_outage = False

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
            "starve": self._starve,
            "outage": self._cut_off_region,
            "edit": lambda _: self._editor.edit_query(),
            "rule": lambda _: self._editor.edit_rule(),
            "rehome": lambda _: self._editor.rehome(),
            "spare": lambda _: self._editor.swap_spare(),
        }
        deck = [kind for kind in KINDS_BY_TIER[self._tier] if kind in kinds]
        rests = RESTS[self._tier]
        while deck:
            self._dice.shuffle(deck)
            for kind in deck:
                if self._enough.wait(self._dice.choice(rests)):
                    if kind == "rule":
                        self._editor.delete_rule()
                    return
                victim = self._dice.choice(VICTIMS[self._tier])
                if (lock := self._lock_for(kind, victim)).acquire(blocking=False):
                    acts[kind](victim)
                    lock.release()

    def _lock_for(self, kind: str, victim: str) -> threading.Lock:
        """An outage holds these, and such a fault is then passed over."""
        if victim in DEPOTS and kind in ("wipe", "image"):
            return self._network.disk_locks[victim]
        return self._network.epoch_lock if kind == "epoch" else threading.Lock()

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

    def _starve(self, node: str) -> None:
        """Lets it run for a twentieth of the time, as on a machine that is overloaded."""
        process, stopped_for = self._network.processes[node], self._dice.choice((0.3, 0.8, 2))
        with self._fault("starve", node):
            for _ in range(round(16 / stopped_for)):
                process.send_signal(signal.SIGSTOP)
                time.sleep(stopped_for)
                process.send_signal(signal.SIGCONT)
                time.sleep(stopped_for / 19)

    def _cut_off_region(self, sheltered: str) -> None:
        """Two depots are away for long enough to owe history. Now and then they go again before they have paid."""
        if self._has_had_outage:
            return
        self._has_had_outage = True
        exposed = self._dice.choice([depot for depot in VICTIMS["region"] if depot != sheltered])
        # A depot owes nothing to roots that have begun an epoch since its last report, so most outages have none.
        with self._network.epoch_lock if self._dice.random() < 0.75 else nullcontext():
            self._wait_until_kept(sheltered, exposed)
            self._keep_away(sheltered, exposed)
        if self._dice.random() < 0.4 and not self._enough.is_set():
            self._keep_away(sheltered, exposed)

    def _keep_away(self, sheltered: str, exposed: str) -> None:
        """Other faults go on, but one keeps its disk. Both do until hubs have their logs, or it would be a hole."""
        links, locks = self._network.links, self._network.disk_locks
        with locks[sheltered]:
            for depot in (sheltered, exposed):
                links[depot].cut(is_silent=self._dice.random() < 0.5)
            with self._fault("outage", sheltered, exposed):
                time.sleep(125)
                locks[exposed].acquire()
            for depot in (sheltered, exposed):
                links[depot].mend()
            self._wait_until_kept(sheltered, exposed)
            locks[exposed].release()

    def _wait_until_kept(self, *depots: str) -> None:
        moment = now()
        self._outwait_faults(lambda: all(self._screen.shows_kept(depot, moment) for depot in depots))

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
        if not self._network.links[depot].is_up():
            # Its turn would hold up this tier's other faults for the whole outage.
            return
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
        with self._network.fleet_lock:
            self._network.insist("fleet", "PATCH fleet", {"sensor_labels": list(labels), "sensors": [row]}, [root])

    def _add_query(self, root: str) -> None:
        while self._unasked:
            name = self._unasked.pop()
            settings = QUERIES[name].settings() | {"from": now() - QUERIES[name].looks_back}
            self._network.insist("query", f"PUT queries/{name}", settings, [root])
        self._screen.wait_for_a_hub_to_hear()
