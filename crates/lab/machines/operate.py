"""What people do to a running network: they add a query, relabel sensors, and open screens."""

import asyncio
import csv
import itertools
import json
import time
import urllib.error
from collections import Counter
from urllib.parse import urlsplit

from .network import Machine, now, sleep_until

RELABELLED = 1000
COVERED_WITHIN = 60_000
SCREEN = "summary=true&sources=false&query=warm_units&query=max_temperature&query=pallets_in_transit"
OPENED_OVER = 10


def change(machine: Machine, at: int, method: str, path: str, body: object) -> None:
    sleep_until(at)
    machine.note("edit", path=path)
    began = now()
    try:
        reply = machine.network.ask(machine.network.roots[0], path, method=method, body=body)
        status, text = reply.status, reply.read()
    except urllib.error.HTTPError as error:
        status, text = error.code, error.read()
    machine.note("edit answered", took_ms=now() - began, status=status, reply=text[:200].decode(errors="replace"))


def add_query(machine: Machine, name: str, above: float, at: int) -> None:
    """Also notes when half, 90% and all of the depots on the 10 s rule were covered in it."""
    network, began = machine.network, max(at, now())
    sql = f"SELECT region, count(*) FROM latest WHERE value > {above} GROUP BY region"
    change(machine, at, "PUT", f"queries/{name}", {"sql": sql, "within": 2})
    prompt = {depot.name for depot in network.depots if depot.is_prompt}
    reached = dict[str, int]()
    for root in itertools.cycle(network.roots):
        time.sleep(0.25)
        try:
            rows = json.load(network.ask(root, f"answers?query={name}&sources=false", 10))["answers"][0]["rows"]
        except OSError:
            rows = None
        if rows is not None:
            lacking = {depot for row in rows for depot, to in row["coverage"].items() if to is None}
            part = 1 - len(lacking & prompt) / len(prompt)
            marks = {
                "half_ms": part >= 0.5,
                "nine_tenths_ms": part >= 0.9,
                "last_ms": part == 1,
                "quiet_ms": not lacking,
            }
            reached = {mark: now() - began for mark, is_met in marks.items() if is_met} | reached
        if "quiet_ms" in reached or now() > began + COVERED_WITHIN:
            break
    machine.note("query covers", **reached)


def relabel(machine: Machine, offset: int, at: int) -> None:
    """Sampled depots are left alone, since their judge knows only the first fleet."""
    header, *lines = (machine.work / "fleet/sensors.csv").read_text().splitlines()
    sampled = {depot.name for depot in machine.network.depots if depot.is_sampled}
    lines = [line for line in lines if line.split(",", 2)[1] not in sampled]
    columns, *rows = csv.reader([header, *lines[offset :: len(lines) // RELABELLED][:RELABELLED]])
    unit = columns.index("unit")
    for row in rows:
        row[unit] = "reefer" if row[unit] == "dock" else "dock"
    sensors = [{"name": row[0], "depot": row[1], "labels": row[2:]} for row in rows]
    change(machine, at, "PATCH", "fleet", {"sensor_labels": columns[2:], "sensors": sensors})


def open_screens(machine: Machine, national: int, of_depots: int, seconds: int) -> None:
    """Notes the longest silence of each stream after its first bytes, and how each ended."""
    network, ends, received = machine.network, Counter[str](), 0
    silences = {"national": list[int](), "depot": list[int]()}

    async def screen(number: int, kind: str, parameters: str) -> None:
        nonlocal received
        await asyncio.sleep(number * 0.618 % 1 * OPENED_OVER)
        root, longest, last = urlsplit(network.roots[number % len(network.roots)]), 0, 0
        try:
            async with asyncio.timeout(seconds):
                reader, writer = await asyncio.open_connection(root.hostname, root.port)
                headers = f"Host: {root.netloc}\r\nAuthorization: Bearer {network.token}\r\nAccept-Encoding: gzip"
                writer.write(f"GET /api/v1/answers/stream?{parameters} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
                status = (await reader.readline())[9:12].decode()
                if status != "200":
                    status += " " + (await reader.read(1 << 16)).partition(b"\r\n\r\n")[2].decode()
                while status == "200" and (data := await reader.read(1 << 16)) and not data.endswith(b"\n0\r\n\r\n"):
                    longest, last, received = max(longest, now() - (last or now())), now(), received + len(data)
            ends[f"{kind} ended, {status}"] += 1
        except TimeoutError:
            ends[f"{kind} lasted" if last else f"{kind} never began"] += 1
        except OSError as error:
            ends[f"{kind} {type(error).__name__}"] += 1
        if last:
            silences[kind].append(max(longest, now() - last))

    async def all_screens() -> None:
        depots = itertools.islice(itertools.cycle(network.depots), of_depots)
        wanted = [("national", SCREEN)] * national + [("depot", f"depot={depot.name}") for depot in depots]
        await asyncio.gather(*(screen(number, *it) for number, it in enumerate(wanted)))

    machine.note("screens", national=national, of_depots=of_depots)
    asyncio.run(all_screens())
    ranked = {kind: [sorted(it)[len(it) // 2], max(it)] for kind, it in silences.items() if it}
    machine.note("screens closed", ends=ends, bytes_per_s=received // seconds, typical_and_worst_silence_ms=ranked)
