"""The readers: a screen in the control room, a customer, visitors, someone whose token was revoked, and the shift."""

import itertools
import random
import threading
from urllib.parse import urlencode

from ..fleet import DEPOTS, READER, ROOTS, SENSORS, VISIT
from ..record import DAY, EPOCH_REFUSAL, Json, now
from .network import Network, until


class Screen:
    """Asks the roots in turn for the answers, the excursions and the status, one request at a time.

    Whoever watches it accepts any epoch, after some seconds.
    """

    def __init__(self, network: Network) -> None:
        self._network = network
        self.snapshot: Json = network.insist("answers", "GET answers").reply

    def run(self, over: threading.Event) -> None:
        refusals = 0
        for turn, root in enumerate(itertools.cycle(ROOTS)):
            if over.wait(1):
                return
            call = self._network.call("answers", root, "GET answers")
            if call.succeeded:
                self.snapshot, refusals = call.reply, 0
            elif EPOCH_REFUSAL in str(call.reply):
                refusals += 1
            else:
                continue
            if turn % 4 == 0:
                self._network.call("excursions", root, "GET excursions")
                self._network.call("status", root, "GET status")
            if refusals > 5 and self._network.call("accepting", root, "POST migration/restore").succeeded:
                refusals = 0

    def source(self, depot: str) -> Json:
        sources: list[Json] = self.snapshot["sources"]
        return next(source for source in sources if source["depot"] == depot)

    def shows_past(self, depot: str, moment: int, field: str = "covered_to") -> bool:
        return (self.source(depot)[field] or 0) >= moment

    def shows_kept(self, depot: str, moment: int) -> bool:
        return self.shows_past(depot, moment) and self.shows_past(depot, moment, "copied_to")

    def wait_for_a_hub_to_hear(self) -> None:
        """Follows a change, since a restore may undo one that no hub holds."""
        later = now() + 2000
        until(lambda: any(self.shows_past(depot, later) for depot in DEPOTS))


def pry(network: Network, purpose: str, token: str, over: threading.Event) -> None:
    """Tries a token that should show little or nothing."""
    requests = itertools.cycle(("GET answers", "GET excursions", "GET sensors", "GET sources"))
    for root, request in zip(itertools.cycle(ROOTS), requests):
        if over.wait(2):
            return
        network.call(purpose, root, request, token=token)


def watch_debts(network: Network, over: threading.Event, began: int) -> None:
    """Asks for older windows and the list as soon as a depot owes, which may be for only a moment."""
    is_paid = True
    for root in itertools.cycle(ROOTS):
        if over.wait(0.3 if is_paid else 2):
            return
        call = network.call("debts", root, "GET sources")
        is_paid = not (call.succeeded and any(source["owed"] for source in call.reply["sources"]))
        if not is_paid:
            network.call("windows", root, f"GET answers?query=weighted&query=kinetic&query=count&from={began - 60_000}")
            network.call("excursions", root, "GET excursions")


def question(first: int, last: int, sensor: str = "") -> str:
    """For the reader: one sensor's record, or how many readings each has."""
    if sensor:
        return f"GET record?sensor={sensor}&from={first}&to={last}"
    sql = "SELECT sensor, count(*) AS n FROM readings GROUP BY sensor"
    return f"GET ask?{urlencode({'sql': sql, 'from': first, 'to': last, 'format': 'json'})}"


def read_archive(network: Network, customers: str, dice: random.Random, over: threading.Event) -> None:
    """Staff and a customer ask the reader about the last months, or about part of the run so far."""
    began = now()
    while not over.wait(1):
        first, last = dice.choice(((began - 130 * DAY, began), (began, dice.randint(began + 1, now()))))
        request = question(first, last, dice.choice(("", dice.choice(list(SENSORS)))))
        purpose, token = dice.choice((("reader", ""), ("customer's reader", customers)))
        network.call(purpose, READER, request, token=token)


def visit(network: Network, dice: random.Random, over: threading.Event) -> None:
    """Has one short-lived token after another made, and tries each everywhere until well after its end."""
    for number in itertools.count():
        name = f"visitor-{number}"
        settings = {"name": name, "role": "view", "expires": f"{VISIT}s"}
        made = network.call("visitor", dice.choice(ROOTS), "POST tokens", settings)
        while made.succeeded and now() < made.received + 2 * VISIT * 1000 and not over.wait(0.2):
            node = dice.choice((*ROOTS, *DEPOTS, READER))
            token = made.reply["token"].partition(".")[2] if node in DEPOTS else made.reply["token"]
            request = question(0, 1000) if node == READER else "GET excursions?limit=1"
            network.call(name, node, request, token=token)
        if over.wait(1):
            return


def take_notes(network: Network, dice: random.Random, over: threading.Event) -> None:
    """Acknowledges new excursions at roots and at depots."""
    for number in itertools.count():
        if over.wait(2):
            return
        acknowledge(network, dice.choice((*ROOTS, *DEPOTS)), "limit=5", f"note {number}", dice)


def acknowledge(network: Network, node: str, among: str, words: str, dice: random.Random) -> None:
    """Sends a note twice, on one of the excursions that these parameters list."""
    listing = network.call("browsing", node, f"GET excursions?{among}")
    if listing.succeeded and listing.reply["excursions"]:
        excursion = dice.choice(listing.reply["excursions"])["id"]
        for _ in range(2):
            network.call("note", node, f"POST excursions/{excursion}/acknowledge", {"note": words})
