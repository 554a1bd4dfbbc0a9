"""The commands that answer questions from the archive alone."""

from ..fleet import QUERIES
from ..record import Command, csv_rows, millis
from .facts import Facts, Run
from .rows import precision
from .truth import Truth
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    truth = Truth(facts)
    for command in facts.record.commands:
        if command.words[0] == "ask":
            _judge_ask(command, truth, verdict)
        elif command.words[:2] == ["rules", "test"]:
            found = [
                Run(sensor, depot, millis(start), millis(end) if end else None, float(least), float(most))
                for sensor, depot, start, end, least, most in csv_rows(command.stdout)
            ]
            # A run that is open at a move ends there, at a time that no reading has.
            cut = {run[:3] for run in facts.runs() if run.end is None and _has_left(facts, run)}
            listed = {run._replace(end=None) if run[:3] in cut else run for run in found}
            true = set(facts.runs())
            is_same = listed == true and len(found) == len(true)
            verdict.check(Promise.RULES_TEST, is_same, "listed", listed - true, "true", true - listed, command.stderr)


def _has_left(facts: Facts, run: Run) -> bool:
    return run.sensor in facts.moves and facts.moves[run.sensor].depot != run.depot


def _judge_ask(command: Command, truth: Truth, verdict: Verdict) -> None:
    query = QUERIES[command.subject]
    true = truth.whole(query)
    rows = csv_rows(command.stdout)
    given: dict[tuple[int | None, str], list[str]] = {(millis(row[0]), row[1]): row[2:] for row in rows}
    odd = given.keys() ^ true.keys()
    verdict.check(Promise.ASK, not odd and len(rows) == len(true), command.subject, odd, command.stderr)
    for key in [key for key in true if key in given]:
        for item, text, value in zip(query.items, given[key], true[key], strict=True):
            is_same = not text if value is None else text and abs(float(text) - value) <= precision(item)
            verdict.check(Promise.ASK, is_same, command.subject, key, item, text, value)
