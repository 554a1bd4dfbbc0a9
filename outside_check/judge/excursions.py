"""Promise 7: the lists of excursions, against the true runs."""

import math
from collections import Counter

from ..fleet import LIMIT, WARM
from ..record import Json
from .facts import Facts, Run, coverage_of
from .verdict import Promise, Verdict


def judge(facts: Facts, verdict: Verdict) -> None:
    record = facts.record
    listings = record.answered("excursions")
    for listing in listings:
        if snapshot := record.last_that_stands(facts.snapshots, listing):
            warm = [excursion for excursion in listing.reply["excursions"] if excursion["rule"] == WARM]
            for run in facts.runs(coverage_of(snapshot.reply)):
                if not _is_owed(facts, run, listing.reply.get("lacking", {})):
                    _judge_listed(run, warm, listing.sent, verdict)
        if earlier := record.last_that_stands(listings, listing):
            gone = _ids(earlier.reply["excursions"]) - _ids(listing.reply["excursions"])
            verdict.check(Promise.IDS, not gone, listing.sent, gone)

    last = _ids(facts.excursions)
    verdict.check(Promise.IDS, len(last) == len(facts.excursions), "an id is listed twice")
    for call in record.answered("own excursions"):
        own, roots = _ids(call.reply["excursions"]), _ids([e for e in facts.excursions if e["depot"] == call.node])
        verdict.check(Promise.IDS, own == roots, call.node, "only there", own - roots, "only at the roots", roots - own)

    _judge_true_runs(facts, verdict)


def _is_owed(facts: Facts, run: Run, lacking: Json) -> bool:
    """Whether it has ended, some of it was logged in an outage, and the list says that it lacks that."""
    if run.end is None or run.depot not in lacking:
        return False
    first, last = lacking[run.depot]
    stay = facts.stays[run.sensor, run.depot]
    return any(run.start <= reading.time <= run.end and first < reading.logged_at <= last for reading in stay)


def _ids(excursions: list[Json]) -> set[str]:
    return {excursion["id"] for excursion in excursions}


def _overlapping(run: Run, listed: list[Json]) -> list[Json]:
    return [
        excursion
        for excursion in listed
        if (excursion["sensor"], excursion["depot"]) == (run.sensor, run.depot)
        and excursion["start"] < (run.end or math.inf)
        and (run.start < (excursion["end"] or math.inf) or run.start == excursion["start"])
    ]


def _judge_listed(run: Run, listed: list[Json], asked_at: int, verdict: Verdict) -> None:
    """Later readings may have changed it since the snapshot, so only the last list must have it exactly."""
    overlapping = _overlapping(run, listed)
    starts = [excursion["start"] for excursion in overlapping if not excursion["cut"]]
    verdict.check(Promise.LISTED, overlapping and len(starts) == len(set(starts)), asked_at, run, overlapping)


def _judge_true_runs(facts: Facts, verdict: Verdict) -> None:
    runs, excursions = list(facts.runs()), [e for e in facts.warm_excursions if not e["withdrawn"]]
    for excursion in facts.warm_excursions:
        stay = facts.stays.get((excursion["sensor"], excursion["depot"]), [])
        is_warm = any(reading.time == excursion["start"] and reading.value > LIMIT for reading in stay)
        verdict.check(Promise.TRUE_RUNS, is_warm, excursion)

    def outline(run: Run) -> tuple[object, ...]:
        """Extremes are exact only once a run has ended."""
        return run if run.end else run[:4]

    def as_run(excursion: Json) -> Run:
        """No reading ends the run that a move cuts."""
        run = Run(*(excursion[key] for key in Run._fields))
        has_left = run.sensor in facts.moves and run.depot != facts.moves[run.sensor].depot
        return run._replace(end=None) if has_left and excursion["cut"] else run

    for sensor in {sensor for sensor, _ in facts.stays}:
        listed = Counter(outline(as_run(e)) for e in excursions if e["sensor"] == sensor)
        true = Counter(outline(run) for run in runs if run.sensor == sensor)
        verdict.check(Promise.TRUE_RUNS, listed == true, "listed", listed - true, "true", true - listed)
