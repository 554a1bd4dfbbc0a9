"""Judges a record. The same record always gets the same verdict.

The archive says where and when each reading counted. `readings` holds that to what was sent and to the receipts, and
the other judges then take it as the truth.
"""

from collections.abc import Callable, Sequence

from ..record import Record
from . import (
    archive,
    debts,
    edits,
    excursions,
    imports,
    notes,
    reader,
    readings,
    restores,
    rows,
    shift,
    sources,
    tokens,
)
from .facts import Facts
from .verdict import Verdict

Judge = Callable[[Facts, Verdict], None]
JUDGES = (
    readings.judge,
    sources.judge,
    rows.judge,
    excursions.judge,
    imports.judge,
    shift.judge,
    notes.judge,
    archive.judge,
    reader.judge,
    restores.judge,
    tokens.judge,
    edits.judge,
    debts.judge,
)


def judge(record: Record, judges: Sequence[Judge] = JUDGES) -> Verdict:
    facts, verdict = Facts(record), Verdict()
    for each in judges:
        each(facts, verdict)
    return verdict
