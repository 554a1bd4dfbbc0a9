"""Readings as three kinds of logger export them."""

import random
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from zoneinfo import ZoneInfo

from ..record import Reading


def export(path: Path, readings: list[Reading], dice: random.Random) -> list[str]:
    """Writes one sensor's readings, which are on whole seconds. Gives the options that say what the file does not."""
    lines, encoding, options = dice.choice((_plain, _german, _american))(readings)
    path.write_text("".join(f"{line}\r\n" for line in lines), encoding=encoding)
    return options


def _at(reading: Reading, zone: str) -> datetime:
    return datetime.fromtimestamp(reading.time / 1000, ZoneInfo(zone))


def _plain(readings: list[Reading]) -> tuple[list[str], str, list[str]]:
    rows = [f"{it.sensor},{_at(it, 'Australia/Sydney').isoformat()},{it.value}" for it in readings]
    return ["sensor,time,value", *rows], "utf-8", []


def _german(readings: list[Reading]) -> tuple[list[str], str, list[str]]:
    rows = [f"{_at(it, 'Etc/GMT-1'):%d.%m.%Y;%H:%M:%S};{str(it.value).replace('.', ',')};55,5" for it in readings]
    options = ["--sensor", readings[0].sensor, "--zone", "+01:00", "--dates", "dmy"]
    return ["Kühlraum 7", "Date;Time;Temp (°C);Humidity (%rH)", *rows], "utf-16", options


def _american(readings: list[Reading]) -> tuple[list[str], str, list[str]]:
    rows = [f"{_at(it, 'America/Phoenix'):%m/%d/%Y %I:%M:%S %p}\t{_fahrenheit(it.value)}" for it in readings]
    options = ["--column", f"Probe={readings[0].sensor}", "--zone", "America/Phoenix", "--dates", "mdy", "--unit", "F"]
    return ["Time\tProbe 1", *rows], "utf-8-sig", options


def _fahrenheit(celsius: float) -> Decimal:
    return Decimal(str(celsius)) * Decimal("1.8") + 32
