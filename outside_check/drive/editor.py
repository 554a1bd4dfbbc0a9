"""An administrator who cannot leave the queries, the rules and the fleet alone, whatever is failing."""

import itertools
import random

from ..fleet import DEPOTS, EDITED, EDITIONS, HUBS, ROOTS, SENSORS, TRIAL, TRIALS
from ..record import Json, now
from .network import Network


class Editor:
    """Makes one change at a time, and repeats it at one root after another until it is confirmed."""

    def __init__(self, network: Network, dice: random.Random) -> None:
        self._network, self._dice = network, dice
        self._editions = itertools.cycle(dice.sample([*EDITIONS, None], len(EDITIONS) + 1))
        self._trials = itertools.cycle([*dice.sample(TRIALS, len(TRIALS)), None])
        self._spares = (f"spare-{number}" for number in itertools.count())
        self._spare = ""

    def edit_query(self) -> None:
        settings = None
        if query := next(self._editions):
            settings = query.settings() | ({"from": now() - query.looks_back} if query.looks_back else {})
        self._put_or_delete("edit", f"queries/{EDITED}", settings)

    def edit_rule(self) -> None:
        trial = next(self._trials)
        self._put_or_delete("rule", f"rules/{TRIAL}", trial.settings() if trial else None)

    def delete_rule(self) -> None:
        self._put_or_delete("rule", f"rules/{TRIAL}", None)

    def rehome(self) -> None:
        name, depot = self._dice.choice(list(DEPOTS.items()))
        row = {"name": name, "hub": self._dice.choice(HUBS), "labels": [depot.region, f"{depot.stale_after // 1000}s"]}
        self._change_fleet("rehome", {"depot_labels": ["region", "stale_after"], "depots": [row]})

    def swap_spare(self) -> None:
        """Retires a sensor that never reads, and adds another."""
        retired, self._spare = [self._spare] if self._spare else [], next(self._spares)
        labels = SENSORS["s03"].labels()
        row = {"name": self._spare, "depot": self._dice.choice(list(DEPOTS)), "labels": list(labels.values())}
        body = {"sensor_labels": list(labels), "sensors": [row], "retired_sensors": retired}
        self._change_fleet("spare", body)

    def _change_fleet(self, purpose: str, body: Json) -> None:
        with self._network.fleet_lock:
            self._change(purpose, "PATCH fleet", body)

    def _put_or_delete(self, purpose: str, path: str, settings: Json | None) -> None:
        self._change(purpose, f"{'PUT' if settings else 'DELETE'} {path}", settings)

    def _change(self, purpose: str, request: str, body: Json | None) -> None:
        self._network.insist(purpose, request, body, self._dice.sample(ROOTS, len(ROOTS)))
