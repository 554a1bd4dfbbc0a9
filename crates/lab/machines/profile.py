"""Sums up a profile by thread: what part went on sending and on the disk, and which functions took most."""

import re
from collections import Counter, defaultdict
from pathlib import Path

HEAD = re.compile(r"\s*(.+?)\s+(\d+)/(\d+)\s+([\d.]+):")
SENDING = re.compile(r"^(tcp_|sock_|inet_|net_rx|__sys_(send|recv))")
DISK = re.compile(r"^(ext4_|xfs_|jbd2_|vfs_fsync|do_filp_open|shmem_)")
THREADS, FUNCTIONS = 6, 22


def print_profile(script: Path, begin: int, end: int) -> None:
    """The profile must have been recorded with `-g -k realtime`."""
    stacks = defaultdict[str, list[list[str]]](list)
    for sample in script.read_text(errors="replace").split("\n\n"):
        head, *frames = sample.strip("\n").split("\n")
        if (it := HEAD.match(head)) and frames and it[1] != "swapper" and begin <= float(it[4]) * 1000 <= end:
            names = [re.sub(r"::h[0-9a-f]{16}$", "", frame.split(maxsplit=1)[-1]) for frame in frames]
            stacks[f"{it[1]} (main)" if it[2] == it[3] else it[1]].append(names)
    for thread, samples in sorted(stacks.items(), key=lambda it: -len(it[1]))[:THREADS]:
        kinds = Counter(kind_of(stack) for stack in samples)
        print(
            f"{thread}: {len(samples)} samples,", ", ".join(f"{n / len(samples):.0%} {it}" for it, n in kinds.items())
        )
        ours = Counter(name for stack in samples for name in set(stack) if "tiertrack" in name)
        for name, count in ours.most_common(FUNCTIONS):
            print(f"  {count / len(samples):4.0%} within {name[:150]}")
        for name, count in Counter(stack[0] for stack in samples).most_common(FUNCTIONS // 4):
            print(f"  {count / len(samples):4.0%} in {name[:150]}")


def kind_of(stack: list[str]) -> str:
    if any(map(SENDING.match, stack)):
        return "sending"
    return "disk" if any(map(DISK.match, stack)) else "computing"
