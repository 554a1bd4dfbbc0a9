"""Makes a record. Nothing here judges: a wait that runs out leaves a record that the judges reject."""

import random
import threading
from collections.abc import Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

from ..fleet import CUSTOMER, DEPOTS, IMPORTED, QUERIES, READER, RULE, SENSORS
from ..record import DAY, Recorder, now
from .faults import KINDS_BY_TIER, Saboteur
from .gateways import Gateways
from .importer import Importer
from .network import Network, until
from .people import Screen, pry, question, read_archive, take_notes, visit, watch_debts
from .receiver import receiving

# After the last reading, sensors fall silent and spells end in 10 s, and a quiet depot pages 10 s after the grace.
AFTERMATH = 25_000


def drive(program: Path, folder: Path, seed: int, seconds: float, faults: Sequence[str]) -> Path:
    recorder = Recorder(folder / "record.jsonl")
    with receiving(recorder) as receiver:
        network = Network(program, folder, recorder, receiver)
        with network.running():
            began = now()
            _load_and_break(network, seed, seconds, faults)
            _take_stock(network, began)
    return recorder.path


def _load_and_break(network: Network, seed: int, seconds: float, faults: Sequence[str]) -> None:
    screen = Screen(network)
    network.insist("waiting", "GET queries", nodes=["r1"])
    revoked = network.must_run("token", "create", "leaver", "--role", "view")
    # Everything after this is for a restore to find again.
    network.must_run(*network.backup_command())
    network.must_run("token", "revoke", "leaver")
    customers = network.must_run("token", "create", "customer", "--role", "view", "--only", f"customer={CUSTOMER}")

    gateways = Gateways(network, screen, seed)
    enough, over = threading.Event(), threading.Event()
    with ThreadPoolExecutor(32) as pool:
        try:
            clients = [
                pool.submit(screen.run, over),
                pool.submit(pry, network, "revoked", revoked, gateways.stop_reading),
                pool.submit(pry, network, "customer", customers, gateways.stop_reading),
                pool.submit(take_notes, network, random.Random(seed), gateways.stop_reading),
                pool.submit(visit, network, random.Random(f"{seed} visits"), gateways.stop_reading),
                *(pool.submit(read_archive, network, customers, random.Random(f"{seed} {n}"), over) for n in range(3)),
                pool.submit(watch_debts, network, over, now()),
                *(pool.submit(gateway.run, over) for gateway in gateways.at.values()),
            ]
            until(lambda: all(screen.source(depot)["covered_to"] for depot in DEPOTS))
            screen.wait_for_a_hub_to_hear()
            saboteurs = [pool.submit(Saboteur(gateways, tier, seed, enough).run, faults) for tier in KINDS_BY_TIER]
            importers = [pool.submit(Importer(gateways, sensor, seed).run) for sensor in IMPORTED]
            wait(clients + saboteurs + importers, seconds, FIRST_EXCEPTION)
            enough.set()
            for saboteur in saboteurs:
                saboteur.result()
            gateways.stop_reading.set()
            for importer in importers:
                importer.result()
            _wait_for_rest(gateways, screen)
        finally:
            for event in (enough, gateways.stop_reading, over):
                event.set()
    for client in clients:
        client.result()


def _wait_for_rest(gateways: Gateways, screen: Screen) -> None:
    calm = now() + AFTERMATH
    until(lambda: gateways.are_idle() and not any(screen.source(depot)["pending"] for depot in DEPOTS))
    until(lambda: all(screen.shows_past(depot, calm, "copied_to") for depot in DEPOTS))
    until(lambda: not any(row["coverage"] for answer in screen.snapshot["answers"] for row in answer["rows"]))
    until(lambda: not any(screen.source(depot)["owed"] for depot in DEPOTS))
    counted = now()
    until(lambda: all(screen.shows_past(depot, counted, "archived_to") for depot in DEPOTS), 180)


def _take_stock(network: Network, began: int) -> None:
    """Asks for all that the roots, the depots and the archive now hold."""
    added = {answer["query"] for answer in network.insist("answers", "GET answers").reply["answers"]}
    network.insist("excursions", "GET excursions")
    network.insist("audit", "GET audit")
    network.insist("sensors", "GET sensors")
    network.wait_for_the_vault("whole")
    for depot in DEPOTS:
        network.insist("log", "GET readings", nodes=[depot])
        network.insist("own excursions", "GET excursions", nodes=[depot])
    for sensor in SENSORS:
        network.run("record", sensor, "--logged", "--archive", network.archive, subject=sensor)
        network.insist("reader", question(began - 130 * DAY, now(), sensor) + "&partial=true", nodes=[READER])

    period = ["--archive", network.archive, "--from", str(began - 130 * DAY), "--to", str(now())]
    network.run("rules", "test", "--when", RULE["when"], "--for", RULE["for"], *period)
    for name, query in QUERIES.items():
        if query.every and not query.over and name in added:
            first = began - (120_000 if query.every in ("10s", "1m") else 130 * DAY)
            network.insist("history", f"GET answers?query={name}&from={first}")
            network.run("ask", query.sql(), *period, "--every", query.every, "--zone", query.zone, subject=name)
