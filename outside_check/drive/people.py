"""The readers: a screen in the control room, a customer, someone whose token was revoked, and the shift."""

import itertools
import random
import threading

from ..fleet import DEPOTS, ROOTS
from ..record import EPOCH_REFUSAL, Json, now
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
