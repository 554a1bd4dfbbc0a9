"""Runs a real network under load and faults, and judges the record against the promises. Exits 1 if one is broken."""

import argparse
import json
import signal
import sys
from pathlib import Path

from .drive import drive
from .drive.faults import KINDS
from .judge import judge
from .record import Record


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m outside_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="make a record, and judge it")
    run.add_argument("program", type=Path, help="the tiertrack to check")
    run.add_argument("folder", type=Path, help="a new folder, for the network and record.jsonl")
    run.add_argument("--seed", type=int, default=1, help="draws the load and the faults, though not their exact timing")
    run.add_argument("--seconds", type=float, default=240, help="how long faults go on")
    run.add_argument("--faults", nargs="*", choices=KINDS, default=KINDS, help="by default, all of them")
    commands.add_parser("judge", help="judge a record again").add_argument("record", type=Path)
    options = parser.parse_args()

    if options.command == "run":
        if options.folder.exists():
            parser.error(f"{options.folder} exists already")
        # Unwinding stops the nodes.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        path = drive(options.program.resolve(), options.folder.resolve(), options.seed, options.seconds, options.faults)
    else:
        path = options.record

    verdict = judge(Record.load(path))
    for promise, evidence in verdict.broken.items():
        print(f"BROKEN {len(evidence)} times: {promise.value}")
        for item in evidence[:3]:
            print(f"    {item!s:.900}")
    print(json.dumps(verdict.summary()))
    return int(bool(verdict.broken))


if __name__ == "__main__":
    sys.exit(main())
