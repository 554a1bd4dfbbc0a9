"""Made-up readings. Times are in tenths of a second and values in hundredths, so no product is a tie to round."""

import random

from ..fleet import LIMIT, SENSORS
from ..record import Reading

CYCLE = 23_000
# How long a unit is warm in successive cycles: within a defrost's grace, past it, and too briefly for the rule.
WARM_FOR = (8000, 12_000, 4000)
QUARTER_HOUR = 900_000


class Logger:
    """One sensor. It gives up the readings that it has held back a few at a time, in any order."""

    def __init__(self, name: str, seed: int, began: int) -> None:
        self._name, self._sensor = name, SENSORS[name]
        self._dice = random.Random(f"{seed} {name}")
        self._next = began // 100 * 100 - self._sensor.lag
        self._catches_up_at = began + 60_000
        # A probe and its defrost sensor keep in step.
        self._origin = self._next - (0 if self._sensor.unit else self._dice.randrange(3 * CYCLE))
        history = self._dice.sample(range(2, 8500), 40 if self._sensor.late else 0)
        self._held = [
            Reading(name, (began // QUARTER_HOUR - ago) * QUARTER_HOUR, self._dice.randrange(-2000, 790) / 100)
            for ago in history
        ]
        self.memory: list[Reading] = []

    def read(self, moment: int, *, is_last: bool) -> list[Reading]:
        fresh: list[Reading] = []
        if moment < self._catches_up_at and not is_last:
            moment -= self._sensor.lag
        while self._next < moment:
            cycle, phase = divmod(self._next - self._origin, CYCLE)
            if not (self._sensor.naps and cycle % 2):
                reading = Reading(self._name, self._next, self._value(cycle, phase))
                (self._held if self._dice.random() < self._sensor.late else fresh).append(reading)
            self._next += self._sensor.pace * self._dice.choice((1, 1, 2))
        self._dice.shuffle(self._held)
        released = len(self._held) if is_last else len(self._held) // 20
        fresh += [self._held.pop() for _ in range(released)]
        self.memory += fresh
        return fresh

    def _value(self, cycle: int, phase: int) -> float:
        if self._sensor.kind == "defrost":
            return float(cycle % 4 < 2 and 1000 <= phase < 10_000)
        is_warm = 0 <= phase - 3000 < WARM_FOR[cycle % 3]
        return ((LIMIT * 100 + 10 if is_warm else 200) + self._dice.randrange(500)) / 100
