"""Someone who imports files of a sensor's old readings, newest first, and then finds readings that each file lacked.

Half go by `tiertrack import`, and half are posted as JSON.
"""

import random
import time
from collections.abc import Iterator

from ..fleet import LIMIT, ROOTS
from ..record import DAY, Call, Reading, now
from .files import export
from .gateways import Gateways
from .network import until
from .people import acknowledge
from .relay import relaying
from .sensors import QUARTER_HOUR

STEP = 2000
# A file has three runs. A cold reading after each `!` splits the second in two, and leaves nothing of the third.
FILE = ".######..###!#####..#!###.."
BATCH = 9


class Importer:
    def __init__(self, gateways: Gateways, sensor: str, seed: int) -> None:
        self._gateways, self._network, self._screen = gateways, gateways.network, gateways.screen
        self._sensor, self._dice = sensor, random.Random(f"{seed} import {sensor}")

    def run(self) -> None:
        # A logger's own history is on the quarter hours, so none of it falls within a file.
        minute = now() // QUARTER_HOUR * QUARTER_HOUR + 60_000
        for days_ago in self._dice.sample(range(1, 80), 79):
            for batch, is_history in self._batches(minute - days_ago * DAY):
                if self._gateways.stop_reading.is_set():
                    return
                until(lambda: self._has_counted(batch, is_history=is_history))  # noqa: B023
            self._gateways.stop_reading.wait(15)

    def _batches(self, start: int) -> Iterator[tuple[list[Reading], bool]]:
        """Each with whether it is called history. Now and then that is forgotten."""
        marks = {start + STEP * place: mark for place, mark in enumerate(FILE)}
        readings = [self._read(moment, is_warm=mark != ".") for moment, mark in reversed(marks.items())]
        is_history = self._dice.random() < 0.7
        for first in range(0, len(readings), BATCH):
            yield readings[first : first + BATCH], is_history

        lacked = [self._read(moment + STEP // 2, is_warm=False) for moment, mark in marks.items() if mark == "!"]
        node = self._dice.choice((self._dice.choice(ROOTS), self._gateways.depot_of[self._sensor]))
        doomed = f"sensor={self._sensor}&from={lacked[-1].time}&to={lacked[-1].time + 1}"
        if self._dice.random() < 0.5:
            acknowledge(self._network, node, doomed, f"note on {self._sensor} at {start}", self._dice)
        yield lacked, self._dice.random() < 0.5

    def _read(self, moment: int, *, is_warm: bool) -> Reading:
        return Reading(self._sensor, moment, ((LIMIT * 100 + 10 if is_warm else 200) + self._dice.randrange(500)) / 100)

    def _has_counted(self, batch: list[Reading], *, is_history: bool) -> bool:
        depot = self._gateways.depot_of[self._sensor]
        send = self._dice.choice((self._gateways.post, self._import))
        call = send(depot, batch, is_history=is_history)
        if call is None or not call.succeeded or call.reply["rejected"]:
            time.sleep(1)
            return False
        is_kept = until(lambda: self._screen.shows_kept(depot, call.reply["through"]))
        return is_kept and self._screen.source(depot)["log"] == call.reply["log"]

    def _import(self, depot: str, batch: list[Reading], *, is_history: bool) -> Call | None:
        """Gives the last batch that the command sent, if any."""
        path = self._network.folder / f"{self._sensor}+{now()}.csv"
        options = export(path, batch, self._dice) + ["--history"] * is_history
        with relaying(self._network, depot, path.name) as (url, batches):
            self._network.run("import", str(path), *options, "--yes", "--url", url, subject=path.name, meant=batch)
        return batches[-1] if batches else None
