#!/usr/bin/env python3
"""Runs the cases that show open bugs on real processes, side by side, each in a network namespace of its own.

Each is expected to show its bug. One that does not may have missed a race or been starved, so that fails the run only
under --strict.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

CASES = Path(__file__).resolve().parent / "cases"
# With the time to stop, the quick cases end within three minutes.
QUICK_SECONDS, SLOW_SECONDS, STOP_SECONDS = 145, 1200, 25


class Case(NamedTuple):
    name: str
    is_quick: bool = False
    needs: tuple[str, ...] = ()


ALL = [
    Case("late_reading_after_a_raised_for_drops_most_of_an_excursion"),
    Case("plain_upload_leaves_an_excursion_imported_after_an_edit"),
    Case("a_query_edited_in_an_outage_keeps_its_depot_stale", needs=("faketime",)),
    Case("a_sliding_query_keeps_a_depot_stale_after_an_outage", needs=("faketime",)),
    Case("any_edit_during_an_outage_freezes_a_large_depot"),
    Case("full_queue_lets_a_crashed_brokers_queue_count_twice", is_quick=True, needs=("mosquitto",)),
    Case("import_merges_two_series", is_quick=True),
    Case("long_queue_drops_live_qos_0", is_quick=True, needs=("mosquitto",)),
    Case("lost_acknowledgements_break_the_traffic_limit", needs=("nft",)),
    Case("many_downloads_make_whole_records_409", is_quick=True),
    Case("missing_object_of_an_upload_gives_200"),
    Case("move_in_mid_backlog_leaves_an_excursion_too_long", is_quick=True),
    Case("new_messages_wait_as_twins", is_quick=True, needs=("mosquitto",)),
    Case("no_siren_for_a_slow_sensor_after_a_new_limit", is_quick=True),
    Case("note_on_its_way_answers_a_worse_reading", is_quick=True, needs=("prometheus-alertmanager",)),
    Case("one_future_reading_freezes_the_labels", is_quick=True, needs=("faketime",)),
    Case("partial_return_raises_a_false_too_late", is_quick=True),
    Case("readers_take_what_a_revoked_key_signed", is_quick=True),
    Case("report_denies_a_new_loggers_upload", is_quick=True),
    Case("restart_after_a_long_outage_hangs_a_depot"),
    Case("retired_depot_never_leaves_a_steady_broker", needs=("mosquitto",)),
    Case("third_depots_outage_holds_and_strands_uploads"),
    Case("units_leaves_out_depots", is_quick=True),
    Case("weeks_backlog_under_a_sliding_query_stalls_the_roots"),
]


class Verdict(StrEnum):
    SHOWS = "still shows"
    PASSES = "passes, perhaps by chance"
    UNRUN = "could not run"


def play(case: Case, program: Path, seconds: int) -> tuple[Verdict, str]:
    """Gives the case's verdict, and the last line that it printed."""
    if missing := [it for it in case.needs if not shutil.which(it)]:
        return Verdict.UNRUN, f"it needs {', '.join(missing)}"
    isolated = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    command = [*isolated, sys.executable, "-B", f"{CASES / case.name}.py", str(program)]
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
        try:
            process.wait(seconds)
        except subprocess.TimeoutExpired:
            stop(process)
            return Verdict.UNRUN, f"it took over {seconds} s"
        output.seek(0)
        last = output.read().strip().rpartition("\n")[2]
    word, _, rest = last.partition(": ")
    verdict = {(1, "DEFECT"): Verdict.SHOWS, (0, "OK"): Verdict.PASSES}.get((process.returncode, word))
    return (verdict, rest) if verdict else (Verdict.UNRUN, last)


def stop(process: subprocess.Popen[bytes]) -> None:
    """Gives a case the time to stop its nodes."""
    process.terminate()
    try:
        process.wait(STOP_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the tiertrack to try")
    parser.add_argument("names", nargs="*", help="the cases to run, if not all")
    parser.add_argument("--quick", action="store_true", help="run only those that take under two minutes")
    parser.add_argument("--strict", action="store_true", help="fail unless each shows its bug")
    parser.add_argument("--jobs", type=int, default=len(ALL), help="how many to run at once")
    options = parser.parse_intermixed_args()
    names = {Path(it).stem for it in options.names}
    if unknown := names - {it.name for it in ALL}:
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    if not options.program.is_file():
        parser.error(f"no such program: {options.program}")
    os.environ["PATH"] += ":/usr/sbin:/sbin"

    def report(case: Case) -> Verdict:
        began = time.monotonic()
        verdict, line = play(case, options.program.resolve(), QUICK_SECONDS if options.quick else SLOW_SECONDS)
        print(f"{case.name} {verdict} ({time.monotonic() - began:.0f} s): {line[:300]}\n", end="", flush=True)
        return verdict

    chosen = [it for it in ALL if (not names or it.name in names) and (it.is_quick or not options.quick)]
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(report, chosen))
    print("; ".join(f"{it}: {verdicts.count(it)}" for it in Verdict))
    return int(options.strict and any(it != Verdict.SHOWS for it in verdicts))


if __name__ == "__main__":
    sys.exit(main())
