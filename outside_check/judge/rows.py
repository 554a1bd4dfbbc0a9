"""Promises 2 and 5: every row of every snapshot, against SQLite at the coverage that the row states."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from ..fleet import QUERIES, Query
from ..record import Json
from .facts import Facts, coverage_of
from .truth import Answer, Truth, window_of
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    rows = _RowJudge(facts, verdict)
    for call in facts.record.answered("answers", "history", "windows"):
        if not any(facts.was_logged_anew(call, source) for source in call.reply["sources"]):
            for answer in call.reply["answers"]:
                rows.judge_answer(call.reply, answer)
    for call in facts.record.answered("history"):
        rows.judge_history(call.reply, first=int(call.path.rpartition("=")[2]))
    _judge_since(facts, verdict)


def precision(item: str) -> float:
    return 0.01 if item.startswith("mkt") else 1e-6


class _RowJudge:
    def __init__(self, facts: Facts, verdict: Verdict) -> None:
        self._facts, self._truth, self._verdict = facts, Truth(facts), verdict
        # Only moves and relabels change an answer.
        self._versions = sorted({0, *(change.version for change in facts.changes.values())})
        self._fleet_seen: dict[str, set[tuple[int, int]]] = defaultdict(set)
        for _, source in facts.sources():
            self._fleet_seen[source["depot"]].add((source["covered_to"] or 0, source["fleet"] or 0))

    def judge_answer(self, snapshot: Json, answer: Json) -> None:
        name, query = answer["query"], self._facts.query_of(answer)
        for row in answer["rows"]:
            key = (None if query.over else row["window"], row["group"][query.group])
            truths = list(self._truths(snapshot, answer, row))
            fits = any(_fits(query, row, truth.get(key)) for truth in truths)
            self._verdict.check(Promise.BOUND, fits, snapshot["time"], name, truths[0].get(key), row)
            if row["settled"] and row["covered_to"] is not None:
                has_ended = window_of(row["covered_to"] + 1, query.every, query.zone) > row["window"]
                self._verdict.check(Promise.SETTLED, has_ended, snapshot["time"], name, row)

        if query.top and answer["rows"]:
            truths = list(self._truths(snapshot, answer, answer["rows"][0]))
            is_fair = any(_ranks_fairly(query, answer["rows"], truth) for truth in truths)
            self._verdict.check(Promise.RANKING, is_fair, snapshot["time"], truths[0], answer)
        elif not query.every and not query.top:
            (truth,) = self._truths(snapshot, answer, {"coverage": {}})
            missing = {group for _, group in truth} - {row["group"][query.group] for row in answer["rows"]}
            self._verdict.check(Promise.ROWS, not missing, snapshot["time"], name, missing)

    def judge_history(self, snapshot: Json, first: int) -> None:
        """Judges one query's windows from `first` on, as they stood once all was at rest."""
        (answer,) = snapshot["answers"]
        name, query = answer["query"], QUERIES[answer["query"]]
        shown = {(row["window"], row["group"][query.group]) for row in answer["rows"]}
        for window, group in self._truth.whole(query):
            if window is not None and window >= max(first, answer["since"] or 0):
                self._verdict.check(Promise.ROWS, (window, group) in shown, name, window, group)
        least = min(covered_to or 0 for covered_to in coverage_of(snapshot).values())
        for row in answer["rows"]:
            if row["window"] < window_of(least - 10_000, query.every, query.zone):
                self._verdict.check(Promise.SETTLED, row["settled"] or row.get("superseded"), name, row)

    def _truths(self, snapshot: Json, answer: Json, row: Json) -> Iterator[Answer]:
        """The true answer at a row's coverage. There are several if the record leaves open which fleet that had."""
        query, coverage = self._facts.query_of(answer), coverage_of(snapshot) | row["coverage"]
        if query.over:
            yield self._truth.between(query, coverage, max(row["window"], answer["since"]), row["window"] + query.over)
        elif query.every:
            yield self._truth.windows(query, coverage)
        else:
            fleets = {source["depot"]: [source["fleet"] or 0] for source in snapshot["sources"]}
            fleets |= {depot: self._fleets_at(depot, moment or 0) for depot, moment in row["coverage"].items()}
            for choice in itertools.product(*fleets.values()):
                yield self._truth.latest(query, coverage, dict(zip(fleets, choice, strict=True)))

    def _fleets_at(self, depot: str, moment: int) -> list[int]:
        before = max((fleet for at, fleet in self._fleet_seen[depot] if at <= moment), default=0)
        after = min((fleet for at, fleet in self._fleet_seen[depot] if at >= moment), default=self._versions[-1])
        first = max(version for version in self._versions if version <= min(before, after))
        return [version for version in self._versions if first <= version <= max(before, after)]


def _fits(query: Query, row: Json, truths: tuple[float | None, ...] | None) -> bool:
    for place, (item, alias) in enumerate(zip(query.items, query.aliases, strict=True)):
        over_nothing = 0 if item.startswith(("count", "sum")) and "/" not in item else None
        truth = truths[place] if truths else over_nothing
        if not _is_within_bound(query, item, row, row["values"][alias] if len(query.items) > 1 else row, truth):
            return False
    return True


def _is_within_bound(query: Query, item: str, row: Json, figure: Json, truth: float | None) -> bool:
    value, low, high, slack = figure["value"], figure["low"], figure["high"], precision(item)
    if row.get("superseded") and item.startswith("max") and "previous" in query.where:
        return low is None and not row["settled"] and (truth is None or truth <= high + slack)
    if truth is None or value is None:
        return truth is None and value is None
    if row["settled"] and not item.startswith("percentile"):
        bound = 0.0
    else:
        bound = abs(truth) * query.within / 100 if query.is_relative else query.within
    return bool(abs(value - truth) <= bound + slack and low - slack <= truth <= high + slack)


def _ranks_fairly(query: Query, rows: list[Json], truth: Answer) -> bool:
    values = {group: value for (_, group), (value,) in truth.items() if value is not None}
    listed = [row["group"][query.group] for row in rows]
    worst_listed = min(values.get(group, -math.inf) for group in listed)
    best_left_out = max((value for group, value in values.items() if group not in listed), default=-math.inf)
    is_in_order = all(above["value"] >= below["value"] for above, below in itertools.pairwise(rows))
    is_whole = len(set(listed)) == min(query.top, len(values))
    return is_in_order and is_whole and best_left_out <= worst_listed + 2 * query.within + 1e-6


def _judge_since(facts: Facts, verdict: Verdict) -> None:
    for put in (call for call in facts.record.answered("query", "edit") if "from" in (call.body or ())):
        query, first = facts.query_of(put.reply | {"query": put.reply["name"]}), put.body["from"]
        # A sliding query needs nothing from over `over` before it was added.
        last = max(first, put.received - query.over) if query.over else first
        earliest, latest = (window_of(moment, query.every, query.zone) for moment in (first, last))
        verdict.check(Promise.SINCE, earliest <= put.reply["since"] <= latest, put)
    for call in facts.snapshots:
        expected: dict[str, int | None] = {name: None for name, query in QUERIES.items() if not query.looks_back}
        for put in facts.record.answered("query"):
            if put.received < call.sent:
                expected[put.path.removeprefix("queries/")] = put.reply["since"]
        shown = {answer["query"]: answer["since"] for answer in call.reply["answers"]}
        verdict.check(Promise.SINCE, expected.items() <= shown.items(), call.sent, expected.items() - shown.items())
