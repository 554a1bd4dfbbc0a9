"""The command line. Times are Unix milliseconds, so that machines can act together."""

import argparse
import resource
import signal
import sys
from pathlib import Path

from . import follow, judge, meter, nodes, operate, packing, profile, table, tap
from .network import Machine


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python3 -m {__package__}", description=__doc__)
    parser.add_argument("--host", default="watcher", help="this machine's name in the hosts file")
    parser.add_argument("--work", type=Path, default=Path(), help="the --config-dir that `deploy` was given")
    parser.add_argument("--results", type=Path, default=Path(), help="where this machine writes what it measures")
    verbs = parser.add_subparsers(dest="verb", required=True)

    def verb(name: str, purpose: str, /, is_timed: bool = False, **positional: type) -> argparse.ArgumentParser:
        it = verbs.add_parser(name, help=purpose, description=purpose)
        for argument, kind in positional.items():
            it.add_argument(argument, type=kind)
        if is_timed:
            it.add_argument("--at", type=int, default=0, help="wait until then")
        return it

    verb("sample", "add queries by which a sample of depots can be judged", fleet=Path)
    verb("pack", "cut a plan into an archive for each machine", plan=Path, packs=Path)
    unpack = verb("unpack", "unpack this machine's part, and start its meter", packs=Path)
    unpack.add_argument("fed", nargs="*", help="other machines that it will feed")
    start = verb("start", "start the named nodes, or all, and wait until they are ready", is_timed=True)
    start.add_argument("names", nargs="*")
    start.add_argument("--over", type=float, default=0, help="spread the starts over so many seconds")
    for name, purpose in ("kill", "crash processes"), ("stop", "ask processes to end"):
        verb(name, purpose, is_timed=True).add_argument("names", nargs="+", help="names, or patterns like 'feed-*'")
    feed = verb("feed", "add the peak load to a machine's depots", fed=str, tap_address=str)
    feed.add_argument("--home", help="only this hub's depots")
    feed.add_argument("--off-peak", action="store_true", help="the load of ordinary hours instead")
    verb("watch", "start following the roots")
    verb("calm", "wait until no depot is stale, and all on the 10 s rule are at home", seconds=int)
    verb("query", "add a query, and time it", is_timed=True, name=str, above=float)
    verb("relabel", "relabel 1,000 sensors, and time it", is_timed=True, offset=int)
    verb("screens", "keep streams open, and time their silences", national=int, of_depots=int, seconds=int)
    verb("judge", "check what was shown of the sampled depots that this machine fed", fed=str)
    verb("table", "print the table, from a CSV file of phases and each machine's results", phases=Path, gathered=Path)
    verb("profile", "sum up the output of `perf script -F comm,pid,tid,time,ip,sym`", script=Path, begin=int, end=int)
    verb("meter", "sample this machine for ever, as `unpack` has it do")
    verb("follow", "follow the roots for ever, as `watch` has it do")
    verb("tap", "relay batches for ever, as `feed` has it do", fed=str, tap_address=str)
    return parser.parse_args()


def main() -> None:
    args = parse()
    machine = Machine(args.host, args.work.resolve(), args.results.resolve())
    machine.results.mkdir(parents=True, exist_ok=True)
    # A large hub, a feeder and the screens each have thousands of connections.
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    match args.verb:
        case "sample":
            packing.add_sample_queries(args.fleet)
        case "pack":
            packing.pack(args.plan, args.packs.resolve())
        case "unpack":
            packing.unpack(machine, args.packs, args.fed)
            nodes.spawn_own(machine, "meter", "meter")
        case "start":
            nodes.start(machine, args.names, args.at, args.over)
        case "kill" | "stop":
            nodes.end(machine, args.names, args.at, signal.SIGKILL if args.verb == "kill" else signal.SIGTERM)
        case "feed":
            nodes.feed(machine, args.fed, args.tap_address, args.home, args.off_peak)
        case "watch":
            nodes.spawn_own(machine, "follow", "follow")
        case "calm":
            sys.exit(not follow.await_calm(machine, args.seconds))
        case "query":
            operate.add_query(machine, args.name, args.above, args.at)
        case "relabel":
            operate.relabel(machine, args.offset, args.at)
        case "screens":
            operate.open_screens(machine, args.national, args.of_depots, args.seconds)
        case "judge" if not tap.sampled(machine, args.fed):
            machine.note("none sampled")
        case "judge":
            records = (tap.record(machine, args.fed, kind) for kind in ("batches", "answers"))
            found = judge.judge(machine.work / "hosts" / args.fed / "fleet", *records)
            machine.note("judged", **found)
            sys.exit(bool(found["wrong"] or found["losses"] or not found["counts"]))
        case "table":
            table.print_table(machine.network, args.phases, args.gathered)
        case "profile":
            profile.print_profile(args.script, args.begin, args.end)
        case "meter":
            meter.meter(machine)
        case "follow":
            follow.follow(machine)
        case "tap":
            tap.tap(machine, args.fed, args.tap_address)


main()
