"""The senders of readings. They send late and twice, and keep a batch until it has counted, as docs/ingest.md says."""

import random
import threading
import time
from queue import SimpleQueue

from ..fleet import DEPOTS, SENSORS
from ..record import Call, Reading, now
from .network import Network
from .people import Screen
from .sensors import Logger


class Gateways:
    """One gateway for each depot, and where each sensor now is."""

    def __init__(self, network: Network, screen: Screen, seed: int) -> None:
        self.network, self.screen = network, screen
        began = now()
        self.loggers = {name: Logger(name, seed, began) for name in SENSORS}
        self.depot_of = {name: sensor.depot for name, sensor in SENSORS.items()}
        self.at = {depot: Gateway(self, depot, random.Random(f"{seed} {depot}")) for depot in DEPOTS}
        self.stop_reading = threading.Event()

    def move(self, sensor: str, depot: str) -> None:
        """The logger dumps its whole memory at the new depot. Its old gateway still hears it, and tries the old one."""
        self.depot_of[sensor] = depot
        self.at[depot].outbox.put(self.loggers[sensor].memory.copy())

    def post(self, node: str, batch: list[Reading], *, is_history: bool) -> Call:
        request = "POST readings?history=true" if is_history else "POST readings"
        return self.network.call("readings", node, request, [reading._asdict() for reading in batch])

    def are_idle(self) -> bool:
        return all(gateway.is_idle and gateway.outbox.empty() for gateway in self.at.values())


class Gateway:
    def __init__(self, site: Gateways, depot: str, dice: random.Random) -> None:
        self._site, self._depot, self._dice = site, depot, dice
        self._unconfirmed: list[tuple[Call, list[Reading]]] = []
        self._last_confirmed: dict[str, int] = {}
        self._counted: list[Reading] = []
        self.outbox: SimpleQueue[list[Reading]] = SimpleQueue()
        # The depot, and its clone while it has one.
        self.nodes = [depot]
        self.is_idle = False

    def run(self, over: threading.Event) -> None:
        loggers = [self._site.loggers[name] for name, sensor in SENSORS.items() if sensor.depot == self._depot]
        while not over.is_set():
            is_last = self._site.stop_reading.is_set()
            batch = [reading for logger in loggers for reading in logger.read(now(), is_last=is_last)]
            if is_last:
                loggers = []
            batch += self._review_receipts()
            while not self.outbox.empty():
                self.is_idle = False
                batch += self.outbox.get()
            if batch:
                self._send(batch)
            self.is_idle = is_last and not self._unconfirmed
            time.sleep(self._dice.choice((0.05, 0.2, 0.8)))

    def has_counted_through(self, node: str, sent_after: int) -> bool:
        return self._last_confirmed.get(node, 0) > sent_after

    def _review_receipts(self) -> list[Reading]:
        """Forgets what has counted, and gives what must be sent again because the source has another `log`."""
        again: list[Reading] = []
        waiting, self._unconfirmed = self._unconfirmed, []
        source = self._site.screen.source(self._depot)
        for call, readings in waiting:
            if not self._site.screen.shows_kept(self._depot, call.reply["through"]):
                self._unconfirmed.append((call, readings))
            elif source["log"] == call.reply["log"]:
                self._counted += readings
                self._last_confirmed[call.node] = call.sent
            else:
                again += [reading for reading in readings if not SENSORS[reading.sensor].is_forgotten]
        return again

    def _repeats(self) -> list[Reading]:
        """Readings that have counted, now and then with another value."""
        repeats = self._dice.sample(self._counted, min(2, len(self._counted)))
        return [reading._replace(value=99) if self._dice.random() < 0.05 else reading for reading in repeats]

    def _send(self, batch: list[Reading]) -> None:
        self._dice.shuffle(batch)
        is_history = DEPOTS[self._depot].misuses_history and self._dice.random() < 0.8
        call = self._site.post(self._dice.choice(self.nodes), batch + self._repeats(), is_history=is_history)
        if not call.succeeded:
            self.outbox.put(batch)
            return
        rejected = {item["index"] for item in call.reply["rejected"]}
        if taken := [reading for index, reading in enumerate(batch) if index not in rejected]:
            self._unconfirmed.append((call, taken))
        for index, reading in enumerate(batch):
            # A depot may hear of a move before or after this gateway does.
            if index in rejected:
                self._site.at[self._site.depot_of[reading.sensor]].outbox.put([reading])
