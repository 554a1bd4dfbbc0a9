"""The readers: a screen in the control room, a customer, someone whose token was revoked, and the shift."""

import itertools
import random
import threading

from ..fleet import DEPOTS, ROOTS
from ..record import Json, now
from .network import Network, until


class Screen:
    """Asks the roots in turn for the answers and the excursions, one request at a time."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self.snapshot: Json = network.insist("answers", "GET answers").reply

    def run(self, over: threading.Event) -> None:
        for turn, root in enumerate(itertools.cycle(ROOTS)):
            if over.wait(1):
                return
            call = self._network.call("answers", root, "GET answers")
            if call.succeeded:
                self.snapshot = call.reply
                if turn % 4 == 0:
                    self._network.call("excursions", root, "GET excursions")

    def source(self, depot: str) -> Json:
        sources: list[Json] = self.snapshot["sources"]
        return next(source for source in sources if source["depot"] == depot)

    def shows_past(self, depot: str, moment: int, field: str = "covered_to") -> bool:
        return (self.source(depot)[field] or 0) >= moment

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


def take_notes(network: Network, dice: random.Random, over: threading.Event) -> None:
    """Acknowledges excursions at roots and at depots, and sends each note twice."""
    for number in itertools.count():
        if over.wait(2):
            return
        node = dice.choice((*ROOTS, *DEPOTS))
        listing = network.call("browsing", node, "GET excursions?limit=5")
        if listing.succeeded and listing.reply["excursions"]:
            excursion = dice.choice(listing.reply["excursions"])["id"]
            for _ in range(2):
                network.call("note", node, f"POST excursions/{excursion}/acknowledge", {"note": f"note {number}"})
