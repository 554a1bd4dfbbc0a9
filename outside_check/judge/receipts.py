"""Works out how much each receipt promised, from what then became of the disk that gave it."""

import math
from collections import defaultdict
from dataclasses import dataclass

from ..fleet import SENSORS
from ..record import Call, Reading
from .facts import Facts


@dataclass
class Receipt:
    call: Call
    depot: str
    taken: list[Reading]
    # Each with its reason.
    rejected: dict[Reading, str]
    # When a source was first seen with its `log`, covered to its `through`.
    confirmed_at: float
    # Its disk was lost before anything that it acknowledged from then on was seen to count.
    may_be_lost: bool = False
    # A lost or copied disk, or a move, may have had its readings logged again.
    may_count_later: bool = False


def receipts(facts: Facts) -> list[Receipt]:
    seen: dict[tuple[str, str], list[tuple[int, int]]] = defaultdict(list)
    for snapshot, source in facts.sources():
        seen[source["depot"], source["log"]].append((snapshot.received, source["covered_to"]))

    disks: dict[tuple[str, int], list[Receipt]] = defaultdict(list)
    for call in facts.record.answered("readings"):
        depot = call.node.partition("+")[0]
        batch = [Reading(**item) for item in call.body]
        rejected = {item["index"]: item["reason"] for item in call.reply["rejected"]}
        sightings = (at for at, covered_to in seen[depot, call.reply["log"]] if covered_to >= call.reply["through"])
        taken = [reading for index, reading in enumerate(batch) if index not in rejected]
        reasons = {batch[index]: reason for index, reason in rejected.items()}
        receipt = Receipt(call, depot, taken, reasons, next(sightings, math.inf))
        disks[call.node, sum(loss.ended < call.sent for loss in facts.lost_disks(call.node))].append(receipt)

    for (node, number), given in disks.items():
        if losses := facts.lost_disks(node)[number:]:
            for receipt in reversed(given):
                if receipt.confirmed_at < losses[0].ended:
                    break
                receipt.may_be_lost = True
        has_linked = number == 0
        for receipt in given:
            if receipt.confirmed_at < math.inf:
                has_linked = True
                receipt.may_be_lost = False
            else:
                receipt.may_count_later = receipt.may_be_lost or not has_linked or _may_be_rebased(facts, receipt)
    return [receipt for given in disks.values() for receipt in given]


def _may_be_rebased(facts: Facts, receipt: Receipt) -> bool:
    """Whether a clone may have had a turn before this batch was covered, or its depot had logged past a move."""
    call = receipt.call
    covered_at = next(
        (
            snapshot.received
            for snapshot, source in facts.sources()
            if source["depot"] == receipt.depot and (source["covered_to"] or 0) >= call.reply["through"]
        ),
        math.inf,
    )
    clones = [fault for fault in facts.record.faults if fault.kind == "clone" and fault.node == receipt.depot]
    return any(clone.began < covered_at and call.sent < clone.ended for clone in clones) or any(
        SENSORS[sensor].depot == receipt.depot and call.reply["fleet"] < move.version and move.asked_at < covered_at
        for sensor, move in facts.moves.items()
    )
